package keyholder

import (
	"context"
	"sync/atomic"
	"time"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

const (
	// brakeHold is how long one sign of progress keeps the brake on.
	brakeHold = 1500 * time.Millisecond
	brakePoll = 10 * time.Millisecond
)

// brake keeps the checking of others' proofs off the processor while the party's
// own work, which others wait for, is moving. Work that is stuck, as on a list
// that never comes, holds nothing back: the checking may be what ends it.
type brake struct{ onUntil atomic.Pointer[time.Time] }

func (b *brake) apply() { b.onUntil.Store(new(time.Now().Add(brakeHold))) }

func (b *brake) release() { b.onUntil.Store(nil) }

func (b *brake) pass(ctx context.Context) error {
	for until := b.onUntil.Load(); until != nil && time.Now().Before(*until); until = b.onUntil.Load() {
		if !wait.Sleep(ctx, brakePoll) {
			return ctx.Err()
		}
	}
	return nil
}

// during makes the progress of work apply the brake.
func (b *brake) during(work shuffle.Work) shuffle.Work {
	report := work.Progress
	work.Progress = func(fraction float64) {
		b.apply()
		if report != nil {
			report(fraction)
		}
	}
	return work
}

// urgentSource applies the brake at each read.
type urgentSource struct {
	chunk.Source
	brake *brake
}

func (s urgentSource) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	s.brake.apply()
	return s.Source.Get(ctx, h)
}
