package shuffle

import (
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
)

// Two cheats work out the public factor between their proofs, and make their errors cancel under it.
// That would work if the changed proofs kept their name.
func TestTheFactorFollowsTheProofs(t *testing.T) {
	g := group.TestSmall()
	boxes, err := NewBoxes(g, [32]byte{}, lists.Bands, [][]group.Element{{g.Generator()}})
	if err != nil {
		t.Fatal(err)
	}
	p, s := boxes[0], Statement{Rows: 4}
	layout, err := p.ShapeOf(s)
	if err != nil {
		t.Fatal(err)
	}
	// Proofs of zeros claim that every sum is the identity, as it is for an empty list.
	made, used := p.newVerifier(s, p.NewProof(layout)), p.newVerifier(s, p.NewProof(layout))
	list, sums := lists.Bytes(nil, p.RowSize()), make([]byte, fullWindows*p.RowSize())
	ask := func(name string) Question {
		return Question{Sides: []Side{made.obligation(0).Output(), used.obligation(0).Input()}, Name: []byte(name)}
	}
	known, _ := p.publicWeights(ask("before"))
	gamma := vec.Mul(known.inverse, known.others[0].scale)
	made.Masks[0] = vec.One
	used.E[2*used.H+1] = vec.Weighted(g, vector{vec.Neg(gamma)}, g.Generator())
	for name, want := range map[string]bool{"before": true, "after": false} {
		passed, err := p.WeighBySums(t.Context(), list, lists.Work{}, []Question{ask(name)}, sums)
		if err != nil || passed != want {
			t.Errorf("under the name from %s the change, passed is %v: %v", name, passed, err)
		}
	}
}
