package shuffle

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"hustings/internal/crypto/group"
)

// rootedList gives each chunk's roots, after change has had its way with them.
type rootedList struct {
	List
	g      group.Group
	change func(i int, roots []byte) []byte
}

func (l rootedList) Roots(ctx context.Context, i int) []byte {
	return l.change(i, l.g.Roots(must(l.Chunk(ctx, i))))
}

func rightRoots(_ int, roots []byte) []byte { return roots }

// copyingGroup takes an element for its own root.
type copyingGroup struct{ group.Group }

func (copyingGroup) Roots(src []byte) []byte { return src }

func TestEveryRowOfASpanGetsItsOwnRoots(t *testing.T) {
	const size, per = 96, ChunkSize / 96
	count := 2*per + 5
	rows := appendScalars(nil, new(secret).scalars("rows", 0, 3*count))
	r := must(newReader(rootedList{Bytes(rows, size), copyingGroup{}, rightRoots}, count, size, "S3", "list"))
	for _, at := range [][2]int{{0, 1}, {0, per}, {0, per + 1}, {3, 9}, {per - 1, per + 1}, {per, count}, {1, count - 1}} {
		s := must(r.span(t.Context(), at[0], at[1]))
		if slices.ContainsFunc(append(s.part(1, 4).pieces, s.pieces...), func(p piece) bool { return !bytes.Equal(p.roots, p.rows) }) {
			t.Errorf("rows %d to %d have other rows' roots", at[0], at[1])
		}
	}
}

func TestNoRootsChangeAProofOrAVerdict(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 70, 2)
	good := p.mix(0, 3, p.ballots, nil)
	bad := p.mix(0, 3, p.ballots, func(output []byte) { p.shift(output, 1) })
	for name, change := range map[string]func(int, []byte) []byte{
		"right":    rightRoots,
		"none":     func(int, []byte) []byte { return nil },
		"short":    func(_ int, roots []byte) []byte { return roots[:40] },
		"shifted":  func(_ int, roots []byte) []byte { return slices.Concat(roots[32:], roots) },
		"the good": func(int, []byte) []byte { return p.g.Roots(good.output) },
	} {
		list := func(rows []byte) List { return rootedList{p.list(rows), p.g, change} }
		output := must(p.shuffler(0).Shuffle(t.Context(), list(p.ballots), p.count, Work{}))
		proof := must(p.shuffler(0).Prove(t.Context(), good.Statement, list(output), Work{}))
		if !bytes.Equal(output, good.output) || !bytes.Equal(proof, good.proof) {
			t.Errorf("%s roots change the shuffle", name)
		}
		for want, m := range map[string]mixed{"ok": good, "S14": bad} {
			link := Link{m.Statement, list(m.output), Bytes(m.proof, 1)}
			if got := verdict(p.Verify(t.Context(), list(m.input), link, Work{})); got != want {
				t.Errorf("%s roots give the verdict %s, not %s", name, got, want)
			}
		}
	}
}

func TestAVerifiedDecryptionExcusesNoOther(t *testing.T) {
	p := newPoll(t, group.TestSmall(), 9, 2)
	first := p.decrypt(p.secrets[0], p.ballots, nil)
	first.Verified = true
	for want, spoil := range map[string]func([]byte){"ok": nil, "D5": func(shares []byte) { p.shift(shares, 1) }} {
		var plaintexts []byte
		both := []Decryption{first, p.decrypt(p.secrets[1], p.ballots, spoil)}
		got := verdict(p.Open(t.Context(), p.list(p.ballots), both, collect(&plaintexts), Work{}))
		if got != want || want == "ok" && !bytes.Equal(plaintexts, p.plaintexts) {
			t.Errorf("got %s and other plaintexts, want %s", got, want)
		}
	}
}
