package count_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	. "hustings/internal/protocol/count"
)

func left(c int) Event { return Event{Kind: Left, Option: c} }
func won(c int) Event  { return Event{Kind: WonTie, Option: c} }

// Bob and Cy tie, and Bob leaves before the chair decides. Cy and Ed then tie, and the chair picks Ed.
func TestATiesWinnerIsNotAppliedToATieThatADepartureEnded(t *testing.T) {
	const bob, cy, ed = 1, 2, 3
	p := pollOf(withTies(ScottishSTV, 3, 1, false), by(4, bob, ed), by(4, cy))
	if _, sitting, err := p.FillVacancies(0, Seed{}, []Event{left(bob), won(ed)}); err != nil || !slices.Equal(sitting, []int{ed}) {
		t.Errorf("%v sit after the recount: %v", sitting, err)
	}
	if _, sitting, err := p.FillVacancies(0, Seed{}, []Event{won(cy), left(bob)}); err != nil || !slices.Equal(sitting, []int{cy}) {
		t.Errorf("%v sit, though Bob left after the chair chose Cy: %v", sitting, err)
	}
}

// Cy is next in line in both contests.
func TestNobodyFillsVacanciesInTwoLinkedContests(t *testing.T) {
	const ann, bob, cy, di = 1, 2, 3, 4
	north := Question{Contest: Contest{ID: "north", Rule: ScottishSTV, Seats: 1, Candidates: 4}, Names: strings.Fields("Ann Bob Cy Di")}
	board := north
	board.ID = "board"
	board.WithoutWinnersOf = []string{"north"}
	p := pollOf(north, by(9, ann), by(7, bob), by(5, cy), by(3, di))
	p.Questions = append(p.Questions, board)
	for _, box := range p.Boxes {
		box.Questions = []int{1}
		p.Boxes = append(p.Boxes, box)
	}
	annLeaves, bobLeaves := left(ann), Event{Contest: 1, Option: bob}
	for _, c := range []struct {
		events       []Event
		contest, who int
	}{
		{[]Event{annLeaves, bobLeaves}, 0, cy},
		{[]Event{annLeaves, bobLeaves}, 1, di},
		{[]Event{bobLeaves, annLeaves}, 0, di},
		{[]Event{bobLeaves, {Kind: Unchanged}}, 1, cy},
	} {
		if _, sitting, err := p.FillVacancies(c.contest, Seed{}, c.events); err != nil || !slices.Equal(sitting, []int{c.who}) {
			t.Errorf("%v: %v sit: %v", c, sitting, err)
		}
	}
	var link *LinkError
	if _, _, err := p.FillVacancies(1, Seed{}, []Event{bobLeaves}); !errors.As(err, &link) || *link != (LinkError{Name: "Cy", Contest: "north"}) {
		t.Errorf("with no word of the other contest: %v", err)
	}
}
