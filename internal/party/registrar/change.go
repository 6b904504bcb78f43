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
	turn, err := b.TakeTurn(ChangingSlots)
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
	return b.SettleAsRead(ctx)
}

func (b *Book) publishAfter(ctx context.Context, earlier ...*record.Receipt) error {
	if err := b.Sync(ctx, earlier...); err != nil {
		return err
	}
	v, size := b.View(), b.Len()
	first := v.Lengths[v.Self]
	if first == size {
		return nil
	}
	if v.LastCall || v.Fixed && !b.id.Election.Has(election.KindAmend) {
		return fmt.Errorf("it is too late to add to the roll: %d imported members stay off it", size-first)
	}
	classes := make([]uint16, size)
	if len(b.id.Election.Classes) > 1 {
		superseded, err := b.DB.Superseded()
		note := func(e store.Entry) { classes[e.Slot] = uint16(b.classOf(e.Row)) }
		if err := errors.Join(err, b.DB.Members(note)); err != nil {
			return err
		}
		for _, e := range superseded {
			note(e)
		}
	}
	draw, err := b.DrawOf(size)
	if err != nil {
		return err
	}
	change := store.Change{Owned: size}
	if first == 0 {
		change.Events = []event.Event{b.NewEvent(event.Forgot, event.NoSlot, 0, "")} // No other folder can have sent a code.
	}
	if err := b.DB.Write(change); err != nil {
		return err
	}
	receipt, err := publish(ctx, b.id, first, size-first, func(slot int) int { return int(classes[slot]) }, draw, b.votingSalt(first, 0, draw))
	// An interrupted run may have landed fewer slots since the board was read.
	if taken, raced := errors.AsType[*boardapi.TakenError](err); raced {
		return b.publishAfter(ctx, taken.Earlier)
	} else if err != nil {
		return err
	}
	defer b.ReportDelivery(ctx, nil)
	return b.Sync(ctx, receipt)
}

// Strike takes members off the roll for good, by a public entry for each. It returns how many entries it posted.
// Once the officer has approved the roll, such an entry is only a request: every registrar and the officer must agree.
// Its error names all who have claimed or are not on the roll, but they do not keep it from striking the others.
func (b *Book) Strike(ctx context.Context, ids []string) (int, error) {
	var unfit []error
	n, err := b.PostFor(ctx, ids, func(m Member) (election.Entry, error) {
		switch {
		case m.State == Claimed || m.State == Unpublished:
			unfit = append(unfit, m.Unfit())
		case m.State != Struck && !b.View().IsAsked(m.Slot):
			return b.strikeEntry(m.Slot), nil
		case m.State != Struck && m.Sent.IsResumed:
			return nil, b.Record(event.StruckOut, m.Slot, 0, "") // The board still has the earlier request.
		}
		return nil, nil
	})
	return n, errors.Join(append(unfit, err)...)
}

func (b *Book) strikeEntry(slot int) election.Entry {
	if b.View().Fixed && b.id.Election.Has(election.KindRemoval) {
		return &election.Removal{Registrar: b.id.Self.Index, Slot: slot}
	}
	return &election.Strike{Registrar: b.id.Self.Index, Slot: slot}
}

// Reissue replaces this registrar's code for members who have not claimed, by a public entry for each, and returns
// how many it replaced. It also replaces a code that has no record of going out, since the book cannot know that it has not.
// A paper that is posted with an earlier return code still counts.
func (b *Book) Reissue(ctx context.Context, ids []string) (int, error) {
	return b.PostFor(ctx, ids, b.NextCode)
}

// NextCode returns the entry that replaces a member's code, or why none may.
func (b *Book) NextCode(m Member) (election.Entry, error) {
	if !m.State.CanVote() && m.State != Held {
		return nil, m.Unfit()
	}
	if err := cmp.Or(b.id.Election.CheckTakesVotes(), b.View().TooLate()); err != nil {
		return nil, fmt.Errorf("no code was replaced: %w", err)
	}
	if m.CodeVersion == election.MaxCodeVersion {
		return nil, fmt.Errorf("member %q: %w", m.ID(), ErrLastVersion)
	}
	return b.reissueEntry(m.Entry, m.CodeVersion+1), nil
}

