package election

import "slices"

// The timetable counts in milliseconds.
const second = 1000

// longestGap is the most that may lie between two times at which a fact held. A longer gap is a break.
const longestGap = 5 * second

// evidence follows one fact through the reports.
//
// With five replicas whose latest reports of the fact are from the seconds 10, 11, 12, 3 and 9,000, it is known up to 11.
type evidence struct {
	// latest holds the time of each reporter's last report of the fact.
	latest [MaxReplicas]int64
	// known is the latest time that a majority of those have reached, or 0.
	known int64
	// broke and mended are the start and the end of the last break that is over. The time before the first report is one.
	broke, mended int64
}

func (e *evidence) note(reporter, reporters int, at int64) {
	e.latest[reporter] = at
	times := e.latest
	slices.Sort(times[:reporters])
	known := max(e.known, times[reporters-Majority(reporters)])
	if known-e.known > longestGap {
		e.broke, e.mended = e.known, known
	}
	e.known = known
}

// lastBreak returns the start and the end of the latest break. One that is under way ends now.
func (e *evidence) lastBreak(now int64) (from, until int64) {
	if now-e.known > longestGap {
		return e.known, now
	}
	return e.broke, e.mended
}
