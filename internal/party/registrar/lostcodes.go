package registrar

import (
	"context"
	"slices"

	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// A club's lost machine may have given out return codes after the copy, and their papers may be in the post. Each is taken for
// the oldest code that its member can have had since the copy. The copy cannot know which cancellations came before
// the paper, so it counts only if the operator has repeated none.

// label covers all of a member's details, so that a paper which went to a wrong name or address is nobody's.
func (b *Book) label(row members.Row) paper.Label { return paper.NewLabel(b.id, string(row)) }

// withPresentCodes is presentCodes for a file's envelopes.
func (b *Book) withPresentCodes(ctx context.Context, filed []paper.Envelope) (_ []paper.Envelope, err error) {
	if len(filed) == 0 || !b.id.Election.IsClub() {
		return filed, nil
	}
	if err := b.sync(ctx); err != nil {
		return nil, err
	}
	filed = slices.Clone(filed)
	for i := range filed {
		filed[i].Codes, err = b.presentCodes(filed[i].Codes)
		if err != nil {
			return nil, err
		}
	}
	return filed, nil
}

// presentCodes returns an envelope's codes, with any that a lost machine made replaced by the one that it is taken for.
func (b *Book) presentCodes(typed []string) ([]string, error) {
	typed = slices.Clone(typed)
	for i, text := range typed {
		code, mistake := paper.ParseCode(b.id.Election, text)
		if mistake != nil {
			continue // The check of the envelope gives the error.
		}
		slot, version, err := b.presentPlace(code)
		if err != nil {
			return nil, err
		}
		if slot != noSlot {
			typed[i] = paper.NewSaltedCode(b.id, slot, version, code.Class, b.salt(slot, version)).Format(b.id.Election)
		}
	}
	return typed, nil
}

// restoreThatLost finds the restore whose copy lacked a code, though the code has that copy's salt.
func (b *Book) restoreThatLost(code paper.Code) (restore, bool) {
	var before election.Salt
	for _, r := range b.restores() {
		if r.lacks(code.Slot, code.Version) && code.IsFrom(b.id, before) {
			return r, true
		}
		before = r.Salt
	}
	return restore{}, false
}

// presentPlace returns the slot and version that a code is taken for. The slot is noSlot if it is to stay as it is.
func (b *Book) presentPlace(code paper.Code) (slot, version int, err error) {
	lostAt, isLost := b.restoreThatLost(code)
	if isLost && code.Slot < lostAt.Slots && !b.isLate(code.Slot) {
		return code.Slot, lostAt.Versions[code.Slot], nil
	}
	// A snapshot that nobody has noticed gives late slots out again under the same salt.
	if mayBeRedealt := b.isLate(code.Slot) && code.IsFrom(b.id, b.salt(code.Slot, code.Version)); !isLost && !mayBeRedealt {
		return noSlot, 0, nil
	}
	slots, err := b.lateSlotsWith(code.Label())
	if err != nil {
		return noSlot, 0, err
	}
	isKnown := !isLost || code.Slot < lostAt.Slots
	isOthers := len(slots) > 0 && !slices.Contains(slots, code.Slot)
	switch {
	case isKnown && isOthers:
		return slots[0], 0, nil
	case !isLost:
		return noSlot, 0, nil
	case isKnown:
		return code.Slot, lostAt.Versions[code.Slot], nil
	}
	for _, slot := range slots {
		if slot >= lostAt.Slots {
			return slot, 0, nil
		}
	}
	return noSlot, 0, nil
}

// lateSlotsWith returns, in order, the late slots of the member with a label.
func (b *Book) lateSlotsWith(label paper.Label) (slots []int, err error) {
	consider := func(e store.Entry) {
		if b.isLate(e.Slot) && b.label(e.Row) == label {
			slots = append(slots, e.Slot)
		}
	}
	superseded, err := b.db.Superseded()
	if err != nil {
		return nil, err
	}
	for _, e := range superseded {
		consider(e)
	}
	err = b.db.Members(consider)
	slices.Sort(slots)
	return slots, err
}
