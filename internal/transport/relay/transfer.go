package relay

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"net/http"
	"slices"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// How long a Swarm leaves a peer alone after a busy answer, an error, no answer in time
// and wrong bytes.
const (
	busyRest   = 50 * time.Millisecond
	errorRest  = 250 * time.Millisecond
	pausedRest = 500 * time.Millisecond
	liarRest   = 5 * time.Second
)

// A peer that stays busy is left alone for one part in busyShare of the time that it has been so, and at most for longestBusyRest.
const busyShare, longestBusyRest = 4, 2 * time.Second

// backOff follows a busy answer. Refusals use the very link that the peer is keeping for urgent data:
// ten nodes that each ask every 50 ms take a third of 2 Mbit/s.
func (p *peer) backOff(now time.Time, least time.Duration) {
	if p.busySince.IsZero() || now.Sub(p.busyUntil) > longestBusyRest {
		p.busySince = now
	}
	// All who have waited ask at once when the link is free. One that has yet to measure the peer
	// begins with a small piece, which the peer sends to only one of them: see [Server.repeats].
	if now.Sub(p.busySince) > longestBusyRest && p.size == firstWindow {
		p.size = firstWindow / 2
	}
	p.busyUntil = now.Add(max(least, min(now.Sub(p.busySince)/busyShare, longestBusyRest)))
}

// start asks a peer for the next piece of a chunk, and returns the piece's size. A quick
// peer sends the whole chunk as one piece. The caller holds s.mu.
func (s *Swarm) start(p *peer, w *want, load int) int {
	have, priority := w.partial, w.priority()
	if w.apart != nil {
		have = w.apart[p]
		if w.turned&p.bit != 0 {
			w.turned = 0
		}
		w.turned |= p.bit
	} else if len(w.flights) > 0 {
		have.data = slices.Clone(have.data) // The earlier flight may still write behind it.
	}
	asked := s.pieceSize(p, have, priority)
	size := asked
	if have.from == 0 && !p.sendsWhole && s.usualChunk < minPiece {
		// Short chunks would otherwise take far more of the window than they fill. To ask for
		// as little would make a longer one seem to trickle: see [Server.repeats].
		size = minPiece
	}
	limit := election.ChunkSize // Only an index is longer, and none is hinted at or fetched ahead.
	if w.readers > 0 {
		limit = election.MaxIndexSize
	}
	ctx, cancel := context.WithCancel(s.life)
	p.inFlight += size
	f := &flight{peer: p, priority: priority, size: size, began: time.Now(), target: s.target(), patience: s.patienceFor(size), peerUsed: p.inFlight, used: load + size, cancel: cancel}
	s.flights[f], w.flights = struct{}{}, append(w.flights, f)
	if priority != First {
		s.sending.noteOpposite(size)
	}
	trusted := p.chunkTrouble == nil || p.chunkTrouble.Cause != WrongBytes
	s.tasks.Go(func() {
		defer cancel()
		err := s.fetch(ctx, f, w, &have, asked, limit, trusted)
		var whole chunk.Checked
		if err == nil && have.whole() {
			if whole, err = chunk.Check(w.hash, have.data); err == nil {
				s.deliver(w, whole)
			}
		}
		s.finish(f, w, have, err)
	})
	return size
}

// pieceSize returns how many more bytes of a chunk to ask of a peer.
func (s *Swarm) pieceSize(p *peer, have partial, priority Priority) int {
	if p.sendsWhole {
		return election.ChunkSize
	}
	room := min(p.size, s.size)
	if priority == First {
		room = p.size
	}
	size := max(minPiece, room/2)
	if p.size >= 2*firstWindow { // A chunk's pieces come one after another, so few are better.
		size = max(size, min(s.size/3, 2*p.size))
	}
	left := election.ChunkSize
	if have.from != 0 {
		left = have.total - len(have.data)
	}
	if 2*left <= 3*size {
		return max(left, size) // To ask for only a short end would look like trickling: see [Server.repeats].
	}
	return size
}

