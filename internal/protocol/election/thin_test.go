package election_test

import (
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// Members take turns between two classes of different weights, so the second box fills one ballot after the first.
func TestABoxIsThinUntilEnoughHaveVoted(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{
		Members: 40, Contests: []count.Contest{{ID: "merger", Rule: count.Motion}},
		Edit: func(m *election.Manifest) {
			m.ClassList = []election.ClassSpec{{ID: "people", Title: "People", Weight: 1}, {ID: "societies", Title: "Societies", Weight: 9}}
		},
	})
	p.Post(&election.Start{})
	p.OpenStarted()
	exposing := func() []string { return election.ThinWarnings(p.State.ThinBoxes()) }
	if len(p.State.ThinBoxes()) != 2 || len(exposing()) != 0 {
		t.Errorf("empty boxes are thin, and expose nobody: got %+v", p.State.ThinBoxes())
	}
	for range 2*election.EnoughBallots - 1 {
		p.Vote(count.Marks{{count.For}})
	}
	const want = "Few members have voted in the ballot box of societies for merger: 9 of 20."
	if thin := exposing(); len(thin) != 1 || !strings.HasPrefix(thin[0], want) {
		t.Errorf("got %+v", thin)
	}
	if people, societies := p.State.FewestBallots(0), p.State.FewestBallots(1); people != election.EnoughBallots || societies != 9 {
		t.Errorf("the classes' fewest ballots are %d and %d", people, societies)
	}
	p.Vote(count.Marks{{count.For}})
	if thin := p.State.ThinBoxes(); thin != nil {
		t.Errorf("got %+v", thin)
	}
}

func TestOnlyTheFirstOfManyThinBoxesAreNamed(t *testing.T) {
	warnings := election.ThinWarnings(slices.Repeat([]election.ThinBox{{Claims: 1}, {Claims: 1, OpenVotes: true}}, 2000))
	if len(warnings) != 11 || !strings.HasSuffix(warnings[10], ": 1990.") {
		t.Errorf("got %.2000q", warnings)
	}
}
