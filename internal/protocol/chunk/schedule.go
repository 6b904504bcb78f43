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
	// window is the most transfers that run at once from one peer. Urgent chunks may
	// take that number up to urgentWindow.
	window       = 3
	urgentWindow = 12
	// patience is the least time that a transfer may take before the same chunk is
	// requested from a second peer as well.
	patience = 600 * time.Millisecond
	// A chunk is rare while at most rareSuppliers peers have it. Those are usually the
	// mixer that made it and the next mixer in the chain.
	rareSuppliers = 2
	// tick is how often the scheduler runs when no event wakes it. The three rests are
	// how long it leaves a peer alone after a busy answer, an error and wrong bytes.
	tick      = 25 * time.Millisecond
	busyRest  = 50 * time.Millisecond
	errorRest = 250 * time.Millisecond
	liarRest  = 5 * time.Second
)

// schedule decides which chunk to fetch from which peer, until ctx ends.
//
// A chunk can be wanted for three reasons, which are served in this order:
//
//  1. It is urgent: it is part of this mixer's input, so the whole mix waits for it.
//  2. It is needed: some caller is reading the blob that it belongs to.
//  3. It is hinted: a mixer has made it, and expects the log to name it soon.
//
// Among needed chunks, and among hinted ones, the rare chunks come first, in a random
// order. The others follow in the order in which they will be read.
//
// For example, suppose that a mixer has made a list of 60 chunks, which ten nodes want.
// If each node fetched them in order, all ten would ask the mixer for chunk 1, then for
// chunk 2, and the mixer would send the list ten times. Instead each node picks
// different chunks at random. Each of those soon appears in that node's own feed, and
// the other nine can fetch it from there.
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

// assign makes one pass over the wanted chunks. For each peer that can take another
// transfer, it starts the best chunk that the peer can supply. It reports whether it
// started any.
//
// A chunk that is already on its way is passed over, unless its transfer is overdue. If
// no known supplier of a needed chunk is left, the peers whose feeds cannot be read are
// asked, since they may have it.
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
	// The same chunk may be the best for several peers. One of them, picked at random,
	// gets it, and the others choose again in the next pass.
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

// rank gives the order that schedule describes. The lowest rank is fetched first.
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

// finish records how a transfer ended. After a failure, it leaves the peer alone for a
// while, and asks other peers for the chunk first.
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
		// Each sample is capped, so that a few very slow transfers cannot raise the
		// average until no transfer counts as overdue.
		s.usual += (min(took, 2*s.usual+patience) - s.usual) / 16
		return
	case errors.Is(err, context.Canceled):
		// Another peer delivered the chunk first. This one may be paused, so it gets a
		// rest.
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
