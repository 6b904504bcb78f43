package trustee

import (
	"context"
	"sync/atomic"
	"time"

	"hustings/internal/chunk"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/election"
)

const (
	// gateHold is how long one sign of progress keeps the gate shut.
	gateHold = 1500 * time.Millisecond
	gatePoll = 10 * time.Millisecond
)

// gate keeps the checking of others' proofs off the processor while the party's
// own work, which others wait for, is moving. Work that is stuck, as on a list
// that never comes, holds nothing back: the checking may be what ends it.
type gate struct{ shutUntil atomic.Pointer[time.Time] }

func (g *gate) shut() { g.shutUntil.Store(new(time.Now().Add(gateHold))) }

func (g *gate) open() { g.shutUntil.Store(nil) }

func (g *gate) pass(ctx context.Context) error {
	for until := g.shutUntil.Load(); until != nil && time.Now().Before(*until); until = g.shutUntil.Load() {
		select {
		case <-time.After(gatePoll):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Rest keeps the party's checking off the processor for as long as busy is true.
func (v *View) Rest(ctx context.Context, busy func() bool) {
	for busy() && ctx.Err() == nil {
		v.gate.shut()
		time.Sleep(gatePoll)
	}
}

// during makes the progress of work shut the gate.
func (g *gate) during(work shuffle.Work) shuffle.Work {
	report := work.Progress
	work.Progress = func(fraction float64) {
		g.shut()
		if report != nil {
			report(fraction)
		}
	}
	return work
}

// urgentSource shuts the gate at each read.
type urgentSource struct {
	chunk.Source
	gate *gate
}

func (s urgentSource) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	s.gate.shut()
	return s.Source.Get(ctx, h)
}
