// Package timetable keeps a replica's time: when the poll opens and closes, and the chart of its turnout.
package timetable

import (
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record/boardapi"
)

const (
	// shortestOutage is the shortest break in service that puts off the close.
	shortestOutage = time.Second
	// lastCallDelay lets a claim that was sent by the closing time arrive, even
	// through a break that is too short to be an outage. An issuer that holds one for longer says that it is unwell.
	lastCallDelay = 2 * time.Second
	// spareTime lets a member try both spare links in their letter, which takes about 9 s, or a page try every issuer.
	spareTime = 15 * time.Second
	// QuietTime without a claim or ballot shows that the voters who queued up in an outage have all been served.
	QuietTime = 2 * time.Second
	// MaxBacklog is the most time that they are given.
	MaxBacklog = time.Hour
)

// A Timetable says when the poll opens and closes, as one replica sees it.
//
// An outage is any time in which a voter could not have finished. The last call
// and the close are each due once the closing time has passed and voters have been
// served, in the current phase, for a grace period without an outage. So the two
// lie a grace period apart, and a poll that was out near its end stays open for a
// grace period after it returns.
//
// A long outage can leave more voters waiting than a grace period serves. So the
// poll also stays open while voters keep coming, until it has served them for as
// long as it was out. For example, with a grace of 5 minutes and an outage of 20
// that ends after the closing time, the last call comes 5 to 20 minutes later.
//
// A host of the voting page or an issuer that fails is no outage, but its members lose time on their
// way to another. So the last call waits until spareTime after the failure, and since the node may
// never return, no longer than spareTime after the closing time or the last outage.
//
// The officer's End entry brings the last call at once, and the close a grace period
// later, whatever becomes of the issuers and intake nodes.
type Timetable struct {
	opens int64
	grace time.Duration

	phase election.Phase
	// since and last are the ends of the current stretch of service.
	since, last time.Time
	// backlog is the length of past outages, less the service that has followed.
	backlog time.Duration
	// voted is when the number of claims and ballots last changed, to entries.
	voted   time.Time
	entries int
	// passed is when the replica saw that deadline had passed, or the officer's stop.
	passed   time.Time
	deadline int64
	// interrupted says that the current stretch follows an outage.
	interrupted bool
	// Held says why the last call of Due found nothing due although the closing time had passed.
	Held boardapi.Hold
}

// New returns the timetable of a replica that last saw voters served at
// the time last, which is zero if it does not know.
func New(e *election.Election, last time.Time) *Timetable {
	return &Timetable{opens: e.Opens, grace: time.Duration(e.GraceSeconds) * time.Second, last: last}
}

// A Moment is what a replica knows at a time when the board itself is working.
type Moment struct {
	// At measures lengths of time, and Clock is compared with the election's times.
	At, Clock time.Time
	election.Summary
	// Served says that enough issuers and intake nodes are working too.
	Served bool
	// Probed is the time since which all of those that count as working have answered.
	Probed time.Time
	// Failed is when a host of the voting page or an issuer was last not working, or zero.
	Failed time.Time
}

// Due returns the entry that is due at a moment, or nil.
func (t *Timetable) Due(m Moment) election.Entry {
	t.Held = ""
	if m.Phase == election.Approved && m.Clock.Unix() >= t.opens {
		return &election.Open{}
	}
	if !m.Phase.Polling() || !m.Served && !m.Ended {
		return nil
	}
	t.noteService(m)
	if m.Clock.Before(time.Unix(m.Deadline, 0).Add(lastCallDelay)) {
		return nil
	}
	if t.passed.IsZero() || t.deadline != m.Deadline {
		t.passed, t.deadline = m.At, m.Deadline
	}
	draining := t.backlog > 0 && m.At.Sub(t.voted) < QuietTime && m.Deadline != 0 && !m.Ended
	inGrace := m.At.Sub(t.since) < t.grace && (m.Phase == election.Closing || !m.Ended)
	switch {
	case inGrace && t.interrupted, t.onSpares(m):
		t.Held = boardapi.HeldForGrace
	case inGrace:
	case draining:
		t.Held = boardapi.HeldForBacklog
	case m.Phase == election.Voting && !m.Ended && m.Probed.Before(t.passed):
		// Older answers would not show a node that has just failed, or that still holds a claim which came in time.
	case m.Phase == election.Voting:
		return &election.LastCall{Deadline: m.Deadline}
	default:
		return &election.Close{Deadline: m.Deadline}
	}
	return nil
}

// onSpares reports whether members who came in time may still be on their way to another host or issuer.
func (t *Timetable) onSpares(m Moment) bool {
	if m.Phase != election.Voting || m.Deadline == 0 || m.Ended || m.At.Sub(m.Failed) >= spareTime {
		return false
	}
	return m.Clock.Before(time.Unix(m.Deadline, 0).Add(spareTime)) || t.interrupted && m.At.Sub(t.since) < spareTime
}

// BacklogAt returns the backlog that there would be if voters were served again at a time.
func (t *Timetable) BacklogAt(at time.Time) time.Duration {
	switch gap := max(at.Sub(t.last), 0); {
	case t.last.IsZero():
		return 0
	case gap > shortestOutage:
		return min(t.backlog+min(gap, MaxBacklog), MaxBacklog)
	default:
		return max(t.backlog-gap, 0)
	}
}

// LimitBacklog shortens the backlog to at most the given time.
func (t *Timetable) LimitBacklog(most time.Duration) { t.backlog = min(t.backlog, most) }

func (t *Timetable) noteService(m Moment) {
	if m.Phase != t.phase {
		t.phase, t.since, t.interrupted = m.Phase, m.At, false
	}
	if !t.last.IsZero() && m.At.Sub(t.last) > shortestOutage {
		t.since, t.interrupted = m.At, true
	}
	t.backlog = t.BacklogAt(m.At)
	if entries := m.Claims + m.Ballots; entries != t.entries {
		t.entries, t.voted = entries, m.At
	}
	t.last = m.At
}
