package election

// This file holds the entries that take an election from one phase to the next, and
// those that move its deadline.

// Start is the officer's signature on the manifest, and the first entry.
type Start struct{}

// Kind implements Entry.
func (*Start) Kind() Kind     { return KindStart }
func (*Start) fields(*codec)  {}
func (*Start) apply(s *State) { s.summary.Phase = Setup }

// Open says that the opening time has come.
type Open struct{}

// Kind implements Entry.
func (*Open) Kind() Kind     { return KindOpen }
func (*Open) fields(*codec)  {}
func (*Open) apply(s *State) { s.summary.Phase = Voting }

// Extend moves the deadline later. From version 2 on it may follow the last call, and
// then lets members claim again.
type Extend struct{ Deadline int64 }

// Kind implements Entry.
func (*Extend) Kind() Kind        { return KindExtend }
func (x *Extend) fields(c *codec) { number(c, &x.Deadline, timeSize) }
func (x *Extend) key() uniqueKey  { return uniqueKey{kind: KindExtend, subject: x.Deadline} }

func (x *Extend) check(s *State) *Refusal {
	if s.summary.Phase == Closing && !s.e.Has(KindEnd) {
		return refuse(TooLate, "too late for an extension: the last call has passed")
	}
	if s.summary.Deadline == 0 {
		return refuse(TooLate, "the officer has stopped the poll")
	}
	if x.Deadline <= s.summary.Deadline || x.Deadline > maxTime {
		return refuse(OutOfOrder, "an extension must be later than the present closing time, and not past the year 9999")
	}
	return nil
}

func (x *Extend) apply(s *State) {
	if s.summary.Phase == Closing {
		s.reopened = s.summary.Deadline
	}
	s.summary.Deadline = x.Deadline
	s.summary.Ended = false
	s.summary.Phase = min(s.summary.Phase, Voting)
}

// End tells the replicas to stop holding the poll open past its deadline while issuers
// or intake nodes are down. It does not move the deadline.
type End struct{ Deadline int64 }

// Kind implements Entry.
func (*End) Kind() Kind                { return KindEnd }
func (x *End) fields(c *codec)         { number(c, &x.Deadline, timeSize) }
func (x *End) key() uniqueKey          { return uniqueKey{kind: KindEnd, subject: x.Deadline} }
func (x *End) check(s *State) *Refusal { return s.checkDeadline(x.Deadline) }

func (*End) apply(s *State) { s.summary.Ended = true }

// Stop ends voting now, by setting the deadline to 0. It is allowed only if the
// manifest has ClosesByHand.
type Stop struct{}

// Kind implements Entry.
func (*Stop) Kind() Kind    { return KindStop }
func (*Stop) fields(*codec) {}

func (*Stop) check(s *State) *Refusal {
	if !s.e.ClosesByHand {
		return refuse(OutOfOrder, "the manifest does not let the officer cut the poll short")
	}
	return nil
}

func (*Stop) apply(s *State) { s.summary.Deadline = 0 }

// LastCall says that the current deadline has passed. Only claims with timely stamps follow it. If the
// officer then extends the poll, others do again, but none that was made before.
type LastCall struct{ Deadline int64 }

// Kind implements Entry.
func (*LastCall) Kind() Kind                { return KindLastCall }
func (x *LastCall) fields(c *codec)         { number(c, &x.Deadline, timeSize) }
func (x *LastCall) key() uniqueKey          { return uniqueKey{kind: KindLastCall, subject: x.Deadline} }
func (x *LastCall) check(s *State) *Refusal { return s.checkDue(KindLastCall, x.Deadline) }
func (*LastCall) apply(s *State)            { s.summary.Phase = Closing }

// Close says that the grace after the last call has passed. No claim or ballot follows it.
type Close struct{ Deadline int64 }

// Kind implements Entry.
func (*Close) Kind() Kind                { return KindClose }
func (x *Close) fields(c *codec)         { number(c, &x.Deadline, timeSize) }
func (x *Close) check(s *State) *Refusal { return s.checkDue(KindClose, x.Deadline) }

func (*Close) apply(s *State) {
	if !s.e.Has(KindRestore) { // No claim can follow, so only ClubCodeKey still needs the keys.
		s.roll.keys = nil
	}
	s.summary.Phase = Mixing
	s.stackBoxes()
}

func (s *State) checkDeadline(deadline int64) *Refusal {
	if deadline != s.summary.Deadline {
		return refuse(OutOfOrder, "the entry is for the deadline %d, and the current one is %d", deadline, s.summary.Deadline)
	}
	return nil
}

// Result says that the replicas have checked the mix and counted.
type Result struct {
	// List is the Index of the chain's last list.
	List Hash
	// Count is the digest of the count.
	Count Hash
}

// Kind implements Entry.
func (*Result) Kind() Kind { return KindResult }

func (x *Result) fields(c *codec) {
	c.fixed(x.List[:])
	c.fixed(x.Count[:])
}

func (*Result) check(s *State) *Refusal {
	if s.summary.Excess > 0 {
		return refuse(OutOfOrder, "the election can have no result: it has more ballots than claims, so credentials were forged")
	}
	return nil
}

func (*Result) apply(s *State) { s.summary.Phase = Final }
