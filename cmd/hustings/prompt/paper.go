package prompt

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"hustings/internal/protocol/count"
	"hustings/voter"
)

// Paper is the ballot paper of one class, as it stands after the officer's changes.
type Paper struct {
	Class *voter.Class
	*voter.Wording
	// Saved has the marks of a ballot that the log already holds, if there is one. Its marks may name a candidate who has withdrawn since.
	Saved voter.Marks
}

// printNotes says what a voter must know before marking anything.
func (p Paper) printNotes(w io.Writer) {
	if p.Class.Title != "" {
		fmt.Fprintf(w, "You vote as one of: %s.\n", p.Class.Title)
	}
	if p.Class.Weight > 1 {
		fmt.Fprintf(w, "Your ballot carries %d votes.\n", p.Class.Weight)
	}
	if p.Class.OpenVotes {
		fmt.Fprintln(w, "YOUR VOTES MAY NOT BE SECRET: they may be counted among so few that others can tell how you voted.")
	}
	for _, change := range p.changes() {
		fmt.Fprintln(w, change)
	}
}

// changes describes each withdrawal and correction on the paper.
func (p Paper) changes() (changes []string) {
	for _, i := range p.Class.Contests {
		for _, candidate := range p.Withdrawn[i] {
			changes = append(changes, fmt.Sprintf("%s has withdrawn from: %s.", p.Contests[i].Candidates[candidate-1].Name, p.Contests[i].Title))
		}
	}
	for _, c := range p.Corrections {
		if c.Contest >= len(p.Contests) || slices.Contains(p.Class.Contests, c.Contest) {
			changes = append(changes, fmt.Sprintf("The officer has corrected %q to %q.", c.Was, c.Text))
		}
	}
	return changes
}

// PrintChangesSince tells a member who has cast an earlier paper what has changed on it since.
func (p Paper) PrintChangesSince(w io.Writer, cast Paper) {
	known := cast.changes()
	late := slices.DeleteFunc(p.changes(), func(change string) bool { return slices.Contains(known, change) })
	if len(late) > 0 {
		fmt.Fprintf(w, "The ballot paper changed while yours was on its way.\n%s\nYour ballot counts, like all those that were cast before the change.\n", strings.Join(late, "\n"))
	}
}

func (p Paper) printContest(w io.Writer, index int) {
	contest := p.Contests[index]
	fmt.Fprintf(w, "\n%s\n", strings.TrimSpace(contest.Title+"\n"+contest.Text))
	if contest.Rule == count.Motion {
		fmt.Fprintln(w, count.MotionRule(contest.Majority, contest.Quorum, contest.ChairDecides))
	}
	for _, rule := range contest.OwnRules(p.Contests, p.Older) {
		fmt.Fprintln(w, rule)
	}
	names := contest.OptionNames()
	order := rand.Perm(len(names))
	if !contest.Shuffle {
		slices.Sort(order)
	}
	if reopen := len(contest.Candidates); contest.Reopen {
		order = append(slices.DeleteFunc(order, func(i int) bool { return i == reopen }), reopen)
	}
	for _, i := range order {
		if slices.Contains(p.Withdrawn[index], i+1) {
			continue
		}
		fmt.Fprintf(w, "%4d  %s\n", i+1, names[i])
		if i < len(contest.Candidates) && contest.Candidates[i].Statement != "" {
			fmt.Fprintf(w, "      %s\n", strings.ReplaceAll(contest.Candidates[i].Statement, "\n", "\n      "))
		}
	}
}

// parseMarks reads the choices in the contest at an index, and refuses a withdrawn candidate or too few marks.
func (p Paper) parseMarks(index int, text string) ([]int, error) {
	marks, err := parseMarks(p.Contests[index], text)
	for _, option := range marks {
		if p.Saved == nil && slices.Contains(p.Withdrawn[index], option) {
			return nil, fmt.Errorf("%s (number %d) has withdrawn: leave them out", p.Contests[index].Candidates[option-1].Name, option)
		}
	}
	if err := p.CheckEnough(index, marks); err != nil {
		return nil, err
	}
	return marks, err
}

// PrintMarks shows a valid marking in words.
func (p Paper) PrintMarks(w io.Writer, marks voter.Marks) {
	for _, i := range p.Class.Contests {
		contest := p.Contests[i]
		fmt.Fprintln(w, contest.Title)
		names := contest.OptionNames()
		for rank, option := range marks[i] {
			if contest.Rule.Ranked() {
				fmt.Fprintf(w, "  preference %d: %s (number %d)\n", rank+1, names[option-1], option)
			} else {
				fmt.Fprintf(w, "  %s (number %d)\n", names[option-1], option)
			}
		}
		if len(marks[i]) == 0 {
			fmt.Fprintln(w, "  BLANK: no vote in this contest")
		}
	}
}
