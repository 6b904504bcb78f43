package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hustings/internal/server/hotstuff/core"
)

var allMixers = []int{5, 6, 7, 8, 9, 10, 11}

func (w *world) stop(ids ...int) {
	for _, id := range ids {
		w.machines[id].stop()
	}
}

func (w *world) start(ids ...int) {
	for _, id := range ids {
		w.machines[id].start()
	}
}

func (w *world) wipe(ids ...int) {
	for _, id := range ids {
		w.machines[id].disk = disk{log: w.empty}
	}
}

func (w *world) mustHold(t *testing.T) {
	t.Helper()
	if w.broken != "" {
		t.Fatal(w.broken)
	}
}

func (w *world) resumes(limit time.Duration) {
	w.measure()
	w.await("a receipt", limit, func() bool { return w.allServe() && w.receiptAt > 0 })
}

func (w *world) stalls(d time.Duration) {
	before := w.standing
	w.runFor(d)
	if w.standing != before || slices.ContainsFunc(w.honestReplicas(), func(m *machine) bool { return m.serves }) {
		w.fail("the board has gone on")
	}
}

// TestWaits holds the simulated waits for a receipt to the board's goals. With -v it prints them.
func TestWaits(t *testing.T) {
	stops := func(ids ...int) func(*world) { return func(w *world) { w.stop(ids...) } }
	peak := lan
	peak.rate = 60_000
	quietWAN := wan
	quietWAN.batchEvery = 50 * ms
	type row struct {
		name         string
		q            core.Quorum
		site         site
		fault        func(*world)
		p99, longest time.Duration
	}
	rows := []row{
		{"no fault", strict, peak, stops(), 150 * ms, 150 * ms},
		{"no fault", strict, wan, stops(), 250 * ms, 300 * ms},
		{"a replica stops", plain, lan, stops(4), 600 * ms, 600 * ms},
		{"a replica stops", strict, lan, stops(4), 600 * ms, 600 * ms},
		{"a replica stops", strict, wan, stops(4), time.Second, time.Second},
		{"two replicas stop", strict, wan, stops(2, 4), time.Second, 1500 * ms},
		{"the mixers and a replica stop", plain, wan, stops(append(allMixers, 4)...), 600 * ms, 600 * ms},
		{"no fault", strict, slowDisks, stops(), 6 * time.Second, 6 * time.Second},
		{"a replica stops", strict, slowDisks, stops(4), 10 * time.Second, 10 * time.Second},
		{"no fault", strict, narrow, stops(), time.Second, time.Second},
		{"a replica stops", strict, narrow, stops(4), 10 * time.Second, 10 * time.Second},
		{"junk that only the leader holds", strict, narrow, func(w *world) { w.makeLiar(2, floodOne) }, 30 * time.Second, 30 * time.Second},
		{"four vote and three sign, beside slow mixers", plain, lan, func(w *world) {
			w.makeLiar(2, noSigner)
			w.stop(4)
			for _, id := range allMixers {
				w.machines[id].slow = 200 * ms
			}
		}, 5 * time.Second, 5 * time.Second},
	}
	for l := twin; l < lies; l++ {
		rows = append(rows, row{"beside a dead replica: " + l.String(), strict, quietWAN, func(w *world) {
			w.makeLiar(2, l)
			w.makeLiar(5, mute)
			w.makeLiar(6, absent)
			w.stop(4)
		}, 5 * time.Second, 5 * time.Second})
	}
	for _, r := range rows {
		t.Run(fmt.Sprintf("%s, %s, strict %v", r.name, r.site.name, r.q.Strict), func(t *testing.T) {
			t.Parallel()
			w := running(1, r.q, r.site)
			w.runFor(2*time.Second + 20*w.sync)
			if *trace {
				w.trace = t.Logf
			}
			r.fault(w)
			w.measure()
			sent, mixerGot := w.machines[0].sent, w.machines[7].received
			span := max(6*time.Second, 3*r.longest)
			w.runFor(span)
			w.mustHold(t)
			slices.Sort(w.waits)
			if len(w.waits) == 0 {
				t.Fatal("no receipt")
			}
			p99 := w.waits[len(w.waits)*99/100]
			t.Logf("p50 %d, p99 %d, longest %d ms; a replica sends %d kbit/s, and a mixer gets %d", w.waits[len(w.waits)/2]/ms, p99/ms, w.longestWait()/ms,
				(w.machines[0].sent-sent)*8/int(span/ms), (w.machines[7].received-mixerGot)*8/int(span/ms))
			if p99 > r.p99 || w.longestWait() > r.longest {
				t.Errorf("the limits are %v and %v", r.p99, r.longest)
			}
		})
	}
}

