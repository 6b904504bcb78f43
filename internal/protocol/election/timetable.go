package election

import "cmp"

// The timetable's waits.
const (
	// stampAllowance lets a member try three links. Without stamps, claimAllowance lets them get as far as the claim.
	stampAllowance, claimAllowance = 12 * second, 30 * second
	// quiet outlasts the longest rest of a device that is trying to claim or to cast.
	quiet = 70 * second
	// longestTrickle is the unbroken time after the grace period for which claims and ballots can put off the close.
	longestTrickle = 3600 * second
	// headStart is how long the tests run before a break in them can move the closing time.
	headStart       = 30 * second
	defaultMaxDelay = 3600 * second
)

// A Timetable says when a poll is postponed, has its last call, and closes. It reads no clock: its
// time is that of the reports. The wait is the grace period, or 70 s if that is longer.
//
//  1. If Open broke within one wait of the closing time, that time moves to one wait after the break. Such
//     postponements total at most the manifest's delay, counting only time in which Open or Works holds.
//  2. The last call comes once Open has been tested an allowance after the closing time, or that delay is spent.
//  3. The close comes once Works has held without a break for a grace period since the last call,
//     and for 70 s without a claim or ballot. After a further unbroken hour, those no longer put it off.
//  4. After the last call, the close comes at once if Empty holds and every claim has its ballot.
//
// The officer's stop brings the last call, and so does an end by the officer or the replicas. After an end, the close needs only a grace period of any reports.
//
// From version 7 on, the reports are in the log, and every State runs a Timetable on them. In
// version 6, each replica runs one of its own, on its own tests. It is not safe for concurrent use.
type Timetable struct {
	e *Election
	// reporters is the number of replicas whose reports it gets.
	reporters              int
	grace, wait, allowance int64

	phase          Phase
	stopped, ended bool
	// deadline is the log's, in seconds. announced is the officer's closing time, and closing is that after any postponements.
	deadline, announced, closing int64
	// budget is what is left of the manifest's delay.
	budget int64
	// next is a Postpone or LastCall that has fallen due. It does not change while the replicas gather their signatures.
	next Entry

	// clock follows every report, whatever it says.
	clock, open, works, empty, fresh evidence
	// ahead counts each replica's reports, less what it has earned back.
	ahead [MaxReplicas]int

	// graceFrom is when the grace period began. After a stop, it is 0 until a test has shown the time.
	graceFrom int64
	// served is the time in which reports have come since the last call.
	served int64
	// entries is the number of claims and ballots at the last report, and active is the time at which it last grew.
	entries int
	active  int64
}

// A Step is the entry that a timetable calls for: a *Postpone, a *LastCall, a *Close or nil.
type Step struct {
	Entry Entry
	// NotBefore is the second that a replica's own clock must have reached before it signs the entry.
	NotBefore int64
}

// NewTimetable returns the timetable of an empty log.
func NewTimetable(e *Election) *Timetable {
	t := &Timetable{e: e, reporters: 1, grace: e.GraceSeconds * second}
	t.wait = max(t.grace, quiet)
	switch {
	case e.HasStamps():
		t.reporters, t.allowance = len(e.Replicas), stampAllowance
	case e.HasTests():
		t.allowance = claimAllowance
	}
	t.announce(e.Closes)
	return t
}

// Follow takes the log's next notice.
func (t *Timetable) Follow(n Notice) {
	switch x := n.Entry.(type) {
	case *Start:
		t.phase = Setup
	case *Approve:
		t.phase = Approved
	case *Open:
		t.phase = Voting
	case *Report:
		t.Note(*x, n.Claims, n.Ballots)
	case *Postpone:
		t.deadline, t.closing, t.next = x.Deadline, x.Deadline*second, nil
		t.decide()
	case *Extend:
		t.announce(x.Deadline)
	case *Stop:
		t.deadline, t.stopped, t.empty = 0, true, evidence{}
	case *End, *ReplicaEnd:
		t.ended = true
	case *LastCall:
		t.phase, t.served, t.graceFrom = Closing, 0, t.now()
		if t.stopped {
			t.graceFrom = 0
		}
	case *Withdraw, *Correct:
		if !t.e.Rules().ChangesEndWithPoll { // Members go back to their ballots.
			t.open.mended, t.graceFrom = t.now(), t.now()
		}
	case *Close:
		t.phase = Mixing
	case *Result, *Adjourn:
		t.phase = Final
	}
}

// announce takes a closing time from the officer.
func (t *Timetable) announce(deadline int64) {
	t.deadline, t.announced, t.closing = deadline, deadline*second, deadline*second
	t.budget = cmp.Or(t.e.MaxDelaySeconds*second, defaultMaxDelay)
	t.phase, t.ended, t.next = min(t.phase, Voting), false, nil
}

// now is the latest time at which members could do anything.
func (t *Timetable) now() int64 { return max(t.open.known, t.works.known) }

