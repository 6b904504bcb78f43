package relay

import (
	"hustings/internal/protocol/chunk"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
)

// The maker answers no request for a chunk, so all that arrives has come with its feed:
// the short chunks that it hints at, up to its quota, and only to a node that follows hints.
func TestAFeedEnclosesShortChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := (&network{}).start(t, 3, 1)
		maker, other, ofTwo := nodes[0], nodes[1], nodes[2]
		maker.serveChunks(http.NotFound)
		list := election.Blob{RowSize: 64}
		ofTwo.swarm.Prefetch(list, list)
		time.Sleep(2 * feedWait)
		others := []election.Hash{must(maker.store.Offer(noise(0, maxShort+1))), must(maker.store.Put(noise(1, 1)))}
		time.Sleep(time.Second)
		var short []election.Hash
		for i := range 200 {
			short = append(short, must(maker.store.Offer(noise(byte(i), 10*i+10))))
		}
		time.Sleep(time.Second)
		if got := holds(ofTwo, short); got != ofTwo.swarm.quota-1 { // The long hint has taken one.
			t.Errorf("%d chunks came under a quota of %d", got, ofTwo.swarm.quota)
		}
		if got := holds(ofTwo, others) + holds(other, short); got != 0 {
			t.Errorf("%d chunks came that were long, not hinted at, or not asked for", got)
		}
	})
}

func TestWhatAPageCannotEncloseIsFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const extra = 3
		nodes := (&network{}).start(t, 2, 1)
		list := election.Blob{RowSize: 64}
		nodes[1].swarm.Prefetch(list, list)
		time.Sleep(feedPause / 2) // The reader has had the first page, which it may have asked for before Prefetch.
		var hashes []election.Hash
		for i := range maxEnclosed/maxShort + extra {
			hashes = append(hashes, must(nodes[0].store.Put(noise(byte(i), maxShort))))
		}
		nodes[0].store.Hint(hashes...)
		await(hashes, nodes[1])
		if got := nodes[1].chunkBytes.Load(); got != extra*maxShort {
			t.Errorf("%d bytes were fetched by request", got)
		}
	})
}

// The time is the simulation's. A node that has yet to measure its link leaves the most between two reads of a feed.
func TestAHintDoesNotWaitForTheNextReadOfAFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := (&network{}).start(t, 2, 1)
		nodes[1].swarm.Prefetch(election.Blob{RowSize: 64})
		must(nodes[0].store.Put(noise(0, 100)))
		time.Sleep(feedPause)
		began := time.Now()
		for i := range 3 {
			await([]election.Hash{must(nodes[0].store.Offer(noise(byte(i+1), 100)))}, nodes[1])
		}
		if took := time.Since(began); took > 2*feedPause {
			t.Errorf("three hints in a row took %v", took)
		}
	})
}

// A mixer's proof follows its list at once, and must not wait for urgent bytes that will never be asked for.
func TestAListThatLeavesWithTheFeedKeepsNoLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 2)
		maker, next := nodes[0], nodes[1]
		keeps := func(nd *node, d *direction) bool {
			nd.swarm.mu.Lock()
			defer nd.swarm.mu.Unlock()
			return d.flowing()
		}
		list := noise(1, maxShort)
		maker.server.Reserve(t.Context(), len(list))
		hash := must(maker.store.Offer(list))
		maker.server.shortChunks(t.Context(), []chunk.Item{{Hash: hash, Hint: true}})
		if keeps(maker, &maker.swarm.sending) {
			t.Error("the maker still keeps its uplink")
		}

		maker.serveChunks(http.NotFound)
		if _, err := next.swarm.From(maker.Peer).At(First).Limit(urgentGap/4).Get(t.Context(), election.Hash{1}); err == nil {
			t.Fatal("a chunk came that nobody has")
		}
		if keeps(next, &next.swarm.receiving) {
			t.Error("the next mixer keeps its link for a chunk that it no longer wants")
		}
	})
}
