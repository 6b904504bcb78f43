package relay

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// maxPeers is the width of a peerSet. A Swarm ignores peers past it.
const maxPeers = 64

// peerSet has one bit for each of a Swarm's peers.
type peerSet uint64

// Swarm fetches chunks from peers. As a chunk.Source it works at priority Normal.
type Swarm struct {
	Source
	store    *chunk.Store
	peers    []*peer
	report   func(Trouble, bool)
	unpacker func() (*zstd.Decoder, error)

	// life ends with Run, or when the store fails.
	life   context.Context
	end    context.CancelCauseFunc
	tasks  sync.WaitGroup
	nudged wait.Signal
	// gained counts the new bytes of wanted chunks that came from peers in good standing, and served those sent to parties.
	gained, served atomic.Int64

	mu sync.Mutex
	link
	scheduling bool
	suppliers  map[election.Hash]peerSet
	wants      map[election.Hash]*want
	anywhere   queue // the wants for which a peer without a feed may be asked
	flights    map[*flight]struct{}
	asked      int // counts wants, to order them
	urgent     int // counts callers' interests of priority First
	quota      int
	boxes      int // how many lists Prefetch has been given
	maxListed  int
	// usualChunk is about the length of the longest recent chunk.
	usualChunk int
}

type peer struct {
	remote.Peer
	window
	path
	bit   peerSet
	queue queue
	// following is true while the peer's feed answers. Without a feed, there is no
	// telling which chunks the peer has.
	following bool
	// caughtUp says that the last page of its feed was not full.
	caughtUp bool
	listed   int
	hints    []election.Hash // offered, and not yet within the quota
	spent    int
	inFlight int // in bytes
	// sendsWhole says that the peer ignores ranges, as the simplest web servers do.
	sendsWhole bool
	// Until slowUntil, the peer is asked only for what no quicker peer has.
	restUntil, slowUntil time.Time
	// Until busyUntil, it is asked only for urgent chunks. It has refused all others since busySince, unless that is zero.
	busySince, busyUntil time.Time
	// Each trouble is nil unless the last such request failed.
	chunkTrouble, feedTrouble *Trouble
}

// want is a chunk that the store lacks, and who is waiting for it.
type want struct {
	hash      election.Hash
	order     int
	suppliers peerSet
	hintedBy  peerSet
	// rank orders it in the queues, and lot is its random place among the rare chunks.
	rank uint64
	lot  uint32
	// places holds its position in each queue, from 1.
	places []int
	// named is who the callers say has the chunk, whatever the feeds say.
	named peerSet
	// callers counts those who wait for it, by priority, and borrowers those of them who
	// do not want it stored.
	callers   [Normal + 1]int
	needed    int
	borrowers int
	// readers counts those who wait for this very chunk, and do not merely fetch it ahead.
	readers int
	// done is closed once the chunk is in the store, or in borrowed.
	done     chan struct{}
	borrowed []byte

	// partial is what the peers have supplied between them.
	partial
	// apart is nil until pieces from several peers fail to make the chunk. From then on each peer supplies a copy
	// of its own, a piece at a time in turn, so that a liar can neither spoil nor hold up another's.
	apart map[*peer]partial
	// turned is who has been asked in this round of turns.
	turned peerSet
	// reached is how far into the chunk each peer has come. Bytes that it sends again are no progress.
	reached map[*peer]int
	flights []*flight
	denied  peerSet // who has said that it lacks the chunk
	failed  peerSet // who did not deliver it; forgiven at forgive
	forgive time.Time
}

// NewSwarm returns the one swarm of a store. With a nil store, it keeps nothing.
func NewSwarm(store *chunk.Store, peers []remote.Peer) *Swarm {
	s := &Swarm{
		store: store, unpacker: sync.OnceValues(newUnpacker), report: func(Trouble, bool) {}, nudged: wait.NewSignal(), link: link{window: newWindow(maxWindow)},
		suppliers: map[election.Hash]peerSet{}, wants: map[election.Hash]*want{}, flights: map[*flight]struct{}{},
		maxListed: leastListed, usualChunk: election.ChunkSize,
	}
	s.Source = Source{swarm: s, priority: Normal, borrows: store == nil}
	s.life, s.end = context.WithCancelCause(context.Background())
	for i, p := range peers[:min(len(peers), maxPeers)] {
		s.peers = append(s.peers, &peer{Peer: p, bit: 1 << i, queue: queue{number: i + 1}, window: newWindow(maxPeerWindow)})
	}
	if store != nil {
		store.OnArrival(func(h election.Hash) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.settle(s.wants[h], nil)
		})
	}
	return s
}

