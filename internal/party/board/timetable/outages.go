package timetable

import (
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/hedge"
)

// This file keeps the account of a poll's outages, and of the waits that follow from them.

const (
	// shortestOutage is the shortest time without service that puts off the close.
	shortestOutage = time.Second
	// longestStall is the longest that a replica may stand still without an outage. A device waits that long for a silent node.
	longestStall = hedge.Linger
	// MaxBacklog is the most time that the voters who queued up in an outage are given.
	MaxBacklog = time.Hour
)

// A Stage is a part of a poll that has a grace period of its own.
type Stage struct {
	Phase election.Phase
	// Changes counts the withdrawals and corrections. Each sends members back to their ballots, and so begins a new stage.
	Changes int
}

// StageOf returns the stage that a log has reached.
func StageOf(s election.Summary) Stage { return Stage{Phase: s.Phase, Changes: s.Changes} }

// Waits say for how long a replica will keep a stage open, if there is no further outage.
type Waits struct {
	// Grace runs until the grace period is over, and every device that waited has been back.
	Grace time.Duration
	// Backlog runs only while voters keep coming.
	Backlog time.Duration
}

// Waits returns the waits that are left at the last moment at which voters were served.
func (t *Timetable) Waits() Waits {
	grace := max(t.since.Add(t.grace).Sub(t.last), t.returned.Sub(t.last), t.entrance, 0)
	if t.awaitsLoading() {
		grace = max(grace, t.pageless.Add(hedge.LateVisitTime).Sub(t.last))
	}
	return Waits{Grace: grace, Backlog: t.backlog}
}

// awaitsLoading reports whether members who could not load the page in an outage get time for that. The officer's stop promises them none.
func (t *Timetable) awaitsLoading() bool {
	return t.stage.Phase == election.Voting && !t.stopped && t.interrupted
}

// Limit shortens the waits to those given, as if the outages that this replica saw had ended earlier.
func (t *Timetable) Limit(most Waits) {
	end := t.last.Add(most.Grace)
	t.since = earlier(t.since, end.Add(-t.grace))
	t.returned = earlier(t.returned, end)
	t.pageless = earlier(t.pageless, end.Add(-hedge.LateVisitTime))
	t.backlog = min(t.backlog, most.Backlog)
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// StoodStill notes a time for which the replica did not run. It refused nobody meanwhile, and only kept them waiting.
func (t *Timetable) StoodStill(length time.Duration) { t.still += length }

// NoPageAt notes a time at which every link in a member's letter may have failed.
func (t *Timetable) NoPageAt(at time.Time) { t.noPage = at }

// LastServed returns the time that a later run should pass to New, so that it still makes up for the outages so far.
func (t *Timetable) LastServed() time.Time {
	since := t.last.Add(-t.backlog)
	switch {
	case t.last.IsZero():
		return t.last
	case t.last.Before(t.returned) && t.troubled.Before(since):
		return t.troubled
	}
	return since
}

// noteService takes a moment at which voters are served.
func (t *Timetable) noteService(m Moment) {
	gap := m.At.Sub(t.last)
	t.Outage = t.outageBefore(m)
	t.noteStretch(m)
	t.noteDevices(m)
	t.noteFlow(m)
	switch {
	case t.last.IsZero():
	case t.Outage > 0:
		t.backlog = min(t.backlog+min(max(gap, 0), MaxBacklog), MaxBacklog)
	default:
		t.backlog = max(t.backlog-max(gap, 0), 0)
	}
	t.last = m.At
	t.clock = m.Clock.Round(0)
	t.entrance = t.entranceWait(m)
	t.ended = m.Ended
	t.stopped = m.Deadline == 0
	t.still = 0
}

// outageBefore returns the length of the outage that a moment ends, or 0.
func (t *Timetable) outageBefore(m Moment) time.Duration {
	if t.last.IsZero() {
		return 0
	}
	gap := m.At.Sub(t.last)
	// While a machine sleeps it measures no time, but its clock goes on. It cannot tell that from a clock that is put forward.
	if slept := m.Clock.Round(0).Sub(t.clock) - gap; !t.clock.IsZero() && slept > shortestOutage {
		gap += slept
		t.noPage = m.At
	}
	if gap-t.still > shortestOutage || gap > longestStall {
		return gap
	}
	return 0
}

// noteStretch begins the grace period again, where a moment calls for that.
func (t *Timetable) noteStretch(m Moment) {
	broken := t.Outage > 0
	switch {
	case StageOf(m.Summary) != t.stage:
		t.stage = StageOf(m.Summary)
		t.since = m.At
		t.interrupted = broken
		t.crowd.cutoff = time.Time{}
	case broken && t.ended:
		t.since = t.since.Add(m.At.Sub(t.last)) // Breaks cannot then hold the poll open by beginning the period again.
	case broken:
		t.since = m.At
		t.interrupted = true
	}
}

// noteDevices works out when the devices that waited through an outage will all have been back.
func (t *Timetable) noteDevices(m Moment) {
	waited := t.Outage
	switch {
	case t.last.IsZero(): // It cannot know what outage has just ended.
		waited = hedge.LongestGap
	case waited == 0:
		return
	case t.last.Before(t.returned): // A device that was not back in time for the last stretch of service has waited through that too.
		waited += t.last.Sub(t.troubled)
	}
	if !t.noPage.Before(t.last) {
		t.pageless = t.noPage
	}
	t.troubled = m.At.Add(-waited)
	t.returned = m.At.Add(hedge.ReturnTime(waited))
}

// noteFlow follows the claims and ballots, to tell when the voters have stopped coming.
func (t *Timetable) noteFlow(m Moment) {
	if entries := m.Claims + m.Ballots; entries != t.entries {
		t.entries = entries
		t.voted = m.At
	}
	if t.Outage > 0 || t.still > shortestOutage || t.entries > 0 && m.At.Sub(t.cast) > shortestOutage {
		t.stalled = m.At
	}
	if m.Ballots != t.ballots || t.entries == 0 {
		t.ballots = m.Ballots
		t.cast = m.At
	}
}
