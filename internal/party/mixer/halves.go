package mixer

import (
	"bytes"
	"context"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/transport/mixerapi"
	"hustings/internal/transport/relay"
)

// A list travels by halves. A mixer gives out the first half of its output's columns while the last half of
// its input is still arriving, and the next mixer fetches that half before the list has a name.
//
// That early half only fills the store. No seed exists for it, and no shuffle is handed it: a shuffle
// finds its chunks there if the whole list's name, from which the seed derives, names them too.

// A handover takes one attempt's output to whoever is next.
type handover struct {
	*stack
	attempt int
	// toMixer says that a mixer is waiting for the output.
	toMixer bool
	// reserved is for how many of its bytes the uplink has been kept.
	reserved int64
}

// reserve keeps the uplink for the part of the output that is stored so far.
func (h *handover) reserve(ctx context.Context, stored election.Blob) {
	if h.toMixer {
		h.chunks.Reserve(ctx, int(stored.Size()-h.reserved))
		h.reserved = stored.Size()
	}
}

// giveHalf announces the output's first half to the next mixer, and hints it to everyone.
func (h *handover) giveHalf(ctx context.Context, half *shuffling.Output) {
	h.reserve(ctx, half.Blob)
	half.Hint()
	h.report.halfReleased(mixerapi.Half{Box: h.index, Attempt: h.attempt, Index: half.Blob.Index})
	h.note("first half released", time.Time{}, "attempt", h.attempt)
}

// takeHalf fetches the first half that the mixer before announces, ahead of all else. It stops when that
// half is no longer on offer, or the mixer's input has a name and is fetched under that.
//
// It takes one half for each stack, also across restarts, since no entry names a half and its maker could
// otherwise fill the disk. So after a cheat, a list travels whole.
func (b *stack) takeHalf(ctx context.Context) error {
	s, err := b.await(ctx, func(s snapshot) bool { return s.final() || s.offer(b.Self) != offer{} })
	if err != nil || s.final() {
		return err
	}
	taken := s.offer(b.Self)
	half, halved := shuffling.FirstHalf(s.Input)
	if !halved {
		return nil
	}
	half.Index = taken.Index
	steps := b.steps(halfStep)
	if earlier := steps.Get(halfStep); earlier != nil && !bytes.Equal(earlier, half.Index[:]) {
		return nil
	}
	steps.Put(halfStep, half.Index[:])
	fetching, stop := b.until(ctx, func(s snapshot) bool { return s.offer(b.Self) != taken })
	defer stop()
	b.note("taking a first half", time.Time{}, "from", taken.from)
	fetchByColumn(fetching, b.Swarm.From(b.Peer(taken.from)).At(relay.First), half)
	<-fetching.Done()
	return nil
}

// halfStep holds the digest of the half that the mixer has taken.
const halfStep = "half"

// An offer is a half, and who made it.
type offer struct {
	mixerapi.Half
	from election.Party
}

// offer returns the half that a mixer should fetch, or the zero offer. The half must be of the open or next attempt of the mixer before.
func (s snapshot) offer(mixer election.Party) offer {
	position := slices.Index(s.Order, mixer)
	if position < 1 || !s.due(mixer) || s.openAttempt(mixer) != nil || s.outOfGuesses(mixer) {
		return offer{}
	}
	from := s.Order[position-1]
	half, open := s.heard[from].half, s.openAttempt(from)
	if !s.mayBegin(from, half.Attempt) && (open == nil || open.Number != half.Attempt || open.Position != position-1) {
		return offer{}
	}
	return offer{half, from}
}
