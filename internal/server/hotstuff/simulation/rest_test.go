package simulation

import (
	"slices"
	"testing"
	"time"
)

func (w *world) allRest() bool {
	return !slices.ContainsFunc(w.honestReplicas(), func(m *machine) bool { return !m.node.State().Resting })
}

// A board that rests passes few views, and its mixers know of all but the last. Whatever fails meanwhile, the next voter waits no longer for that.
func TestRest(t *testing.T) {
	leader := func(w *world) int { return w.q.Leader(w.machines[0].node.State().View) }
	faults := []struct {
		name    string
		do      func(*world)
		longest time.Duration
	}{
		{"none", func(*world) {}, 250 * ms},
		{"the leader stops", func(w *world) { w.stop(leader(w)) }, time.Second},
		{"two replicas stop", func(w *world) { w.stop(1, 3) }, 1500 * ms},
		{"a replica is wiped", func(w *world) { w.wipe(2); w.start(2) }, time.Second},
		{"the leader lies", func(w *world) { w.makeLiar(leader(w), pick(w, mute, censor, slow, fickle)) }, 2 * time.Second},
	}
	for seed := range uint64(2 * len(faults)) {
		fault := faults[seed/2]
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			w := running(seed, strict, quiet([]site{lan, wan}[seed%2]))
			w.runFor(time.Second)
			w.closed = true
			w.await("the rest", 7*time.Second, w.allRest)
			m := w.machines[0]
			view, statuses := m.told.View, m.statuses
			w.runFor(10*time.Second + w.upTo(2*time.Second))
			views, behind := m.told.View-view, m.told.View-w.machines[7].disk.save.High.Number
			if !w.allRest() || views < 3 || views > 7 || behind > 3 || m.statuses-statuses > 150 {
				t.Errorf("in %d views a replica sent %d statuses, and a mixer is %d views behind:\n%s", views, m.statuses-statuses, behind, w.describe())
			}
			fault.do(w)
			w.runFor(w.upTo(3 * time.Second))
			w.closed = false
			w.measure()
			w.runFor(3 * time.Second)
			w.mustHold(t)
			if w.longestWait() > fault.longest || w.receiptAt == 0 {
				t.Errorf("a voter waited %v", w.longestWait())
			}
		})
	}
}

// A calm replica says that the board works. It must stop that once no block commits.
func TestAHaltEndsTheRest(t *testing.T) {
	w := running(1, strict, quiet(lan))
	w.runFor(time.Second)
	w.closed = true
	w.await("the rest", 7*time.Second, w.allRest)
	w.stop(2, 3, 4)
	w.await("the end of the calm", 7*time.Second, func() bool { return !w.machines[0].node.State().Calm })
	w.mustHold(t)
}

// Before it rests, a whole board that has nothing to do passes fewer views, none of which fails. A voter waits no longer for that.
func TestQuiet(t *testing.T) {
	w := running(1, strict, quiet(lan))
	w.runFor(3 * time.Second)
	w.closed = true
	w.runFor(500 * ms)
	m := w.machines[0]
	view := m.node.State().View
	for range 350 {
		w.runFor(10 * ms)
		if s := m.node.State(); s.Committed+1 < s.View {
			t.Fatalf("a view has failed:\n%s", w.describe())
		}
	}
	if views := m.node.State().View - view; views < 4 || views > 5 {
		t.Errorf("%d views have passed:\n%s", views, w.describe())
	}
	w.stop(w.q.Leader(m.node.State().View))
	w.closed = false
	w.measure()
	w.runFor(3 * time.Second)
	w.mustHold(t)
	if w.longestWait() > 500*ms || w.receiptAt == 0 {
		t.Errorf("a voter waited %v", w.longestWait())
	}
}
