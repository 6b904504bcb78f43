package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
)

// The liar asks for the same small piece again and again, so it is first whenever the refusal runs out.
func TestAPartyCannotKeepAChunkFromTheOthersForGood(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		s, h := NewServer(nil), election.Hash{1}
		for range 3 {
			s.repeats(h, election.ChunkSize-minPiece, minPiece, true)
			if !s.repeats(h, 0, minPiece, true) {
				return
			}
			time.Sleep(repeatAfter)
		}
		t.Error("another node was refused each time")
	})
}

// The first piece of such a chunk leaves an end that is shorter than a piece.
func TestNobodyWaitsForTheShortEndOfAChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 6)
		hashes := []election.Hash{must(nodes[0].store.Put(noise(1, firstWindow-1000)))}
		for _, nd := range nodes[1:] {
			began := time.Now()
			must(nd.swarm.Borrow(nodes[0].Peer).Get(t.Context(), hashes[0]))
			if took := time.Since(began); took >= errorRest {
				t.Errorf("a node waited for %v", took)
			}
		}
	})
}
