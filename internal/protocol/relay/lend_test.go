package relay

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
)

func TestALentBlobIsForPartiesAndIsStoredByNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 2)
		lender, borrower, blob := nodes[0], nodes[1], must(chunk.Cut(noise(1, 3<<20), 32))
		loan, end := context.WithCancel(t.Context())
		for h, data := range blob.Chunks() {
			lender.server.Lend(loan, h, data)
		}
		if !bytes.Equal(must(chunktest.ReadAll(t.Context(), borrower.swarm.Borrow(lender.Peer).At(First), blob.Blob)), blob.Data) {
			t.Error("wrong bytes")
		}
		if hashes := slices.Collect(maps.Keys(blob.Chunks())); holds(lender, hashes)+holds(borrower, hashes) > 0 {
			t.Error("a lent chunk was stored")
		}
		ask := func() error {
			return request{to: borrower.reach(lender), path: "/chunk/" + blob.Blob.Index.String()}.do(t.Context(), func(*http.Response) error { return nil })
		}
		public := http.NewServeMux()
		lender.server.Public(public)
		if lender.serve(public.ServeHTTP); !errors.Is(ask(), chunk.ErrMissing) {
			t.Error("the public got a lent chunk")
		}
		lender.serve(lender.mux.ServeHTTP)
		end()
		if synctest.Wait(); !errors.Is(ask(), chunk.ErrMissing) {
			t.Error("the loan outlived its context")
		}
	})
}

func TestANodeRelaysLessThanItTakesInUrgently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 3)
		maker, next, reader := nodes[0], nodes[1], nodes[2]
		for _, nd := range nodes {
			nd.narrow(100)
		}
		earlier, blob := must(chunktest.Write(next.store.Put, 1, noise(1, 60<<20))), must(chunktest.Write(maker.store.Put, 1, noise(2, 40<<20)))
		urgent := must(chunk.Open(t.Context(), next.swarm.From(maker.Peer).At(First), blob))
		others := must(chunk.Open(t.Context(), reader.swarm, earlier))
		await(urgent.Hashes, next)
		if relayed := holds(reader, others.Hashes); relayed == 0 || relayed > 30 {
			t.Errorf("%d chunks were relayed beside 40 urgent ones", relayed)
		}
		await(others.Hashes, reader)
	})
}

func TestABorrowerGetsNothingThatLacksItsDigest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 2)
		nodes[0].serveChunks(func(w http.ResponseWriter, _ *http.Request) { must(w.Write([]byte("other shares"))) })
		data, err := nodes[1].swarm.Borrow(nodes[0].Peer).At(First).Limit(time.Minute).Get(t.Context(), must(chunk.Discard([]byte("shares"))))
		if !errors.Is(err, ErrUnsupplied) {
			t.Errorf("got %q, %v", data, err)
		}
	})
}

func TestAHopKeepsItsLinkThroughADipButNotWhileItCrawls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := link{window: window{size: 5 << 20}}
		l.receiving.expect(time.Minute)
		// crawl takes in a hundredth of what the link carries, and returns how often other downloads could start.
		crawl := func(tenths int) (started int) {
			for range tenths {
				time.Sleep(100 * time.Millisecond)
				if l.noteUrgent(25 << 10); l.mayFetch(true) {
					started++
				}
			}
			return started
		}
		if started := crawl(30); started > 0 {
			t.Errorf("others started %d times in a dip of 3 s", started)
		}
		if started := crawl(400); started < 150 || started > 250 {
			t.Errorf("others started %d times of 400 beside a hop that crawls", started)
		}
		if !l.mayFetch(false) {
			t.Error("a hop that has ended keeps the link")
		}
	})
}
