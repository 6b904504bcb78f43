package mixer

import (
	"context"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// A deadline is for the work on one stack, but a mixer works on all stacks at once. So a deadline starts again
// when those who are awaited finish that work in another stack. Each stack can cause that only once for each
// piece of work, so a mixer that does nothing gains no time.
//
// Nobody can log their work while the board is out, so deadlines count only the board's uptime.

// leastWait keeps a wait from spinning while that clock stands just short of a deadline.
const leastWait = 100 * time.Millisecond

// headway holds the uptimes at which other stacks last got further.
type headway struct {
	// shuffled is, by mixer, when one of its shuffles last joined a verified chain.
	shuffled []wait.Value[time.Duration]
	// opened is when any stack last had every mixer's digest, or slice, or was proved. A new link counts
	// too, since a mixer decrypts only after the proofs that it has queued.
	opened wait.Value[time.Duration]
}

func (m *mixer) deadline() time.Duration {
	return time.Duration(m.Election.MixerDeadlineSeconds) * time.Second
}

// noteHeadway tells the other stacks when this one gets further.
func (b *stack) noteHeadway(ctx context.Context) error {
	shuffled, opened := map[election.Party]bool{}, 0
	_, err := b.await(ctx, func(s snapshot) bool {
		for _, party := range s.Order[:len(s.Chain)] {
			if party.Role == election.Mixer && !shuffled[party] {
				shuffled[party] = true
				b.headway.shuffled[party.Index].Set(b.uptime())
				b.headway.opened.Set(b.uptime())
			}
		}
		for i, reached := range []bool{s.Slices.Digests != nil, s.Slices.Slices != nil, s.Slices.Proved} {
			if reached && opened <= i {
				opened = i + 1
				b.headway.opened.Set(b.uptime())
			}
		}
		return s.final()
	})
	return err
}

// awaitWithin reports whether done comes to hold before so much uptime has passed, since the call and since the latest headway.
func (b *stack) awaitWithin(ctx context.Context, length time.Duration, headway *wait.Value[time.Duration], done func(snapshot) bool) bool {
	began := b.uptime()
	for left := length; left > 0 && ctx.Err() == nil; left = max(began, headway.Load()) + length - b.uptime() {
		timed, cancel := context.WithTimeout(ctx, max(left, leastWait))
		_, err := b.await(timed, done)
		cancel()
		if err == nil {
			return true
		}
	}
	return false
}
