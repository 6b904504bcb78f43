package registrar

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"hustings/internal/party/registrar/event"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// View is what a registrar needs of the log up to a checkpoint. It is kept
// between commands, so that each reads only the entries since the last.
//
// Every entry is checked against the signed checkpoint. That the log obeys the
// rules is left to the replicas who signed it, and to the checker.
type View struct {
	Checkpoint []byte `json:"checkpoint"`
	// Read is the number of entries that the other fields account for.
	Read     int64 `json:"read"`
	Deadline int64 `json:"deadline"`
	// Fixed says that registrars can no longer change the roll by themselves.
	Fixed bool `json:"fixed"`
	// LastCall, Closed and Result say whether the log holds those entries. Only a poll with stamps needs Closed.
	LastCall bool `json:"last_call"`
	Closed   bool `json:"closed,omitempty"`
	Result   bool `json:"result"`
	// Stopped says that the officer has cut the poll short, so that Deadline no longer holds.
	Stopped bool `json:"stopped,omitempty"`
	// Lengths holds the number of slots that each registrar has published.
	Lengths []int `json:"lengths"`
	// Draws holds the draw of each of the first registrar's entries, by the number of slots that it had then published.
	Draws map[int]election.Draw `json:"draws"`
	// Size is the number of slots that have joined the roll.
	Size int `json:"size"`
	// Claims has a bit for each slot.
	Claims []byte       `json:"claims"`
	Struck map[int]bool `json:"struck"`
	// Disputed holds the slots, among the first Compared, that the registrars have published in different classes.
	Compared int          `json:"compared,omitempty"`
	Disputed map[int]bool `json:"disputed,omitempty"`
	// Removals has, for a slot, a bit for each registrar who has asked to strike it.
	Removals map[int]int `json:"removals"`
	// Titles holds the corrections of the election's title.
	Titles []*election.Correct `json:"titles,omitempty"`
	// Delivery is this registrar's last report.
	Delivery election.Delivery `json:"delivery"`
	// Versions holds the version of each code that this registrar has reissued.
	Versions map[int]int `json:"versions"`
	// Restores holds the restore entries of a club.
	Restores []restore `json:"restores,omitempty"`

	Holds holds `json:"-"`
	Self  int   `json:"-"`
	log   *record.Log
	// ReadAt is when this process began the reading that gave the view.
	ReadAt time.Time `json:"-"`
}

func (v *View) apply(e *election.Election, entries [][]byte) error {
	for _, raw := range entries {
		// Half of the log is ballots, which say nothing of the roll.
		if len(raw) == 0 || election.Kind(raw[0]) != election.KindBallot {
			entry, err := e.Parse(raw)
			if err != nil {
				return fmt.Errorf("entry %d: %w", v.Read, err)
			}
			v.note(e, entry)
		}
		v.Read++
	}
	return nil
}

func (v *View) note(e *election.Election, entry election.Entry) {
	switch x := entry.(type) {
	case *election.Roll:
		if x.Registrar == 0 && e.Rules().Draws {
			v.Draws[x.First+x.Keys.Rows] = x.Draw
		}
		v.Lengths[x.Registrar] = x.First + x.Keys.Rows
		if !v.Fixed {
			v.Size = slices.Min(v.Lengths)
		}
	case *election.Removal:
		v.Removals[x.Slot] |= 1 << x.Registrar
		if x.Slot >= v.Size && v.isAskedByAll(x.Slot) {
			v.Struck[x.Slot] = true
		}
	case *election.Approve:
		v.Fixed = e.Has(election.KindAmend)
	case *election.Amend:
		for slot := range v.Removals {
			if v.isAskedByAll(slot) && !v.Claimed(slot) {
				v.Struck[slot] = true
			}
		}
		v.Size = slices.Min(v.Lengths)
	case *election.Delivery:
		if x.Registrar == v.Self {
			v.Delivery = *x
		}
	case *election.Strike:
		v.Struck[x.Slot] = true
	case *election.Reissue:
		if x.Registrar == v.Self {
			v.Versions[x.Slot] = x.Version
		}
	case *election.Restore:
		v.noteRestore(x)
	case *election.Claim:
		if missing := x.Slot/8 + 1 - len(v.Claims); missing > 0 {
			v.Claims = append(v.Claims, make([]byte, missing)...)
		}
		v.Claims[x.Slot/8] |= 1 << (x.Slot % 8)
	case *election.Correct:
		if x.Contest == election.WholeElection {
			v.Titles = append(slices.Clip(v.Titles), x)
		}
	case *election.Extend:
		v.Deadline = x.Deadline
		v.LastCall = false
	case *election.Postpone:
		v.Deadline = x.Deadline
	case *election.Open:
		v.Fixed = true
	case *election.Stop:
		v.Stopped = true
	case *election.LastCall:
		v.LastCall = true
	case *election.Close:
		v.Closed = true
	case *election.Result:
		v.Result = true
	}
}

// Claimed reports whether a slot's codes have been used.
func (v *View) Claimed(slot int) bool {
	return slot/8 < len(v.Claims) && v.Claims[slot/8]&(1<<(slot%8)) != 0
}

// TooLate says why no code can go out now, or returns nil.
func (v *View) TooLate() error {
	if v.LastCall {
		return fmt.Errorf("the poll has closed, so %w", ErrTooLate)
	} else if v.Stopped {
		return fmt.Errorf("the officer has stopped the poll, so %w", ErrTooLate)
	}
	return nil
}

// IsEnding reports whether it is too late for a code to go out.
func (v *View) IsEnding() bool { return v.TooLate() != nil }

// IsStruck is also true of a slot whose class is disputed.
func (v *View) IsStruck(slot int) bool { return v.Struck[slot] || v.Disputed[slot] }

// HasLiveCode reports whether a slot could still claim.
func (v *View) HasLiveCode(slot int) bool {
	return slot < v.Size && !v.Claimed(slot) && !v.IsStruck(slot)
}

// IsAsked reports whether this registrar has asked to strike a slot.
func (v *View) IsAsked(slot int) bool { return v.Removals[slot]&(1<<v.Self) != 0 }

// IsStriking reports whether it has, and still means it.
func (v *View) IsStriking(slot int, sent event.Summary) bool {
	return v.IsAsked(slot) && !sent.IsResumed
}

// IsLost reports whether a slot is struck, or will be by the officer's next amendment.
func (v *View) IsLost(slot int) bool { return v.IsStruck(slot) || v.isAskedByAll(slot) }

func (v *View) isAskedByAll(slot int) bool {
	return bits.OnesCount(uint(v.Removals[slot])) == len(v.Lengths)
}

// state returns where a slot's member stands.
func (v *View) state(slot int, sent event.Summary) State {
	switch waiting := sent.Awaits(v.Versions[slot]); {
	case v.IsStruck(slot):
		return Struck
	case slot >= v.Size:
		return Unpublished
	case v.Claimed(slot):
		return Claimed
	case v.Holds.slots[slot] || waiting && v.Holds.Covers(slot):
		return Held
	case v.IsStriking(slot, sent):
		return Striking
	case sent.Mailbox == event.MailboxBounced && int(sent.Version) != v.Versions[slot]:
		return Failed // The replacement would bounce too.
	case waiting:
		return Waiting
	case sent.Last() == event.Mailed:
		return Mailed
	case sent.Last() == event.Printed:
		return Printed
	case sent.Last() == event.Exported:
		return Exported
	}
	return Failed
}
