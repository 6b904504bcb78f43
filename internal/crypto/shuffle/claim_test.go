package shuffle

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hustings/internal/crypto/group"
)

// Lists are weighed in any order, for one side or both, and at most one link is wrong.
func TestWeighingInAnyOrderProvesOnlyRightLinks(t *testing.T) {
	inBothVersions(t, func(t *testing.T, newPoll pollMaker) {
		const links = 3
		p := newPoll(t, group.TestSmall(), 10, 2)
		rapid.Check(t, func(r *rapid.T) {
			cheat, inProof := rapid.IntRange(-1, links-1).Draw(r, "cheat"), rapid.Bool().Draw(r, "in the proof")
			// List i is the output of claims[i] and the input of claims[i+1].
			lists, claims := [][]byte{p.ballots}, make([]*Claim, links+2)
			for i := range links {
				m := p.mix(i, 4, lists[i], func(output []byte) {
					if i == cheat && !inProof {
						p.shift(output[32:], 1)
					}
				})
				if i == cheat && inProof {
					m.proof[len(m.proof)-32] ^= 1
				}
				lists, claims[i+1] = append(lists, m.output), must(p.ReadClaim(t.Context(), m.Statement, Bytes(m.proof, 1), Work{}))
			}
			blamed := false
			weigh := func(i int, made, used *Claim) {
				err := p.Weigh(t.Context(), p.list(lists[i]), made, used, Work{})
				if wrong, ok := errors.AsType[*CheckError](err); err != nil && (!ok || i-1+wrong.Index != cheat) {
					r.Fatalf("list %d: %#v", i, err)
				}
				blamed = blamed || err != nil
			}
			if slices.ContainsFunc(claims, (*Claim).Proven) {
				r.Fatal("a claim was proven without its lists")
			}
			for _, i := range rapid.Permutation(sequence(0, links+1)).Draw(r, "order") {
				if rapid.Bool().Draw(r, "the output first") {
					weigh(i, claims[i], nil)
				}
				weigh(i, claims[i], claims[i+1])
				weigh(i, nil, claims[i+1]) // A wrong output leaves this side open.
			}
			for i, claim := range claims[1 : links+1] {
				if claim.Proven() == (i == cheat) || blamed != (cheat >= 0) {
					r.Fatalf("link %d is proven: %v; a link was blamed: %v", i, claim.Proven(), blamed)
				}
			}
		})
	})
}

// Without a secret weight for each, one link's excess could pay for the next one's shortfall.
func TestTheTwoSidesOfAListDoNotCancel(t *testing.T) {
	p := newBandedPoll(t, group.TestSmall(), 10, 1)
	first := p.mix(0, 4, p.ballots, nil)
	second := p.mix(1, 4, first.output, nil)
	made, used := p.newVerifier(first.Statement, p.decode(first)), p.newVerifier(second.Statement, p.decode(second))
	made.masks[0] = add(made.masks[0], one)
	p.shift(used.E[2*used.h+1][:], -1)
	if got := verdict(p.Weigh(t.Context(), p.list(first.output), made.claim(10), used.claim(10), Work{})); got != "S14" {
		t.Errorf("got %s, want S14", got)
	}
}
