package chunk

import (
	"crypto/rand"
	"flag"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
)

var listChunks = flag.Int("list-chunks", 64, "the MiB in a list of TestCascade; 6 million ballots make 367")

// TestCascade plays the traffic of a mix among 7 mixers, 5 replicas and a checker,
// on simulated links and a simulated clock. Small chunks stand for full ones.
func TestCascade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mixers, servers, chunkBytes = 7, 12, 256
		nodes := newScaledNetwork(t, servers+1, servers, election.ChunkSize/chunkBytes)
		oneList := time.Duration(*listChunks) * election.ChunkSize * 8 * time.Nanosecond
		for _, nd := range nodes {
			nd.swarm.Prefetch(election.Blob{Rows: *listChunks, RowSize: election.ChunkSize})
		}
		offer := func(release func(*Memory) error, chunks int) []election.Hash {
			m := &Memory{chunks: map[election.Hash][]byte{}}
			for range chunks {
				data := make([]byte, chunkBytes)
				rand.Read(data)
				h := must(Discard(data))
				m.hashes, m.chunks[h] = append(m.hashes, h), data
			}
			if err := release(m); err != nil {
				t.Fatal(err)
			}
			return m.hashes
		}
		// within waits for nodes to hold chunks, and compares the time with a link's best.
		within := func(what string, began time.Time, floor time.Duration, hashes []election.Hash, nodes ...*node) {
			for _, nd := range nodes {
				for holds(nd, hashes) < len(hashes) {
					time.Sleep(10 * time.Millisecond)
				}
			}
			took := time.Since(began)
			t.Logf("%s: %v, and the floor is %v", what, took, floor)
			if took > floor*3/2+200*time.Millisecond { // Transfers that began earlier must drain.
				t.Errorf("%s took half as long again as the links need", what)
			}
		}

		began, lists := time.Now(), []election.Hash(nil)
		for i := range mixers - 1 {
			handed := time.Now()
			list := offer(func(m *Memory) error { return nodes[i].server.HandOn(m, func() {}) }, *listChunks)
			nodes[i+1].swarm.WantUrgently(t.Context(), nodes[i].url, list...)
			within("one hop", handed, oneList, list, nodes[i+1])
			lists = append(lists, list...)
		}
		lists = append(lists, offer(nodes[mixers-1].server.Offer, *listChunks)...)
		within("every list on every node", began, (mixers+1)*oneList, lists, nodes...)

		began = time.Now()
		var shares []election.Hash
		for _, nd := range nodes[:mixers] {
			nd.swarm.PausePrefetch()
		}
		for _, nd := range nodes[:mixers] {
			shares = slices.Concat(shares, offer(nd.server.Offer, *listChunks/2))
		}
		within("every share on the replicas and the checker", began, mixers*oneList/2, shares, nodes[mixers:]...)

		var received int64
		for _, nd := range nodes {
			received += nd.down.bytes.Load() / election.ChunkSize
		}
		needed := int64(len(lists)*(len(nodes)-1) + len(shares)*len(nodes[mixers:]))
		t.Logf("%d MiB were received, and %d needed", received, needed)
		if received > needed*102/100 {
			t.Error("chunks were fetched twice")
		}
	})
}
