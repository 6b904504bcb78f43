package shuffle

import (
	"errors"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
)

// Without a secret factor for each, one link's excess could pay for the next one's shortfall.
func TestTheTwoSidesOfAListDoNotCancel(t *testing.T) {
	g := group.TestSmall()
	boxes, err := NewBoxes(g, [32]byte{}, 2, [][]group.Element{{g.Generator()}})
	if err != nil {
		t.Fatal(err)
	}
	// Proofs of zeros claim that every sum is the identity, as it is for an empty list.
	p, s := boxes[0], Statement{Rows: 4}
	layout, _ := p.ShapeOf(s)
	made, used := p.newVerifier(s, p.NewProof(layout)), p.newVerifier(s, p.NewProof(layout))
	made.Masks[0] = vec.One
	used.E[2*used.H+1] = vec.Weighted(g, vector{vec.Neg(vec.One)}, g.Generator())
	err = p.Weigh(t.Context(), lists.Bytes(nil, p.RowSize()), lists.Work{}, made.obligation(0).Output(), used.obligation(0).Input())
	if wrong, ok := errors.AsType[*lists.CheckError](err); !ok || wrong.Check != "S14" {
		t.Errorf("got %v, want S14", err)
	}
}
