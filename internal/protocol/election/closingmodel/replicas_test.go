package closingmodel

import (
	"math"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/testvote"
)

// board is the log, and what each replica remembers.
type board struct {
	notices []election.Notice
	// logged follows the log, and gives schedule. In version 6, each replica has a timetable of its own.
	logged   *election.Timetable
	schedule election.Schedule
	own      [5]*election.Timetable

	// openFailed and worksFailed are the times of each replica's last failed test.
	openFailed, worksFailed [5]float64
	gathering               bool

	claims, ballots      int
	lastCallAt, closedAt float64
	// latestClosing is the latest closing time that any timetable has given.
	latestClosing float64
}

func (w *world) closing() float64 { return float64(w.schedule.Closing) }

func (w *world) open() {
	w.logged = election.NewTimetable(w.e)
	w.log(&election.Open{})
}

func (w *world) log(entry election.Entry) {
	notice := election.Notice{Entry: entry, Claims: w.claims, Ballots: w.ballots}
	w.notices = append(w.notices, notice)
	for _, t := range append(w.own[:], w.logged) {
		if t != nil {
			t.Follow(notice)
		}
	}
	w.schedule = w.logged.Schedule()
	switch entry.(type) {
	case *election.LastCall:
		w.lastCallAt = w.now
	case *election.Close:
		w.closedAt = w.now
	}
}

// timetable returns the one that a running replica goes by.
func (w *world) timetable(i int) *election.Timetable {
	if w.e.HasStamps() {
		return w.logged
	}
	if w.own[i] == nil {
		w.own[i] = election.NewTimetable(w.e)
		for _, notice := range w.notices {
			w.own[i].Follow(notice)
		}
	}
	return w.own[i]
}

func (w *world) runReplicas() {
	if w.stopAt != 0 && w.now >= w.stopAt && !w.schedule.Stopped && w.boardWorks() {
		w.log(&election.Stop{})
	}
	period := tick(testvote.Interval.Seconds())
	for i := range 5 {
		if !w.up(replica + i) {
			w.own[i] = nil
			continue
		}
		schedule := w.timetable(i).Schedule()
		w.latestClosing = max(w.latestClosing, float64(schedule.Closing))
		if tick(w.now)%period == i && (w.liar[i] || schedule.Testing(int64(w.now+w.skew[i]))) {
			w.test(i)
		}
	}
	if kind, ok := w.endorsed(); ok && !w.gathering {
		w.gathering = true
		w.after(w.between(0, 0.5), func() { w.logEndorsed(kind) })
	}
}

// endorsed returns the step that a majority would now sign. Liars sign anything.
func (w *world) endorsed() (election.Kind, bool) {
	signatures := map[election.Kind]int{}
	liars := 0
	for i := range 5 {
		if !w.up(replica + i) {
			continue
		}
		due := w.timetable(i).Due(w.claims, w.ballots)
		if w.liar[i] {
			liars++
		} else if due.Entry != nil && w.now+w.skew[i] >= float64(due.NotBefore) {
			signatures[due.Entry.Kind()]++
		}
	}
	for _, kind := range []election.Kind{election.KindPostpone, election.KindLastCall, election.KindClose} {
		if signatures[kind]+liars >= 3 {
			return kind, true
		}
	}
	return 0, false
}

// logEndorsed logs a step whose signatures have been gathered, unless the log now refuses it.
func (w *world) logEndorsed(kind election.Kind) {
	w.gathering = false
	switch due := w.logged.Due(w.claims, w.ballots).Entry; {
	case !w.boardWorks():
	case w.e.HasStamps():
		if due != nil && due.Kind() == kind {
			w.log(due)
		}
	case kind == election.KindLastCall:
		w.log(&election.LastCall{})
	default:
		w.log(&election.Close{})
	}
}

// test is one replica's test vote.
func (w *world) test(i int) {
	var clocks []float64
	for j := range 5 {
		if w.up(replica + j) {
			clocks = append(clocks, w.now+w.skew[j])
		}
	}
	if len(clocks) < 3 {
		return
	}
	slices.Sort(clocks)
	works := w.voteGetsThrough()
	if !works {
		w.worksFailed[i] = w.now
	}
	if !w.newcomerGetsIn() || !w.e.HasStamps() && (!works || !w.getsTurnAtOnce()) {
		w.openFailed[i] = w.now
	}
	memory := testvote.FailureMemory.Seconds()
	r := election.Report{
		Replica: i, At: int64(1000 * clocks[len(clocks)-3]), Empty: w.doorsSayEmpty(),
		Open: w.now-w.openFailed[i] >= memory, Works: w.now-w.worksFailed[i] >= memory,
		Fresh: w.now-w.openedAt() <= testvote.FreshFor.Seconds(),
	}
	if w.liar[i] {
		r = w.lie(r)
	}
	w.after(w.between(0.25, 0.75), func() { w.deliver(r) })
}

func (w *world) deliver(r election.Report) {
	switch {
	case !w.e.HasStamps() && w.own[r.Replica] != nil:
		w.own[r.Replica].Note(r, w.claims, w.ballots)
	case w.e.HasStamps() && w.boardWorks() && w.schedule.Phase.Polling() && (r.Open || r.Works || r.Empty):
		w.log(&r)
	}
}

// lie tells another story every 20 s.
func (w *world) lie(r election.Report) election.Report {
	const hour = 3_600_000
	switch story := (int64(w.now)/20 + int64(w.members[0].slot)) % 4; story {
	case 0:
		return election.Report{Replica: r.Replica, At: r.At}
	case 1, 2:
		return election.Report{Replica: r.Replica, At: r.At + (story-1)*hour, Open: true, Works: true, Empty: true, Fresh: true}
	}
	r.At -= hour
	return r
}

// voteGetsThrough tries three doors, and meets the intake nodes' gates as members do.
func (w *world) voteGetsThrough() bool {
	gate := w.intakeRate == 0 || w.Float64() < 1-math.Pow(1-w.admitted, float64(w.countUp(intake, 3)))
	return w.canVote() && gate && slices.ContainsFunc(w.Perm(5)[:3], w.connects)
}

func (w *world) newcomerGetsIn() bool {
	return w.countUp(door, 5) >= 3 && w.up(portal) && !w.flooded()
}

func (w *world) getsTurnAtOnce() bool {
	return slices.ContainsFunc(w.Perm(5)[:3], func(d int) bool { return w.connects(d) && w.now-w.sentAway[d] >= 2 })
}

func (w *world) doorsSayEmpty() bool {
	shut := w.schedule.Phase > election.Voting || !w.schedule.Timely(int64(w.now))
	for d, manner := range w.doors {
		empty := shut && w.upFor(door+d, math.Inf(1)) && !w.hasTimelyStamps(d)
		if !w.connects(d) || !empty && manner != stalls && manner != hurries {
			return false
		}
	}
	return true
}
