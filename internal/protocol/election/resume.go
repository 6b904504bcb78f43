package election

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"hustings/internal/protocol/count"
)

// ClosedPoll summarises the log up to the Close entry, with all that is needed to go on
// and check the mix. It carries no proof, so a party must resume only from one that it
// saved itself.
type ClosedPoll struct {
	Summary Summary         `json:"summary"`
	Turnout []count.Turnout `json:"turnout,omitempty"`
	// Closing is the Schedule's, in an election whose papers have a time limit.
	Closing int64 `json:"closing,omitempty"`
	// Keys holds the Confirm, MixerKey, Escrow, Withdraw and Direction entries, without signatures.
	Keys []IndexedEntry `json:"keys"`
}

// IndexedEntry is an encoded entry with its place in the log.
type IndexedEntry struct {
	Index int64  `json:"index"`
	Entry []byte `json:"entry"`
}

// ClosedPoll returns the state as it was at the Close entry, if that has come.
func (s *State) ClosedPoll() (ClosedPoll, bool) {
	poll := ClosedPoll{Summary: s.Summary(), Turnout: s.Facts().Turnout}
	if poll.Summary.Phase < Mixing {
		return poll, false
	}
	if s.e.PapersLimit() != 0 {
		poll.Closing = s.Schedule().Closing
	}
	for _, n := range s.Notices(0) {
		switch n.Entry.(type) {
		case *Confirm, *MixerKey, *Escrow, *Withdraw, *Direction:
			poll.Keys = append(poll.Keys, IndexedEntry{n.Index, s.e.Encode(n.Entry)})
		case *Close:
			poll.Summary.Phase = Mixing
			poll.Summary.Size = n.Index + 1
			return poll, true // A party that resumes reads every later entry from the log.
		}
	}
	return poll, false
}

// Resume returns the state just after the Close entry. That state knows no slots or
// credentials. Of the earlier notices, it has only the keys, the withdrawals and the
// close.
func Resume(e *Election, poll ClosedPoll) (*State, error) {
	s := NewState(e)
	s.resumed = true
	s.timetable.announce(max(e.Closes, poll.Closing))
	for _, kept := range poll.Keys {
		entry, err := e.Parse(append(kept.Entry[:len(kept.Entry):len(kept.Entry)], make([]byte, ed25519.SignatureSize)...))
		if err != nil {
			return nil, fmt.Errorf("the closed poll's entry %d: %w", kept.Index, err)
		}
		s.addNotice(kept.Index, entry)
	}
	if e.MakesKeysTogether() { // No credential is checked after the close, so their table is not saved.
		s.setup.keys, _ = s.setup.joinMixers(e)
	}
	if s.setup.keys == nil || poll.Summary.Phase != Mixing {
		return nil, errors.New("the closed poll lacks its keys or its close")
	}
	s.notices = append(s.notices, Notice{Index: poll.Summary.Size - 1, Entry: &Close{poll.Summary.Deadline}})
	s.timetable.Follow(s.notices[len(s.notices)-1])
	s.summary = poll.Summary
	s.turnout = poll.Turnout
	if s.turnout == nil { // Releases that knew only one class saved none.
		s.turnout = []count.Turnout{{Members: s.summary.Members, Claims: s.summary.Claims, Ballots: s.summary.Ballots}}
	}
	if len(s.turnout) != len(e.Classes) {
		return nil, errors.New("the closed poll has the wrong number of classes")
	}
	s.stackBoxes()
	return s, nil
}
