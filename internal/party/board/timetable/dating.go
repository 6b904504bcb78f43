package timetable

import (
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/testvote"
)

// A dating keeps a replica's tests in order of time, even if its clock is put back.
//
// The timetable's time never goes back, so it ignores an older report. That report would still use up the
// replica's quota, which only a later time refills, and the poll could then never close.
//  1. While the closing time matters, no test is tried until the clock has caught up.
//  2. After a stop or the last call only lengths of time matter, so tests go on from the time that they had reached.
//
// For example, the clock says 18:02 in the grace period, and is put back to 17:02. The next test is dated 18:02:02.
type dating struct {
	// last is the date of the last test, and taken is when that began, on the clock that nobody can set.
	last, taken time.Time
}

// next returns the date for a test that begins now, unless none should. logged is that of the replica's latest report in the log.
func (d *dating) next(now, logged time.Time, schedule election.Schedule) (_ time.Time, ok bool) {
	if logged.After(d.last) && !now.After(logged) { // An earlier run logged it, and the restart must show as a break.
		d.last, d.taken = logged.Add(testvote.FailureMemory), time.Now()
	}
	now = now.Round(0)
	if !now.After(d.last) {
		if schedule.Phase == election.Voting && !schedule.Stopped {
			return time.Time{}, false
		}
		now = d.last.Add(time.Since(d.taken))
	}
	d.last, d.taken = now, time.Now()
	return now, true
}
