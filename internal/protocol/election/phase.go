package election

import (
	"fmt"
	"slices"
)

// Phase is how far an election has come. It only moves forward, with one exception: an
// extension after the last call takes it from Closing back to Voting.
type Phase int

// The phases, with the entry that begins each.
const (
	Unstarted Phase = iota
	Setup           // Start
	Approved        // Approve
	Voting          // Open
	Closing         // LastCall
	Mixing          // Close
	Final           // Result
)

var phaseNames = []string{"unstarted", "setup", "approved", "voting", "closing", "mixing", "final"}

// phaseFacts finishes the sentence of a refusal in each phase.
var phaseFacts = []string{
	"the officer has not signed the manifest yet",
	"the election is still being set up",
	"the poll is about to open",
	"the poll is open",
	"the last call has passed",
	"the poll is closed",
	"the result is final",
}

func (p Phase) String() string { return phaseNames[p] }

// Polling reports whether the poll is open to ballots.
func (p Phase) Polling() bool { return p == Voting || p == Closing }

// MarshalText implements encoding.TextMarshaler.
func (p Phase) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Phase) UnmarshalText(text []byte) error {
	i := slices.Index(phaseNames, string(text))
	if i < 0 {
		return fmt.Errorf("%.40q is no phase of an election", text)
	}
	*p = Phase(i)
	return nil
}

// admits refuses a kind of entry outside its phases.
func (s *State) admits(kind Kind) *Refusal {
	switch info, p := &kinds[kind], s.summary.Phase; {
	case s.summary.Void:
		return refuse(TooLate, "too late for a %s entry: the round is void", kind)
	case kind == KindClaim && p < Voting && s.e.IsRound(): // A claim under a lost code must not come before that code's reissue.
		return refuse(TooEarly, "too early for a claim: the round has not been put")
	case kind == KindClaim && p == Closing && s.e.HasStamps():
	case p < info.first:
		return refuse(TooEarly, "too early for a %s entry: %s", kind, phaseFacts[p])
	case p > info.last:
		return refuse(TooLate, "too late for a %s entry: %s", kind, phaseFacts[p])
	}
	return nil
}
