package election

import (
	"errors"
	"fmt"
	"slices"

	"hustings/internal/protocol/count"
)

// Contest is one question as voters see it. A motion has no seats or candidates.
type Contest struct {
	ID    string     `json:"id"`
	Rule  count.Rule `json:"rule"`
	Title string     `json:"title"`
	// Text explains the contest, or is the wording of a motion.
	Text string `json:"text,omitempty"`
	// Classes holds the ids of those who may vote, in the manifest's order. It is empty if all may.
	Classes []string `json:"classes,omitempty"`
	// Constituency names those classes for readers, who look its contests up by it.
	Constituency string `json:"constituency,omitempty"`
	// Majority and Quorum are a motion's. Without them, it needs only more votes for it than against.
	Majority count.Share  `json:"majority,omitempty"`
	Quorum   count.Quorum `json:"quorum,omitempty"`
	Seats    int          `json:"seats,omitempty"`
	// Shuffle shows each voter the candidates in an order of their own.
	Shuffle    bool        `json:"shuffle,omitempty"`
	Candidates []Candidate `json:"candidates,omitempty"`

	// Question says that the Candidates are answers, and not people.
	Question bool `json:"question,omitempty"`
	// Reopen adds "Re-open nominations" as the last option.
	Reopen bool `json:"reopen,omitempty"`
	// LeastMarks and MostMarks bound the marks on a paper that is not blank. One with too few is spoiled in this contest.
	LeastMarks int `json:"least_marks,omitempty"`
	MostMarks  int `json:"most_marks,omitempty"`
	// DeclareTies leaves undecided each seat that turns on a tie.
	DeclareTies bool `json:"declare_ties,omitempty"`
	// Limits bound the seats that candidates with a tag may hold.
	Limits []count.Limit `json:"limits,omitempty"`
	// WithoutWinnersOf holds the ids of earlier contests, whose winners leave this one.
	WithoutWinnersOf []string `json:"without_winners_of,omitempty"`
	// Recommended holds the marks that a quick vote fills in. The count ignores it.
	Recommended []int `json:"recommended,omitempty"`
	// ChairDecides adds a fourth answer to a motion, with which a member leaves their vote to the chair.
	ChairDecides bool `json:"chair_decides,omitempty"`
}

// Candidate is one option in a contest.
type Candidate struct {
	Name      string `json:"name"`
	Statement string `json:"statement,omitempty"`
	// Photo is the SHA-256 of an image.
	Photo Hash `json:"photo,omitzero"`
	// Tags are those of some of the contest's Limits, in their order.
	Tags []string `json:"tags,omitempty"`
}

// Counting is the part of the contest that says how it is marked.
func (c Contest) Counting() count.Contest {
	return count.Contest{
		ID: c.ID, Rule: c.Rule, Seats: c.Seats, Candidates: len(c.Candidates),
		Reopen: c.Reopen, LeastMarks: c.LeastMarks, MostMarks: c.MostMarks, ChairDecides: c.ChairDecides,
	}
}

// ToCount is all of the contest that its count needs, once some candidates have withdrawn.
func (c Contest) ToCount(withdrawn []int) count.Question {
	q := count.Question{
		Contest: c.Counting(), Majority: c.Majority, Quorum: c.Quorum, Withdrawn: withdrawn,
		Answers: c.Question, DeclareTies: c.DeclareTies, Limits: c.Limits, WithoutWinnersOf: c.WithoutWinnersOf,
	}
	for _, candidate := range c.Candidates {
		q.Names = append(q.Names, candidate.Name)
		q.Tags = append(q.Tags, candidate.Tags)
	}
	return q
}

// OptionNames returns the names of what a voter can choose. The first is option 1.
func (c Contest) OptionNames() []string {
	if c.ChairDecides {
		return append(count.MotionOptions(), count.ChairName)
	}
	if c.Rule == count.Motion {
		return count.MotionOptions()
	}
	names := make([]string, len(c.Candidates))
	for i, candidate := range c.Candidates {
		names[i] = candidate.Name
	}
	if c.Reopen {
		names = append(names, count.ReopenName)
	}
	return names
}

// Linked returns those of all the contests whose winners leave this one.
func (c Contest) Linked(all []Contest) (linked []Contest) {
	for _, id := range c.WithoutWinnersOf {
		if i := slices.IndexFunc(all, func(other Contest) bool { return other.ID == id }); i >= 0 {
			linked = append(linked, all[i])
		}
	}
	return linked
}

