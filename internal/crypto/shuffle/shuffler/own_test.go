package shuffler

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
)

// The second of three mixers weighs both its lists in one pass. At most one link is wrong, in its list or its
// proof. A wrong list shows on its link's input side, and this wrong proof on its output side.
func TestWeighBoth(t *testing.T) {
	p := newColumnPoll(t, group.Ristretto255(), 21, 2)
	for fault, want := range map[string]bool{"none": true, "proof 0": false, "list 1": false, "proof 1": false, "list 2": false, "witness": false} {
		all, obligations := [][]byte{p.ballots}, []*shuffle.Obligation{}
		for i := range 3 {
			m := p.mix(i, 4, all[i], func(output []byte) {
				if fault == fmt.Sprint("list ", i) {
					p.shift(output[32:], 1)
				}
			})
			if fault == fmt.Sprint("proof ", i) {
				m.proof[len(m.proof)-32] ^= 1
			}
			all = append(all, m.output)
			obligations = append(obligations, must(p.ReadObligation(t.Context(), m.Statement, lists.Bytes(m.proof, 1))))
		}
		witness := p.shuffler(1)
		if fault == "witness" {
			witness = p.shuffler(2)
		}
		ofInput := []shuffle.Side{obligations[0].Output(), obligations[1].Input()}
		ofOutput := []shuffle.Side{obligations[1].Output(), obligations[2].Input()}
		if must(p.WeighBoth(t.Context(), p.list(all[2]), lists.Work{}, witness, ofInput[1:], ofOutput)) {
			t.Errorf("%s: a mixer's own proof vouched for its own shuffle", fault)
		}
		passed := must(p.WeighBoth(t.Context(), p.list(all[2]), lists.Work{}, witness, ofInput, ofOutput))
		if passed != want || obligations[1].Proven() != want {
			t.Errorf("%s: passed: %v, and proven: %v", fault, passed, obligations[1].Proven())
		}
	}
}

func TestAShuffleGivesItsOutputsRoots(t *testing.T) {
	if group.Arithmetic() != "simd" {
		t.Skip("the portable arithmetic finds no roots")
	}
	for _, newPoll := range []pollMaker{newBandedPoll, newColumnPoll} {
		p := newPoll(t, group.Ristretto255(), 70, 2)
		err := p.shuffler(0).ShuffleTo(t.Context(), p.list(p.ballots), p.count, func(i int, chunk, roots []byte) error {
			got := slices.Collect(slices.Chunk(roots, group.ElementSize))
			want := slices.Collect(slices.Chunk(p.Group.Roots(chunk), group.ElementSize))
			// A root and its negation add up to the field's prime, whose lowest byte is 0xed.
			if !slices.EqualFunc(got, want, func(a, b []byte) bool { return bytes.Equal(a, b) || a[0]+b[0] == 0xed }) {
				return fmt.Errorf("chunk %d has wrong roots", i)
			}
			return nil
		}, lists.Work{})
		if err != nil {
			t.Error(err)
		}
	}
}
