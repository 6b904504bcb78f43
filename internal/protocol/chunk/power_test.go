package chunk

import (
	"bytes"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/disktest"
)

func TestASyncedBlobSurvivesAPowerCut(t *testing.T) {
	disk, data := disktest.New(t), noise(1, 2*election.ChunkSize+64)
	store := must(OpenStore(disk.Dir))
	synced, unsynced := must(Write(store.Put, 64, data)), must(Write(store.Put, 64, noise(2, 64)))
	if err := store.Sync(t.Context(), synced); err != nil {
		t.Fatal(err)
	}
	store = must(OpenStore(disk.Reboot().Dir))
	if got, err := ReadAll(t.Context(), store, synced); err != nil || !bytes.Equal(got, data) {
		t.Errorf("%d of the %d synced bytes are left (%v)", len(got), len(data), err)
	}
	// The other blob's files have their names and no bytes, and must not pass for whole.
	if err := store.Sync(t.Context(), unsynced); err == nil {
		t.Error("the store vouches for a blob that the cut emptied")
	}
}
