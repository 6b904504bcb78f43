package checker

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
)

// The plain data in a Report. docs/specification/count.md gives the fields of a result.
type (
	// Finding is a Check that failed, with the Party at fault, the log's Entry if there is one, and a Message.
	Finding = verifier.Finding
	// Link is one shuffle in a Box's chain: its Entry in the log, and the Party that made it.
	Link = verifier.Link
	// Election is the manifest, with the fields of docs/specification/manifest.md, such as Title and Contests.
	Election = election.Manifest
	// Contest is one question on the ballot. Its OptionNames method lists what could be chosen, from option 1.
	Contest = election.Contest
	// Result is the outcome of a whole election, with a ContestResult for each of its Contests.
	Result = count.Result
	// ContestResult is the outcome of one contest: its Winners, numbered from 1, and its Stages.
	ContestResult = count.ContestResult
	// Stage is one stage of a contest's count, with each option's Votes.
	Stage = count.Stage
	// Votes is a number of votes, to five decimal places.
	Votes = count.Votes
)

// Verdict says how a run of Verify ended.
type Verdict string

// The verdicts.
const (
	// Verified: every check passed.
	Verified Verdict = "verified"
	// Wrong: a check failed, so this copy of the record must not be believed.
	Wrong Verdict = "wrong"
	// Unfinished: nothing was found wrong, but the checks did not come to an end. A
	// file is missing, the run was stopped, or the election has no result yet.
	Unfinished Verdict = "unfinished"
)

// Report is what Verify found. After a failure, it holds what was known by then,
// and never a result.
type Report struct {
	OK bool `json:"ok"`
	// Error says what went wrong, and Failure says it in parts if a check failed.
	Error   string   `json:"error,omitempty"`
	Failure *Finding `json:"failure,omitempty"`
	Verdict Verdict  `json:"verdict"`
	// Incomplete says that the paper ballots were given up, so that a result has online totals and no winner.
	Incomplete bool `json:"incomplete,omitempty"`
	// Fork is the proof of a fork, for others to check.
	Fork *record.Fork `json:"fork,omitempty"`

	Election    election.Hash `json:"election,omitzero"`
	Fingerprint string        `json:"fingerprint,omitempty"`
	Title       string        `json:"title,omitempty"`
	Suite       string        `json:"suite,omitempty"`
	// Groups names the group of the ballots, and the curve of the credentials.
	Groups   []string `json:"groups,omitempty"`
	Insecure bool     `json:"insecure,omitempty"`
	// Checkpoint is the signed state of the log that was checked.
	Checkpoint string         `json:"checkpoint,omitempty"`
	Phase      election.Phase `json:"phase,omitzero"`

	// Rounds holds a meeting's, by number. Its Claims and Ballots are then the sums over those that were counted, and it has no Result.
	Rounds []*Report `json:"rounds,omitzero"`
	// Round is a round's number, and Omitted names the groups that had no part in it. A round that is Void has no Result.
	Round   int      `json:"round,omitempty"`
	Omitted []string `json:"omitted,omitempty"`
	Void    *Void    `json:"void,omitempty"`

	Members  int `json:"members"`
	Struck   int `json:"struck"`
	Reissues int `json:"reissues"`
	Claims   int `json:"claims"`
	// Ballots counts the members who voted, and OnPaper those of them who did so on paper.
	Ballots int `json:"ballots"`
	OnPaper int `json:"on_paper,omitempty"`
	// UnusedCredentials is Claims less the online ballots. It does not limit the number of forged
	// ballots, since each forged ballot lowers it.
	UnusedCredentials int `json:"unused_credentials"`
	// RepeatedRandomness holds the log indexes of each set of ballots that were
	// encrypted with the same randomness. They count, but a device is at fault.
	RepeatedRandomness [][]int64 `json:"repeated_randomness,omitempty"`

	// Chain holds the verified shuffles of each box in turn.
	Chain []Link `json:"chain,omitempty"`
	// LinksChecked is set under Options.EveryLink, to the number of those that have passed alone.
	LinksChecked *int `json:"links_checked,omitempty"`
	// Rejected names each wrong shuffle or decryption. The result does not rest on what is wrong.
	Rejected []*Finding `json:"rejected,omitempty"`
	Seed     count.Seed `json:"seed,omitzero"`
	Result   *Result    `json:"result"`
	// Margins holds the margin of each contest whose outcome ballots could have changed.
	Margins map[string]*Margin `json:"margins,omitempty"`
	// RollChanges holds, for each contest that they touch, the changes to its electorate.
	RollChanges map[string]RollChange `json:"roll_changes,omitempty"`
	// Changes lists everything that the officer changed, in order.
	Changes []Change `json:"changes,omitempty"`
	// Extensions lists every move of the closing time, with its cause.
	Extensions []Extension `json:"extensions,omitempty"`
	// EndedByReplicas says that an outage held the poll open until the replicas stopped waiting.
	EndedByReplicas bool `json:"ended_by_replicas,omitempty"`
	// StampedClaims has an item for each issuer whose stamps let members claim after the last call.
	StampedClaims []StampedClaims `json:"stamped_claims,omitempty"`
	// Closing is when the poll really closed. Its entries hold no times, so Verify leaves it
	// for the caller to fill in from the replicas' word.
	Closing record.Closing `json:"closing,omitzero"`
	// Risks lists the safeguards that operators set aside. A record before version 6 does not hold them: see AddRisks.
	Risks []election.Risk `json:"risks,omitempty"`
	// VotedThenLeft is how many members left the organisation after they had voted. Only the registrars
	// know that, so Verify leaves it nil for the caller to fill in.
	VotedThenLeft *int `json:"voted_then_left,omitempty"`
	// Contests holds the manifest's contests, with their texts as last corrected.
	Contests []Contest `json:"-"`

	// Manifest is nil if it could not be read.
	Manifest *Election `json:"-"`
	// Servers holds the URLs at which the log was sought: those given, and the replicas that they name. A folder has none.
	Servers []string `json:"-"`

	poll *count.Poll
	// contestIndex finds a contest by its id, and electorates holds the indexes of each one's classes.
	contestIndex map[string]int
	electorates  [][]int
	// entries is the size of the log.
	entries int64
}

