package count

// Result is the outcome of a whole election. The order of the fields here, and of
// those of its parts, is part of the record's format.
type Result struct {
	// Version is 1 for a record of version 1, whose JSON leaves it out, 2 up to version 4, 3 up to version 6, and then FormInParts.
	Version int `json:"version,omitempty"`
	// Incomplete says that the paper ballots were given up. Each contest then has only its OnlineVotes.
	Incomplete bool `json:"incomplete,omitempty"`
	// Ballots is the number of members who voted. A ballot puts one paper into each
	// box of its class, so in an election of one box, ballots and papers are the same.
	Ballots int `json:"ballots"`
	// OnPaper is how many of those members voted on paper. Blank, Spoiled and Boxes leave them out.
	OnPaper int `json:"on_paper,omitempty"`
	// Blank counts the papers that mark nothing, and Spoiled those that hold no valid marking.
	Blank    int             `json:"blank"`
	Spoiled  int             `json:"spoiled"`
	Classes  []Turnout       `json:"classes,omitempty"`
	Boxes    []BoxResult     `json:"boxes,omitempty"`
	Contests []ContestResult `json:"contests"`
}

// Turnout is how many of one class's members claimed a credential, and how many voted.
type Turnout struct {
	Members int `json:"members"`
	Claims  int `json:"claims"`
	// Ballots counts those who voted online, and OnPaper the others, who claimed nothing.
	Ballots int `json:"ballots"`
	OnPaper int `json:"on_paper,omitempty"`
}

// Voted is the number of members who voted in either way.
func (t Turnout) Voted() int { return t.Ballots + t.OnPaper }

// BoxResult counts the papers in one box. Papers includes the blank and the spoiled ones.
type BoxResult struct {
	Papers  int `json:"papers"`
	Blank   int `json:"blank"`
	Spoiled int `json:"spoiled"`
}

// ContestResult is the outcome of one contest, stage by stage. Approval and
// motions have one stage.
type ContestResult struct {
	ID   string `json:"id"`
	Rule Rule   `json:"rule"`
	// Question, Reopen and WithoutWinnersOf are the manifest's.
	Question         bool     `json:"question,omitempty"`
	Reopen           bool     `json:"reopen,omitempty"`
	WithoutWinnersOf []string `json:"without_winners_of,omitempty"`
	// Electorate is the number of members who could vote in the contest.
	Electorate int `json:"electorate,omitempty"`
	// Valid and Blank count the unspoiled papers with and without a mark here. An STV
	// paper that ranks only withdrawn candidates is blank.
	Valid   int `json:"valid"`
	Blank   int `json:"blank"`
	Spoiled int `json:"spoiled,omitempty"`
	// Short is how many of the Spoiled papers had too few marks here.
	Short int `json:"short,omitempty"`
	// ValidVotes is the weight of the valid papers. Quota and Stages are in such votes.
	ValidVotes int `json:"valid_votes,omitempty"`
	Seats      int `json:"seats,omitempty"`
	// Unfilled is the number of Seats that nobody won, and Reopened is the same in a contest with Reopen.
	Unfilled int `json:"unfilled,omitempty"`
	Reopened int `json:"reopened,omitempty"`
	// Undecided is the number of Seats that a declared tie leaves open, among those who are Tied.
	Undecided int   `json:"undecided,omitempty"`
	Tied      []int `json:"tied,omitempty"`
	// TooManyTies says that the count had too many courses to follow, so that some of the Tied may be unable to win, or to lose.
	TooManyTies bool  `json:"too_many_ties,omitempty"`
	Withdrawn   []int `json:"withdrawn,omitempty"`
	// ElectedElsewhere lists those who left the count by winning a linked contest.
	ElectedElsewhere []int `json:"elected_elsewhere,omitempty"`
	// Winners is in rising order. A motion has one: For if it is carried, and otherwise Against.
	Winners []int         `json:"winners"`
	Limits  []LimitResult `json:"limits,omitempty"`
	// WithoutLimits lists those who would have won without the Limits, if that differs from Winners.
	WithoutLimits []int `json:"without_limits,omitempty"`
	// Quota is 0 unless the rule is Scottish STV. In the other kinds, each stage has its own.
	Quota  int           `json:"quota,omitempty"`
	Motion *MotionResult `json:"motion,omitempty"`
	Paper  *PaperResult  `json:"paper,omitempty"`
	// OnlineVotes holds each option's weighted marks or first preferences, as they were cast, if the Result is Incomplete. Winners and Stages are then empty.
	OnlineVotes []int   `json:"online_votes,omitempty"`
	Stages      []Stage `json:"stages"`
	// Seed is what this contest's lots are drawn from.
	Seed Seed `json:"seed"`

	// protected lists those who keep their seats in the recount for a vacancy.
	protected []int
	// passedOver counts the blank papers that rank only withdrawn candidates.
	passedOver int
}

// MotionResult gives a motion's rule, and whether each part of it was met.
type MotionResult struct {
	// Majority is empty if the motion needs only more votes for it than against.
	Majority Share `json:"majority,omitempty"`
	// VotesNeeded is how many of the votes for and against had to be for.
	VotesNeeded int    `json:"votes_needed"`
	MajorityMet bool   `json:"majority_met"`
	Quorum      Quorum `json:"quorum,omitempty"`
	// MembersNeeded is how many members had to mark For, Against or Abstain.
	MembersNeeded int          `json:"members_needed"`
	QuorumMet     bool         `json:"quorum_met"`
	Chair         *ChairResult `json:"chair,omitempty"`
}

func newContestResult(q Question, seed Seed) ContestResult {
	return ContestResult{
		ID: q.ID, Rule: q.Rule, Question: q.Answers, Reopen: q.Reopen, WithoutWinnersOf: q.WithoutWinnersOf,
		Seats: q.Seats, Withdrawn: union(q.Withdrawn, q.departed), ElectedElsewhere: q.electedElsewhere, Seed: seed,
	}
}