// Replicas that run only now and then set nobody else's pace, and lead again once they are mended.
func TestSlowReplicas(t *testing.T) {
	for _, slow := range [][]int{{4}, {1, 3}} {
		w := running(1, strict, lan)
		median := func(stutters bool) time.Duration {
			for _, id := range slow {
				w.machines[id].stutters = stutters
			}
			w.runFor(2 * time.Second)
			w.measure()
			w.runFor(time.Second)
			w.mustHold(t)
			slices.Sort(w.waits)
			return w.waits[len(w.waits)*(w.q.Replicas-len(slow))/w.q.Replicas/2] // of those who came to the others
		}
		healthy, beside := median(false), median(true)
		if beside > 2*healthy {
			t.Errorf("the median wait is %v beside the slow replicas %v, and %v without", beside, slow, healthy)
		}
		median(false)
		if m := w.machines[0]; m.told.Urgent || m.node.State().Slow[slow[0]] {
			t.Errorf("the replicas %v still count as slow", slow)
		}
	}
}

func quiet(s site) site {
	s.rate = 100
	s.batchEvery = 100 * ms
	return s
}

// While the replicas alone are enough, statuses leave a mixer most of a link of 256 kbit/s.
func TestThinStatuses(t *testing.T) {
	w := running(1, strict, lan)
	w.runFor(2 * time.Second)
	mixer := w.machines[7]
	before := mixer.port
	w.runFor(4 * time.Second)
	w.mustHold(t)
	in, out := (mixer.received-before.received)*8/4000, (mixer.sent-before.sent)*8/4000
	if in > 100 || out > 32 || mixer.disk.save.Head.N == 0 {
		t.Fatalf("a mixer gets %d kbit/s and sends %d, and its head has %d entries", in, out, mixer.disk.save.Head.N)
	}
}

// A view takes three statuses from one replica to another, for its two votes and its checkpoint, and a fourth from the leader.
func TestStatusesOfAView(t *testing.T) {
	w := running(1, strict, lan)
	w.runFor(time.Second)
	m := w.machines[0]
	statuses, view := m.statuses, m.told.View
	w.runFor(2 * time.Second)
	w.mustHold(t)
	each := float64(m.statuses-statuses) / float64(m.told.View-view) / float64(w.q.Replicas-1)
	if each > 3.5 {
		t.Errorf("a replica sends each other %.1f statuses in a view", each)
	}
}

// Who must be there after a power cut, and who may be missing.
func TestPowerCut(t *testing.T) {
	for name, c := range map[string]struct {
		q       core.Quorum
		missing []int
		goesOn  bool
	}{
		"four replicas and five mixers":          {plain, []int{4, 5, 6}, true},
		"three replicas":                         {plain, []int{3, 4}, false},
		"strict, three replicas and five mixers": {strict, []int{3, 4, 5, 6}, true},
		"five replicas and four mixers":          {strict, []int{5, 6, 7}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := running(1, c.q, quiet(lan))
			w.runFor(time.Second)
			w.startAll()
			w.stop(c.missing...)
			if c.goesOn {
				w.resumes(3 * time.Second)
			} else {
				w.runFor(100 * ms)
				w.stalls(5 * time.Second)
				awaited := w.machines[0].node.Awaited()
				if !slices.Equal(awaited.Members, c.missing) || awaited.Issuers || awaited.Differing != nil {
					t.Errorf("it waits for %+v", awaited)
				}
			}
			w.mustHold(t)
		})
	}
}

