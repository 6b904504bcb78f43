package keyholder

import (
	"context"
	"sync/atomic"
	"time"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/util/wait"
)

const (
	// priorityTime is how long one sign of progress keeps the checks paused.
	priorityTime = 1500 * time.Millisecond
	priorityPoll = 10 * time.Millisecond
)

// priority pauses the checking of other parties' proofs while this party's own work is
// making progress, since others are waiting for that work. If the work is stuck, for
// example on a list that never comes, the checking goes on: it may show that the list
// is wrong, which ends the wait.
type priority struct{ until atomic.Pointer[time.Time] }

func (p *priority) claim() { p.until.Store(new(time.Now().Add(priorityTime))) }

func (p *priority) release() { p.until.Store(nil) }

// pause returns once the party's own work has ended or is stuck.
func (p *priority) pause(ctx context.Context) error {
	for until := p.until.Load(); until != nil && time.Now().Before(*until); until = p.until.Load() {
		if !wait.Sleep(ctx, priorityPoll) {
			return ctx.Err()
		}
	}
	return nil
}

// during makes each sign of work's progress claim the priority.
func (p *priority) during(work lists.Work) lists.Work {
	report := work.Progress
	work.Progress = func(fraction float64) {
		p.claim()
		if report != nil {
			report(fraction)
		}
	}
	return work
}
