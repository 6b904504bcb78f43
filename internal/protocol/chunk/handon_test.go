package chunk

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
)

func TestABlobIsHandedOnBeforeItIsStored(t *testing.T) {
	store, mux := must(OpenStore(t.TempDir())), http.NewServeMux()
	server, blob := NewServer(store), must(Cut([]byte("a list"), 1))
	server.Peer(mux)
	listener := httptest.NewServer(mux)
	defer listener.Close()
	peer, h := Peer{URL: listener.URL, Client: listener.Client()}, blob.hashes[1]

	err := server.HandOn(blob, func() {
		if data, err := peer.get(t.Context(), h, election.ChunkSize, true); err != nil || !bytes.Equal(data, blob.Data) || store.Has(h) {
			t.Errorf("the chunk did not come from memory: %v", err)
		}
	})
	if err != nil || !store.Has(h) {
		t.Errorf("the blob was not stored: %v", err)
	}
}

func TestANodeRelaysLessThanItTakesInUrgently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newScaledNetwork(t, 3, 2, 1)
		maker, next, reader := nodes[0], nodes[1], nodes[2].swarm.peers[1]
		earlier, blob := must(next.store.Put([]byte("an earlier list"))), must(Cut([]byte("a list"), 1))
		if err := maker.server.HandOn(blob, func() {}); err != nil {
			t.Fatal(err)
		}
		next.swarm.WantUrgently(t.Context(), maker.url, blob.hashes...)
		must(next.swarm.Get(t.Context(), blob.hashes[1]))
		synctest.Wait()
		must(reader.get(t.Context(), earlier, election.ChunkSize, false)) // Two urgent chunks pay for one.
		if _, err := reader.get(t.Context(), earlier, election.ChunkSize, false); !errors.Is(err, errBusy) {
			t.Errorf("during the hand-over, got %v", err)
		}
		time.Sleep(maxReservation)
		if _, err := reader.get(t.Context(), earlier, election.ChunkSize, false); err != nil {
			t.Errorf("after the hand-over, got %v", err)
		}
	})
}

func TestArrivalsNamesEachNewChunkOnce(t *testing.T) {
	store := must(OpenStore(t.TempDir()))
	must(store.Put([]byte("old")))
	arrivals := store.Arrivals(t.Context())
	want := []election.Hash{must(store.Offer([]byte("offered"))), must(store.Put([]byte("last")))}
	for h := range arrivals {
		if h != want[0] {
			t.Fatalf("got %s, want %s", h, want[0])
		}
		if want = want[1:]; len(want) == 0 {
			return
		}
	}
}
