package registrar

import (
	"context"
	"fmt"
	"math"
	"slices"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/store"
)

// An edit stores the strikes and replacements that it calls for as duties. Until the board shows them all,
// a member could still vote with an earlier code, so no code that the same list calls for goes out.

// holds is what a book's duties mean for its codes, by one view of the board.
type holds struct {
	// undone counts the duties that the board does not show, and claimed those among them whose slot has claimed first.
	undone, claimed int
	// blocked says that the codes of the slots from from on must wait.
	blocked bool
	from    int
	// slots holds the others whose next code must wait. It is true for those whose present code is still to be replaced.
	slots map[int]bool
}

func (h holds) Covers(slot int) bool {
	_, held := h.slots[slot]
	return held || h.blocked && slot >= h.from
}

// isDone reports whether nothing more can or need be done about a duty.
func (v *View) isDone(d store.Duty) bool {
	return v.IsStruck(d.Slot) || d.Version > 0 && v.Versions[d.Slot] >= d.Version || d.Holds == store.HoldsNone && v.Claimed(d.Slot)
}

// Blocks reports whether other slots' codes wait for a duty.
func (v *View) Blocks(d store.Duty) bool { return d.Holds != store.HoldsNone && !v.isDone(d) }

// findHolds reads the duties afresh, since any process may have added some.
func (b *Book) findHolds(v *View) error {
	if b.DB == nil {
		return nil
	}
	duties, err := b.DB.Duties()
	if err != nil {
		return err
	}
	h := holds{blocked: slices.ContainsFunc(duties, v.Blocks), from: math.MaxInt, slots: map[int]bool{}}
	for _, d := range duties {
		done := v.isDone(d)
		if !done {
			h.undone++
		}
		if !done && v.Claimed(d.Slot) {
			h.claimed++
		}
		if v.Blocks(d) {
			h.from = min(h.from, d.Holds)
		}
		if !done || h.blocked && d.Holds != store.HoldsNone {
			h.slots[d.Slot] = h.slots[d.Slot] || !done && d.Version > 0
		}
	}
	v.Holds = h
	return nil
}

// Settle posts the strikes and replacements that imports and corrections have called for. It can safely be repeated.
// Once the officer has approved the roll, a strike is only a request: every registrar and the officer must agree.
func (b *Book) Settle(ctx context.Context) error {
	if err := b.Sync(ctx); err != nil {
		return err
	}
	return b.SettleAsRead(ctx)
}

// SettleAsRead is Settle by the last reading of the board.
func (b *Book) SettleAsRead(ctx context.Context) error {
	duties, err := b.DB.Duties()
	if err != nil {
		return err
	}
	v := b.View()
	var due []Request
	for _, d := range duties {
		switch {
		case v.isDone(d) || v.Claimed(d.Slot) || b.isEarly(v, d) || v.IsEnding():
		case d.Version > 0:
			holder, err := b.recalledFrom(d.Slot)
			if err != nil {
				return err
			}
			due = append(due, Request{slot: d.Slot, entry: b.reissueEntry(holder, v.Versions[d.Slot]+1)})
		case !v.IsAsked(d.Slot):
			due = append(due, Request{slot: d.Slot, entry: b.strikeEntry(d.Slot)})
		}
	}
	if _, err := b.postAll(ctx, due); err != nil {
		return err
	}
	v = b.View()
	// A slot that claimed while its entry was on the way is left for a person.
	for _, r := range due {
		if r.err != nil && !v.Claimed(r.slot) {
			return fmt.Errorf("the board lacks a strike or a replacement, which 'hustings roll publish' asks for again: %w", r.err)
		}
	}
	// While any duty blocks, those that are done still say whose new codes wait for it.
	blocked := slices.ContainsFunc(duties, v.Blocks)
	done := slices.DeleteFunc(duties, func(d store.Duty) bool { return !v.isDone(d) || blocked && d.Holds != store.HoldsNone })
	if len(done) == 0 {
		return nil
	}
	return b.DB.Write(store.Change{Cleared: done})
}

// isEarly reports whether the board would refuse a duty's entry because its slot has yet to join the roll.
func (b *Book) isEarly(v *View, d store.Duty) bool {
	if d.Version == 0 && v.Fixed {
		return d.Slot >= v.Lengths[v.Self]
	}
	return d.Slot >= v.Size
}

// recalledFrom returns the member whose code a duty replaces. The change that owed the duty stored them with it.
func (b *Book) recalledFrom(slot int) (store.Entry, error) {
	holder := store.Entry{Slot: slot}
	err := b.DB.EventsOf(slot, func(e event.Event) {
		if e.Is(event.Recalled, event.PaperCancelled) && e.Was != "" {
			holder.Row = e.Was
		}
	})
	return holder, err
}

const whyHeld = "their code waits until the board shows every strike and replacement that the last list called for, of which 'hustings roll status' says more"
