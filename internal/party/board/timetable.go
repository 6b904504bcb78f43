package board

import (
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

const (
	// shortestOutage is the shortest break in service that puts off the close.
	shortestOutage = time.Second
	// lastCallDelay lets a claim that was sent by the closing time arrive, even
	// through a break that is too short to be an outage.
	lastCallDelay = 2 * time.Second
	// The voters who queued up in an outage have all been served once no claim or
	// ballot has come for quietTime. They are given at most maxBacklog.
	quietTime  = 2 * time.Second
	maxBacklog = time.Hour
)

// A timetable says when the poll opens and closes, as one replica sees it.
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
// The officer's End entry brings the last call at once, and the close a grace period
// later, whatever becomes of the issuers and intake nodes.
type timetable struct {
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
	// stopped is when the replica saw the officer's stop.
	stopped time.Time
	// interrupted says that the current stretch follows an outage.
	interrupted bool
	// held says why the last call of due found nothing due although the closing time had passed.
	held record.Hold
}

// newTimetable returns the timetable of a replica that last saw voters served at
// the time last, which is zero if it does not know.
func newTimetable(e *election.Election, last time.Time) *timetable {
	return &timetable{opens: e.Opens, grace: time.Duration(e.GraceSeconds) * time.Second, last: last}
}

// A moment is what a replica knows at a time when the board itself is working.
type moment struct {
	// at measures lengths of time, and clock is compared with the election's times.
	at, clock time.Time
	election.Summary
	// served says that enough issuers and intake nodes are working too.
	served bool
}

// due returns the entry that is due at a moment, or nil.
func (t *timetable) due(m moment) election.Entry {
	t.held = ""
	if m.Phase == election.Approved && m.clock.Unix() >= t.opens {
		return &election.Open{}
	}
	if m.Phase != election.Voting && m.Phase != election.Closing || !m.served && !m.Ended {
		return nil
	}
	t.noteService(m)
	draining := t.backlog > 0 && m.at.Sub(t.voted) < quietTime && m.Deadline != 0 && !m.Ended
	inGrace := m.at.Sub(t.since) < t.grace && (m.Phase == election.Closing || !m.Ended)
	switch {
	case m.clock.Before(time.Unix(m.Deadline, 0).Add(lastCallDelay)):
	case inGrace && t.interrupted:
		t.held = record.HeldForGrace
	case inGrace:
	case draining:
		t.held = record.HeldForBacklog
	case m.Phase == election.Voting:
		return &election.LastCall{Deadline: m.Deadline}
	default:
		return &election.Close{Deadline: m.Deadline}
	}
	return nil
}

// backlogAt returns the backlog that there would be if voters were served again at a time.
func (t *timetable) backlogAt(at time.Time) time.Duration {
	switch gap := max(at.Sub(t.last), 0); {
	case t.last.IsZero():
		return 0
	case gap > shortestOutage:
		return min(t.backlog+min(gap, maxBacklog), maxBacklog)
	default:
		return max(t.backlog-gap, 0)
	}
}

func (t *timetable) noteService(m moment) {
	if m.Phase != t.phase {
		t.phase, t.since, t.interrupted = m.Phase, m.at, false
	}
	if !t.last.IsZero() && m.at.Sub(t.last) > shortestOutage {
		t.since, t.interrupted = m.at, true
	}
	t.backlog = t.backlogAt(m.at)
	if entries := m.Claims + m.Ballots; entries != t.entries {
		t.entries, t.voted = entries, m.at
	}
	t.last = m.at
}