// Run follows the peers' feeds. A Swarm that does not run asks any peer for any chunk.
// Run returns nil when ctx ends, or an error when the store cannot take a chunk, and
// the Swarm then fetches no more.
func (s *Swarm) Run(ctx context.Context) error {
	for _, p := range s.peers {
		s.tasks.Go(func() { s.follow(s.life, p) })
	}
	wait.For(ctx, s.life.Done())
	s.mu.Lock()
	s.end(nil)
	s.mu.Unlock()
	s.tasks.Wait()
	return s.failure()
}

// failure returns the error with which the store failed, if it has.
func (s *Swarm) failure() error {
	if err := context.Cause(s.life); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Moved is the number of bytes that the node has fetched and served.
func (s *Swarm) Moved() int64 { return s.gained.Load() + s.served.Load() }

// Gained is the part of Moved that has come here.
func (s *Swarm) Gained() int64 { return s.gained.Load() }

// need registers a caller's interest in the chunks that the store lacks.
func (s *Swarm) need(by Source, hashes ...election.Hash) []*want {
	s.mu.Lock()
	defer s.mu.Unlock()
	var wants []*want
	for _, h := range hashes {
		if w := s.wantOf(h); w != nil {
			w.named |= by.from
			if by.priority == First && by.ahead { // An urgent caller's order replaces any earlier one.
				s.asked++
				w.order = s.asked
			}
			wants = append(wants, w)
		}
	}
	if by.priority == First && s.urgent == 0 && len(wants) > 0 {
		s.receiving.expect(s.timeFor(len(wants) * election.ChunkSize))
	}
	s.count(by, wants, 1)
	s.wake()
	return wants
}

func (s *Swarm) release(by Source, wants []*want) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count(by, wants, -1)
	if s.urgent == 0 {
		s.receiving.until = time.Time{}
	}
}

// count adds or takes away one caller's interest in those wants that are still open.
func (s *Swarm) count(by Source, wants []*want, change int) {
	for _, w := range wants {
		if s.wants[w.hash] != w {
			continue
		}
		w.needed += change
		w.callers[by.priority] += change
		if by.priority == First {
			s.urgent += change
		}
		if !by.ahead {
			w.readers += change
		}
		if by.borrows {
			w.borrowers += change
		}
		s.review(w)
	}
}

// wantOf returns the want for a chunk, or nil if the store has it.
func (s *Swarm) wantOf(h election.Hash) *want {
	w := s.wants[h]
	if w == nil && (s.store == nil || !s.store.Has(h)) {
		s.asked++
		w = &want{
			hash: h, order: s.asked, lot: rand.Uint32(), places: make([]int, len(s.peers)+1),
			suppliers: s.suppliers[h], reached: map[*peer]int{}, done: make(chan struct{}),
		}
		s.wants[h] = w
	}
	return w
}

// review follows a change of interest in a chunk, and drops one that nobody wants.
func (s *Swarm) review(w *want) {
	if w.needed == 0 && w.hintedBy == 0 {
		s.settle(w, nil)
	} else {
		s.requeue(w)
	}
}

// settle ends a want, if it is open. Data is the chunk, if that is not to be stored.
func (s *Swarm) settle(w *want, data []byte) {
	if w == nil || s.wants[w.hash] != w {
		return
	}
	delete(s.wants, w.hash)
	s.requeue(w)
	s.urgent -= w.callers[First]
	if s.urgent == 0 && w.callers[First] > 0 {
		s.receiving.until = time.Time{}
	}
	w.borrowed = data
	w.partial = partial{}
	w.apart = nil
	close(w.done)
	for _, f := range w.flights {
		time.AfterFunc(2*f.peer.roundTrip, f.cancel) // To end a request closes its connection, and a short answer is about to come.
	}
}

// emptyChunk is the index of an empty blob. No range of it can be asked for.
var emptyChunk = election.Hash(sha256.Sum256(nil))
