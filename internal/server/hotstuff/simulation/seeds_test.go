package simulation

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"hustings/internal/server/hotstuff/core"
	"hustings/internal/util/parallel"
)

var (
	seeds   = flag.Int("seeds", 2*len(mixes), "how many random runs to make")
	first   = flag.Int("first", 0, "the first seed")
	onlyMix = flag.Int("mix", -1, "take only the seeds of this mix, counted from 0")
	trace   = flag.Bool("story", false, "print the faults and certificates of each run")
)

// How a run begins.
const (
	fresh     = iota
	upgraded  // from an earlier release's logs
	abandoned // and operators begin new epochs in the middle of it
)

// A mix is a board, and the worst that it is promised to outlast. A seed's mix is the seed modulo their number.
type mix struct {
	name  string
	q     core.Quorum
	start int
	budget
}

var mixes = []mix{
	{"5: liar", plain, fresh, budget{liars: 1, badMixers: 2}},
	{"5: liar and dead", plain, fresh, budget{liars: 1, dead: 1, badMixers: 2}},
	{"5: two stale", plain, fresh, budget{stale: 2, badMixers: 2}},
	{"5: two dead", plain, fresh, budget{dead: 2, badMixers: 2}},
	{"5 strict: two liars", strict, fresh, budget{liars: 2, badMixers: 2}},
	{"5 strict: liar and stale", strict, fresh, budget{liars: 1, stale: 1, badMixers: 2}},
	{"5 strict: liar and dead", strict, fresh, budget{liars: 1, dead: 1, badMixers: 2}},
	{"5 strict: two stale", strict, fresh, budget{stale: 2, badMixers: 2}},
	{"5, receipts need 4: liar", board(5, 4, 7, false), fresh, budget{liars: 1, badMixers: 2}},
	{"5, upgraded: liar", plain, upgraded, budget{liars: 1, badMixers: 2}},
	{"5, upgraded: two stale", plain, upgraded, budget{stale: 2, badMixers: 2}},
	{"5 without witnesses, upgraded", board(5, 3, 0, false), upgraded, budget{}},
	{"5 strict, new epochs: liar", strict, abandoned, budget{liars: 1, badMixers: 2}},
	{"5, new epochs: two stale", plain, abandoned, budget{stale: 2}},
	{"1, upgraded", board(1, 1, 1, true), upgraded, budget{}},
	{"2: stale", board(2, 2, 2, true), fresh, budget{stale: 1}},
	{"3: liar", board(3, 2, 4, true), fresh, budget{liars: 1, badMixers: 1}},
	{"3: stale", board(3, 2, 4, false), fresh, budget{stale: 1, badMixers: 1}},
	{"4: liar", board(4, 3, 4, false), fresh, budget{liars: 1, badMixers: 1, steady: 2}},
	{"4 strict: two stale", board(4, 3, 4, true), fresh, budget{stale: 2, badMixers: 1}},
	{"6 strict: two liars", board(6, 4, 4, true), fresh, budget{liars: 2, badMixers: 1, steady: 3}},
	{"7: liar and two dead", board(7, 4, 7, false), fresh, budget{liars: 1, dead: 2, badMixers: 2}},
	{"7 strict: three stale", board(7, 4, 7, true), fresh, budget{stale: 3, badMixers: 2}},
}

// limits returns the time in which all must serve after the mending, and then the longest wait for a receipt.
// A view takes about four syncs, and on narrow links about a second.
func (s site) limits() (recovery, wait time.Duration) {
	if s.name == slowDisks.name || s.name == narrow.name {
		return 120 * time.Second, 40 * time.Second
	}
	return 30 * time.Second, 5 * time.Second
}

// randomRun upsets a board for a while, and then mends all but its liars and its dead.
func randomRun(seed int, log func(string, ...any)) (w *world, recovery time.Duration) {
	return randomRunOf(mixes[seed%len(mixes)], seed, log)
}

