package closingmodel

import (
	"math"
	"math/rand/v2"
	"slices"

	"hustings/internal/protocol/election"
)

// kinds names the sorts of run. One of the sort "everything" has each of the five before it with a chance of a half.
var kinds = []string{
	"tidy", "short", "healthy", "minority", "crowd", "outage", "sign-in", "flood", "everything",
	"intake", "lossy", "two-liars", "looked", "stopped", "trickle", "last-moment",
}

// newWorld draws a run. At most two replicas lie, have wrong clocks or fail alone, and at most two doors do.
func newWorld(version int, kind string, seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 7)), kind: kind, events: map[int][]func(){}}
	w.now, w.grace = w.openedAt(), []float64{10, 60, 300}[w.IntN(3)]
	w.e = &election.Election{Manifest: election.Manifest{
		Version: version, Closes: closes, GraceSeconds: int64(w.grace), MaxDelaySeconds: maxDelay, Replicas: make([]election.Card, 5),
	}}
	for d := range w.stamped {
		w.stamped[d] = map[*member]bool{}
	}
	has := func(k string) bool { return kind == k || kind == "everything" && w.IntN(2) == 0 }
	if has("minority") {
		w.drawMinority()
	}
	if has("outage") {
		w.drawOutages()
	}
	if has("sign-in") {
		w.fail(w.nearTheEnd(2500), portal, 0)
	}
	if has("flood") {
		w.flood, w.drops = w.nearTheEnd(2500), w.between(0.2, 1)
	}
	w.drawMembers()
	if has("crowd") { // Ten times the limit, across the closing time.
		from := closes - w.between(5, 30)
		w.add(10*5*claimRate*40, from, from+40)
	}
	return w
}

func (w *world) openedAt() float64 {
	if w.kind == "short" {
		return closes - 40
	}
	return start
}

func (w *world) nearTheEnd(longest float64) span {
	from := closes + w.between(-1, 1)*[]float64{4, 40, w.grace + 90}[w.IntN(3)]
	return span{from, from + math.Pow(longest, w.Float64())*w.between(0.5, 1)}
}

func (w *world) fail(s span, first int, which ...int) {
	for _, i := range which {
		w.down[first+i] = append(w.down[first+i], s)
	}
}

func (w *world) drawMinority() {
	faulty := w.Perm(5)[:w.IntN(3)]
	for _, i := range faulty {
		switch w.IntN(3) {
		case 0:
			w.liar[i] = true
		case 1:
			w.skew[i] = w.between(-3600, 3600)
		case 2:
			w.fail(w.nearTheEnd(10000), replica, i)
		}
	}
	if len(faulty) == 0 && w.e.HasStamps() && w.IntN(2) == 0 { // Three replicas pause in turn.
		for t, i := closes-60, 0; t < closes+400; t, i = t+8, i+1 {
			w.fail(span{t, t + 6.5}, replica, i%3)
		}
	}
	for n, d := range w.Perm(5)[:w.IntN(3)] {
		if w.IntN(2) == 0 && n == 0 {
			w.doors[d] = manner(1 + w.IntN(3))
		} else {
			w.fail(w.nearTheEnd(10000), door, d)
		}
	}
	w.fail(w.nearTheEnd(10000), intake, w.Perm(3)[:w.IntN(3)]...)
}

func (w *world) drawOutages() {
	for range 1 + w.IntN(3) {
		switch s := w.nearTheEnd(2500); w.IntN(4) {
		case 0:
			w.fail(s, replica, w.Perm(5)[:3+w.IntN(3)]...)
		case 1:
			w.fail(s, door, w.Perm(5)[:3+w.IntN(3)]...)
		case 2:
			w.fail(s, intake, 0, 1, 2)
		case 3:
			w.fail(s, replica, w.Perm(portal)...)
		}
	}
}

func (w *world) drawMembers() {
	if slices.Contains([]string{"tidy", "short", "looked"}, w.kind) {
		for _, m := range w.add(50, w.now, closes-20) {
			m.think, m.leaves, m.reserves = 0, false, false
		}
		w.members[0].leaves = w.kind == "looked"
		return
	}
	w.add(1+w.IntN(100), closes-350, closes)
	w.add(w.IntN(40), closes-5, closes)
	w.add(w.IntN(300), closes, closes+600)
	switch w.kind {
	case "intake": // Two of three crowded intake nodes restart.
		w.intakeRate = 3
		w.add(2400, closes-150, closes)
		from := closes + w.between(0, 400)
		w.fail(span{from, from + w.between(1, 8)}, intake, w.Perm(3)[:2]...)
	case "lossy": // Connections are lost for a long time after the last call.
		w.flood, w.drops = span{closes + 20, closes + 1500}, w.between(0.2, 0.95)
		w.add(600, closes-30, closes)
	case "last-moment": // Sign-in fails so near the cutoff that the reports show no break by then.
		from := closes + w.between(8, 12)
		w.fail(span{from, from + w.between(10, 100)}, portal, 0)
	case "two-liars":
		d := w.IntN(5)
		w.doors[d], w.doors[(d+1)%5] = stalls, stalls
	case "stopped":
		w.stopAt = closes - w.between(0, 300)
		for _, m := range w.members {
			m.reserves = false
		}
	case "trickle": // Someone's device casts every 40 s, for longer than an hour.
		for i, m := range w.add(140, closes-1, closes) {
			m.think, m.leaves, m.reserves, m.dawdles = 40*float64(i), false, false, false
		}
	}
}

// add draws members who begin between two times.
func (w *world) add(n int, from, to float64) []*member {
	for range n {
		m := &member{slot: w.IntN(1000), began: w.between(from, to), leaves: w.IntN(20) == 0}
		m.reserves = m.began < closes-60 && w.IntN(20) == 0
		if w.e.HasStamps() {
			m.think, m.dawdles = w.between(0, w.grace-9), w.IntN(50) == 0
		}
		if m.dawdles {
			m.think = w.grace + 300*w.ExpFloat64()
		}
		w.members = append(w.members, m)
		w.wake(m, m.began-w.now)
	}
	return w.members[len(w.members)-n:]
}
