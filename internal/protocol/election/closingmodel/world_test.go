package closingmodel

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"hustings/internal/protocol/election"
)

// Times are in seconds.
const (
	step     = 0.25
	closes   = 100_000.0
	start    = closes - 400
	maxDelay = 600.0
	// longestRest is that of a device, and quiet the timetable's wait for it.
	longestRest, quiet = 60.0, 70.0
)

// The index of each role's first node. A door is an issuer with its claim front.
const replica, door, intake, portal, nodes = 0, 5, 10, 13, 14

type span struct{ from, to float64 }

// A manner is how a door behaves. Each passes the replicas' tests.
type manner int

const (
	honest manner = iota
	backdates
	stalls  // It tells members to wait for ever, and the replicas that it is empty.
	hurries // It tells the replicas that it is empty.
)

type world struct {
	*rand.Rand
	kind  string
	e     *election.Election
	grace float64
	now   float64

	down   [nodes][]span
	flood  span
	drops  float64 // the share of new connections that a flood loses
	doors  [5]manner
	liar   [5]bool
	skew   [5]float64
	stopAt float64
	// intakeRate is the ballots a second that the intake nodes can take, or 0 for any number.
	intakeRate float64

	members []*member
	events  map[int][]func()
	service
	board

	// openLate is the working time for which newcomers were let in after the announced closing time.
	openLate float64
}

func (w *world) between(a, b float64) float64 { return a + (b-a)*w.Float64() }

func tick(t float64) int { return int(math.Ceil(t / step)) }

func (w *world) after(seconds float64, do func()) {
	at := max(tick(w.now+seconds), tick(w.now)+1)
	w.events[at] = append(w.events[at], do)
}

// upFor reports whether a node has been up for some seconds.
func (w *world) upFor(node int, seconds float64) bool {
	return !slices.ContainsFunc(w.down[node], func(s span) bool { return s.from <= w.now && w.now < s.to+seconds })
}

func (w *world) up(node int) bool { return w.upFor(node, 0) }

func (w *world) countUp(first, n int) (up int) {
	for i := range n {
		if w.up(first + i) {
			up++
		}
	}
	return up
}

func (w *world) flooded() bool { return w.flood.from <= w.now && w.now < w.flood.to }

func (w *world) connects(d int) bool { return w.up(door+d) && (!w.flooded() || w.Float64() >= w.drops) }

func (w *world) boardWorks() bool { return w.countUp(replica, 5) >= 3 }
func (w *world) canCast() bool    { return w.boardWorks() && w.countUp(intake, 3) >= 1 }
func (w *world) canVote() bool    { return w.canCast() && w.countUp(door, 5) >= 3 }

func (w *world) run() {
	w.open()
	for ; w.now < closes+6000 && w.schedule.Phase < election.Mixing; w.now += step {
		t := tick(w.now)
		w.refillIntakes()
		w.runReplicas()
		for _, do := range w.events[t] {
			do()
		}
		delete(w.events, t)
		for d := range 5 {
			w.serve(d)
		}
		if w.now > closes && w.schedule.Phase == election.Voting && w.canVote() && !w.flooded() {
			w.openLate += step
		}
	}
}

func (w *world) String() string {
	return fmt.Sprintf("grace %.0f, closing %+.0f, last call %+.1f, close %+.1f, down %v, flood %v losing %.2f, doors %v, liars %v, skew %.0f",
		w.grace, w.closing()-closes, w.lastCallAt-closes, w.closedAt-closes, w.down, w.flood, w.drops, w.doors, w.liar, w.skew)
}
