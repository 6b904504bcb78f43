package mixer

import (
	"context"
	"slices"
	"time"

	"hustings/internal/protocol/election"
)

const (
	// The others vote to move a mixer to the end of the order once this many of its
	// shuffles at the chain's next position have proved wrong.
	maxFailures = 3
	// longestTurn bounds the doubling of a deadline.
	longestTurn = 366 * 24 * time.Hour
)

// turnLength doubles a deadline for each time that a mixer has been moved. So a slow mixer
// finishes in the end, and two are not moved past each other without end.
func turnLength(deadline time.Duration, moves int) time.Duration {
	for ; moves > 0 && deadline < longestTurn; moves-- {
		deadline *= 2
	}
	return min(deadline, longestTurn)
}

// A blocker is a mixer whose turn it is: the chain needs its shuffle next, and it has
// not posted one that could be valid.
type blocker struct {
	mixer election.Party
	at    place
}

// blocker returns who keeps another mixer waiting, if anyone does.
func (s snapshot) blocker() (blocker, bool) {
	rest := s.Order[len(s.Chain):]
	if len(s.Pending) > 0 || len(rest) < 2 || rest[1].Role != election.Mixer {
		return blocker{}, false
	}
	return blocker{rest[0], place{len(s.Chain), s.Last.Index}}, true
}

// moves votes to send to the end of the order a mixer that lets the manifest's
// deadline pass in its turn, or fails three times in it.
func (b *stack) moves(ctx context.Context) error {
	for {
		var current blocker
		s, err := b.await(ctx, func(s snapshot) (held bool) {
			current, held = s.blocker()
			return s.Complete || held && current.mixer != b.Self
		})
		if err != nil || s.Complete {
			return err
		}
		vote := &election.Move{Mixer: b.Self.Index, Target: current.mixer.Index, Round: b.State.Mixer(current.mixer.Index).Moves}
		// The mixer's turn does not end, and its deadline does not start again, when it
		// posts a shuffle that proves wrong.
		over := func(s snapshot) bool {
			return len(s.Chain) != current.at.position || slices.Index(s.Order, current.mixer) != current.at.position ||
				b.State.Mixer(vote.Target).Moves != vote.Round
		}
		b.awaitWithin(ctx, turnLength(b.deadline(), vote.Round), &b.headway.shuffled[vote.Target], func(s snapshot) bool {
			return over(s) || s.failures(current.mixer, current.at) >= maxFailures
		})
		// If the mixer posted a shuffle in time, wait for the verdict on it before
		// voting.
		if s, err = b.await(ctx, func(s snapshot) bool { return over(s) || len(s.Pending) == 0 }); err != nil {
			return err
		}
		if !over(s) {
			b.node.Log.Warn("voting to move a mixer to the end", "target", current.mixer, "failed_attempts", s.failures(current.mixer, current.at))
			if err := b.postOnce(ctx, vote); err != nil {
				return err
			}
		}
		if _, err := b.await(ctx, over); err != nil {
			return err
		}
	}
}