// loseThree wipes the only three replicas that hold the latest receipts, and returns the disk of one.
func loseThree(w *world) disk {
	w.runFor(time.Second)
	w.stop(3, 4)
	w.runFor(2 * time.Second)
	w.stop(0, 1, 2)
	w.runFor(100 * ms)
	kept := w.machines[0].disk
	w.wipe(0, 1, 2)
	w.start(0, 1, 2, 3, 4)
	return kept
}

// The board stops and says why, and goes on when a true disk returns. Not even a new epoch drops what stands.
func TestThreeLostDisks(t *testing.T) {
	for _, abandon := range []bool{false, true} {
		w := running(1, strict, quiet(lan))
		kept := loseThree(w)
		w.stalls(5 * time.Second)
		if !w.machines[3].node.State().Lost {
			t.Errorf("the replicas do not say that data is lost:\n%s", w.describe())
		}
		if abandon {
			for _, m := range w.honestReplicas() {
				m.node.Abandon()
			}
			w.stalls(5 * time.Second)
			if len(w.machines[3].node.Awaited().Differing) < 5 {
				t.Errorf("the mixers have longer logs, and it says %+v", w.machines[3].node.Awaited())
			}
		}
		w.machines[0].disk = kept
		w.start(0)
		w.resumes(30 * time.Second)
		w.mustHold(t)
	}
}

// Three replicas and all the mixers lose their disks. The two that lag are still joined, and only the issuers know of the longer log.
func TestIssuersGuard(t *testing.T) {
	for _, issuersAnswer := range []bool{false, true} {
		w := running(1, plain, quiet(lan))
		w.runFor(time.Second)
		for _, m := range w.machines {
			m.side = 1
		}
		w.machines[3].side = 2
		w.machines[4].side = 2
		w.runFor(2 * time.Second)
		lost := append([]int{0, 1, 2}, allMixers...)
		w.stop(lost...)
		w.runFor(100 * ms)
		w.wipe(lost...)
		w.blocks = nil
		w.noIssuers = !issuersAnswer
		w.mend()
		w.start(lost...)
		before := w.standing
		w.runFor(5 * time.Second)
		w.mustHold(t)
		if w.standing != before || w.machines[0].serves {
			t.Fatal("the board has gone on")
		}
	}
}

// Every replica loses its batches, and keeps its log. A lone one begins a new epoch by itself, and others when their operators say so.
func TestLostBatches(t *testing.T) {
	stuck := 0
	for seed := range uint64(24) {
		q := []core.Quorum{board(1, 1, 1, true), strict}[seed/20]
		w := running(seed, q, lan)
		w.runFor(time.Second + w.upTo(200*ms))
		for _, m := range w.machines[:q.Replicas] {
			m.stop()
			m.disk.saves = nil
			if seed%2 == 0 {
				m.disk.save = core.Save{}
			}
		}
		w.blocks = nil
		w.runFor(100 * ms)
		w.startAll()
		w.runFor(3 * time.Second)
		if q.Replicas > 1 && !w.allServe() {
			stuck++
			for _, m := range w.honestReplicas()[:3] {
				m.node.Abandon()
			}
		}
		w.resumes(5 * time.Second)
		w.mustHold(t)
	}
	if stuck == 0 {
		t.Error("no board of five needed a new epoch")
	}
}

// A club's replica is rolled back to before what its mixer has seen stand.
func TestLoneRollback(t *testing.T) {
	w := running(1, board(1, 1, 1, true), quiet(lan))
	w.runFor(time.Second)
	m := w.machines[0]
	old := m.disk
	w.runFor(3 * time.Second)
	m.stop()
	kept := m.disk
	m.disk = old
	w.issuer = nil
	m.start()
	w.stalls(5 * time.Second)
	m.disk = kept
	m.start()
	w.resumes(5 * time.Second)
	w.mustHold(t)
}

