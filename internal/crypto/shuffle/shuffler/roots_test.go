package shuffler

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
)

// rootedList gives each chunk's roots, after change has had its way with them.
type rootedList struct {
	lists.List
	g      group.Group
	change func(i int, roots []byte) []byte
}

func (l rootedList) Roots(i int, chunk []byte) []byte {
	return l.change(i, l.g.Roots(chunk))
}

func rightRoots(_ int, roots []byte) []byte { return roots }

func TestNoRootsChangeAProofOrAVerdict(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 70, 2)
	good := p.mix(0, 3, p.ballots, nil)
	bad := p.mix(0, 3, p.ballots, func(output []byte) { p.shift(output, 1) })
	for name, change := range map[string]func(int, []byte) []byte{
		"right":    rightRoots,
		"none":     func(int, []byte) []byte { return nil },
		"short":    func(_ int, roots []byte) []byte { return roots[:40] },
		"shifted":  func(_ int, roots []byte) []byte { return slices.Concat(roots[32:], roots) },
		"the good": func(int, []byte) []byte { return p.Group.Roots(good.output) },
	} {
		list := func(rows []byte) lists.List { return rootedList{p.list(rows), p.Group, change} }
		output := must(p.shuffler(0).Shuffle(t.Context(), list(p.ballots), p.count, lists.Work{}))
		proof := must(p.shuffler(0).Prove(t.Context(), good.Statement, list(output), lists.Work{}))
		if !bytes.Equal(output, good.output) || !bytes.Equal(proof, good.proof) {
			t.Errorf("%s roots change the shuffle", name)
		}
		for want, m := range map[string]mixed{"ok": good, "S14": bad} {
			if got := verdict(verifyChain(t.Context(), p.Params, list, m)); got != want {
				t.Errorf("%s roots give the verdict %s, not %s", name, got, want)
			}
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
