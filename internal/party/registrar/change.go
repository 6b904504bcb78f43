package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
)

// posters is the number of strikes or reissues that are sent at once.
const posters = 16

// Publish does what Settle does, and puts on the board the code keys of every slot that has none yet from
// this registrar. Once the officer has approved the roll, the slots join it only
// with the officer's amendment. Any other registrar than the first waits until that has published the same order.
func (b *Book) Publish(ctx context.Context) error { return b.publishIf(ctx, b.awaitSameDraw) }

// PublishAgreed is Publish for a registrar who has the first's own word that it has published the same order.
func (b *Book) PublishAgreed(ctx context.Context) error {
	return b.publishIf(ctx, func(context.Context) error { return nil })
}

func (b *Book) publishIf(ctx context.Context, agreed func(context.Context) error) error {
	turn, err := b.takeTurn(changingSlots)
	if err != nil {
		return err
	}
	defer turn.Close()
	if err := agreed(ctx); err != nil {
		return err
	}
	// The log has a list's strikes before its additions, so that one amendment can make both.
	if err := b.Settle(ctx); err != nil {
		return err
	}
	if err := b.publishAfter(ctx); err != nil {
		return err
	}
	// The slots of another registrar's wrong list can be struck only once this one has listed them too.
	return b.settle(ctx)
}

func (b *Book) publishAfter(ctx context.Context, earlier ...*record.Receipt) error {
	if err := b.sync(ctx, earlier...); err != nil {
		return err
	}
	v, size := b.view(), b.Len()
	first := v.Lengths[v.self]
	if first == size {
		return nil
	}
	if v.LastCall || v.Fixed && !b.id.Election.Has(election.KindAmend) {
		return fmt.Errorf("it is too late to add to the roll: %d imported members stay off it", size-first)
	}
	classes := make([]uint16, size)
	if len(b.id.Election.Classes) > 1 {
		superseded, err := b.db.Superseded()
		note := func(e store.Entry) { classes[e.Slot] = uint16(b.classOf(e.Row)) }
		if err := errors.Join(err, b.db.Members(note)); err != nil {
			return err
		}
		for _, e := range superseded {
			note(e)
		}
	}
	draw, err := b.drawOf(size)
	if err != nil {
		return err
	}
	change := store.Change{Owned: size}
	if first == 0 {
		change.Events = []event.Event{b.event(event.Forgot, event.NoSlot, 0, "")} // No other folder can have sent a code.
	}
	if err := b.db.Write(change); err != nil {
		return err
	}
	receipt, err := publish(ctx, b.id, first, size-first, func(slot int) int { return int(classes[slot]) }, draw, b.votingSalt(first, 0, draw))
	// An interrupted run may have landed fewer slots since the board was read.
	if taken, raced := errors.AsType[*boardapi.TakenError](err); raced {
		return b.publishAfter(ctx, taken.Earlier)
	} else if err != nil {
		return err
	}
	defer b.report(ctx, nil)
	return b.sync(ctx, receipt)
}

// Strike takes members off the roll for good, by a public entry for each. It returns how many entries it posted.
// Once the officer has approved the roll, such an entry is only a request: every registrar and the officer must agree.
// Its error names all who have claimed or are not on the roll, but they do not keep it from striking the others.
func (b *Book) Strike(ctx context.Context, ids []string) (int, error) {
	var unfit []error
	n, err := b.change(ctx, ids, func(m member) (election.Entry, error) {
		switch {
		case m.state == Claimed || m.state == Unpublished:
			unfit = append(unfit, m.unfit())
		case m.state != Struck && !b.view().isAsked(m.Slot):
			return b.strikeEntry(m.Slot), nil
		case m.state != Struck && m.sent.isResumed:
			return nil, b.record(event.StruckOut, m.Slot, 0, "") // The board still has the earlier request.
		}
		return nil, nil
	})
	return n, errors.Join(append(unfit, err)...)
}

func (b *Book) strikeEntry(slot int) election.Entry {
	if b.view().Fixed && b.id.Election.Has(election.KindRemoval) {
		return &election.Removal{Registrar: b.id.Self.Index, Slot: slot}
	}
	return &election.Strike{Registrar: b.id.Self.Index, Slot: slot}
}

// Reissue replaces this registrar's code for members who have not claimed, by a public entry for each, and returns
// how many it replaced. It also replaces a code that has no record of going out, since the book cannot know that it has not.
// A paper that is posted with an earlier return code still counts.
func (b *Book) Reissue(ctx context.Context, ids []string) (int, error) {
	return b.change(ctx, ids, b.nextCode)
}

