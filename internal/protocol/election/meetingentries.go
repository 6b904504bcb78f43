package election

import (
	"cmp"
	"crypto/ed25519"
	"slices"
)

// This file holds the entries that only a meeting's log or a round's has.

// RoundNotice begins a round. Election.NewNotice makes it.
type RoundNotice struct {
	Number int
	// Agenda is an encoded [Agenda].
	Agenda []byte
	// Start is the officer's signature on the first entry of the round's own log.
	Start [ed25519.SignatureSize]byte
}

// Kind implements Entry.
func (*RoundNotice) Kind() Kind { return KindNotice }

func (x *RoundNotice) fields(c *codec) {
	number(c, &x.Number, 2)
	c.sized(&x.Agenda)
	c.fixed(x.Start[:])
}

// StartEntry returns the first entry of the round's log.
func (x *RoundNotice) StartEntry() []byte { return append([]byte{byte(KindStart)}, x.Start[:]...) }

func (x *RoundNotice) key() uniqueKey { return keyFor(KindNotice, 0, x.Number, 0) }

func (x *RoundNotice) check(s *State) *Refusal {
	switch {
	case x.Number != len(s.rounds)+1:
		return refuse(OutOfOrder, "the next round has the number %d, not %d", len(s.rounds)+1, x.Number)
	case s.liveRounds() >= MaxLiveRounds:
		return refuse(TooEarly, "%d rounds are under way, so one must have its result or be voided first", MaxLiveRounds)
	}
	return nil
}

func (x *RoundNotice) verify(s *State) *Refusal {
	round, err := s.e.RoundOf(x)
	switch {
	case err != nil:
		return refuse(Malformed, "the notice of round %d: %v", x.Number, err)
	case !slices.Equal(round.Round.Rolls, s.roll.blobs):
		return refuse(OutOfOrder, "the notice of round %d names another roll than the meeting's", x.Number)
	}
	// Such a round could never be approved.
	members := s.proposal().Members
	return cmp.Or(round.checkTotalWeight(members), round.CheckBoxSizes(members))
}

func (x *RoundNotice) apply(s *State) { s.rounds = append(s.rounds, RoundState{Notice: x}) }

// Countdown tells members when the chair means to close a round. It binds nobody, and a round's latest counts.
type Countdown struct {
	Number int
	// Until is in seconds since 1970.
	Until int64
}

// Kind implements Entry.
func (*Countdown) Kind() Kind { return KindCountdown }

func (x *Countdown) fields(c *codec) {
	number(c, &x.Number, 2)
	number(c, &x.Until, timeSize)
}

func (x *Countdown) key() uniqueKey          { return uniqueKey{KindCountdown, 0, int64(x.Number), x.Until} }
func (x *Countdown) check(s *State) *Refusal { return s.checkLive(x.Number) }

// An Ending names a round's whole log, which ends with its result or is void.
type Ending struct {
	Void bool
	Size int64
	Root Hash
}

// Filed is a replica's word that it stores the whole record of a round. The round is filed once a majority have named one Ending.
type Filed struct {
	Replica, Number int
	Ending
}

// Kind implements Entry.
func (*Filed) Kind() Kind { return KindFiled }

func (x *Filed) fields(c *codec) {
	c.party(Board, &x.Replica)
	number(c, &x.Number, 2)
	c.flags(&x.Void)
	number(c, &x.Size, 4)
	c.fixed(x.Root[:])
}

func (x *Filed) key() uniqueKey          { return keyFor(KindFiled, x.Replica, x.Number, 0) }
func (x *Filed) check(s *State) *Refusal { return s.checkLive(x.Number) }

func (x *Filed) cast(s *State) (decisive bool) {
	r := &s.rounds[x.Number-1]
	r.named = append(r.named, x.Ending)
	others := slices.DeleteFunc(slices.Clone(r.named), func(e Ending) bool { return e == x.Ending })
	if len(r.named)-len(others) < Majority(len(s.e.Replicas)) {
		return false
	}
	r.Ending = &x.Ending
	return true
}

