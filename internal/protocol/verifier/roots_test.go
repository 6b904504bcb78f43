package verifier

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"filippo.io/edwards25519/field"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/decryption"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/crypto/shuffle/shuffletest"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/election"
)

func TestRootsOutlastARestartAndGoOnceTheirListIsChecked(t *testing.T) {
	g := group.Ristretto255()
	store, err := chunk.OpenStore(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	h, data := election.Hash{1}, group.Join(schnorr.Publics(g, []group.Scalar{group.ScalarFromUint64(7)}))
	newRootCache(g, store).take(h, data, 0)

	roots := newRootCache(g, store)
	if !bytes.Equal(roots.of(h), g.Roots(data)) || roots.needs(h) {
		t.Fatal("the roots were lost")
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if roots.awaitRoom(ended, 0) {
		t.Error("a full cache has room")
	}
	roots.forget([]election.Hash{h})
	roots.store(h, g.Roots(data), 0) // as if it had begun before the check ended
	if files, err := os.ReadDir(roots.dir); err != nil || len(files) > 0 || roots.of(h) != nil || roots.needs(h) || !roots.awaitRoom(ended, 0) {
		t.Errorf("a checked chunk left %v: %v", files, err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestRootsBeyondTheMemoryGoToFiles(t *testing.T) {
	g := group.Ristretto255()
	roots := newRootCache(g, must(chunk.OpenStore(t.TempDir())))
	data := group.Join([]group.Element{g.Generator()})
	for i, wantFiles := range []int{0, 0, 1, 1, 2} {
		if i == 3 {
			roots.forget([]election.Hash{{0}})
		}
		h := election.Hash{byte(i)}
		roots.take(h, data, 2*group.ElementSize)
		if files, _ := os.ReadDir(roots.dir); len(files) != wantFiles || !bytes.Equal(roots.of(h), g.Roots(data)) {
			t.Errorf("chunk %d leaves %d files, and the roots %x", i, len(files), roots.of(h))
		}
	}
}

// countingGroup counts the square roots that it takes for lists.
type countingGroup struct {
	group.Group
	taken *atomic.Int64
}

func (g countingGroup) Roots(src []byte) []byte {
	g.taken.Add(int64(len(src) / group.ElementSize))
	return g.Group.Roots(src)
}

func (g countingGroup) DecodeWithRoots(dst group.Points, src, roots []byte) error {
	if !bytes.Equal(roots, g.Group.Roots(src)) {
		g.taken.Add(int64(dst.Len()))
	}
	return g.Group.DecodeWithRoots(dst, src, roots)
}

func (g countingGroup) TranslateVarTime(dst, dstRoots, src, roots []byte, table group.Table, k []group.Scalar) (bool, error) {
	if !bytes.Equal(roots, g.Group.Roots(src)) {
		g.taken.Add(int64(len(k)))
	}
	return g.Group.TranslateVarTime(dst, dstRoots, src, roots, table, k)
}

// The last mixer shuffles, proves, checks both its lists, decrypts, and checks its shares.
func TestAMixerTakesEachRootOnce(t *testing.T) {
	const count, width = 100, 2
	ctx, g, store := t.Context(), countingGroup{group.Ristretto255(), new(atomic.Int64)}, must(chunk.OpenStore(t.TempDir()))
	secrets, key, _, ballots := shuffletest.Ballots(t, g, count, width)
	p := must(shuffle.NewBoxes(g, [32]byte{}, lists.TallBands, [][]group.Element{key}))[0]
	p.ByColumn = true
	m := &Mix{Params: p, roots: newRootCache(g, store)}
	open := func(rows []byte) lists.List {
		blob := must(chunktest.WriteLike(store.Put, election.Blob{RowSize: p.RowSize(), ByColumn: true}, rows))
		return must(m.OpenList(ctx, store, blob))
	}
	own, statement := shuffler.New(p, [32]byte{1}, count), shuffle.Statement{Count: count, Rows: 4}
	output := must(own.Shuffle(ctx, open(ballots), count, lists.Work{}))
	proof := must(own.Prove(ctx, statement, open(output), lists.Work{}))
	obligation := must(p.ReadObligation(ctx, statement, lists.Bytes(proof, 1)))
	err := errors.Join(
		p.Weigh(ctx, open(ballots), lists.Work{}, obligation.Input()),
		p.Weigh(ctx, open(output), lists.Work{}, obligation.Output()),
		decryption.Params{Box: p.Box}.Shares(ctx, secrets[0], schnorr.Publics(p.Group, secrets[0]), open(output), count, nil, lists.Work{}),
	)
	want := int64(2 * count * (width + 1))
	if group.Arithmetic() == "portable" { // It finds no roots as it encodes the shares.
		want += count * width
	}
	if err != nil || g.taken.Load() != want {
		t.Errorf("it took %d roots: %v", g.taken.Load(), err)
	}
}

func TestClearingDeletesOnlyRoots(t *testing.T) {
	g := group.Ristretto255()
	roots := newRootCache(g, must(chunk.OpenStore(t.TempDir())))
	roots.take(election.Hash{1}, group.Join([]group.Element{g.Generator()}), 0)
	if err := os.WriteFile(roots.dir+"/notes", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	roots.clear()
	files, err := os.ReadDir(roots.dir)
	if err != nil || len(files) != 1 || files[0].Name() != "notes" {
		t.Errorf("it left %v: %v", files, err)
	}
}

// Whoever can write to a mixer's data folder changes one row's root between two runs of one seed. If that
// row then decoded to another point, the two outputs would show where it goes.
func TestARootFileTagsNoRow(t *testing.T) {
	const count, row = 100, 7
	g, store := group.Ristretto255(), must(chunk.OpenStore(t.TempDir()))
	_, key, _, ballots := shuffletest.Ballots(t, g, count, 1)
	p := must(shuffle.NewBoxes(g, [32]byte{}, lists.TallBands, [][]group.Element{key}))[0]
	p.ByColumn = true
	blob := must(chunktest.WriteLike(store.Put, election.Blob{RowSize: p.RowSize(), ByColumn: true}, ballots))
	run := func() []byte {
		m := &Mix{Params: p, roots: newRootCache(g, store)}
		return must(shuffler.New(p, [32]byte{1}, count).Shuffle(t.Context(), must(m.OpenList(t.Context(), store, blob)), count, lists.Work{}))
	}
	want := run()
	roots := newRootCache(g, store)
	one := new(field.Element).One()
	minusOne := new(field.Element).Negate(one)
	imaginary, _ := new(field.Element).SqrtRatio(minusOne, one)
	for name, factor := range map[string]*field.Element{"0": new(field.Element), "−1": minusOne, "√−1": imaginary} {
		for _, data := range blob.Layout().Cut(ballots) {
			h := sha256.Sum256(data)
			roots.take(h, data, 0)
			file := g.Roots(data)
			place := file[row*group.ElementSize:][:group.ElementSize]
			root := must(new(field.Element).SetBytes(place))
			copy(place, root.Multiply(root, factor).Bytes())
			if err := os.WriteFile(roots.path(h), file, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(run(), want) {
			t.Errorf("a root times %s changes the output", name)
		}
	}
}
