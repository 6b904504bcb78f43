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

// Prefetch starts to follow mixers' hints, so that lists and shares arrive ahead
// of the entries that name them. Call it at the close with each box's first list,
// whose sizes set each mixer's quota.
func (s *Swarm) Prefetch(lists ...election.Blob) {
	const proofsAndIndexes = 8
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quota = 0
	for _, list := range lists {
		s.quota += listsPerMixer * (list.Chunks() + proofsAndIndexes)
	}
	for _, p := range s.peers {
		s.takeHints(p)
	}
	s.wake.Raise()
}

// PausePrefetch takes no more hints until Prefetch is called again.
func (s *Swarm) PausePrefetch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quota = 0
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

// follow keeps up with one peer's feed.
func (s *Swarm) follow(ctx context.Context, p *peer) {
	var at cursor
	for ctx.Err() == nil {
		got, err := p.readFeed(ctx, at)
		pause := feedPause
		s.mu.Lock()
		s.note(p, &p.feedTrouble, err)
		if err == nil && p.chunkTrouble != nil && p.chunkTrouble.Cause == NoAnswer {
			p.chunkTrouble = nil
		}
		p.following = err == nil && p.listed < maxListed
		switch {
		case errors.Is(err, ErrMissing):
			pause = time.Minute // A plain web server has no feed.
		case err != nil:
			pause = errorRest
		default:
			if got.cursor != at {
				s.forget(p)
			}
			s.learn(p, got.items)
			at = got.next()
		}
		s.mu.Unlock()
		s.wake.Raise()
		wait.Sleep(ctx, pause)
	}
}

func (s *Swarm) learn(p *peer, items []item) {
	for _, it := range items[:min(len(items), maxListed-p.listed)] {
		p.listed++
		s.suppliers[it.hash] |= p.bit
		if w := s.wants[it.hash]; w != nil {
			w.suppliers |= p.bit
		}
		if it.kind == itemOffered && p.Mixer {
			p.hints = append(p.hints, it.hash)
		}
	}
	s.takeHints(p)
}

// takeHints starts to want the chunks that a peer has hinted at, until that peer's
// quota is used up. Only the maker of a chunk hints at it, so no peer can use up
// another's quota.
func (s *Swarm) takeHints(p *peer) {
	for ; len(p.hints) > 0 && p.spent < s.quota; p.hints = p.hints[1:] {
		if w := s.wantOf(p.hints[0]); w != nil && w.hintedBy&p.bit == 0 {
			w.hintedBy |= p.bit
			p.spent++
		}
	}
}

// forget drops what a peer's feed said before it started again.
func (s *Swarm) forget(p *peer) {
	p.listed, p.hints = 0, nil
	for h, set := range s.suppliers {
		if s.suppliers[h] = set &^ p.bit; set == p.bit {
			delete(s.suppliers, h)
		}
	}
	for _, w := range s.wants {
		if w.hintedBy&p.bit != 0 && w.fetching == 0 {
			p.spent--
		}
		w.suppliers &^= p.bit
		w.hintedBy &^= p.bit
		s.dropIfUnwanted(w)
	}
}
