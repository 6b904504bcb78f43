package chunk

import (
	"context"
	"errors"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// This file is how a Swarm reads its peers' feeds, and follows the hints in them.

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
