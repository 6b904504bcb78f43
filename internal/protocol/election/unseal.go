package election

import (
	"errors"
	"slices"
)

// This file holds the seal, which keeps the ballots encrypted after the close. docs/specification/unsealing.md gives its rules.

// HasSeal reports whether something must be settled between the close and the decryption: a time, the paper ballots or the chair's directions.
func (m *Manifest) HasSeal() bool { return m.HeldUntil != 0 || m.TakesPaper() || len(m.Chairs) > 0 }

func (m *Manifest) validateSeal() error {
	switch {
	case m.HasSeal() && !m.Rules().Seals:
		return errors.New("held_until, return_address and chairs are new in version 5")
	case m.HeldUntil != 0 && (m.HeldUntil <= m.Closes || m.HeldUntil > maxTime):
		return errors.New("held_until must be after the closing time, and not past the year 9999")
	case m.NeedsChair() != (len(m.Chairs) > 0):
		return errors.New("an election has a chair exactly if one of its motions has chair_decides")
	}
	return CheckText("return_address", m.ReturnAddress)
}

// Unseal says that the ballots may be decrypted. Nothing that the count depends on can follow it, but for the mix.
type Unseal struct {
	// Incomplete gives up the paper ballots for ever. The result then has the online totals, and no winner.
	Incomplete bool
}

// Kind implements Entry.
func (*Unseal) Kind() Kind { return KindUnseal }

func (x *Unseal) fields(c *codec) {
	if c.e.Rules().TimeLimits {
		c.flags(&x.Incomplete)
	}
}

func (x *Unseal) check(s *State) *Refusal {
	switch lacksPapers := s.e.TakesPaper() && !s.paper.complete(); {
	case lacksPapers && !x.Incomplete:
		return refuse(TooEarly, "too early to unseal the ballots: the paper ballots are not all on the record")
	case !lacksPapers && x.Incomplete:
		return refuse(TooLate, "there are no missing paper ballots to give up")
	}
	return nil
}

func (x *Unseal) apply(s *State) {
	if x.Incomplete { // No part of the papers counts, not even in the turnout.
		s.marks = marks{}
		s.paper = paper{givenUp: true}
	}
}

func (s *State) sealed() bool { return s.e.HasSeal() && !s.has(uniqueKey{kind: KindUnseal}) }

// revealing lists the kinds that show something of the votes or of the lot, or that say that shares have been given out.
var revealing = []Kind{KindDecryption, KindMixerHolderDecryption, KindCustodianDecryption, KindSharesDigest, KindSlice, KindSliceProof, KindResult}

func (s *State) checkSeal(kind Kind) *Refusal {
	if s.paper.givenUp && slices.Contains([]Kind{KindMarks, KindAttest, KindPapers, KindRegistrarPapers}, kind) {
		return refuse(TooLate, "too late for a %s entry: the time for paper ballots is over, and the online ones have been unsealed", kind)
	}
	if s.summary.Phase == Mixing && s.sealed() && slices.Contains(revealing, kind) {
		return refuse(TooEarly, "too early for a %s entry: the ballots are still sealed", kind)
	}
	return nil
}
