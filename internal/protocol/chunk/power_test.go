package chunk_test

import (
	"bytes"
	"errors"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/disktest"
)

func TestASyncedBlobSurvivesAPowerCut(t *testing.T) {
	disk, data := disktest.New(t), noise(1, 2*election.ChunkSize+64)
	store := must(chunk.OpenStore(disk.Dir))
	synced, unsynced := must(chunktest.Write(store.Put, 64, data)), must(chunktest.Write(store.Put, 64, noise(2, 64)))
	if err := store.Sync(t.Context(), synced); err != nil {
		t.Fatal(err)
	}
	store = must(chunk.OpenStore(disk.Reboot().Dir))
	if got, err := chunktest.ReadAll(t.Context(), store, synced); err != nil || !bytes.Equal(got, data) {
		t.Errorf("%d of the %d synced bytes are left (%v)", len(got), len(data), err)
	}
	// The other blob's files have their names and no bytes, and must not pass for whole.
	if err := store.Sync(t.Context(), unsynced); err == nil {
		t.Error("the store vouches for a blob that the cut emptied")
	}
}

// A sync that waits for the disk holds a thread. An election with 100 boxes once took
// 5,000 threads in one replica, and Go ends a program that reaches 10,000.
func TestManyBlobsShareALimitedNumberOfSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := disktest.New(t)
		store := must(chunk.OpenStore(disk.Dir))
		resume := disk.Stall("chunk")
		var calls sync.WaitGroup
		for i := range 3 * chunk.SyncWidth {
			blob := must(chunktest.Write(store.Put, 64, bytes.Repeat([]byte{byte(i)}, 64)))
			calls.Go(func() {
				if err := store.Sync(t.Context(), blob); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		stacks := make([]byte, 4<<20)
		if n := bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("disktest.(*Disk).sync(")); n != chunk.SyncWidth {
			t.Errorf("%d syncs wait for the disk, want %d", n, chunk.SyncWidth)
		}
		resume()
		calls.Wait()
	})
}

// A replica asks for each blob three times, and again at every scrub.
func TestASyncedBlobNeedsNoSecondSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := disktest.New(t)
		store := must(chunk.OpenStore(disk.Dir))
		blob := must(chunktest.Write(store.Put, 64, noise(1, 64)))
		synced := make(chan error, 2)
		synced <- store.Sync(t.Context(), blob)
		resume := disk.Stall("chunk")
		go func() { synced <- store.Sync(t.Context(), blob) }()
		synctest.Wait()
		if len(synced) != 2 {
			t.Error("the second call waits for the disk")
		}
		resume()
		if err := errors.Join(<-synced, <-synced); err != nil {
			t.Error(err)
		}
	})
}
