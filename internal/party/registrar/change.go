package registrar

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// posters is the number of strikes or reissues that are sent at once.
const posters = 16

// Publish puts on the board the code keys of every slot that has none yet from
// this registrar. Once the officer has approved the roll, the slots join it only
// with the officer's amendment.
func (b *Book) Publish(ctx context.Context) error {
	if err := b.sync(ctx); err != nil {
		return err
	}
	first := b.board.Lengths[b.id.Self.Index]
	if first == len(b.rows) {
		return nil
	}
	if b.board.LastCall || b.board.Fixed && !b.id.Election.Has(election.KindAmend) {
		return fmt.Errorf("it is too late to add to the roll: %d imported members stay off it", len(b.rows)-first)
	}
	if err := b.own(len(b.rows)); err != nil {
		return err
	}
	receipt, err := publish(ctx, b.id, first, len(b.rows)-first, b.classOf)
	// An interrupted run may have landed fewer slots since the board was read.
	taken, raced := errors.AsType[*record.TakenError](err)
	if raced {
		b.readAtLeast(taken.Earlier)
		return b.Publish(ctx)
	}
	if err != nil {
		return err
	}
	b.readAtLeast(receipt)
	defer b.report(ctx)
	return b.sync(ctx)
}

// Strike takes members off the roll for good, by a public entry for each. It returns
// how many entries it posted. Once the officer has approved the roll, such an entry is
// only a request: every registrar and the officer must agree.
func (b *Book) Strike(ctx context.Context, ids []string) (int, error) {
	return b.change(ctx, ids, func(slot int, state State) (election.Entry, error) {
		switch state {
		case Struck, Striking:
			return nil, nil
		case Claimed, Unpublished:
			return nil, b.unfit(slot, state)
		}
		if b.board.Fixed && b.id.Election.Has(election.KindRemoval) {
			return &election.Removal{Registrar: b.id.Self.Index, Slot: slot}, nil
		}
		return &election.Strike{Registrar: b.id.Self.Index, Slot: slot}, nil
	})
}

// Reissue replaces this registrar's code for members who have not claimed, by a
// public entry for each, and returns how many it replaced. A member whose code
// was reissued and has not gone out yet keeps that code, so a repeat does nothing.
func (b *Book) Reissue(ctx context.Context, ids []string) (int, error) {
	return b.change(ctx, ids, func(slot int, state State) (election.Entry, error) {
		version := b.board.Versions[slot]
		switch {
		case !state.canVote():
			return nil, b.unfit(slot, state)
		case state == Waiting && version > 0:
			return nil, nil
		}
		key := b.id.Election.CodeKeys([]election.Code{b.codeVersion(slot, version+1)})[0]
		return &election.Reissue{Registrar: b.id.Self.Index, Slot: slot, Version: version + 1, Key: key}, nil
	})
}

// change posts the entry, if any, that decide gives for each member. It posts
// none if decide refuses any member.
func (b *Book) change(ctx context.Context, ids []string, decide func(slot int, state State) (election.Entry, error)) (int, error) {
	if err := b.sync(ctx); err != nil {
		return 0, err
	}
	slots, err := b.find(ids)
	if err != nil {
		return 0, err
	}
	entries := make([]election.Entry, len(slots))
	for i, slot := range slots {
		if entries[i], err = decide(slot, b.state(slot)); err != nil {
			return 0, err
		}
	}
	receipts, errs := make([]*record.Receipt, len(slots)), make([]error, len(slots))
	var group errgroup.Group
	group.SetLimit(posters)
	for i, entry := range entries {
		if entry != nil {
			group.Go(func() error {
				receipts[i], errs[i] = b.post(ctx, slots[i], entry)
				return nil
			})
		}
	}
	_ = group.Wait() // One member's refusal must not stop the others, so errs has them.
	receipts = slices.DeleteFunc(receipts, func(r *record.Receipt) bool { return r == nil })
	for _, receipt := range receipts {
		b.readAtLeast(receipt)
	}
	defer b.report(ctx)
	return len(receipts), errors.Join(append(errs, b.sync(ctx))...)
}

func (b *Book) post(ctx context.Context, slot int, entry election.Entry) (*record.Receipt, error) {
	receipt, err := b.id.Board.Submit(ctx, b.id.Sign(entry))
	if taken, ok := errors.AsType[*record.TakenError](err); ok && entry.Kind() == election.KindStrike {
		return taken.Earlier, nil // Another registrar was first.
	}
	if err != nil {
		return nil, fmt.Errorf("member %q: %w", b.rows[slot].ID(), err)
	}
	return receipt, nil
}

// unfit returns an error that explains why a member's state rules out the change.
func (b *Book) unfit(slot int, state State) error {
	return fmt.Errorf("member %q %s", b.rows[slot].ID(), map[State]string{
		Unpublished: "is not on the roll yet: every registrar must first run 'hustings roll publish', and after the approval the officer 'hustings officer amend'",
		Claimed:     "has already claimed a credential, which nothing can undo",
		Striking:    "is being struck off the roll",
		Struck:      "was struck off the roll",
	}[state])
}