// fetch makes a flight's request, and adds the piece to have.
func (s *Swarm) fetch(ctx context.Context, f *flight, w *want, have *partial, asked, limit int, trusted bool) error {
	if w.hash == emptyChunk {
		*have = partial{data: []byte{}, from: f.peer.bit}
		return nil
	}
	at := len(have.data)
	from := f.peer.Peer
	if f.priority == First {
		from.Client = cmp.Or(from.Urgent, from.Client)
	}
	r := request{to: from, path: "/chunk/" + w.hash.String(), header: have.ask(asked, f.priority), moved: func(bytes int) {
		f.got.Add(int64(bytes))
		s.mu.Lock()
		defer s.mu.Unlock()
		at += bytes
		if trusted && at > w.reached[f.peer] {
			s.gained.Add(int64(min(bytes, at-w.reached[f.peer])))
			w.reached[f.peer] = at
		}
	}}
	return r.do(ctx, func(resp *http.Response) error {
		answered := time.Now()
		if resp.StatusCode == http.StatusOK {
			at = 0
		}
		s.mu.Lock()
		w.denied &^= f.peer.bit
		f.lost = f.peer.answered(f.began, receivedAt(resp), answered)
		f.answered = true
		f.peer.sendsWhole = resp.StatusCode == http.StatusOK && resp.Header.Get("Accept-Ranges") != "bytes"
		if size := int(min(resp.ContentLength, int64(limit))); size >= 0 {
			f.peer.inFlight = f.peer.inFlight + size - f.size
			f.size = size
		}
		f.patience = min(f.patience, s.patienceFor(f.size)) // A peer earns none by the length that it states.
		if f.priority == First && s.urgent > 0 {            // The chunk may have come with a feed meanwhile.
			s.noteUrgent(&s.receiving, f.size)
		}
		s.mu.Unlock()
		err := have.read(resp, f.peer.bit, asked, limit, s.unpacker)
		s.mu.Lock()
		defer s.mu.Unlock()
		if took, allowed := time.Since(f.began)-f.lost, f.allowed()-f.lost; err == nil {
			f.peer.arrived(f.size, f.peerUsed, took, allowed+f.leeway())
			s.arrived(f.size, f.used, took, allowed)
			s.noteLateness(took - allowed)
		}
		s.land(f) // The link is free while the chunk is checked and stored.
		return err
	})
}

// land frees what a flight took of the windows. The caller holds s.mu.
func (s *Swarm) land(f *flight) {
	if _, flying := s.flights[f]; flying {
		delete(s.flights, f)
		f.peer.inFlight -= f.size
		s.wake()
	}
}

// deliver stores a chunk, or hands it to its borrowers if nobody else wants it.
func (s *Swarm) deliver(w *want, whole chunk.Checked) {
	s.mu.Lock()
	s.usualChunk = max(len(whole.Bytes()), s.usualChunk/2)
	borrowed := w.hintedBy == 0 && w.borrowers == w.needed
	if borrowed {
		s.settle(w, whole.Bytes())
	}
	s.mu.Unlock()
	if !borrowed {
		if err := s.store.Add(whole); err != nil {
			s.end(err)
		}
	}
}

// finish records how a flight ended. After a failure, it leaves the peer alone for a
// while, and asks other peers for the chunk first.
func (s *Swarm) finish(f *flight, w *want, have partial, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.wake()
	defer s.requeue(w)
	p, now := f.peer, time.Now()
	s.land(f)
	w.flights = slices.DeleteFunc(w.flights, func(other *flight) bool { return other == f })
	open := s.wants[w.hash] == w
	switch wrong := errors.Is(err, chunk.ErrDamaged) || errors.Is(err, errRefused); {
	case wrong && bits.OnesCount64(uint64(have.from|p.bit)) > 1:
		// An earlier supplier may have given wrong bytes, or a wrong length.
		if open && w.apart == nil {
			w.partial, w.apart = partial{}, map[*peer]partial{}
			clear(w.reached)
		}
		return
	case wrong && w.from&^p.bit == 0:
		w.partial = partial{}
		delete(w.apart, p)
	case wrong || !open || have.whole():
	case w.apart != nil:
		if have.from == p.bit {
			w.apart[p] = have
		}
	case (err == nil || len(w.flights) == 0) && len(have.data) > len(w.data):
		w.partial = have
		for _, other := range w.flights {
			other.cancel()
		}
	}
	if err != nil || have.whole() {
		s.note(p, &p.chunkTrouble, err)
	}
	if f.priority != First && !errors.Is(err, errBusy) {
		p.busySince = time.Time{}
	}
	switch {
	case err == nil:
		return
	case errors.Is(err, context.Canceled):
		if f.overdue(now) { // Another peer delivered first. This one may be paused.
			p.restUntil = now.Add(pausedRest)
		}
		return
	case errors.Is(err, errBusy) && f.priority == First:
		p.restUntil = now.Add(max(busyRest, s.timeFor(50*readCost)))
		return
	case errors.Is(err, errBusy):
		p.backOff(now, max(busyRest, s.timeFor(50*readCost)))
		return
	case errors.Is(err, errRepeated):
		p.restUntil = now.Add(errorRest)
		w.failed, w.forgive = w.failed|p.bit, now.Add(repeatAfter)
		return
	case errors.Is(err, chunk.ErrMissing) && !f.relisted:
		w.suppliers = w.suppliers &^ p.bit
		w.denied = w.denied | p.bit
	case errors.Is(err, chunk.ErrDamaged):
		p.restUntil = now.Add(liarRest)
	default:
		p.restUntil = now.Add(errorRest)
	}
	w.failed, w.forgive = w.failed|p.bit, now.Add(2*errorRest)
}
