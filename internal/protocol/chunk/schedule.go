package chunk

import (
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"hustings/internal/protocol/election"
)

const (
	// window and urgentWindow bound the transfers from one peer.
	window       = 3
	urgentWindow = 12
	// patience is the least time that a supplier gets before another is asked too.
	patience = 600 * time.Millisecond
	// rareSuppliers is the most suppliers of a chunk that has yet to spread: its
	// maker and the next mixer.
	rareSuppliers = 2
	// tick is how often waiting chunks are looked at when nothing happens.
	tick      = 25 * time.Millisecond
	busyRest  = 50 * time.Millisecond
	errorRest = 250 * time.Millisecond
	liarRest  = 5 * time.Second
)

// schedule starts transfers until ctx ends.
func (s *Swarm) schedule(ctx context.Context, wg *sync.WaitGroup, fail func(error)) {
	for {
		s.mu.Lock()
		for s.assign(time.Now(), func(p *peer, w *want) { s.start(ctx, wg, fail, p, w) }) {
		}
		var again <-chan time.Time
		if len(s.wants) > 0 {
			again = time.After(tick)
		}
		s.mu.Unlock()
		select {
		case <-s.wake:
		case <-again:
		case <-ctx.Done():
			return
		}
	}
}

// assign gives each peer with room its best chunk, and reports whether any got one.
func (s *Swarm) assign(now time.Time, start func(*peer, *want)) bool {
	var open, openToUrgent, unknown peerSet
	lacksUrgent := s.lacksUrgent()
	reserved := !s.store.link.mayFetch(lacksUrgent)
	for _, p := range s.peers {
		if now.Before(p.restUntil) {
			continue
		}
		if p.active < urgentWindow {
			openToUrgent |= p.bit
		}
		if p.active < window && !reserved {
			open |= p.bit
		}
		if !p.following {
			unknown |= p.bit
		}
	}
	var best [maxPeers]*want
	var bestRank [maxPeers]uint64
	overdue := now.Add(-max(patience, 3*s.usual))
	for _, w := range s.wants {
		if w.fetching != 0 && w.started.After(overdue) {
			continue
		}
		if w.failed != 0 && now.After(w.forgive) {
			w.failed = 0
		}
		from := w.suppliers
		if w.needed > 0 && from&^(w.fetching|w.failed) == 0 {
			from |= unknown
		}
		from &^= w.fetching | w.failed
		if w.urgent > 0 {
			from &= openToUrgent
		} else {
			from &= open
		}
		for rank := w.rank(); from != 0; from &= from - 1 {
			if i := bits.TrailingZeros64(uint64(from)); best[i] == nil || rank < bestRank[i] {
				best[i], bestRank[i] = w, rank
			}
		}
	}
	// Peers may share a best chunk. A random one gets it, and the rest choose again.
	started := false
	for _, i := range rand.Perm(len(s.peers)) {
		if w := best[i]; w != nil && (w.fetching == 0 || !w.started.After(overdue)) && (w.urgent > 0 || s.store.link.mayFetch(lacksUrgent)) {
			start(s.peers[i], w)
			started = true
		}
	}
	return started
}

func (s *Swarm) lacksUrgent() bool {
	for _, w := range s.wants {
		if w.urgent > 0 {
			return true
		}
	}
	return false
}

// rank orders chunks, lowest first: urgent, then needed, then hinted. Within the
// last two, rare chunks come first and at random, so that nodes take different
// ones from their maker and then trade. The rest come in the order of reading.
func (w *want) rank() uint64 {
	const common, needed, hinted = 1 << 60, 1 << 61, 1 << 62
	if w.urgent > 0 {
		return uint64(w.order)
	}
	rank := uint64(hinted)
	if w.needed > 0 {
		rank = needed
	}
	if w.suppliers != 0 && bits.OnesCount64(uint64(w.suppliers)) <= rareSuppliers {
		return rank | uint64(rand.Uint32())
	}
	return rank | common | uint64(w.order)
}

// start begins one transfer. The caller holds s.mu.
func (s *Swarm) start(ctx context.Context, wg *sync.WaitGroup, fail func(error), p *peer, w *want) {
	ctx, cancel := context.WithCancel(ctx)
	began, urgent := time.Now(), w.urgent > 0
	limit := int64(election.ChunkSize) // what a hint pays for
	if w.needed > 0 {
		limit = election.MaxIndexSize
	}
	if !urgent || w.failed == 0 { // A maker that does not answer must not keep the link.
		s.store.link.fetching(urgent)
	}
	if w.fetching == 0 {
		w.cancels = nil
	}
	p.active++
	w.fetching |= p.bit
	w.started, w.cancels = began, append(w.cancels, cancel)
	wg.Go(func() {
		defer cancel()
		data, err := p.get(ctx, w.hash, limit, urgent)
		if err == nil {
			if err := s.store.put(w.hash, data); err != nil {
				fail(err)
			}
		}
		s.finish(p, w, time.Since(began), err)
	})
}

// finish learns from the end of a transfer.
func (s *Swarm) finish(p *peer, w *want, took time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.wake.Raise()
	p.active--
	w.fetching &^= p.bit
	defer s.dropIfUnwanted(w)
	s.note(p, &p.chunkTrouble, err)
	now := time.Now()
	switch {
	case err == nil:
		// The cap keeps a few very slow transfers from making the swarm patient.
		s.usual += (min(took, 2*s.usual+patience) - s.usual) / 16
		return
	case errors.Is(err, context.Canceled):
		// Another supplier overtook this one, which may be paused.
		p.restUntil = now.Add(took)
		return
	case errors.Is(err, errBusy):
		p.restUntil = now.Add(busyRest)
		return
	case errors.Is(err, ErrMissing):
		w.suppliers &^= p.bit
	case errors.Is(err, ErrDamaged):
		p.restUntil = now.Add(liarRest)
	default:
		p.restUntil = now.Add(errorRest)
	}
	w.failed, w.forgive = w.failed|p.bit, now.Add(2*errorRest)
}
