package count_test

import (
	"slices"
	"testing"

	. "hustings/internal/protocol/count"
	"hustings/internal/testkit/bugtest"
)

// Bob and Cy tie, and Bob leaves before the chair decides. Cy and Ed then tie, and the chair picks Ed.
func TestATiesWinnerIsNotAppliedToATieThatADepartureEnded(t *testing.T) {
	bugtest.Expect(t, "journal/tie-winner-at-the-wrong-tie.md", "cannot have won that tie")
	const bob, cy, ed = 1, 2, 3
	q := Question{Contest: Contest{ID: "board", Rule: ScottishSTV, Seats: 1, Candidates: 3}}
	q.DeclareTies = true
	layout := must(NewLayout([]Contest{q.Contest}))
	tally := NewTally(layout)
	tally.Add(slices.Repeat(must(layout.Pack(Marks{{bob, ed}})), 4))
	tally.Add(slices.Repeat(must(layout.Pack(Marks{{cy}})), 4))
	p := &Poll{Form: 3, Questions: []Question{q}, Boxes: []Box{{Questions: []int{0}, Weight: 1, Tally: tally}}}
	if _, sitting, err := p.FillVacancies(0, Seed{}, []int{bob}, []int{ed}); err != nil || !slices.Equal(sitting, []int{ed}) {
		t.Errorf("%v sit after the recount: %v", sitting, err)
	}
}