// OwnRules says in plain words what the contest, which is one of all, adds to its Rule.
func (c Contest) OwnRules(all []Contest, older count.Older) []string {
	var linked []string
	for _, other := range c.Linked(all) {
		linked = append(linked, other.Title)
	}
	q := c.ToCount(nil)
	q.Older = older
	rules := q.OwnRules(linked)
	if c.ChairDecides {
		rules = append(rules, "A member may leave their vote to the chair, who casts all such votes one way. If the chair does not, they are abstentions.")
	}
	if len(c.Recommended) > 0 {
		rules = append(rules, fmt.Sprintf("The organisers recommend: %s. A quick vote marks that, and a member can change it before casting.", count.ListNames(c.Recommended, c.OptionNames())))
	}
	return rules
}

// IsLinkedTo reports whether the winners of either contest leave the other.
func (c Contest) IsLinkedTo(other Contest) bool {
	return slices.Contains(c.WithoutWinnersOf, other.ID) || slices.Contains(other.WithoutWinnersOf, c.ID)
}

func (c Contest) hasOwnRules() bool {
	return c.Question || c.Reopen || c.LeastMarks != 0 || c.MostMarks != 0 || c.DeclareTies || len(c.Limits) > 0 || len(c.WithoutWinnersOf) > 0
}

// CheckOwnRules makes checks M20 to M23 on a contest that follows some earlier ones. Counting().Validate makes those on its numbers.
func (c Contest) CheckOwnRules(earlier []Contest, older count.Older) error {
	switch {
	case c.Rule == count.Motion && c.hasOwnRules():
		return errors.New("a motion has no options, reopen, least_marks, most_marks, declare_ties, limits or without_winners_of")
	case c.Question && c.Reopen:
		return errors.New("a question has no nominations to reopen: give it an option such as \"None of these\"")
	case len(c.Limits) > 0 && c.Reopen:
		return errors.New("there is no rule for limits together with reopen")
	case len(c.Limits) > 0 && c.DeclareTies:
		return errors.New("there is no rule for limits together with declare_ties")
	}
	return errors.Join(c.checkLimits(), c.checkLinks(earlier), c.CheckRecommended(older))
}

// CheckRecommended makes check M23.
func (c Contest) CheckRecommended(older count.Older) error {
	counting := c.Counting()
	switch err := counting.CheckMarks(c.Recommended); {
	case err != nil:
		return fmt.Errorf("recommended: %w", err)
	case counting.IsShort(c.Recommended, 0, older):
		return fmt.Errorf("recommended has too few marks: it must have %s", counting.MarksRule(0))
	case !c.Rule.Ranked() && !slices.IsSorted(c.Recommended):
		return errors.New("recommended must be in rising order, since its marks are not ranked")
	}
	return nil
}

func (c Contest) checkLimits() error {
	if err := count.CheckLimits(c.Limits, c.Seats); err != nil {
		return err
	}
	var tags []string
	for _, l := range c.Limits {
		if err := CheckLine("a limit's tag", l.Tag); err != nil {
			return err
		}
		tags = append(tags, l.Tag)
	}
	for i, candidate := range c.Candidates {
		if !slices.Equal(candidate.Tags, InOrderOf(tags, candidate.Tags)) {
			return fmt.Errorf("the tags of candidate %d must be those of the contest's limits, each once and in their order", i+1)
		}
	}
	return c.ToCount(nil).CheckKinds()
}

func (c Contest) checkLinks(earlier []Contest) error {
	if len(c.WithoutWinnersOf) == 0 {
		return nil
	}
	if len(c.WithoutWinnersOf) > MaxBallotContests {
		return fmt.Errorf("without_winners_of may name at most %d contests", MaxBallotContests)
	}
	var ids []string
	for _, other := range earlier {
		ids = append(ids, other.ID)
		if slices.Contains(c.WithoutWinnersOf, other.ID) && (other.Rule == count.Motion || other.DeclareTies) {
			return fmt.Errorf("without_winners_of names %.40q, which may have no winners to give: it is a motion, or has declare_ties", other.ID)
		}
	}
	if !slices.Equal(c.WithoutWinnersOf, InOrderOf(ids, c.WithoutWinnersOf)) {
		return errors.New("without_winners_of must name earlier contests, each once and in the ballot's order")
	}
	return nil
}

// InOrderOf returns those of all that are among some.
func InOrderOf(all, some []string) (ordered []string) {
	for _, name := range all {
		if slices.Contains(some, name) {
			ordered = append(ordered, name)
		}
	}
	return ordered
}
