package relay

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

// within fails unless what began took at most 1.3 times what a line needs for so many bytes.
func within(t *testing.T, began time.Time, l *line, bytes int) {
	t.Helper()
	took, need := time.Since(began), l.timeFor(bytes)
	carried, longest := l.figures()
	t.Logf("took %v where %v is needed; carried %d bytes for %d; the longest wait was %v", took, need, carried, bytes, longest)
	if took > need*13/10 || carried > bytes*12/10 {
		t.Error("the link was idle, or carried bytes twice")
	}
	if longest > time.Second {
		t.Error("a small message would have waited behind bulk data")
	}
}

func TestANarrowDownlinkCarriesEachByteOnceAndKeepsNoLongQueue(t *testing.T) {
	for _, mbit := range []float64{1, 2, 20} {
		synctest.Test(t, func(t *testing.T) {
			nodes := (&network{delay: 10 * time.Millisecond}).start(t, 8, 7)
			reader, data := nodes[7], noise(1, 6<<20)
			var blob election.Blob
			for _, nd := range nodes[:7] {
				blob = must(chunktest.Write(nd.store.Put, 1, data))
			}
			reader.narrow(mbit)
			began := time.Now()
			if err := reader.swarm.Fetch(t.Context(), blob); err != nil {
				t.Fatal(err)
			}
			within(t, began, &reader.down, len(data))
		})
	}
}

func TestANarrowUplinkSendsWhatOthersLackAndStillDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := (&network{delay: 10 * time.Millisecond}).start(t, 8, 8)
		maker := nodes[0]
		maker.narrow(2)
		time.Sleep(time.Second)
		own, other := must(chunk.Cut(noise(1, 8<<20), 1)), must(chunk.Cut(noise(2, 6<<20), 1))
		if err := errors.Join(maker.store.Keep(own), nodes[1].store.Keep(other)); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		var hashes []election.Hash
		for _, nd := range nodes[1:] {
			hashes = must(chunk.Open(t.Context(), nd.swarm, own.Blob)).Hashes
		}
		time.AfterFunc(5*time.Second, func() { // Each reader starts with a whole firstWindow.
			maker.up.mu.Lock()
			defer maker.up.mu.Unlock()
			maker.up.longest = 0
		})
		if err := maker.swarm.Fetch(t.Context(), other.Blob); err != nil {
			t.Fatal(err)
		}
		// A chunk's pieces come one after another, so each blob's last chunk leaves the link half idle.
		if took := time.Since(began); took > 2*maker.down.timeFor(len(other.Data)) {
			t.Errorf("the download took %v", took)
		}
		await(hashes, nodes...)
		if sent, longest := maker.up.figures(); sent > len(own.Data)*3/2 || longest > 2*time.Second {
			t.Errorf("%d bytes were sent for %d, and the longest wait was %v", sent, len(own.Data), longest)
		}
	})
}

func TestASlowWebServerWithoutRangesIsNeverGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := (&network{}).start(t, 3, 2)
		reader, data := nodes[2], noise(1, 8<<20)
		var blob election.Blob
		for _, mirror := range nodes[:2] {
			blob = must(chunktest.Write(mirror.store.Put, 1, data))
			mirror.serve(func(w http.ResponseWriter, r *http.Request) {
				data, err := os.ReadFile(mirror.dir + r.URL.Path)
				w.Header().Set("Content-Length", strconv.Itoa(len(data)))
				if err != nil {
					w.WriteHeader(http.StatusNotFound)
				}
				must(w.Write(data))
			})
		}
		reader.narrow(2)
		began := time.Now()
		if err := reader.swarm.Limit(time.Minute).Fetch(t.Context(), blob); err != nil {
			t.Fatal(err)
		}
		if carried, _ := reader.down.figures(); carried > len(data)*13/10 || time.Since(began) > reader.down.timeFor(len(data))*13/10 {
			t.Errorf("%d bytes were carried for %d, in %v", carried, len(data), time.Since(began))
		}
		if _, err := reader.swarm.Limit(time.Minute).Get(t.Context(), election.Hash{1}); !errors.Is(err, ErrUnsupplied) {
			t.Errorf("a chunk that nobody has gave %v", err)
		}
	})
}

func TestAnUploadGoesAtTheSpeedOfAThinLinkAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := (&network{}).start(t, 2, 0)
		replica, registrar, blob := nodes[0], nodes[1], must(chunk.Cut(noise(1, 13<<20), 32))
		var puts atomic.Int32
		replica.mux.HandleFunc(PutPattern, func(w http.ResponseWriter, r *http.Request) {
			if puts.Add(1) == 10 {
				w.WriteHeader(http.StatusBadGateway)
			} else {
				replica.server.ServePut(w, r)
			}
		})
		registrar.narrow(0.5)
		began := time.Now()
		if err := UploadToSome(t.Context(), []remote.Peer{registrar.reach(replica)}, 1, blob.Over(nil), func(error) {}, blob.Blob); err != nil {
			t.Fatal(err)
		}
		within(t, began, &registrar.up, len(blob.Data))
		if !bytes.Equal(must(chunktest.ReadAll(t.Context(), replica.store, blob.Blob)), blob.Data) {
			t.Error("wrong bytes")
		}
	})
}

func TestALiarWhoSuppliesOnePieceIsFoundAndNobodyElseIsBlamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := (&network{}).start(t, 4, 3)
		reader, data := nodes[3], noise(1, 4<<20)
		var blob election.Blob
		for _, nd := range nodes[:3] {
			blob = must(chunktest.Write(nd.store.Put, 1, data))
		}
		nodes[0].serveChunks(func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(make([]byte, election.ChunkSize)))
		})
		reader.narrow(5)
		if !bytes.Equal(must(chunktest.ReadAll(t.Context(), reader.swarm, blob)), data) {
			t.Error("wrong bytes")
		}
		if troubles := reader.swarm.Troubles(); slices.ContainsFunc(troubles, func(t Trouble) bool { return t.Peer != nodes[0].URL }) {
			t.Errorf("an honest peer is blamed: %v", troubles)
		}
	})
}

func TestPlaintextsTravelCompressed(t *testing.T) {
	for _, mbit := range []float64{2, 1000} {
		synctest.Test(t, func(t *testing.T) {
			nodes, data := newNetwork(t, 2), noise(1, 5<<19)
			for row := range slices.Chunk(data, 32) {
				clear(row[8:])
			}
			nodes[1].narrow(mbit)
			got := must(chunktest.ReadAll(t.Context(), nodes[1].swarm, must(chunktest.Write(nodes[0].store.Put, 32, data))))
			if carried, _ := nodes[1].down.figures(); !bytes.Equal(got, data) || carried > len(data)/2 {
				t.Errorf("%d bytes were carried for %d", carried, len(data))
			}
		})
	}
}
