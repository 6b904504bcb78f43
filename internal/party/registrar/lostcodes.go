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

// isLate reports whether a club added a slot after its first list.
func (b *Book) isLate(slot int) bool {
	for published := range b.view().Draws {
		if published <= slot {
			return b.id.Election.Has(election.KindRestore)
		}
	}
	return false
}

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
		lostAt, isLost := b.restoreThatLost(code)
		if !isLost {
			continue
		}
		slot, err := b.presentSlot(code, lostAt)
		if err != nil {
			return nil, err
		}
		if slot != noSlot {
			version := lostAt.Versions[slot]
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

// presentSlot returns the first slot that a lost code's member has had since a restore, or noSlot.
func (b *Book) presentSlot(code paper.Code, since restore) (int, error) {
	if code.Slot < since.Slots {
		return code.Slot, nil
	}
	first := noSlot
	consider := func(e store.Entry) {
		if e.Slot >= since.Slots && (first == noSlot || e.Slot < first) && b.label(e.Row) == code.Label() {
			first = e.Slot
		}
	}
	superseded, err := b.db.Superseded()
	if err != nil {
		return noSlot, err
	}
	for _, e := range superseded {
		consider(e)
	}
	err = b.db.Members(consider)
	return first, err
}
