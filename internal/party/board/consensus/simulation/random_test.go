package simulation

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/party/board/consensus/core"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed to simulate")
	seeds     = flag.Uint64("seeds", 300, "how many seeds to simulate")
	trace     = flag.Bool("trace", false, "print each fault and change of status")
)

func TestRandomFaults(t *testing.T) {
	var next, batches, terms, restores atomic.Uint64
	var wg sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for i := next.Add(1) - 1; i < *seeds && !t.Failed(); i = next.Add(1) - 1 {
				seed := *firstSeed + i
				w := randomWorld(seed)
				if *trace {
					w.trace = func(line string) { fmt.Println(line) }
				}
				if err := catch(w.suffer); err != nil {
					t.Errorf("seed %d: %v\nreplay with -run Random -first %d -seeds 1 -trace", seed, err, seed)
				}
				batches.Add(uint64(len(w.truth)))
				terms.Add(uint64(len(w.leaders)))
				restores.Add(uint64(w.restores))
			}
		})
	}
	wg.Wait()
	t.Logf("%d batches, %d leaders, %d restores", batches.Load(), terms.Load(), restores.Load())
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(5) {
		var traces [2][]string
		for i := range traces {
			w := randomWorld(seed)
			w.trace = func(line string) { traces[i] = append(traces[i], line) }
			w.suffer()
		}
		if len(traces[0]) == 0 || !slices.Equal(traces[0], traces[1]) {
			t.Errorf("seed %d ran in two ways", seed)
		}
	}
}

// randomWorld has five replicas, except that every tenth seed tries another size.
func randomWorld(seed uint64) *world {
	size := 5
	if seed%10 == 0 {
		size = []int{1, 2, 3, 4, 7}[seed/10%5]
	}
	w := newWorld(seed, size)
	w.retain = pick[uint64](w, 1, 1000, 1<<20)
	w.backlog = pick[uint64](w, 0, 0, 8000)
	w.latency = pick(w, ms/4, 2*ms, 20*ms)
	w.jitter = pick(w, 0, 2*ms, 40*ms)
	w.mishaps = pick(w, 0, 0.01, 0.1)
	for _, r := range w.replicas {
		r.tick = core.TickInterval*8/10 + w.upTo(core.TickInterval/2)
		r.syncTime = pick(w, ms, ms, 10*ms, 100*ms)
		r.restoreTime = pick(w, ms/10, 5*ms)
	}
	return w
}

// suffer runs a random mix of faults under load, heals everything, and demands progress.
func (w *world) suffer() {
	// Each seed has its own few kinds of fault, so that rare combinations come up often.
	var mix []func()
	for range 2 + w.rand.IntN(6) {
		mix = append(mix, pick(w, w.splitRandomly, w.splitRandomly, w.cutOneWay, w.crashOne, w.crashSeveral,
			w.pauseOne, w.loseData, w.loseData, w.crashAtNextStep, w.handOver, w.strandLeader))
	}
	gap := pick(w, 300*ms, time.Second, 2*time.Second)
	w.startAll()
	stop := w.load(pick(w, 30*ms, 150*ms))
	for w.now < 20*time.Second {
		w.run(pick(w, w.upTo(gap), w.upTo(gap), w.upTo(20*ms)))
		pick(w, mix...)()
		r := pick(w, w.replicas...)
		r.backups = append(r.backups, r.backUp())
		if w.chance(0.15) {
			w.split()
		}
	}
	stop()
	w.split()
	w.mishaps, w.afterEvent = 0, nil
	w.startAll()
	w.progress()
}

// victim favours the leader.
func (w *world) victim() *replica {
	if leader := w.leader(); leader != nil && w.chance(0.3) {
		return leader
	}
	return pick(w, w.replicas...)
}

func (w *world) restartSoon(r *replica) {
	w.after(w.upTo(pick(w, 5*ms, 300*ms, 2*time.Second)), r.start)
}

func (w *world) splitRandomly() {
	side := []int{w.victim().id}
	for range w.rand.IntN(len(w.replicas)/2 + 1) {
		side = append(side, pick(w, w.replicas...).id)
	}
	w.split(side...)
}

// strandLeader leaves the leader with a tail that can never commit. Then it
// restarts another replica, and moves that to the wrong side as it catches up.
func (w *world) strandLeader() {
	leader := w.leader()
	if leader == nil {
		return
	}
	w.split(leader.id)
	for range w.rand.IntN(100) {
		w.propose(leader)
	}
	w.run(w.upTo(2 * time.Second))
	pick(w, w.replicas...).restart()
	w.afterEvent = func(r *replica) {
		if r.status.Phase == core.CatchingUp {
			w.afterEvent = nil
			w.split(leader.id, r.id)
		}
	}
}

func (w *world) cutOneWay() {
	r, outward := w.victim(), w.chance(0.5)
	for _, peer := range w.replicas {
		link := [2]int{peer.id, r.id}
		if outward {
			link = [2]int{r.id, peer.id}
		}
		if w.chance(0.6) {
			w.logf("cut %d from %d", link[1], link[0])
			w.cut[link] = true
		}
	}
}

func (w *world) crashOne() {
	r := w.victim()
	pick(w, r.crash, r.kill)()
	w.restartSoon(r)
}

func (w *world) crashSeveral() {
	share := pick(w, 0.6, 1)
	for _, r := range w.replicas {
		if w.chance(share) {
			r.crash()
			w.restartSoon(r)
		}
	}
}

// crashAtNextStep strikes a replica in the middle of a write, an election or a rejoin.
func (w *world) crashAtNextStep() {
	busy := pick(w,
		func(r *replica) bool { return len(r.unsynced) > 0 },
		func(r *replica) bool { return r.status.Phase == core.CatchingUp },
		func(r *replica) bool { return r.status.Phase == core.Joined && r.status.Leader == 0 },
	)
	w.afterEvent = func(r *replica) {
		if busy(r) && w.chance(0.2) {
			w.afterEvent = nil
			if w.chance(0.5) || !w.mayLoseData(r) {
				r.crash()
			} else {
				r.replaceDisk(disk{})
			}
			w.restartSoon(r)
		}
	}
}

func (w *world) pauseOne() {
	r := w.victim()
	r.pausedUntil = w.now + w.upTo(2*time.Second)
	w.logf("replica %d is paused until %v", r.id, r.pausedUntil)
}

func (w *world) handOver() {
	if r := w.leader(); r != nil {
		r.handle(r.core, func() { r.core.HandOver() })
	}
}

// mayLoseData keeps to the number of stale replicas that the protocol tolerates.
func (w *world) mayLoseData(r *replica) bool {
	stale := 1
	for _, other := range w.replicas {
		if other.stale && other != r {
			stale++
		}
	}
	return stale <= len(w.replicas)/2
}

// loseData wipes, rolls back or damages one or two replicas' disks.
func (w *world) loseData() {
	for range 1 + w.rand.IntN(2) {
		r := w.victim()
		if !w.mayLoseData(r) {
			continue
		}
		now := r.backUp()
		old := pick(w, append(r.backups, now)...)
		from := w.rand.IntN(len(now.records) + 1)
		holed := slices.Concat(now.records[:from], now.records[from+w.rand.IntN(len(now.records)-from+1):])
		r.replaceDisk(pick(w, disk{}, disk{}, old, old,
			disk{holed, now.stored}, disk{old.records, now.stored}, disk{now.records, old.stored}, disk{now.records, 0}))
		w.restartSoon(r)
	}
}