// Note takes a report, which came when the log had these numbers of claims and ballots. Follow does that for a logged one.
func (t *Timetable) Note(r Report, claims, ballots int) {
	if !t.e.HasStamps() {
		r.Replica = 0
	}
	clockBefore, before := t.clock.known, t.now()
	t.noteFacts(r)
	t.noteQuota(r.Replica, t.clock.known/second > clockBefore/second)
	now := t.now()
	t.served += unbroken(clockBefore, t.clock.known)
	if t.phase == Voting && now > t.announced {
		t.budget -= unbroken(before, now)
	}
	if t.phase == Closing && t.graceFrom == 0 && now > before {
		t.graceFrom = now
	}
	if claims+ballots != t.entries {
		t.entries, t.active = claims+ballots, now
	}
	t.decide()
}

func (t *Timetable) noteFacts(r Report) {
	note := func(e *evidence, reported bool) {
		if reported {
			e.note(r.Replica, t.reporters, r.At)
		}
	}
	note(&t.clock, true)
	note(&t.open, r.Open)
	note(&t.works, r.Works)
	note(&t.empty, r.Empty)
	note(&t.fresh, r.Fresh)
}

func (t *Timetable) noteQuota(replica int, ticked bool) {
	t.ahead[replica]++
	if !ticked {
		return
	}
	for i, ahead := range t.ahead {
		t.ahead[i] = max(0, ahead-reportsPerTick)
	}
}

// unbroken returns the time between two moments, unless it is a break.
func unbroken(from, until int64) int64 {
	if until-from > longestGap {
		return 0
	}
	return until - from
}

func (t *Timetable) cutoff() int64 { return t.closing + t.allowance }

func (t *Timetable) testsFrom() int64 { return max(second, t.closing-t.wait-headStart) }

// decide chooses between a postponement and the last call, once the tests have passed the cutoff.
func (t *Timetable) decide() {
	now := t.now()
	if t.phase != Voting || t.next != nil || now < t.cutoff() {
		return
	}
	from, until := t.open.lastBreak(now)
	if until <= t.fresh.known && until < t.closing { // The poll was not open yet, which is no break.
		until = 0
	}
	owed := min(until+t.wait, now+t.budget, maxTime*second)
	switch {
	case owed > t.closing && t.budget > 0:
		t.postpone(owed, max(from, min(until, t.announced-t.wait-headStart), 0), until)
	case t.budget <= 0 || t.open.known >= t.cutoff():
		t.next = &LastCall{t.deadline}
	}
}

// postpone moves the closing time after a break in Open.
func (t *Timetable) postpone(closing, from, until int64) {
	x := &Postpone{Deadline: (closing + second - 1) / second, Cause: CauseEntrance, From: from / second, Until: until / second}
	if _, mended := t.works.lastBreak(t.now()); mended > from+longestGap {
		x.Cause = CauseOutage
	}
	if t.e.HasStamps() {
		t.next = x
	} else {
		t.closing = x.Deadline * second
	}
}

// Due returns the step that may follow a log with these numbers of claims and ballots.
func (t *Timetable) Due(claims, ballots int) Step {
	untested := !t.e.HasTests()
	switch {
	case t.e.IsMeeting():
	case t.phase == Voting && (untested || t.stopped || t.ended):
		return Step{&LastCall{t.deadline}, t.deadline}
	case t.phase == Voting && t.next != nil:
		return Step{t.next, t.cutoff() / second}
	case t.phase == Closing && (untested || t.nobodyLeft() && ballots >= claims || t.graceIsOver(claims+ballots)):
		return Step{&Close{t.deadline}, t.deadline}
	}
	return Step{}
}

// nobodyLeft reports whether no member can still claim.
func (t *Timetable) nobodyLeft() bool {
	return !t.e.HasStamps() || t.empty.known >= t.cutoff() || t.stopped && t.empty.known > 0
}

func (t *Timetable) graceIsOver(entries int) bool {
	if t.ended && t.served >= t.grace {
		return true
	}
	graceFrom := t.graceFrom
	if t.stopped && t.e.HasStamps() { // A member who casts as the grace period ends has the same slack as after a closing time.
		graceFrom += t.allowance
	}
	_, mended := t.works.lastBreak(t.now())
	run, still := t.works.known-max(graceFrom, mended), t.works.known-max(t.active, mended)
	return t.graceFrom != 0 && (run >= t.grace && still >= quiet && entries == t.entries || run >= t.grace+longestTrickle)
}

// Schedule returns the times that others need.
func (t *Timetable) Schedule() Schedule {
	s := Schedule{Phase: t.phase, Closing: t.closing / second, Allowance: t.allowance / second, Stopped: t.stopped, Ended: t.ended}
	if t.e.HasTests() {
		s.TestsFrom = t.testsFrom() / second
	}
	switch {
	case !t.stopped:
		s.GraceEnds = (t.closing + t.grace) / second
	case t.phase >= Closing && t.graceFrom != 0:
		s.GraceEnds = (t.graceFrom + t.grace) / second
	}
	return s
}

// takesChanges reports whether, as far as the log shows, neither the closing time nor a stop has come.
func (t *Timetable) takesChanges() bool {
	return t.phase <= Voting && !t.stopped && !t.ended && t.clock.known < t.closing
}
