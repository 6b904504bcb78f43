package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// This file is how nodes learn which chunks their peers hold, and follow their hints.

const (
	// feedWait is the longest that a request for the feed waits for news. All end on one beat, and share a waking.
	feedWait = 5 * time.Second
	// feedPause is the least time between two reads of a feed, so that each read brings
	// many items. A read is taken to cost readCost bytes, and on a narrow link the wait
	// grows until all the reads take a fiftieth of it, or the wait is a second.
	feedPause = 20 * time.Millisecond
	readCost  = 400
	// A hint ends that time early, since the mix waits for it, but only for quickReads in a row.
	quickReads = 8
	// With many boxes a node has other work meanwhile, and the feeds always have news. So the
	// wait is at least pausePerBox for each box, up to longestBoxPause.
	pausePerBox, longestBoxPause = time.Millisecond, 200 * time.Millisecond
	// leastListed bounds what one peer's feed can make a Swarm remember, until Prefetch makes room for the mix.
	leastListed = 1 << 18
	// listsPerMixer limits how much one mixer's hints can make a node fetch, as a
	// multiple of the size of the ballot lists. It leaves room for the mixer's shares,
	// and for shuffling again several times after an earlier mixer has cheated.
	listsPerMixer = 5
)

// Prefetch starts to follow mixers' hints, so that lists and shares arrive ahead
// of the entries that name them. Call it at the close with each box's first list,
// whose sizes set each mixer's quota. With no list, it takes no more hints.
func (s *Swarm) Prefetch(lists ...election.Blob) {
	const proofsAndIndexes = 8
	s.mu.Lock()
	defer s.mu.Unlock()
	s.boxes = max(s.boxes, len(lists))
	s.quota = 0
	for _, list := range lists {
		s.quota += listsPerMixer * (list.Chunks() + proofsAndIndexes)
	}
	s.maxListed = max(s.maxListed, leastListed+(len(s.peers)+1)*s.quota)
	for _, p := range s.peers {
		s.takeHints(p)
	}
	s.wake()
}

// follow keeps up with one peer's feed.
func (s *Swarm) follow(ctx context.Context, p *peer) {
	var at chunk.Cursor
	var linger time.Duration
	for reads := rate.NewLimiter(rate.Every(feedPause), quickReads); wait.Sleep(ctx, reads.Reserve().Delay()); {
		asked := time.Now()
		got, err := readFeed(ctx, p.Peer, at, linger, s.wantsEnclosed(p))
		answered := time.Now()
		s.takeEnclosed(p, got)
		s.mu.Lock()
		var pause time.Duration
		linger = s.timeBetweenReads()
		reads.SetLimit(rate.Every(linger))
		s.note(p, &p.feedTrouble, err)
		if err == nil && p.chunkTrouble != nil && p.chunkTrouble.Cause == NoAnswer {
			p.chunkTrouble = nil
		}
		p.following = err == nil && p.listed < s.maxListed
		switch {
		case errors.Is(err, chunk.ErrMissing):
			pause = time.Minute // A plain web server has no feed.
		case err != nil:
			pause = errorRest
		default:
			if got.Cursor != at {
				s.forget(p)
				p.answered(asked, time.Time{}, answered) // A first page is sent at once, mostly over an idle link.
			}
			p.caughtUp = len(got.Items) < chunk.MaxPageItems
			if room := s.maxListed - p.listed; len(got.Items) > room {
				got.Items = got.Items[:room] // The rest is read again, in case there is room by then.
				p.following = false
				pause = feedWait
			}
			s.learn(p, got.Items)
			at = got.Next()
		}
		s.wake()
		s.mu.Unlock()
		wait.Sleep(ctx, pause)
	}
}

func (s *Swarm) timeBetweenReads() time.Duration {
	forBoxes := min(time.Duration(s.boxes)*pausePerBox, longestBoxPause)
	forLink := min(s.timeFor(50*readCost*len(s.peers)), time.Second)
	return max(feedPause, forBoxes, forLink)
}

// wantsEnclosed reports whether to ask a peer for its short chunks with its feed. A list's index then costs no round trip.
func (s *Swarm) wantsEnclosed(p *peer) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.store != nil && p.Mixer && p.spent < s.quota
}

// takeEnclosed stores the chunks that a page has brought. They use up the peer's quota as its other hints do.
func (s *Swarm) takeEnclosed(p *peer, got page) {
	for i := range got.Items {
		short, enclosed := got.enclosed[i]
		if !enclosed || !s.wantsEnclosed(p) || s.store.Has(short.Hash()) {
			continue
		}
		s.mu.Lock()
		p.spent++
		s.mu.Unlock()
		s.gained.Add(int64(len(short.Bytes())))
		err := s.store.Add(short)
		if err != nil {
			s.end(err)
			return
		}
	}
}

func (s *Swarm) learn(p *peer, items []chunk.Item) {
	for _, it := range items {
		p.listed++
		s.suppliers[it.Hash] |= p.bit
		if w := s.wants[it.Hash]; w != nil {
			w.suppliers |= p.bit
			s.requeue(w)
			for _, f := range w.flights {
				f.relisted = f.relisted || f.peer == p
			}
		}
		if it.Hint && p.Mixer {
			p.hints = append(p.hints, it.Hash)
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
			s.requeue(w)
		}
	}
}

// forget drops what a peer's feed said before it started again.
func (s *Swarm) forget(p *peer) {
	p.listed = 0
	p.hints = nil
	for h, set := range s.suppliers {
		s.suppliers[h] = set &^ p.bit
		if set == p.bit {
			delete(s.suppliers, h)
		}
	}
	for _, w := range s.wants {
		if w.hintedBy&p.bit != 0 && len(w.flights) == 0 {
			p.spent--
		}
		w.suppliers &^= p.bit
		w.hintedBy &^= p.bit
		s.review(w)
	}
}

func readFeed(ctx context.Context, from remote.Peer, at chunk.Cursor, linger time.Duration, enclose bool) (got page, err error) {
	path := fmt.Sprintf("/chunks?epoch=%d&from=%d&linger=%d", at.Epoch, at.From, linger.Milliseconds())
	if enclose {
		path += "&enclose=1"
	}
	err = request{to: from, path: path}.do(ctx, func(resp *http.Response) error {
		data, err := io.ReadAll(io.LimitReader(resp.Body, maxPageSize+1))
		if err == nil {
			got, err = parsePage(data)
		}
		return err
	})
	return got, err
}
