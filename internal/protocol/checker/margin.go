package checker

import (
	"fmt"
	"strings"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// Margin says that no fewer than its Ballots could have changed a contest's outcome. docs/specification/count.md gives the rule.
type Margin = count.Margin

// Electorate returns the indexes of the classes that could vote in one of a verified report's contests.
func (r *Report) Electorate(c Contest) []int { return r.electorates[r.contestIndex[c.ID]] }

func (r *Report) voters(c Contest) (voters []count.Voters) {
	if len(r.Manifest.ClassList) == 0 {
		return []count.Voters{{Weight: 1, Turnout: r.Result.Classes[0]}}
	}
	for _, i := range r.Electorate(c) {
		class := r.Manifest.ClassList[i]
		voters = append(voters, count.Voters{Class: class.ID, Weight: class.Weight, Turnout: r.Result.Classes[i]})
	}
	return voters
}

func (r *Report) noteElectorates(e *election.Election) {
	r.contestIndex, r.electorates = map[string]int{}, make([][]int, len(e.Contests))
	for i, c := range e.Contests {
		r.contestIndex[c.ID] = i
	}
	for _, class := range e.Classes {
		for _, i := range class.Contests {
			r.electorates[i] = append(r.electorates[i], class.Index)
		}
	}
}

func (r *Report) noteMargins() {
	r.Margins = map[string]*Margin{}
	for i, c := range r.Manifest.Contests {
		if margin := r.Result.Contests[i].Margin(r.voters(c)); margin != nil {
			r.Margins[c.ID] = margin
		}
	}
}

// DescribeMargin says, a sentence each, how close a contest was. It says nothing if no ballots could have changed it.
func (r *Report) DescribeMargin(c Contest) (sentences []string) {
	m := r.Margins[c.ID]
	if m == nil {
		return nil
	}
	if m.Unknown {
		return []string{"Margin: not known. No simple bound has been proved for a count of this kind."}
	}
	sentences = []string{r.describeBound(c, m)}
	unused, votes := 0, 0
	for _, v := range r.voters(c) {
		unused += v.Claims - v.Ballots
		votes += (v.Claims - v.Ballots) * v.Weight
	}
	if unused > 0 {
		sentences = append(sentences, fmt.Sprintf("Its electorate left %s unused, worth %s, %s.", count.Plural(unused, "credential"), count.Plural(votes, "vote"), tooFew(!m.ByUnused)))
	}
	if left := r.VotedThenLeft; left != nil && *left > 0 {
		sentences = append(sentences, fmt.Sprintf("In the whole election, %s voted and then left, %s.", count.Plural(*left, "member"), tooFew(*left < m.Ballots)))
	}
	return sentences
}

// tooFew never says that some ballots would have been enough, since a margin is only a lower bound.
func tooFew(proved bool) string {
	if proved {
		return "which is too few to have changed the outcome"
	}
	return "which the margin does not show to be too few to matter"
}

func (r *Report) describeBound(c Contest, m *Margin) string {
	var classes []string
	for _, i := range r.Electorate(c) {
		if len(m.Classes) == 0 {
			break
		}
		if class := r.Manifest.ClassList[i]; m.Classes[class.ID] > 0 {
			classes = append(classes, fmt.Sprintf("%d from %s, at %s each", m.Classes[class.ID], class.Title, count.Plural(class.Weight, "vote")))
		}
	}
	whose := ""
	if classes != nil {
		whose = " (" + strings.Join(classes, "; ") + ")"
	}
	bound := fmt.Sprintf("Margin: %s%s. No fewer, if marked differently, added or left out, could have changed the outcome. It may take more.", count.Plural(m.Ballots, "ballot"), whose)
	result := r.Result.Contests[r.contestIndex[c.ID]]
	if m.Stage != 0 && len(result.Stages) > 1 {
		bound += fmt.Sprintf(" The closest stage was %d.", m.Stage)
	}
	return bound
}

// DescribeLeavers says how many members voted and then left. It is empty unless VotedThenLeft is set.
func (r *Report) DescribeLeavers() string {
	if r.VotedThenLeft == nil {
		return ""
	}
	return fmt.Sprintf("Members who voted and then left: %d. That is the registrars' figure, which the record cannot show. Their votes are counted, since nobody can tell which they are.", *r.VotedThenLeft)
}
