package election

// HasTests reports whether the poll closes by the outcome of test votes. Otherwise its
// last call and its close are both due at the closing time, or at the officer's stop.
func (m *Manifest) HasTests() bool {
	return (m.Rules().LoggedTests || m.Rules().OwnTests) && m.GraceSeconds > 0
}

// HasStamps reports whether members get stamps, and the log holds reports and postponements.
func (m *Manifest) HasStamps() bool { return m.Rules().LoggedTests && m.HasTests() }

// A Schedule is what the timetable says of the end of the poll. Its times are in seconds.
type Schedule struct {
	Phase Phase `json:"phase"`
	// Closing is the closing time, after every extension and postponement. A stop does not change it.
	Closing int64 `json:"closing"`
	// Allowance is the time after Closing in which a member who began in time can still reach a claim front.
	Allowance int64 `json:"allowance"`
	// Stopped and Ended say that the officer's entry of that name is in force.
	Stopped bool `json:"stopped,omitempty"`
	Ended   bool `json:"ended,omitempty"`
	// TestsFrom is when replicas begin their tests unless the poll is stopped, and 0 in an election without tests.
	TestsFrom int64 `json:"tests_from,omitempty"`
	// GraceEnds is when the page stops offering to cast. After a stop, it is 0 until the replicas' tests have dated the last call.
	GraceEnds int64 `json:"grace_ends,omitempty"`
}

// Cutoff is the first second at which a stamp is late.
func (s Schedule) Cutoff() int64 { return s.Closing + s.Allowance }

// Timely reports whether a stamp of some second lets its member claim after the last call.
func (s Schedule) Timely(second int64) bool { return second < s.Cutoff() }

// StampTime returns the date for a stamp that is given now. It is never before the
// closing time, so that the log does not show when a member opened their ballot.
func (s Schedule) StampTime(now int64) int64 { return max(now, s.Closing) }

// Testing reports whether replicas should now be sending test votes.
func (s Schedule) Testing(now int64) bool {
	return s.TestsFrom != 0 && s.Phase.Polling() && (s.Stopped || s.Phase == Closing || now >= s.TestsFrom)
}

// Schedule returns the schedule that the log gives. In version 6, a replica's own Timetable may close later.
func (s *State) Schedule() Schedule {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.timetable.Schedule()
}

// Due returns the step that the log calls for. In version 6, that needs a replica's own Timetable, unless the poll has no tests.
func (s *State) Due() Step {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.due()
}

func (s *State) due() Step { return s.timetable.Due(s.summary.Claims, s.summary.Ballots) }

// StoppedWithNobodyLeft reports whether the officer has stopped the poll, and the log shows that every member who had begun has finished.
func (s *State) StoppedWithNobodyLeft() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.timetable.stopped && s.timetable.nobodyLeft() && s.summary.Ballots >= s.summary.Claims
}

// checkDue refuses a last call or a close for another deadline, or one that the logged reports do not call for.
func (s *State) checkDue(kind Kind, deadline int64) *Refusal {
	if refusal := s.checkDeadline(deadline); refusal != nil || !s.e.HasStamps() {
		return refusal
	}
	if due := s.due().Entry; due == nil || due.Kind() != kind {
		return refuse(TooEarly, "too early for a %s entry: the replicas' reports do not call for it", kind)
	}
	return nil
}