func randomRunOf(mix mix, seed int, log func(string, ...any)) (w *world, recovery time.Duration) {
	s := []site{lan, lan, lan, lan, lan, wan, wan, wan, slowDisks, narrow}[coin(10, uint64(seed))]
	s.batchEvery = max(s.batchEvery, []time.Duration{20, 200, 500, 500}[coin(4, uint64(seed), 1)]*ms)
	s.rate = min(s.rate, 500)
	w = newWorld(uint64(seed), mix.q, s)
	w.trace = log
	recoveryLimit, waitLimit := s.limits()
	order := w.rand.Perm(w.q.Replicas)
	if mix.start != upgraded {
		w.startAll()
		w.await("the first start", recoveryLimit, w.allServe)
	}
	for _, id := range order[:mix.liars] {
		w.makeLiar(id, pick(w, twin, twin, yes, yes, yes, lie(1+w.rand.IntN(int(lies)-1)), lie(1+w.rand.IntN(int(lies)-1))))
	}
	for i := range w.rand.IntN(mix.badMixers + 1) {
		w.makeLiar(w.q.Replicas+i, pick(w, twin, yes, yes, mute, absent, fickle))
	}
	if mix.start == upgraded {
		w.upgrade(mix.budget)
	}
	w.chaos = true
	for range 8 {
		w.upset(mix.budget)
		if mix.start == abandoned && w.oneIn(3) {
			for _, m := range w.honestReplicas() {
				m.node.Abandon()
			}
		}
		w.runFor(200*ms + w.upTo(1200*ms) + 6*w.sync)
	}
	w.mend()
	w.measure()
	recovery = w.await("the recovery", recoveryLimit, func() bool { return w.allServe() && w.receiptAt > 0 })
	// The dead wait until now, since the plain quorum lets no third replica restart beside two that are down.
	for _, id := range order[mix.liars:][:mix.dead] {
		w.machines[id].stop()
	}
	w.measure()
	w.runFor(time.Second)
	w.closed = true
	w.await("a receipt", waitLimit, func() bool {
		return w.count(func(m *machine) bool { return m.node != nil && m.lie == honest && len(m.submitted) > 0 }) == 0
	})
	if w.longestWait() > waitLimit {
		w.fail("a voter waited %v", w.longestWait())
	}
	return w, recovery
}

func TestSeeds(t *testing.T) {
	var log func(string, ...any)
	if *trace {
		log = t.Logf
	}
	var (
		mu                sync.Mutex
		recoveries, waits = map[string]worst{}, map[string]worst{}
	)
	err := parallel.Ranges(*seeds, 1, func(i, _ int) error {
		seed := *first + i
		if *onlyMix >= 0 {
			seed = (*first/len(mixes)+i)*len(mixes) + *onlyMix
		}
		w, recovery := randomRun(seed, log)
		if w.broken != "" {
			return fmt.Errorf("seed %d (%s, %s) %s", seed, mixes[seed%len(mixes)].name, w.name, w.broken)
		}
		mu.Lock()
		defer mu.Unlock()
		recoveries[w.name] = recoveries[w.name].or(recovery, seed)
		waits[w.name] = waits[w.name].or(w.longestWait(), seed)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range slices.Sorted(maps.Keys(waits)) {
		t.Logf("%s: all served within %v of the mending, and no later wait passed %v", name, recoveries[name], waits[name])
	}
}

// Only an election from before version 5 has such a board.
func TestOldBoardsOfOverSeven(t *testing.T) {
	large := []mix{
		{"9: liar", board(9, 5, 7, false), upgraded, budget{liars: 1, badMixers: 2}},
		{"9: four stale", board(9, 5, 7, false), upgraded, budget{stale: 4, badMixers: 2}},
		{"8: three dead", board(8, 5, 7, false), upgraded, budget{dead: 3, badMixers: 2}},
	}
	err := parallel.Ranges(max(*seeds/len(mixes), len(large)), 1, func(i, _ int) error {
		seed := *first + i
		mix := large[seed%len(large)]
		if w, _ := randomRunOf(mix, seed, nil); w.broken != "" {
			return fmt.Errorf("seed %d (%s, %s) %s", seed, mix.name, w.name, w.broken)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// In these runs, partitions stretch the timers, and the first leader after the mending lies or dies.
func TestTimersShrink(t *testing.T) {
	for _, seed := range []int{2020731, 2025930} {
		w, _ := randomRun(seed, nil)
		w.mustHold(t)
	}
}

// worst is the longest of some times.
type worst struct {
	took time.Duration
	seed int
}

func (w worst) or(took time.Duration, seed int) worst {
	if took > w.took {
		return worst{took, seed}
	}
	return w
}

func (w worst) String() string { return fmt.Sprintf("%.1f s (seed %d)", w.took.Seconds(), w.seed) }

// A failure can be replayed only if nothing but the seed decides a run.
func TestReplay(t *testing.T) {
	a, _ := randomRun(4, nil)
	b, _ := randomRun(4, nil)
	if a.serial != b.serial || a.standing.Tree != b.standing.Tree {
		t.Fatalf("one run had %d events, and the other %d", a.serial, b.serial)
	}
}
