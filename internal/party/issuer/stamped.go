package issuer

import (
	"sync"

	"hustings/internal/protocol/election"
)

// A stampedSlots holds the slots that an issuer has stamped, and that have not claimed. It takes one bit for
// each slot that the manifest allows, whatever anyone sends. It is never stored: without it, the poll only waits out its grace period.
type stampedSlots struct {
	state *election.State

	mu sync.Mutex
	// sinceOpening says that no earlier run can have given a stamp.
	sinceOpening bool
	bits         []uint64
	count        int
}

// caughtUp is called when the issuer has first read the whole log.
func (s *stampedSlots) caughtUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sinceOpening = s.state.Summary().Phase < election.Voting
}

// admit adds a slot, unless refusal fails. allClaimed sees the two as one step.
func (s *stampedSlots) admit(slot int, refusal func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := refusal(); err != nil {
		return err
	}
	// A slot beyond the roll may be one that the follower has yet to read.
	if known := s.state.Slot(slot); slot < s.state.Election().MaxSlots() && !known.Struck && known.Claim == 0 && !s.has(slot) {
		s.bits = append(s.bits, make([]uint64, max(0, slot/64+1-len(s.bits)))...)
		s.bits[slot/64] |= 1 << (slot % 64)
		s.count++
	}
	return nil
}

// claimed is called for each claim, once the state has it.
func (s *stampedSlots) claimed(slot int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.has(slot) {
		s.bits[slot/64] &^= 1 << (slot % 64)
		s.count--
	}
}

func (s *stampedSlots) has(slot int) bool {
	return slot/64 < len(s.bits) && s.bits[slot/64]>>(slot%64)&1 == 1
}

// allClaimed reports whether no member with a stamp from this issuer has yet to claim.
func (s *stampedSlots) allClaimed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	summary := s.state.Summary()
	return s.sinceOpening && s.count == 0 || summary.Phase >= election.Voting && summary.Claims == summary.Members
}
