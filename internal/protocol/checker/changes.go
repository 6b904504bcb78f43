package checker

import (
	"fmt"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/zone"
)

// Change is something that the officer changed after the manifest was fixed.
type Change struct {
	// Entry is its index in the log, and Kind the name of that entry's kind.
	Entry int64  `json:"entry"`
	Kind  string `json:"kind"`
	// Claims and Ballots are the numbers of each before it. A member who had claimed may have cast afterwards without seeing it.
	Claims  int `json:"claims"`
	Ballots int `json:"ballots"`
	// Contest is the id of the contest that it concerns, if it concerns only one.
	Contest string `json:"contest,omitempty"`
	// Text says in a sentence what changed.
	Text string `json:"text"`
}

// RollChange counts the members who were added and struck after the roll was approved.
type RollChange struct {
	Added  int `json:"added"`
	Struck int `json:"struck"`
	// Votes is the weight of all those members together.
	Votes int `json:"votes"`
}

func (c RollChange) String() string {
	text := fmt.Sprintf("%d added and %d struck", c.Added, c.Struck)
	if c.Votes != c.Added+c.Struck {
		text += fmt.Sprintf(", with %d votes between them", c.Votes)
	}
	return text
}

// FormatTime writes a time in the election's own zone.
func (r *Report) FormatTime(seconds int64) string {
	return time.Unix(seconds, 0).In(zone.Location(r.Manifest.TimeZone)).Format("2 January 2006, 15:04 MST")
}

// noteChanges fills in the final wording, and every change by the officer.
func (r *Report) noteChanges(state *election.State) {
	e, notices := state.Election(), state.Notices(0)
	entries := make([]election.Entry, len(notices))
	for i, n := range notices {
		entries[i] = n.Entry
	}
	wording := e.Wording(entries, "")
	r.Title = wording.Title
	r.Contests = wording.Contests
	// A correction's earlier text is the one in its own language.
	was := map[int]string{}
	for language := range e.Translations {
		for _, c := range e.Wording(entries, language).Corrections {
			if c.Language == language {
				was[c.Number] = c.Was
			}
		}
	}
	for _, c := range wording.Corrections {
		was[c.Number] = c.Was
	}
	for _, n := range notices {
		if contest, text := r.describeChange(state, n.Entry, was); text != "" {
			r.Changes = append(r.Changes, Change{n.Index, n.Entry.Kind().String(), n.Claims, n.Ballots, contest, text})
		}
	}
	r.RollChanges = map[string]RollChange{}
	for i, amended := range state.Amended() {
		for _, contest := range e.Classes[i].Contests {
			if sum, n := r.RollChanges[e.Contests[contest].ID], amended.Added+amended.Struck; n > 0 {
				r.RollChanges[e.Contests[contest].ID] = RollChange{sum.Added + amended.Added, sum.Struck + amended.Struck, sum.Votes + n*e.Classes[i].Weight}
			}
		}
	}
}

// describeEnd says what the officer's end can have cost.
func describeEnd(state *election.State, end *election.End) string {
	undoes := func(n election.Notice) bool {
		x, extends := n.Entry.(*election.Extend)
		return extends && end.Deadline != 0 && x.Deadline > end.Deadline
	}
	switch {
	case !state.Election().HasStamps():
		return "Allowed to close while issuers or intake nodes were out, so some members may not have been able to vote."
	case slices.ContainsFunc(state.Notices(0), undoes):
		return "Allowed to close without waiting, which a later extension undid."
	case state.StoppedWithNobodyLeft():
		return "Allowed to close without waiting. Every member who had begun had finished by the close."
	}
	return "Allowed to close without waiting for any outage to end, or for every member who had begun, so some members may not have been able to vote."
}

// describeChange returns no text for an entry that is not one of the officer's changes.
func (r *Report) describeChange(state *election.State, entry election.Entry, was map[int]string) (contest, text string) {
	switch x := entry.(type) {
	case *election.Extend:
		text = "Extended to " + r.FormatTime(x.Deadline) + "."
	case *election.Stop:
		if !state.Election().IsRound() { // Every round is.
			text = "Ended by hand."
		}
	case *election.End:
		text = describeEnd(state, x)
	case *election.Amend:
		text = fmt.Sprintf("The roll was amended, with every registrar's agreement: %d added and %d struck.", x.Added, x.Struck)
	case *election.Withdraw:
		c := r.Contests[x.Contest]
		contest, text = c.ID, fmt.Sprintf("%s withdrew from: %s.", c.Candidates[x.Candidate-1].Name, c.Title)
	case *election.Correct:
		text = r.Manifest.DescribePlace(x.Place)
		if x.Language != "" {
			text += ", in the language " + x.Language + ","
		}
		text += fmt.Sprintf(" was corrected from “%s” to “%s”.", was[x.Number], x.Text)
		if x.Contest != election.WholeElection {
			contest = r.Contests[x.Contest].ID
		}
	}
	return contest, text
}
