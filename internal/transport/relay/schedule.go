package relay

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// patience is the least time by which a piece must be late before another peer is
	// asked for it as well.
	patience = 400 * time.Millisecond
	// tick is how often the scheduler runs when no event wakes it.
	tick = 25 * time.Millisecond
	// slowRest is how long a peer counts as slow after its window was below firstWindow.
	slowRest = 5 * time.Second
)

// wake makes the scheduler look again, and starts it if need be. The caller holds s.mu.
func (s *Swarm) wake() {
	s.nudged.Raise()
	if !s.scheduling && len(s.wants) > 0 && s.life.Err() == nil {
		s.scheduling = true
		s.tasks.Go(s.schedule)
	}
}

// schedule decides which chunk to fetch from which peer, as long as any is wanted.
//
// Chunks are served in this order:
//
//  1. Those that a caller wants at priority First.
//  2. Those that a caller wants at priority Normal.
//  3. Those that are hinted: a mixer has made them, and expects the log to name them soon.
//
// Except at priority First, the rare chunks of a class come first, in a random order. The others
// follow in the order of the asking. Within each of those groups, a chunk that is begun comes first.
//
// For example, suppose that a mixer has made a list of 60 chunks, which ten nodes want.
// If each node fetched them in order, all ten would ask the mixer for chunk 1, then for
// chunk 2, and the mixer would send the list ten times. Instead each node picks
// different chunks at random. Each of those soon appears in that node's own feed, and
// the other nine can fetch it from there.
func (s *Swarm) schedule() {
	for {
		s.mu.Lock()
		s.scheduling = len(s.wants) > 0 && s.life.Err() == nil
		if !s.scheduling {
			s.mu.Unlock()
			return
		}
		for s.assign(time.Now()) {
		}
		s.mu.Unlock()
		select {
		case <-s.nudged:
		case <-time.After(tick):
		}
	}
}

// traffic is what a Swarm has in flight.
type traffic struct {
	// load is the part of the node's window that is taken.
	load int
	// stalled is who has a piece in flight that is past patience.
	stalled peerSet
}

// survey sums up the flights, and shrinks the windows of those that are late. One late
// peer says nothing about the node's own link.
//
// A quick peer keeps its share of the node's window unless it is overdue. Any peer is late while many nodes want
// its rare chunks, and together the shrunken windows would then leave the node's link a third empty.
func (s *Swarm) survey(now time.Time) (t traffic) {
	var lateBytes [maxPeers]int
	for f := range s.flights {
		t.load += f.load(now)
		if now.Sub(f.began) > f.allowed()+f.leeway() {
			lateBytes[bits.TrailingZeros64(uint64(f.peer.bit))] += f.size
		}
		if f.overdue(now) {
			t.stalled |= f.peer.bit
		}
	}
	sum := 0
	for i, p := range s.peers {
		keepsShare := p.size >= 2*firstWindow && p.size <= s.size/len(s.peers) && t.stalled&p.bit == 0
		if !keepsShare {
			p.overran(now, lateBytes[i])
		}
		if lateBytes[i] > 0 && p.size < firstWindow {
			p.slowUntil = now.Add(slowRest)
		}
		sum += lateBytes[i]
	}
	s.overran(now, sum-slices.Max(lateBytes[:]))
	return t
}

// candidate is the best chunk to ask of one peer.
type candidate struct {
	peer *peer
	want *want
}

// assign asks each peer that has room for a piece of the best chunk that it can supply,
// while the node's link has room. It reports whether it asked any.
func (s *Swarm) assign(now time.Time) (started bool) {
	t := s.survey(now)
	hasRoom := func() bool { return t.load < s.size && s.mayFetch(s.urgent > 0) }
	if s.urgent == 0 && !hasRoom() {
		return false
	}
	candidates := s.candidates(now, t.stalled)
	// The peer with the least in flight is asked first, which spreads the load over the uplinks.
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.want.priority(), b.want.priority()), cmp.Compare(a.peer.inFlight, b.peer.inFlight))
	})
	for _, c := range candidates {
		switch priority := c.want.priority(); {
		case !c.want.open(now):
			// The same chunk was the best for another peer. This one chooses again.
			return true
		case len(c.want.flights) > 0 && t.load >= s.size:
		case priority == First || hasRoom():
			t.load += s.start(c.peer, c.want, t.load)
			started = true
		}
	}
	return started
}

// standing sorts the peers that are not resting.
type standing struct {
	// open is who has room for a piece, quick who is neither slow nor stalled, and unknown whose feed cannot be read.
	open, quick, unknown peerSet
	// busy is who takes only urgent requests.
	busy peerSet
}

func (s *Swarm) standing(now time.Time, stalled peerSet) (peers standing) {
	for _, p := range s.peers {
		if now.Before(p.restUntil) {
			continue
		}
		if p.inFlight+minPiece <= p.size {
			peers.open |= p.bit
		}
		if !now.Before(p.slowUntil) && stalled&p.bit == 0 {
			peers.quick |= p.bit
		}
		if !p.following {
			peers.unknown |= p.bit
		}
		if now.Before(p.busyUntil) {
			peers.busy |= p.bit
		}
	}
	return peers
}

// candidates returns the best chunk for each peer that has room.
func (s *Swarm) candidates(now time.Time, stalled peerSet) (found []candidate) {
	peers := s.standing(now, stalled)
	for _, p := range s.peers {
		if peers.open&p.bit == 0 || peers.busy&p.bit != 0 && s.urgent == 0 {
			continue
		}
		judge := func(w *want) fit { return w.fits(p.bit, peers, now) }
		best := p.queue.first(nil, judge)
		if !p.following {
			best = s.anywhere.first(best, judge)
		}
		if best != nil {
			found = append(found, candidate{p, best})
		}
	}
	return found
}

// fits says whether to ask a peer for the chunk. If no known supplier of a needed chunk
// is left, the peers whose feeds cannot be read are asked, since they may have it.
func (w *want) fits(asked peerSet, peers standing, now time.Time) fit {
	if now.After(w.forgive) {
		w.failed = 0
	}
	tried := w.failed
	if w.priority() != First {
		tried |= peers.busy
	}
	for _, f := range w.flights {
		tried |= f.peer.bit
	}
	if !w.open(now) || tried&asked != 0 {
		return unfit
	}
	from := (w.suppliers | w.named) &^ tried
	if w.needed > 0 && from == 0 && w.named == 0 {
		from = peers.unknown &^ tried
	}
	if w.apart != nil {
		from = cmp.Or(from&peers.open&^w.turned, from)
	} else {
		from = cmp.Or(from&peers.quick&w.keptFor(), from&peers.quick, from)
	}
	if from&asked == 0 {
		return leftToOthers
	}
	return suited
}

// keptFor returns the peers that keep their links for the chunk. Any other may send it late, and hold up the whole hop.
func (w *want) keptFor() peerSet {
	if w.priority() == First {
		return w.named
	}
	return 0
}

// open reports whether a peer may be asked for the chunk: none has been, or all are overdue.
func (w *want) open(now time.Time) bool {
	return len(w.flights) == 0 || w.flights[len(w.flights)-1].overdue(now)
}

func (w *want) priority() Priority {
	if w.callers[First] > 0 {
		return First
	}
	return Normal
}