// ErrLastVersion is the error of replacing a code once too often.
var ErrLastVersion = fmt.Errorf("a code can be replaced at most %d times", election.MaxCodeVersion)

// reissueEntry needs the slot's member, since a code's key depends on their class.
func (b *Book) reissueEntry(e store.Entry, version int) election.Entry {
	key := b.id.Election.CodeKeys([]election.Code{b.CodeOf(e.Slot, e.Row, version)})[0]
	return &election.Reissue{Registrar: b.id.Self.Index, Slot: e.Slot, Version: version, Key: key}
}

// PostFor posts the entry, if any, that decide gives for each member. It posts
// none if decide refuses any member.
func (b *Book) PostFor(ctx context.Context, ids []string, decide func(m Member) (election.Entry, error)) (int, error) {
	requests, err := b.RequestsFor(ctx, ids, decide)
	if err != nil {
		return 0, err
	}
	return b.PostNamed(ctx, requests)
}

// RequestsFor reads the board, and returns the requests that PostFor would post.
func (b *Book) RequestsFor(ctx context.Context, ids []string, decide func(m Member) (election.Entry, error)) ([]Request, error) {
	if err := b.Sync(ctx); err != nil {
		return nil, err
	}
	list, err := b.FindAll(ids)
	if err != nil {
		return nil, err
	}
	var requests []Request
	for _, m := range list {
		entry, err := decide(m)
		if err != nil {
			return nil, err
		}
		if entry != nil {
			requests = append(requests, Request{id: m.ID(), slot: m.Slot, entry: entry})
		}
	}
	return requests, nil
}

// PostNamed is postAll with an error that names each member whose request failed.
func (b *Book) PostNamed(ctx context.Context, requests []Request) (int, error) {
	n, err := b.postAll(ctx, requests)
	var errs []error
	for _, r := range requests {
		if r.err != nil {
			errs = append(errs, fmt.Errorf("member %q: %w", r.id, r.err))
		}
	}
	return n, errors.Join(append(errs, err)...)
}

// A Request is a strike or a replacement for the board, and why it failed.
type Request struct {
	id    string
	slot  int
	entry election.Entry
	err   error
}

// postAll returns how many of some requests the board took, and then reads it. One refusal does not stop the others.
func (b *Book) postAll(ctx context.Context, requests []Request) (int, error) {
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
	defer b.ReportAfter(ctx, len(requests))
	return len(receipts), b.Sync(ctx, receipts...)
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
	if err := b.Record(kind, slot, number, detail); err != nil {
		return nil, err
	}
	receipt, err := b.id.Board.Submit(ctx, b.id.Sign(entry))
	switch taken, isTaken := errors.AsType[*boardapi.TakenError](err); {
	case err == nil && kind == event.Reissued:
		return receipt, b.Record(event.ReissueTaken, slot, number, "")
	case err == nil:
		return receipt, nil
	case isTaken && entry.Kind() == election.KindStrike:
		return taken.Earlier, nil // Another registrar was first.
	case !isTaken && !errors.As(err, new(*election.Refusal)):
		err = fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	return nil, err
}

// Unfit returns an error that explains why a member's state rules out the change.
func (m Member) Unfit() error {
	return fmt.Errorf("member %q %s", m.ID(), map[State]string{
		Unpublished: "is not on the roll yet: every registrar must first run 'hustings roll publish', and after the approval the officer 'hustings officer amend'",
		Held:        "gets no code yet: " + whyHeld,
		Claimed:     "has already claimed a credential, which nothing can undo",
		Struck:      "was struck off the roll",
	}[m.State])
}