func (b *Book) nextCode(m member) (election.Entry, error) {
	if !m.state.canVote() && m.state != Held {
		return nil, m.unfit()
	}
	if err := cmp.Or(b.id.Election.CheckTakesVotes(), b.view().tooLate()); err != nil {
		return nil, fmt.Errorf("no code was replaced: %w", err)
	}
	if m.version == election.MaxCodeVersion {
		return nil, fmt.Errorf("member %q: %w", m.ID(), errLastVersion)
	}
	return b.reissueEntry(m.Entry, m.version+1), nil
}

var errLastVersion = fmt.Errorf("a code can be replaced at most %d times", election.MaxCodeVersion)

// reissueEntry needs the slot's member, since a code's key depends on their class.
func (b *Book) reissueEntry(e store.Entry, version int) election.Entry {
	key := b.id.Election.CodeKeys([]election.Code{b.code(e.Slot, e.Row, version)})[0]
	return &election.Reissue{Registrar: b.id.Self.Index, Slot: e.Slot, Version: version, Key: key}
}

// change posts the entry, if any, that decide gives for each member. It posts
// none if decide refuses any member.
func (b *Book) change(ctx context.Context, ids []string, decide func(m member) (election.Entry, error)) (int, error) {
	requests, err := b.requestsFor(ctx, ids, decide)
	if err != nil {
		return 0, err
	}
	return b.postNamed(ctx, requests)
}

func (b *Book) requestsFor(ctx context.Context, ids []string, decide func(m member) (election.Entry, error)) ([]request, error) {
	if err := b.sync(ctx); err != nil {
		return nil, err
	}
	list, err := b.findAll(ids)
	if err != nil {
		return nil, err
	}
	var requests []request
	for _, m := range list {
		entry, err := decide(m)
		if err != nil {
			return nil, err
		}
		if entry != nil {
			requests = append(requests, request{id: m.ID(), slot: m.Slot, entry: entry})
		}
	}
	return requests, nil
}

// postNamed is postAll with an error that names each member whose request failed.
func (b *Book) postNamed(ctx context.Context, requests []request) (int, error) {
	n, err := b.postAll(ctx, requests)
	var errs []error
	for _, r := range requests {
		if r.err != nil {
			errs = append(errs, fmt.Errorf("member %q: %w", r.id, r.err))
		}
	}
	return n, errors.Join(append(errs, err)...)
}

// A request is a strike or a replacement for the board, and why it failed.
type request struct {
	id    string
	slot  int
	entry election.Entry
	err   error
}

// postAll returns how many of some requests the board took, and then reads it. One refusal does not stop the others.
func (b *Book) postAll(ctx context.Context, requests []request) (int, error) {
	if len(requests) == 0 {
		return 0, nil
	}
	receipts := make([]*record.Receipt, len(requests))
	var group errgroup.Group
	group.SetLimit(posters)
	for i := range requests {
		group.Go(func() error {
			r := &requests[i]
			receipts[i], r.err = b.post(ctx, r.slot, r.entry)
			return nil
		})
	}
	_ = group.Wait() // The requests have the errors.
	receipts = slices.DeleteFunc(receipts, func(r *record.Receipt) bool { return r == nil })
	if len(receipts) == 0 && errors.Is(requests[0].err, ErrUnconfirmed) {
		return 0, nil // The board is out of reach.
	}
	defer b.reportAfter(ctx, len(requests))
	return len(receipts), b.sync(ctx, receipts...)
}

// ErrUnconfirmed is the error of an entry that may have reached the board.
var ErrUnconfirmed = errors.New("the board has not confirmed the change, and may yet make it")

func (b *Book) post(ctx context.Context, slot int, entry election.Entry) (*record.Receipt, error) {
	kind, number, detail := event.StruckOut, 0, ""
	if reissue, ok := entry.(*election.Reissue); ok {
		kind = event.Reissued
		number = reissue.Version
		detail = event.InJournal
	}
	if err := b.record(kind, slot, number, detail); err != nil {
		return nil, err
	}
	receipt, err := b.id.Board.Submit(ctx, b.id.Sign(entry))
	switch taken, isTaken := errors.AsType[*boardapi.TakenError](err); {
	case err == nil && kind == event.Reissued:
		return receipt, b.record(event.ReissueTaken, slot, number, "")
	case err == nil:
		return receipt, nil
	case isTaken && entry.Kind() == election.KindStrike:
		return taken.Earlier, nil // Another registrar was first.
	case !isTaken && !errors.As(err, new(*election.Refusal)):
		err = fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	return nil, err
}

// unfit returns an error that explains why a member's state rules out the change.
func (m member) unfit() error {
	return fmt.Errorf("member %q %s", m.ID(), map[State]string{
		Unpublished: "is not on the roll yet: every registrar must first run 'hustings roll publish', and after the approval the officer 'hustings officer amend'",
		Held:        "gets no code yet: " + whyHeld,
		Claimed:     "has already claimed a credential, which nothing can undo",
		Struck:      "was struck off the roll",
	}[m.state])
}
