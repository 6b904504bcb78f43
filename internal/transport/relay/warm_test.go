package relay

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
)

func TestAWarmLinkCarriesAChunkInOnePiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 2)
		maker, next := nodes[0], nodes[1]
		maker.server.LendFillers(t.Context())
		next.swarm.Warm(t.Context(), maker.Peer)
		var pieces atomic.Int64
		maker.serveChunks(func(w http.ResponseWriter, r *http.Request) {
			pieces.Add(1)
			maker.mux.ServeHTTP(w, r)
		})
		h := must(maker.store.Put(noise(1, election.ChunkSize)))
		must(next.swarm.From(maker.Peer).At(First).Get(t.Context(), h))
		if pieces.Load() != 1 {
			t.Errorf("the chunk came in %d pieces", pieces.Load())
		}
		for filler := range fillers() {
			if next.store.Has(filler) {
				t.Error("a filler was stored")
			}
		}
	})
}

func TestANarrowLinkLosesLittleToAWarmUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 2)
		maker, next := nodes[0], nodes[1]
		next.narrow(1)
		maker.server.LendFillers(t.Context())
		next.swarm.Warm(t.Context(), maker.Peer)
		time.Sleep(time.Minute)
		if carried, _ := next.down.figures(); carried > election.ChunkSize/2 {
			t.Errorf("the link carried %d bytes", carried)
		}
	})
}
