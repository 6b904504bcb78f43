package verifier

import (
	"bytes"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

func TestRootsStayWithinTheirSlots(t *testing.T) {
	g := group.Ristretto255()
	store, err := chunk.OpenStore(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	file, discard, err := store.Scratch()
	if err != nil {
		t.Fatal(err)
	}
	roots := newRootFile(g, file, 2)
	var h election.Hash
	for _, n := range []uint64{1, 2, 1, 3, 4, 1} {
		data := group.Join(schnorr.Publics(g, []group.Scalar{group.ScalarFromUint64(n)}))
		if h, err = store.Put(data); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(roots.of(t.Context(), store, h), g.Roots(data)) {
			t.Fatalf("chunk %d has another's roots", n)
		}
	}
	if info, err := file.Stat(); err != nil || info.Size() > 2*election.ChunkSize || len(roots.slots) != 2 {
		t.Fatalf("two slots took more room: %v", err)
	}
	discard()
	if roots.of(t.Context(), store, h) != nil {
		t.Fatal("a discarded file gave roots")
	}
}
