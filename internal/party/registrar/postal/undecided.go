package postal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// A book with gaps may not know why a code was replaced, and so whether the paper of an earlier letter counts. If an envelope depends on that, a person decides.

// ErrUndecidedPapers is the error of checking envelopes that depend on DecidePaper, and ErrNothingToDecide that of repeating a decision.
var (
	ErrUndecidedPapers = errors.New("this folder was restored without a journal")
	ErrNothingToDecide = errors.New("there is nothing to decide")
)

// undecided returns the replacements between two versions of which a history does not show what they did to the return codes.
func undecided(history []event.Event, from, to int) (versions []int) {
	for _, e := range history {
		if e.Kind == event.PaperKept {
			from = max(from, e.Number)
		}
	}
	for version := from + 1; version <= to; version++ {
		isOwn := func(e event.Event) bool {
			return e.Kind == event.Reissued && e.Number == version && e.Detail == event.InJournal && !event.HasNumbered(history, event.ReissueUnanswered, version)
		}
		isExplained := event.HasNumbered(history, event.ReissueTaken, version) || slices.ContainsFunc(history, isOwn) || event.HasNumbered(history, event.PaperSpared, version)
		if event.HasNumbered(history, event.PaperUndecided, version) || !isExplained {
			versions = append(versions, version)
		}
	}
	return versions
}

func (b *Office) askToDecide(slots map[int]bool) error {
	var ids []string
	name := func(e store.Entry) {
		if slots[e.Slot] {
			ids = append(ids, strconv.Quote(e.ID()))
		}
	}
	superseded, err := b.DB.Superseded()
	if err := errors.Join(err, b.DB.Members(name)); err != nil {
		return err
	}
	for _, e := range superseded {
		name(e)
	}
	slices.Sort(ids)
	return fmt.Errorf("%w. These members have an envelope with an earlier return code, and it does not show why their code was replaced: %s\n"+
		"Give this command again with --cancel ID for each whose letter may have been in other hands, and with --keep ID for each other", ErrUndecidedPapers, strings.Join(ids, " "))
}

// DecidePaper says whether some members' undecided return codes count. To keep a member's earliest keeps them all.
// To cancel it leaves any later one undecided, since that may be the member's own. A club may name single return codes among the ids.
func (b *Office) DecidePaper(ctx context.Context, ids []string, cancel bool) error {
	if err := b.Sync(ctx); err != nil {
		return err
	}
	events, ids, err := b.decideCodes(ids, cancel)
	if err != nil {
		return err
	}
	found, err := b.FindAll(ids)
	if err != nil {
		return err
	}
	earlier, err := b.EarlierSlots(b.View())
	if err != nil {
		return err
	}
	for _, m := range found {
		decisions, err := b.decideSlots(append(earlier[members.KeyOf(m.ID())], m.Entry), cancel)
		if err != nil {
			return err
		}
		if len(decisions) == 0 {
			return fmt.Errorf("%w for member %q: their history shows what became of each return code", ErrNothingToDecide, m.ID())
		}
		events = append(events, decisions...)
	}
	return b.DB.Record(events)
}

// decideSlots returns an event for each of a member's slots that has undecided return codes.
func (b *Office) decideSlots(slots []store.Entry, cancel bool) (events []event.Event, err error) {
	for _, e := range slots {
		history, err := b.EventsOf(e.Slot)
		if err != nil {
			return nil, err
		}
		m := b.View().Member(e, event.SumUp(history))
		open := undecided(history, m.OldestReturnCode(), m.CodeVersion)
		switch {
		case len(open) == 0:
		case cancel:
			events = append(events, b.NewEvent(event.PaperCancelled, m.Slot, open[0], ""))
		default:
			events = append(events, b.NewEvent(event.PaperKept, m.Slot, slices.Max(open), ""))
		}
		if cancel && len(open) > 1 {
			b.WarnOf(fmt.Errorf("for member %q this cancels the letters from before replacement code %d: decide once more, for the letter with that code", m.ID(), open[0]))
		}
	}
	return events, nil
}
