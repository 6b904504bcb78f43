package relay

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// uploadPast sends some chunks to need of five replicas. The first waits for as long as delay says before it takes each
// chunk, and the second is down.
func uploadPast(t *testing.T, mbit float64, chunks, need int, delay func(put int) time.Duration) (took time.Duration, copies float64) {
	blob := must(chunk.Cut(noise(1, chunks*election.ChunkSize), 32))
	synctest.Test(t, func(t *testing.T) {
		nodes := (&network{}).start(t, 6, 0)
		party, puts := nodes[5], make(chan int, 1)
		puts <- 0
		var replicas []remote.Peer
		for i, replica := range nodes[:5] {
			replicas = append(replicas, party.reach(replica))
			replica.serve(func(w http.ResponseWriter, r *http.Request) {
				switch i {
				case 0:
					put := <-puts
					puts <- put + 1
					wait.Sleep(r.Context(), delay(put))
				case 1:
					w.WriteHeader(http.StatusBadGateway)
				}
			})
		}
		party.narrow(mbit)
		began := time.Now()
		if err := UploadToSome(t.Context(), replicas, need, blob.Over(nil), func(error) {}, blob.Blob); err != nil {
			t.Fatal(err)
		}
		if down := party.reach(nodes[1]); slices.ContainsFunc(replicas[:need], func(p remote.Peer) bool { return p.URL == down.URL }) {
			t.Error("the next upload would try the replica that is down")
		}
		sent, _ := party.up.figures()
		took = time.Since(began)
		copies = float64(sent) / float64(len(blob.Data))
	})
	return took, copies
}

func TestOneReplicaThatTakesChunksSlowlyHoldsUpNoUpload(t *testing.T) {
	t.Parallel()
	for _, need := range []int{1, 3} {
		for _, quickFor := range []int{0, 3} {
			took, _ := uploadPast(t, 100, 40, need, func(put int) time.Duration { return time.Duration(min(max(put+1-quickFor, 0), 1)) * time.Minute })
			if took > 10*time.Minute {
				t.Errorf("an upload to %d took %v, beside a replica that was quick for %d chunks", need, took, quickFor)
			}
		}
	}
}

// A roll of 250,000 slots has eight chunks, and its command waits for ten minutes.
func TestASlowReplicaHoldsUpNoShortUploadEither(t *testing.T) {
	t.Parallel()
	if took, _ := uploadPast(t, 100, 8, 1, func(int) time.Duration { return 70 * time.Second }); took > 2*time.Minute {
		t.Errorf("eight chunks took %v", took)
	}
}

func TestAnUploadOverANarrowLinkTriesEachOtherReplicaWithOneChunk(t *testing.T) {
	t.Parallel()
	for _, need := range []int{1, 3} {
		if _, copies := uploadPast(t, 1, 40, need, func(int) time.Duration { return 0 }); copies > float64(need)+5.0/40 {
			t.Errorf("the link carried %.2f copies for %d replicas", copies, need)
		}
	}
}
