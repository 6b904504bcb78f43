package chunk

import (
	"context"
	"errors"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

const (
	// maxPeers is the width of a peerSet. A Swarm ignores peers past it.
	maxPeers = 64
	// maxListed bounds what one peer's feed can make a Swarm remember.
	maxListed = 1 << 18
	// listsPerMixer limits how much one mixer's hints can make a node fetch, as a
	// multiple of the size of the ballot lists. It leaves room for the mixer's shares,
	// and for shuffling again several times after an earlier mixer has cheated.
	listsPerMixer = 5
	// feedPause is the wait between two reads of a feed, so that each read brings many
	// items.
	feedPause = 20 * time.Millisecond
)

// peerSet has one bit for each of a Swarm's peers.
type peerSet uint64

// Swarm is a Source that fills a Store from peers. Run must be running.
type Swarm struct {
	store  *Store
	peers  []*peer
	wake   wait.Signal
	report func(Trouble, bool)

	mu        sync.Mutex
	suppliers map[election.Hash]peerSet
	wants     map[election.Hash]*want
	asked     int // counts wants, to order them
	quota     int
	// usual is a moving average of the time that a transfer takes.
	usual time.Duration
}

type peer struct {
	Peer
	bit peerSet
	// following is true while the peer's feed answers. Without a feed, there is no
	// telling which chunks the peer has.
	following bool
	listed    int
	hints     []election.Hash // offered, and not yet within the quota
	spent     int
	active    int
	restUntil time.Time
	// Each trouble is nil unless the last such request failed.
	chunkTrouble, feedTrouble *Trouble
}

// want is a chunk that the store lacks, and who is waiting for it.
type want struct {
	hash      election.Hash
	order     int
	suppliers peerSet
	hintedBy  peerSet
	needed    int // callers who wait for it
	urgent    int // those of them who called WantUrgently
	done      chan struct{}

	fetching peerSet
	started  time.Time
	cancels  []context.CancelFunc
	failed   peerSet // who did not deliver it; forgiven at forgive
	forgive  time.Time
}

// NewSwarm returns the one swarm of a store.
func NewSwarm(store *Store, peers []Peer) *Swarm {
	s := &Swarm{
		store:     store,
		wake:      wait.NewSignal(),
		suppliers: map[election.Hash]peerSet{},
		wants:     map[election.Hash]*want{},

		report: func(Trouble, bool) {},
	}
	for i, p := range peers[:min(len(peers), maxPeers)] {
		s.peers = append(s.peers, &peer{Peer: p, bit: 1 << i})
	}
	store.mu.Lock()
	defer store.mu.Unlock()
	store.arrived = s.arrived
	return s
}

// Run follows the peers' feeds and fetches chunks. It returns nil when ctx
// ends, or an error when the store cannot take a chunk.
func (s *Swarm) Run(ctx context.Context) error {
	running, fail := context.WithCancelCause(ctx)
	var wg sync.WaitGroup
	for _, p := range s.peers {
		wg.Go(func() { s.follow(running, p) })
	}
	s.schedule(running, &wg, fail)
	wg.Wait()
	fail(nil)
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

// Get implements Source. It waits until some peer supplies the chunk or ctx ends.
func (s *Swarm) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	for {
		data, err := s.store.Get(ctx, h)
		if !errors.Is(err, ErrMissing) {
			return data, err
		}
		w := s.need([]election.Hash{h}, nil)
		if len(w) == 1 {
			select {
			case <-w[0].done:
			case <-ctx.Done():
				s.release(w, false)
				return nil, ctx.Err()
			}
		}
	}
}

// Want implements Wanter: it fetches chunks in the background until ctx ends.
func (s *Swarm) Want(ctx context.Context, hashes ...election.Hash) {
	if wants := s.need(hashes, nil); len(wants) > 0 {
		context.AfterFunc(ctx, func() { s.release(wants, false) })
	}
}

// WantUrgently is like Want, for chunks that the whole mix is waiting for. The peer at
// the URL from has just made them. While they are on their way, this node starts no
// other download, and that peer starts no other upload.
func (s *Swarm) WantUrgently(ctx context.Context, from string, hashes ...election.Hash) {
	wants := s.need(hashes, func(w *want) {
		w.urgent++
		for _, p := range s.peers {
			if p.URL == from {
				w.suppliers |= p.bit
			}
		}
	})
	if len(wants) > 0 {
		context.AfterFunc(ctx, func() { s.release(wants, true) })
	}
}

// Fetch waits until the store holds the blobs whole, and checks their form.
func (s *Swarm) Fetch(ctx context.Context, blobs ...election.Blob) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var readers []*Reader
	for _, b := range blobs {
		r, err := Open(ctx, s, b)
		if err != nil {
			return err
		}
		readers = append(readers, r)
	}
	for _, r := range readers {
		err := r.checkSizes(func(h election.Hash) (int, error) {
			if size, err := s.store.size(h); err == nil {
				return size, nil
			}
			data, err := s.Get(ctx, h)
			return len(data), err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// need registers a caller's interest in the chunks that the store lacks.
func (s *Swarm) need(hashes []election.Hash, also func(*want)) []*want {
	s.mu.Lock()
	defer s.mu.Unlock()
	var wants []*want
	for _, h := range hashes {
		if w := s.wantOf(h); w != nil {
			w.needed++
			if also != nil {
				also(w)
			}
			wants = append(wants, w)
		}
	}
	s.wake.Raise()
	return wants
}

func (s *Swarm) release(wants []*want, urgent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range wants {
		w.needed--
		if urgent {
			w.urgent--
		}
		s.dropIfUnwanted(w)
	}
}

// wantOf returns the want for a chunk, or nil if the store has it.
func (s *Swarm) wantOf(h election.Hash) *want {
	w := s.wants[h]
	if w == nil && !s.store.Has(h) {
		s.asked++
		w = &want{hash: h, order: s.asked, suppliers: s.suppliers[h], done: make(chan struct{})}
		s.wants[h] = w
	}
	return w
}

func (s *Swarm) dropIfUnwanted(w *want) {
	if w.needed == 0 && w.hintedBy == 0 && w.fetching == 0 && s.wants[w.hash] == w {
		delete(s.wants, w.hash)
	}
}

// arrived ends the want for a chunk that has entered the store by any way.
func (s *Swarm) arrived(h election.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.wants[h]; w != nil {
		delete(s.wants, h)
		close(w.done)
		for _, cancel := range w.cancels {
			cancel()
		}
	}
}