func (r *Report) describe(e *election.Election) {
	r.Manifest, r.Election, r.Fingerprint, r.Title = &e.Manifest, e.ID, e.Fingerprint(), e.Title
	r.Suite, r.Groups, r.Insecure = e.Suite, []string{e.Group.Name(), e.Blind.Name()}, e.Insecure()
	r.noteElectorates(e)
	if e.IsRound() {
		r.Round, r.Omitted = e.Round.Number, e.Round.Omitted
	}
}

func (r *Report) summarise(s election.Summary, c record.Checkpoint, status verifier.Status) {
	r.Members = s.Members
	r.Struck = s.Struck
	r.Reissues = s.Reissues
	r.Claims = s.Claims
	r.Ballots = s.Ballots + s.OnPaper
	r.OnPaper = s.OnPaper
	r.Incomplete = s.Incomplete
	r.UnusedCredentials = s.Claims - s.Ballots
	r.Checkpoint = string(c.Note)
	r.entries = c.N
	r.Phase = s.Phase
	r.Rejected = status.Rejected
	for _, stack := range status.Stacks {
		r.Chain = append(r.Chain, stack.Chain...)
	}
}

func (r *Report) accept(c *verifier.Count) {
	r.Seed = c.Seed
	r.Result = c.Result
	r.poll = c.Poll
	r.noteMargins()
}

func (r *Report) conclude(err error) {
	r.OK = err == nil
	if !r.OK {
		r.Error = err.Error()
		r.Failure, _ = errors.AsType[*Finding](err)
	}
	// These checks fail for any election that is still running.
	early := []string{verifier.CheckChain, verifier.CheckDecrypted, verifier.CheckFinished, checkAdjourned}
	switch {
	case r.OK:
		r.Verdict = Verified
	case r.Failure == nil || r.Failure.Absent || r.Phase != election.Final && slices.Contains(early, r.Failure.Check):
		r.Verdict = Unfinished
	default:
		r.Verdict = Wrong
	}
}

// WriteText writes the report for people to read, without the error. With
// stages, it shows every stage of each STV count.
func (r *Report) WriteText(w io.Writer, stages bool) error {
	if r.Manifest == nil {
		_, err := fmt.Fprintln(w, lastWords[r.Verdict])
		return err
	}
	out := bufio.NewWriter(w) // It keeps its first error for Flush.
	fmt.Fprintf(out, "%s\nElection     %s\nFingerprint  %s\nGroups       %s\n", r.Title, r.Election, r.Fingerprint, strings.Join(r.Groups, ", "))
	if r.Insecure {
		fmt.Fprintf(out, "INSECURE: anyone can break the suite %s, so this record proves nothing.\n", r.Suite)
	}
	if r.Fork != nil {
		proof, _ := json.Marshal(r.Fork) // Every field can be marshalled.
		fmt.Fprintf(out, "\nThis line proves the fork. Keep it, and publish it for `hustings verify --fork FILE`:\n%s\n", proof)
	}
	if r.OK && r.Incomplete {
		fmt.Fprintf(out, "\n%s\n", IncompleteCaveat)
	}
	if r.OK {
		r.writeOutcome(out, stages)
		fmt.Fprintf(out, "\n%s\n", ForgeryCaveat)
	}
	if r.Result != nil && r.LinksChecked != nil {
		fmt.Fprintf(out, "\n%d of %d shuffles have passed alone, each against its own two lists.\n", *r.LinksChecked, len(r.Chain))
	}
	for _, f := range r.Rejected {
		fmt.Fprintf(out, "\nSet aside: %v\n", f)
	}
	if len(r.RepeatedRandomness) > 0 {
		first := r.RepeatedRandomness[0]
		fmt.Fprintf(out, "\nWarning: some ballots share their randomness, such as entries %d and %d (sets of them: %d).\n"+
			"They are counted, but a faulty device may have exposed those votes.\n", first[0], first[1], len(r.RepeatedRandomness))
	}
	if caveats := r.MixCaveats(); r.OK && len(caveats) > 0 {
		fmt.Fprintf(out, "\n%s\n\nVerified: every claim and ballot, the mix as a whole, the decryption and the count. Only %d of %d shuffles have passed alone.\n",
			strings.Join(caveats, "\n"), len(r.Chain)-len(caveats), len(r.Chain))
	} else if r.OK && r.Void != nil {
		fmt.Fprintln(out, "\nVerified: every claim and ballot, and that the round is void. It has NO RESULT.")
	} else {
		fmt.Fprintf(out, "\n%s\n", lastWords[r.Verdict])
	}
	if r.OK && r.OnPaper > 0 {
		fmt.Fprintln(out, PaperCaveat)
	}
	if r.OK && r.Incomplete {
		fmt.Fprintln(out, "The result is INCOMPLETE, and declares no outcome.")
	}
	return out.Flush()
}

