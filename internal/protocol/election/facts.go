package election

import (
	"maps"
	"slices"

	"hustings/internal/protocol/count"
)

// Facts are what the count needs from the log, beside the papers.
type Facts struct {
	// Turnout has an item for each class.
	Turnout []count.Turnout `json:"turnout"`
	// Withdrawn maps a contest's index to its withdrawn candidates, in rising order.
	Withdrawn map[int][]int `json:"withdrawn,omitempty"`
	// Directions maps a contest's index to the option that the chair has chosen.
	Directions map[int]int `json:"directions,omitempty"`
	// Piles holds the paper ballots.
	Piles []Pile `json:"piles,omitempty"`
	// Incomplete says that those were given up.
	Incomplete bool `json:"incomplete,omitempty"`
}

// Facts returns the facts so far. They do not change once anything may be decrypted.
func (s *State) Facts() Facts {
	s.mu.RLock()
	defer s.mu.RUnlock()
	turnout := slices.Clone(s.turnout)
	for class := range turnout {
		turnout[class].OnPaper = s.marks.ofClass(class)
	}
	return Facts{turnout, withdrawn(s.changes.withdrawals), maps.Clone(s.directions), slices.Clip(s.paper.piles), s.paper.givenUp}
}

// NewTallies returns an empty tally for each box.
func (e *Election) NewTallies() []*count.Tally {
	tallies := make([]*count.Tally, len(e.Boxes))
	for i, box := range e.Boxes {
		tallies[i] = count.NewTally(box.Layout)
	}
	return tallies
}

// Poll joins the facts and each box's tally into all that a count starts from.
func (e *Election) Poll(facts Facts, tallies []*count.Tally) *count.Poll {
	p := &count.Poll{Form: e.Rules().ResultForm, Classes: facts.Turnout, Incomplete: facts.Incomplete}
	for i, c := range e.Contests {
		p.Questions = append(p.Questions, c.ToCount(facts.Withdrawn[i]))
		p.Questions[i].Older = e.Rules().OlderCount
		p.Questions[i].Direction = facts.Directions[i]
	}
	for _, class := range e.Classes {
		for _, i := range class.Contests {
			p.Questions[i].Electorate += facts.Turnout[class.Index].Members
		}
	}
	for i, box := range e.Boxes {
		p.Boxes = append(p.Boxes, count.Box{Questions: box.Contests, Weight: box.Weight, Tally: tallies[i]})
	}
	for _, pile := range facts.Piles {
		p.Boxes[pile.Box].Piles = append(p.Boxes[pile.Box].Piles, pile.Pile)
	}
	return p
}
