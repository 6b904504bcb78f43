package shuffler

import (
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/vec"
)

// A mask that hid two different values would show their difference. A proof with such masks still verifies.
func TestNoMaskIsUsedTwice(t *testing.T) {
	p := newBandedPoll(t, group.TestSmall(), 19, 2)
	m := p.mix(0, 8, p.ballots, nil)
	other := m
	other.Output[0]++ // The same seed then meets other challenges.
	seen := map[group.Scalar]bool{{}: true}
	for _, m := range []mixed{m, other} {
		p.cheat(m, func(round int, pr *prover) {
			if round < len(pr.proof.Rounds) {
				return
			}
			masks := vec.Without(pr.tau, pr.H)
			for _, o := range append(vec.Without(pr.masks, pr.H), pr.b0...) {
				masks = append(append(masks, o.V...), o.Blind)
			}
			for _, row := range pr.b {
				masks = append(masks, row.Blind)
			}
			for i, mask := range masks {
				if seen[mask] {
					t.Errorf("mask %d of %d is zero or has been used", i+1, len(masks))
				}
				seen[mask] = true
			}
		})
	}
}
