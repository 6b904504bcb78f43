package relay

import (
	"encoding/binary"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

func TestAQueueFindsWhatAScanWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var q queue
		wants, fits := make([]*want, maxPassed), map[*want]fit{}
		for i := range wants {
			wants[i] = &want{places: []int{0}}
		}
		for range 200 {
			w := wants[rapid.IntRange(0, len(wants)-1).Draw(t, "want")]
			w.rank = rapid.Uint64Range(1, 1000).Draw(t, "rank")
			fits[w] = rapid.SampledFrom([]fit{unfit, leftToOthers, suited}).Draw(t, "fit")
			belongs := rapid.Bool().Draw(t, "belongs")
			q.update(w, belongs)
			if !belongs {
				delete(fits, w)
			}
			last := &want{rank: 1001}
			least := last.rank
			for w, fit := range fits {
				if fit == suited {
					least = min(least, w.rank)
				}
			}
			if got := q.first(last, func(w *want) fit { return fits[w] }); got.rank != least || q.Len() != len(fits) {
				t.Fatalf("found rank %d among %d wants, and not %d among %d", got.rank, q.Len(), least, len(fits))
			}
		}
	})
}

func numbered(i int) (h election.Hash) {
	binary.BigEndian.PutUint64(h[:], uint64(i))
	return h
}

// A peer lists more chunks than a swarm remembers before the close. The last is found once the lists' size is known.
func TestALongFeedIsReadToItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const listed = leastListed + 10
		nodes := newNetwork(t, 2)
		nodes[0].serve(func(w http.ResponseWriter, r *http.Request) {
			from := must(strconv.Atoi(r.FormValue("from")))
			news := chunk.Page{Cursor: chunk.Cursor{Epoch: 2, From: uint32(from)}}
			for i := from; i < min(from+chunk.MaxPageItems, listed); i++ {
				news.Items = append(news.Items, chunk.Item{Hash: numbered(i)})
			}
			must(w.Write(encodePage(page{Page: news})))
		})
		swarm := nodes[1].swarm
		remembered := func() int {
			time.Sleep(3 * feedWait)
			swarm.mu.Lock()
			defer swarm.mu.Unlock()
			return len(swarm.suppliers)
		}
		if got := remembered(); got != leastListed {
			t.Errorf("%d chunks are remembered before the close", got)
		}
		swarm.Prefetch(election.Blob{Rows: 100, RowSize: election.ChunkSize})
		if got := remembered(); got != listed {
			t.Errorf("%d chunks of %d are remembered", got, listed)
		}
	})
}

// The lists of many small boxes must not cost a round trip for every two or three chunks.
func TestSmallChunksTravelManyAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks, roundTrip = 600, 100 * time.Millisecond
		nodes := (&network{delay: roundTrip / 2}).start(t, 2, 1)
		var hashes []election.Hash
		for data := range slices.Chunk(noise(1, chunks*500), 500) {
			hashes = append(hashes, must(nodes[0].store.Put(data)))
		}
		began := time.Now()
		nodes[1].swarm.Want(t.Context(), hashes...)
		await(hashes, nodes[1])
		if trips := int(time.Since(began) / roundTrip); trips > chunks/10 {
			t.Errorf("%d chunks took %d round trips", chunks, trips)
		}
	})
}

// A node takes in a list from four peers. Its link must stay full, and yet hold up a vote only briefly.
func TestAWideLinkKeepsAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = 64
		nodes := (&network{delay: time.Millisecond}).start(t, 5, 4)
		taker := nodes[4]
		var hashes []election.Hash
		for i := range chunks {
			hashes = append(hashes, must(nodes[i%4].store.Put(noise(byte(i), election.ChunkSize))))
		}
		began := time.Now()
		taker.swarm.Want(t.Context(), hashes...)
		await(hashes, taker)
		took, floor := time.Since(began), taker.down.timeFor(chunks*election.ChunkSize)
		if _, longest := taker.down.figures(); longest > longestQueue*3/4 || took > floor*11/10 {
			t.Errorf("the queue reached %v, and the list took %v where the link needs %v", longest, took, floor)
		}
	})
}

func TestALatePeerKeepsItsShare(t *testing.T) {
	const peers, share = 10, 512 << 10
	for _, c := range []struct {
		size    int
		late    time.Duration
		shrinks bool
	}{{share, patience / 2, false}, {share, 2 * patience, true}, {2 * share, patience / 2, true}, {firstWindow, patience / 2, true}} {
		s, now := NewSwarm(nil, make([]remote.Peer, peers)), time.Now()
		p := s.peers[0]
		s.size = peers * share
		p.size = c.size
		s.flights[&flight{peer: p, priority: Normal, size: c.size, began: now.Add(-c.late), patience: patience}] = struct{}{}
		s.survey(now)
		if shrunk := p.size < c.size; shrunk != c.shrinks {
			t.Errorf("%+v: the window is now %d", c, p.size)
		}
	}
}

// Another node already has the list, as it may once it has followed the maker's hints.
func TestAHopComesFromItsMaker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 3)
		maker, other, next := nodes[0], nodes[1], nodes[2]
		var hashes []election.Hash
		for data := range slices.Chunk(noise(1, 20*firstWindow), firstWindow) {
			must(other.store.Put(data))
			hashes = append(hashes, must(maker.store.Put(data)))
		}
		time.Sleep(time.Second)
		next.swarm.From(maker.Peer).At(First).Want(t.Context(), hashes...)
		await(hashes, next)
		if sent, _ := other.up.figures(); sent > minPiece {
			t.Errorf("the other node sent %d bytes", sent)
		}
	})
}

// A shuffle reads its input column by column, though the hints named those chunks row by row.
func TestUrgentChunksComeInTheOrderAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNetwork(t, 2)
		taker := nodes[1]
		taker.narrow(10)
		var hashes []election.Hash
		for data := range slices.Chunk(noise(1, 100*firstWindow), firstWindow) {
			hashes = append(hashes, must(nodes[0].store.Put(data)))
		}
		taker.swarm.Want(t.Context(), hashes...)
		taker.swarm.At(First).Want(t.Context(), slices.Concat(hashes[50:], hashes[:50])...)
		await(hashes[50:], taker)
		if early := holds(taker, hashes[:50]); early > 20 {
			t.Errorf("%d of the later chunks came first", early)
		}
	})
}

// BenchmarkPass is one pass of the scheduler, with seven lists of 60 million ballots wanted.
func BenchmarkPass(b *testing.B) {
	s := NewSwarm(nil, make([]remote.Peer, 11))
	s.end(nil) // Nothing is fetched.
	for i := range 7 * 3663 {
		s.suppliers[numbered(i)] = peerSet(i%2047 + 1)
		s.need(s.Source, numbered(i))
	}
	for b.Loop() {
		s.candidates(time.Now(), 0)
	}
}
