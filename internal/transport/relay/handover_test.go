package relay

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
)

// Ten other nodes want the list and the proof too, and are refused while the next mixer takes the list.
func TestANarrowMixerSendsLittleButItsListAndItsProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const columns, columnSize, proofSize = 4, 700_000, 140_000
		nodes := (&network{delay: time.Millisecond}).start(t, 12, 12)
		maker, next := nodes[0], nodes[1]
		for _, nd := range nodes {
			nd.swarm.Prefetch(election.Blob{Rows: columns, RowSize: election.ChunkSize})
		}
		time.Sleep(time.Second)
		maker.narrow(2)
		var unurgent atomic.Int64
		maker.serveChunks(func(w http.ResponseWriter, r *http.Request) {
			if priority, _, _ := terms(r, true); priority != First {
				unurgent.Add(1)
			}
			maker.mux.ServeHTTP(w, r)
		})
		began := time.Now()
		var list []election.Hash
		maker.server.Reserve(t.Context(), columns*columnSize)
		for i := range byte(columns) {
			list = append(list, must(maker.store.Offer(noise(i, columnSize))))
		}
		next.swarm.From(maker.Peer).At(First).Want(t.Context(), list...)
		proof := must(maker.store.Offer(noise(columns, proofSize)))
		await(append(list, proof), nodes...)

		const needed = columns*columnSize + proofSize
		took, sent := time.Since(began), int(maker.swarm.served.Load())
		t.Logf("%d bytes were sent for %d, in %v, and the others asked %d times", sent, needed, took, unurgent.Load())
		if sent > needed+4*proofSize || took > maker.up.timeFor(needed)*13/10 {
			t.Error("the link carried many copies, or was idle")
		}
		// On a real link, a refusal with its packets takes about readCost bytes.
		if unurgent.Load()*readCost > needed/30 {
			t.Error("refusals took over a thirtieth of the link")
		}
	})
}

func TestALongUrgentPieceKeepsTheUplinkWhileItTravels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := link{window: newWindow(maxWindow)}
		const piece = 8 * firstWindow
		l.reserve(2 * piece)
		l.maySend(First, piece)
		time.Sleep(l.timeFor(piece))
		if l.maySend(Normal, minPiece) {
			t.Error("others may share the link with the piece")
		}
		time.Sleep(urgentGap)
		if !l.maySend(Normal, minPiece) {
			t.Error("a silent peer keeps the link")
		}
	})
}

func TestUrgentChunksDoNotWaitOutTheRefusalsOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 2)
		maker, reader := nodes[0], nodes[1]
		var refusals atomic.Int64
		maker.serveChunks(func(w http.ResponseWriter, r *http.Request) {
			if priority, _, _ := terms(r, true); priority == First {
				maker.mux.ServeHTTP(w, r)
				return
			}
			refusals.Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
		})
		other, urgent := must(maker.store.Offer(noise(1, 100))), must(maker.store.Offer(noise(2, 100)))
		reader.swarm.Want(t.Context(), other)
		for refusals.Load() < 30 {
			time.Sleep(10 * time.Millisecond)
		}
		began := time.Now()
		must(reader.swarm.From(maker.Peer).At(First).Get(t.Context(), urgent))
		if took := time.Since(began); took > busyRest/2 {
			t.Errorf("the urgent chunk took %v", took)
		}
		maker.serve(maker.mux.ServeHTTP)
		must(reader.swarm.Get(t.Context(), other))
		if took := time.Since(began); took > longestBusyRest+tick {
			t.Errorf("the other chunk took %v", took)
		}
	})
}