// Adjourn ends a meeting, all of whose rounds are filed.
type Adjourn struct{ Rounds int }

// Kind implements Entry.
func (*Adjourn) Kind() Kind        { return KindAdjourn }
func (x *Adjourn) fields(c *codec) { number(c, &x.Rounds, 2) }
func (*Adjourn) apply(s *State)    { s.summary.Phase = Final }

func (x *Adjourn) check(s *State) *Refusal {
	switch {
	case x.Rounds != len(s.rounds):
		return refuse(OutOfOrder, "the meeting has %d rounds, not %d", len(s.rounds), x.Rounds)
	case s.liveRounds() > 0:
		return refuse(TooEarly, "every round must have its result or be void before the adjournment")
	}
	return nil
}

// RoundState is what a meeting's log says of one round.
type RoundState struct {
	Notice *RoundNotice
	// Ending is nil until the round is filed.
	Ending *Ending
	named  []Ending
}

// Rounds returns a meeting's rounds so far. The first has the number 1.
func (s *State) Rounds() []RoundState {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.rounds)
}

func (s *State) liveRounds() (n int) {
	for _, r := range s.rounds {
		if r.Ending == nil {
			n++
		}
	}
	return n
}

func (s *State) checkLive(number int) *Refusal {
	switch {
	case number < 1 || number > len(s.rounds):
		return refuse(TooEarly, "round %d has no notice", number)
	case s.rounds[number-1].Ending != nil:
		return refuse(TooLate, "round %d is filed", number)
	}
	return nil
}

// Void gives a round up before its close.
type Void struct{ Reason string }

// Kind implements Entry.
func (*Void) Kind() Kind        { return KindVoid }
func (x *Void) fields(c *codec) { c.text(&x.Reason) }
func (*Void) apply(s *State)    { s.summary.Void = true }

func (x *Void) check(*State) *Refusal {
	if err := CheckLine("the reason", x.Reason); err != nil {
		return refuse(Malformed, "%v", err)
	}
	return nil
}

// VoidRequest takes the place of a Void after the close. It only asks for a ReplicaVoid, and a result may still come first.
type VoidRequest Void

// Kind implements Entry.
func (*VoidRequest) Kind() Kind                { return KindVoidRequest }
func (x *VoidRequest) fields(c *codec)         { (*Void)(x).fields(c) }
func (x *VoidRequest) check(s *State) *Refusal { return (*Void)(x).check(s) }

// VoidWaitSeconds is how long the count must have had, before an honest replica signs a ReplicaVoid.
const VoidWaitSeconds = 10

// ReplicaVoid carries out a VoidRequest.
type ReplicaVoid struct{}

// Kind implements Entry.
func (*ReplicaVoid) Kind() Kind     { return KindReplicaVoid }
func (*ReplicaVoid) fields(*codec)  {}
func (*ReplicaVoid) apply(s *State) { s.summary.Void = true }

func (*ReplicaVoid) check(s *State) *Refusal {
	if !s.has(uniqueKey{kind: KindVoidRequest}) {
		return refuse(OutOfOrder, "the chair has not asked to void the round")
	}
	return nil
}

// checkMeetingRoll allows each registrar one roll entry in a meeting, and only that same one in each round.
func (s *State) checkMeetingRoll(x *Roll) *Refusal {
	switch {
	case (s.e.IsMeeting() || s.e.IsRound()) && x.First != 0:
		return refuse(TooLate, "a meeting's roll cannot grow")
	case s.e.IsRound() && x.Keys.Index != s.e.Round.Rolls[x.Registrar]:
		return refuse(OutOfOrder, "that is not the meeting's roll")
	}
	return nil
}

// Rolls returns what an Agenda must name, once a meeting's roll is approved.
func (s *State) Rolls() []Hash {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.roll.blobs)
}