// Views stop once the result stands, and wiped replicas fetch that log with no hearing and no mixer.
func TestFinished(t *testing.T) {
	w := running(1, strict, quiet(lan))
	w.closed = true
	w.machines[0].node.Submit(w.newEntry(result, entryBytes))
	w.runFor(2 * time.Second)
	view, final := w.machines[0].told.View, w.machines[0].covered
	w.stop(allMixers...)
	w.stop(1, 2)
	w.wipe(3, 4)
	w.start(0, 3, 4)
	w.runFor(time.Second)
	w.machines[3].node.Finish(final)
	w.machines[4].node.Finish(final)
	w.await("the finished log", time.Second, w.allServe)
	w.mustHold(t)
	if w.machines[0].told.View != view || w.machines[3].disk.log.phase != core.Final {
		t.Fatalf("it finished in view %d:\n%s", view, w.describe())
	}
}

// A wiped replica on a link of 2 Mbit/s fetches a log that takes it a minute, while the others go on.
func TestLongCatchUp(t *testing.T) {
	w := running(1, strict, wan)
	w.runFor(6 * time.Second)
	w.site = quiet(wan)
	w.startAll()
	w.wipe(4)
	w.machines[4].kbit = 2000
	w.start(4)
	w.runFor(3 * time.Second)
	w.measure()
	ideal := w.machines[4].time(w.standing.bytes)
	took := w.await("catching up", 2*ideal, w.allServe)
	w.mustHold(t)
	t.Logf("it took %v, of which the log itself needs %v; voters waited %v", took, ideal, w.longestWait())
	if w.longestWait() > 2*time.Second {
		t.Fail()
	}
}

// A new election needs no mixer before it has any, and two replicas that are gone for good can be left out.
func TestFewMembers(t *testing.T) {
	w := newWorld(1, strict, quiet(lan))
	w.start(0, 1, 2, 3, 4)
	w.resumes(2 * time.Second)
	w.mustHold(t)

	w = running(1, plain, quiet(lan))
	w.runFor(time.Second)
	w.without = []int{3, 4}
	w.startAll()
	w.stop(3, 4)
	w.resumes(3 * time.Second)
	w.mustHold(t)
}

// After a power cut three replicas and the mixers wait for a fourth. Views pass, and the batches that they hold must not keep every save since on disk.
func TestLongWait(t *testing.T) {
	t.Parallel()
	w := running(1, plain, lan)
	w.runFor(time.Second)
	w.startAll()
	w.stop(3, 4)
	w.runFor(time.Minute)
	s := w.machines[0].disk.save
	if s.Serial < 2000 || s.Serial-s.Oldest > 1024 {
		t.Errorf("it must keep its saves from %d to %d", s.Oldest, s.Serial)
	}
	w.start(0, 1, 2, 3)
	w.resumes(5 * time.Second)
	w.mustHold(t)
}

// Three replicas go back to copies that lack only empty blocks, and go on. The other two then bring the highest certificate of the earlier run.
func TestQuietRollback(t *testing.T) {
	for seed := range uint64(5) {
		w := running(seed, strict, quiet(lan))
		w.runFor(time.Second)
		w.closed = true
		w.runFor(3 * time.Second)
		copies := []disk{w.machines[0].disk, w.machines[1].disk, w.machines[2].disk}
		w.runFor(30 * time.Second)
		w.stop(0, 1, 2, 3, 4)
		w.runFor(100 * ms)
		for i, copied := range copies {
			w.machines[i].disk = copied
		}
		w.blocks = nil // The last second's empty blocks may be replaced.
		w.closed = false
		w.start(0, 1, 2)
		w.runFor(2 * time.Second)
		w.start(3, 4)
		w.resumes(5 * time.Second)
		w.mustHold(t)
	}
}
