package count

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
)

// This file holds the result of a poll whose paper ballots were given up. It names no winner, or else
// a registrar who had seen the papers could change the outcome by keeping silent.

// ErrIncomplete refuses whatever would name a winner of such a poll.
var ErrIncomplete = errors.New("the result is incomplete, since the paper ballots were not counted, so no contest has an outcome")

const noOutcome = "Incomplete: no outcome is declared."

// IsIncomplete reports whether the result has only OnlineVotes, and no stage or winner.
func (r *ContestResult) IsIncomplete() bool { return r.OnlineVotes != nil }

// totalContests adds up each contest's online ballots, and applies no rule.
func (p *Poll) totalContests(seed Seed) []ContestResult {
	results := make([]ContestResult, len(p.Questions))
	for i, q := range p.Questions {
		v := p.gather(i)
		results[i] = ContestResult{
			ID: q.ID, Rule: q.Rule, Electorate: q.Electorate,
			Valid: v.valid, Blank: v.unspoiled - v.short - v.valid, Spoiled: v.spoiled + v.short, Short: v.short, ValidVotes: v.validVotes,
			Withdrawn: q.Withdrawn, Winners: []int{}, OnlineVotes: v.describe(q).Votes, Stages: []Stage{}, Seed: seed.forContest(i),
		}
	}
	return results
}

// OnlineHeading says what the OnlineVotes are.
func (r *ContestResult) OnlineHeading() string {
	if r.Rule.Ranked() {
		return "First preferences cast online"
	}
	return "Votes cast online"
}

// writeOnline lists the options in the ballot's order, which suggests no winner.
func (r *ContestResult) writeOnline(out io.Writer, names []string) {
	fmt.Fprintf(out, "\n\n%s\n", r.OnlineHeading())
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	for i, votes := range r.OnlineVotes {
		fmt.Fprintf(table, "%d\t  %s\n", votes, OneLine(names[i]))
	}
	_ = table.Flush() // out keeps the error.
	fmt.Fprintln(out)
	for _, note := range r.Notes(names) {
		fmt.Fprintln(out, note)
	}
	fmt.Fprintln(out, noOutcome)
}
