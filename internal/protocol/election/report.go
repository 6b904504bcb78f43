package election

// This file holds the entries of version 7 that feed the timetable, and the one by which it moves the closing time.

// Report is the outcome of one replica's test vote. It denies nothing, so a failure shows as a gap among the reports.
type Report struct {
	Replica int
	// At is when the test began, in milliseconds since 1970.
	At int64
	// Open says that a newcomer could sign in and get a stamp.
	Open bool
	// Works says that a test vote passed the issuers and an intake node.
	Works bool
	// Empty says that no issuer gives timely stamps any more, and that every slot which got one has claimed.
	Empty bool
	// Fresh says that the replica saw the poll open at most 20 s earlier.
	Fresh bool
}

// A replica can log reportBurst reports while the others log none. It earns reportsPerTick more, up to that
// number, each time that a majority's reports reach a new second.
const reportBurst, reportsPerTick = 1000, 2

// Kind implements Entry.
func (*Report) Kind() Kind { return KindReport }

func (x *Report) fields(c *codec) {
	c.party(Board, &x.Replica)
	number(c, &x.At, timeSize)
	c.flags(&x.Open, &x.Works, &x.Empty, &x.Fresh)
	if c.decoding && x.At > maxTime*second {
		c.fail("has a time past the year 9999")
	}
}

func (x *Report) key() uniqueKey {
	return uniqueKey{kind: KindReport, party: int64(x.Replica), subject: x.At}
}

func (x *Report) check(s *State) *Refusal {
	if s.timetable.ahead[x.Replica] == reportBurst {
		return refuse(TooLarge, "%s is %d reports ahead of the other replicas", Party{Board, x.Replica}, reportBurst)
	}
	return nil
}

// Postpone moves the closing time for everyone, because members could not begin to vote shortly before it.
// The timetable fixes every field.
type Postpone struct {
	Deadline int64
	Cause    Cause
	// From and Until bound the break, as far as the reports have shown it.
	From, Until int64
}

// Cause says what failed before a postponement.
type Cause int

// The causes. Their numbers are part of the record's format.
const (
	// CauseOutage means that test votes failed too.
	CauseOutage Cause = iota
	// CauseEntrance means that members who already had their ballot could still vote.
	CauseEntrance
)

func (c Cause) String() string { return [...]string{"outage", "entrance"}[c] }

// Words describes a cause for the declaration.
func (c Cause) Words() string {
	if c == CauseEntrance {
		return "members could not sign in or open their ballots"
	}
	return "the voting service was not working"
}

// Kind implements Entry.
func (*Postpone) Kind() Kind { return KindPostpone }

func (x *Postpone) fields(c *codec) {
	number(c, &x.Deadline, timeSize)
	number(c, &x.Cause, 1)
	number(c, &x.From, timeSize)
	number(c, &x.Until, timeSize)
	if x.Cause > CauseEntrance {
		c.fail("has the unknown cause %d", x.Cause)
	}
}

func (x *Postpone) key() uniqueKey { return uniqueKey{kind: KindPostpone, subject: x.Deadline} }

func (x *Postpone) check(s *State) *Refusal {
	if due, ok := s.due().Entry.(*Postpone); !ok || *due != *x {
		return refuse(TooEarly, "the replicas' reports do not call for this postponement")
	}
	return nil
}

func (x *Postpone) apply(s *State) { s.summary.Deadline = x.Deadline }
