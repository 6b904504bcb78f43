package timetable

import (
	"cmp"
	"sync"
	"time"

	"hustings/internal/protocol/election"
)

// longestNotice is the most time, in seconds, for which a replica must have run before it acts on a time limit.
const longestNotice = 24 * 60 * 60

// longestAbsence is the most that can pass between two looks at the clock in a replica that works.
const longestAbsence = time.Hour

// An Uptime says since when a replica has worked without a long absence, as when its machine slept or the board was down.
type Uptime struct {
	mu          sync.Mutex
	since, seen time.Time
}

// NewUptime returns the uptime of a replica that starts now.
func NewUptime(now time.Time) *Uptime { return &Uptime{since: now.Round(0), seen: now.Round(0)} }

// note takes a time at which the replica works. Only the wall clock counts the time for which a machine slept.
func (u *Uptime) note(now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now = now.Round(0)
	if now.Sub(u.seen) > longestAbsence {
		u.since = now
	}
	u.seen = now
}

func (u *Uptime) began() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.since.Unix()
}

// Limits says when one replica stops waiting for a party whose key may be lost. Each time is in seconds, or 0 for never.
//
// Neither step can be undone, so neither follows straight after a start. A club whose machine was off or asleep for
// three weeks after the close thus still has a day for its papers.
type Limits struct {
	State  *election.State
	Chart  *Chart
	Uptime *Uptime
}

// PapersBy is when it gives up the paper ballots. They cannot be marked before the close, so a late close moves that.
func (l Limits) PapersBy() int64 {
	limit := l.State.Election().PapersLimit()
	if limit == 0 {
		return 0
	}
	return l.afterNotice(max(l.State.PapersBy(), l.Chart.closedAt()+limit), limit)
}

// EndBy is when it ends a poll that is still open. After a stop, it counts from the last call if it saw that.
func (l Limits) EndBy() int64 {
	limit, schedule := l.State.Election().EndLimit(), l.State.Schedule()
	switch lastCall := l.Chart.Closing.Load().LastCallAt; {
	case limit == 0 || schedule.Ended || !schedule.Phase.Polling():
		return 0
	case schedule.Stopped:
		return l.afterNotice(cmp.Or(lastCall, schedule.Closing)+limit, limit)
	}
	return l.afterNotice(max(schedule.Closing+limit, schedule.Cutoff()), limit)
}

func (l Limits) afterNotice(due, limit int64) int64 {
	return max(due, l.Uptime.began()+min(limit, longestNotice))
}

// Due returns the replicas' end, or the unsealing with or without the papers, if the log allows it and its time has come.
// The replica calls it often while it works.
func (l Limits) Due(now time.Time) election.Entry {
	l.Uptime.note(now)
	e := l.State.Election()
	isDue := func(entry election.Entry) bool { return e.Has(entry.Kind()) && l.State.Peek(entry).Refusal == nil }
	hasCome := func(second int64) bool { return second != 0 && now.Unix() >= second }
	if unseal := new(election.Unseal); now.Unix() >= e.HeldUntil && isDue(unseal) {
		return unseal
	}
	if unseal := (&election.Unseal{Incomplete: true}); hasCome(l.PapersBy()) && isDue(unseal) {
		return unseal
	}
	if end := (&election.ReplicaEnd{End: election.End{Deadline: l.State.Summary().Deadline}}); hasCome(l.EndBy()) && isDue(end) {
		return end
	}
	return nil
}

// closedAt is when this replica saw the close, or else when it first knew of it, or else 0.
func (c *Chart) closedAt() int64 {
	at, points := c.Closing.Load().ClosedAt, c.Points.Load()
	if at != 0 || len(points) == 0 {
		return at
	}
	return points[len(points)-1].Time
}
