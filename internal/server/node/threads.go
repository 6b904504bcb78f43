package node

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"hustings/internal/util/cputime"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

const (
	// The load is measured every loadTick, or every idleTick while it is under idleLoad cores.
	loadTick, idleTick = 100 * time.Millisecond, time.Second
	idleLoad           = 0.1
	// A steady load is one that has been seen for steadyTicks. It gets spareThreads times the cores that it took at most.
	steadyTicks, spareThreads = 10, 1.5
	// One thread alone would look at the network only every 10 ms during a long step.
	leastThreads = 2
	// A load that fills this share of the threads may be any size.
	fullShare = 0.85
	// With longQueue goroutines for each thread at two ticks in a row, the threads count as full. The host may be taking much of their time.
	longQueue = 8
	// The kernel may end a thread's sleep this late, where its default is 50 µs. A steady load that leaves cores spare can bear more than the gate's ticks or a burst.
	usualSlack, steadySlack = 400 * time.Microsecond, 1200 * time.Microsecond
)

// followLoad keeps a server's threads to those that its load needs, until ctx ends or parallel.StayResponsive is called.
//
// Go wakes a sleeping thread for every goroutine that becomes ready, and that thread searches all the others for
// work. With many cores and short requests, that is a sixth of a node's time. See journal/voting/threads-follow-the-load.md.
func followLoad(ctx context.Context) error {
	f := threadCount{cores: parallel.Cores()}
	defer parallel.SetThreads(f.cores)
	var slack time.Duration
	setSlack := func(wanted time.Duration) {
		if wanted == slack {
			return
		}
		slack = wanted
		if err := spareWakings(slack); err != nil {
			slog.Debug("cannot lengthen the timers' slack, and will wake more often", "error", err)
		}
	}
	setSlack(usualSlack)
	defer setSlack(usualSlack)
	threads, tick := f.cores, loadTick
	var before time.Duration
	for began := time.Now(); wait.ForBeat(ctx, tick); began = time.Now() {
		used, err := cputime.Used()
		if err != nil {
			return err
		}
		load := (used - before).Seconds() / max(time.Since(began), loadTick/2).Seconds()
		before = used
		threads, tick = f.next(threads, load, parallel.Busy() > longQueue*threads)
		if !parallel.SetThreads(threads) {
			break
		}
		if threads < f.cores {
			setSlack(steadySlack)
		} else {
			setSlack(usualSlack)
		}
	}
	return nil
}

type threadCount struct {
	cores int
	// loads holds the latest ones, in cores, since the program was last idle or short of threads.
	loads []float64
	// queued says that the last tick found a long queue.
	queued bool
}

// next returns the threads to have after a tick with some load, and the time until the next tick.
// A program that is idle, or short of threads, gets all its cores, so that no burst has to wait for them.
func (f *threadCount) next(threads int, load float64, queued bool) (int, time.Duration) {
	if queued && f.queued {
		load = max(load, fullShare*float64(threads))
	}
	f.queued = queued
	f.loads = append(f.loads[max(len(f.loads)+1-steadyTicks, 0):], load)
	peak := slices.Max(f.loads)
	needed := min(max(int(math.Ceil(spareThreads*peak)), leastThreads), f.cores)
	switch {
	case peak < idleLoad:
		f.loads = nil
		return f.cores, idleTick
	case load > fullShare*float64(threads):
		f.loads = nil
		return f.cores, loadTick
	case len(f.loads) < steadyTicks:
		return threads, loadTick
	}
	return needed, loadTick
}
