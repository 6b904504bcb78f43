// Package cores shares out a keyholder's processors, since goroutines have no priorities.
package cores

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

const (
	// priorityTime is how long one sign of progress keeps the checks paused.
	priorityTime = 1500 * time.Millisecond
	priorityPoll = 4 * time.Millisecond
)

// Priority puts the party's own work first, because others are waiting for it. The checking of others'
// proofs gets the cores that it leaves idle, and all of them once it is stuck, for example
// on a list that never comes: the checks may show that the list is wrong, which ends the
// wait. Decrypting ahead gets only idle cores.
type Priority struct {
	// working has a place for each proof or decryption that may run at once.
	working       chan struct{}
	until         atomic.Pointer[time.Time]
	checks, ahead idleQueue
}

// Each proof or decryption uses every core, so more than maxWorking at once would
// only delay the first.
const maxWorking = 2

// New returns the priority of a party that has no work yet.
func New() *Priority { return &Priority{working: make(chan struct{}, maxWorking)} }

// Start waits for a place to prove or decrypt, and returns the function that frees it.
func (p *Priority) Start(ctx context.Context) (done func(), err error) {
	select {
	case p.working <- struct{}{}:
		return func() {
			p.until.Store(nil)
			<-p.working
		}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Take keeps the checks paused for a while.
func (p *Priority) Take() { p.until.Store(new(time.Now().Add(priorityTime))) }

func (p *Priority) free() bool {
	until := p.until.Load()
	return until == nil || time.Now().After(*until)
}

// Pause holds back one step of a check.
func (p *Priority) Pause(ctx context.Context) error { return p.checks.await(ctx, p.free) }

// PauseAhead holds back one step of decrypting ahead.
func (p *Priority) PauseAhead(ctx context.Context) error {
	return p.ahead.await(ctx, func() bool { return false })
}

// An idleQueue is locked by the one task in it that is looking for idle cores.
type idleQueue struct{ sync.Mutex }

// await lets one caller at a time go on while most cores are idle, and all of them
// while free holds. It leaves some cores to the kernel, which moves the lists.
func (q *idleQueue) await(ctx context.Context, free func() bool) error {
	if free() {
		return nil
	}
	q.Lock()
	defer q.Unlock()
	for !free() {
		if !wait.Sleep(ctx, priorityPoll) {
			return ctx.Err()
		} else if others := parallel.Busy() - 1; others <= parallel.Cores()*3/8 {
			break
		}
	}
	return nil
}

// During makes each sign of work's progress take the priority.
func (p *Priority) During(work lists.Work) lists.Work {
	report := work.Progress
	work.Progress = func(fraction float64) {
		p.Take()
		if report != nil {
			report(fraction)
		}
	}
	return work
}