var lastWords = map[Verdict]string{
	Verified:   "Verified: every claim, ballot and shuffle, the decryption and the count.",
	Wrong:      "NOT verified. This copy of the record is wrong.",
	Unfinished: "The check could not finish. It proves no result, and it does not show that the record is wrong.",
}

// ForgeryCaveat says what no record can show about forged ballots.
const ForgeryCaveat = "The record shows that there are no more ballots than claims. It cannot show that every ballot is a member's: issuers who " +
	"collude can cast one for each credential that a member claimed and did not use, and each such ballot makes the number of unused credentials smaller."

// PaperCaveat says what no record can show about paper ballots.
const PaperCaveat = "Paper ballots are attested by every registrar, and NOT verified. The record shows that they were signed for before any online ballot " +
	"was decrypted, and that there are no more of them than envelopes from members who did not vote online. It cannot show that they are the papers which those members sent."

// IncompleteCaveat heads a result without its paper ballots.
const IncompleteCaveat = "INCOMPLETE RESULT. The paper ballots were not all on the record by their deadline, so none of them is counted. " +
	"These are the online totals alone. They elect nobody, and they neither carry nor defeat any motion."

func (r *Report) writeCount(out io.Writer, stages bool) {
	fmt.Fprintf(out, "\nMembers      %d (%d struck out, %d codes reissued)\nCredentials  %d (%d unused)\n", r.Members, r.Struck, r.Reissues, r.Claims, r.UnusedCredentials)
	if boxes := len(r.Result.Boxes); boxes > 1 {
		fmt.Fprintf(out, "Ballots      %d (in their %d boxes, %d papers are blank and %d spoiled)\n", r.Ballots-r.OnPaper, boxes, r.Result.Blank, r.Result.Spoiled)
	} else {
		fmt.Fprintf(out, "Ballots      %d (%d blank, %d spoiled)\n", r.Ballots-r.OnPaper, r.Result.Blank, r.Result.Spoiled)
	}
	if r.Manifest.TakesPaper() && !r.Incomplete {
		fmt.Fprintf(out, "On paper     %d more, which are attested and not proved\n", r.OnPaper)
	}
	for i, class := range r.Manifest.ClassList {
		fmt.Fprintf(out, "  %s: %d of %d members voted, at weight %d\n", class.Title, r.Result.Classes[i].Voted(), r.Result.Classes[i].Members, class.Weight)
	}
	if r.VotedThenLeft != nil {
		fmt.Fprintln(out, r.DescribeLeavers())
	}
	if warning := r.RiskWarning(); warning != "" {
		fmt.Fprintf(out, "\nWarning: %s\n", warning)
	}
	for _, sentence := range r.DescribeRisks() {
		fmt.Fprintln(out, sentence)
	}
	if sentences := r.DescribeClosing(); sentences != nil {
		fmt.Fprintf(out, "\n== The close\n%s\n", strings.Join(sentences, "\n"))
	}
	if len(r.Changes) > 0 {
		fmt.Fprintln(out, "\n== Changes by the officer")
	}
	for _, c := range r.Changes {
		fmt.Fprintf(out, "After %d ballots and %d claims: %s\n", c.Ballots, c.Claims, c.Text)
	}
	for i, contest := range r.Contests {
		fmt.Fprintf(out, "\n== %s\n", contest.Title)
		_ = r.Result.Contests[i].WriteReport(out, contest.OptionNames(), stages) // out keeps the error.
		for _, sentence := range r.DescribeMargin(contest) {
			fmt.Fprintln(out, sentence)
		}
		if change, ok := r.RollChanges[contest.ID]; ok {
			fmt.Fprintf(out, "Changes to its electorate after the approval: %s.\n", change)
		}
	}
}
