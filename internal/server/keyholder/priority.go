package keyholder

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/util/wait"
)

const (
	// priorityTime is how long one sign of progress keeps the checks paused.
	priorityTime = 1500 * time.Millisecond
	priorityPoll = 4 * time.Millisecond
)

// priority shares out the cores, since goroutines have no priorities. The party's own
// work comes first, because others are waiting for it. The checking of other parties'
// proofs gets the cores that it leaves idle, and all of them once it is stuck, for example
// on a list that never comes: the checks may show that the list is wrong, which ends the
// wait. Decrypting ahead gets only idle cores.
type priority struct {
	until         atomic.Pointer[time.Time]
	checks, ahead idleQueue
}

func (p *priority) claim() { p.until.Store(new(time.Now().Add(priorityTime))) }

func (p *priority) release() { p.until.Store(nil) }

func (p *priority) free() bool {
	until := p.until.Load()
	return until == nil || time.Now().After(*until)
}

// pause holds back one step of a check.
func (p *priority) pause(ctx context.Context) error { return p.checks.await(ctx, p.free) }

// pauseAhead holds back one step of decrypting ahead.
func (p *priority) pauseAhead(ctx context.Context) error {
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
		} else if othersAtWork() <= runtime.GOMAXPROCS(0)*3/8 {
			break
		}
	}
	return nil
}

// othersAtWork counts the goroutines, beside the caller, that have or want a core.
func othersAtWork() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64()+samples[1].Value.Uint64()) - 1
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
