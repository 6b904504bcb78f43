package shuffler

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
)

// Lists are weighed in any order, for one side or both, and at most one link is wrong.
func TestWeighingInAnyOrderProvesOnlyRightLinks(t *testing.T) {
	inBothVersions(t, func(t *testing.T, newPoll pollMaker) {
		const links = 3
		p := newPoll(t, group.TestSmall(), 10, 2)
		rapid.Check(t, func(r *rapid.T) {
			cheat, inProof := rapid.IntRange(-1, links-1).Draw(r, "cheat"), rapid.Bool().Draw(r, "in the proof")
			// List i is the output of obligations[i] and the input of obligations[i+1].
			all, obligations := [][]byte{p.ballots}, make([]*shuffle.Obligation, links+2)
			for i := range links {
				m := p.mix(i, 4, all[i], func(output []byte) {
					if i == cheat && !inProof {
						p.shift(output[32:], 1)
					}
				})
				if i == cheat && inProof {
					m.proof[len(m.proof)-32] ^= 1
				}
				all, obligations[i+1] = append(all, m.output), must(p.ReadObligation(t.Context(), m.Statement, lists.Bytes(m.proof, 1)))
			}
			blamed := false
			weigh := func(i int, made, used *shuffle.Obligation) {
				sides, first := []shuffle.Side{}, i
				if made != nil {
					sides, first = append(sides, made.Output()), i-1
				}
				if used != nil {
					sides = append(sides, used.Input())
				}
				err := p.Weigh(t.Context(), p.list(all[i]), lists.Work{}, sides...)
				if wrong, ok := errors.AsType[*lists.CheckError](err); err != nil && (!ok || first+wrong.Index != cheat) {
					r.Fatalf("list %d: %#v", i, err)
				}
				blamed = blamed || err != nil
			}
			if slices.ContainsFunc(obligations, (*shuffle.Obligation).Proven) {
				r.Fatal("an obligation was proven without its lists")
			}
			for _, i := range rapid.Permutation(vec.Sequence(0, links+1)).Draw(r, "order") {
				if rapid.Bool().Draw(r, "the output first") {
					weigh(i, obligations[i], nil)
				}
				weigh(i, obligations[i], obligations[i+1])
				weigh(i, nil, obligations[i+1]) // A wrong output leaves this side open.
			}
			for i, obligation := range obligations[1 : links+1] {
				if obligation.Proven() == (i == cheat) || blamed != (cheat >= 0) {
					r.Fatalf("link %d is proven: %v; a link was blamed: %v", i, obligation.Proven(), blamed)
				}
			}
		})
	})
}
