package registrar

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
)

// A member's earlier return codes outlive a replacement of their voting code, since they may be in the post. They are cancelled only
// if the letter may be in other hands: its name or postal address was wrong, or a person says so. See journal/lost-paper-votes.md.

const (
	// paperCancelled ends the return codes before the version that is its number.
	paperCancelled State = "paper-cancelled"
	// paperKept says that no replacement up to that version cancelled a return code, other than those that the book shows.
	paperKept State = "paper-kept"
)

// oldestReturnCode is the first version that an envelope may hold. A cancellation spares the present one until the board has replaced it.
func (m member) oldestReturnCode() int { return min(int(m.sent.cancelled), m.version) }

// CancelPaper is Reissue for members whose letter may be in other hands. No envelope with an earlier return code then counts.
func (b *Book) CancelPaper(ctx context.Context, ids []string) (int, error) {
	if !b.id.Election.TakesPaper() {
		return 0, paper.ErrNoPaper
	}
	requests, err := b.requestsFor(ctx, ids, b.nextCode)
	if err != nil {
		return 0, err
	}
	var events []store.Event
	for _, r := range requests {
		events = append(events, b.event(paperCancelled, r.slot, r.entry.(*election.Reissue).Version, ""))
	}
	if err := b.db.Record(events); err != nil {
		return 0, err
	}
	return b.postNamed(ctx, requests)
}

// paperRoll returns the roll against which to check some envelopes. In the slots that it calls unexplained,
// an envelope has an earlier return code, and the book has missed a replacement that may have cancelled it.
func (b *Book) paperRoll(envelopes []paper.Envelope) (roll paper.Roll, unexplained map[int]bool, err error) {
	v := b.view()
	oldest := map[int]int{}
	roll = func(slot int) paper.Slot {
		return paper.Slot{OnRoll: slot < v.Size && !v.isStruck(slot), Claimed: v.claimed(slot), Oldest: oldest[slot]}
	}
	unexplained = map[int]bool{}
	for _, envelope := range envelopes {
		codes, err := paper.ParseCodes(b.id.Election, envelope.Codes)
		if err != nil || v.Versions[codes[0].Slot] == 0 {
			continue // The check of the envelope gives the error.
		}
		own := codes[b.id.Self.Index]
		history, err := b.eventsOf(own.Slot)
		if err != nil {
			return nil, nil, err
		}
		m := v.member(store.Entry{Slot: own.Slot}, sumUp(history))
		oldest[own.Slot] = m.oldestReturnCode()
		_, refusal := paper.Check(b.id, roll, envelope.Codes)
		if refusal == nil && !explains(history, own.Version, m.version) {
			unexplained[own.Slot] = true
		}
	}
	return roll, unexplained, nil
}

// explains reports whether a history shows what each replacement between two versions did to the return codes.
func explains(history []store.Event, from, to int) bool {
	for version := from + 1; version <= to; version++ {
		shows := func(e store.Event) bool {
			return State(e.Kind) == reissueTaken && e.Number == version || State(e.Kind) == paperKept && e.Number >= version
		}
		if !slices.ContainsFunc(history, shows) {
			return false
		}
	}
	return true
}

func (b *Book) askToDecide(slots map[int]bool) error {
	var ids []string
	err := b.db.Members(func(e store.Entry) {
		if slots[e.Slot] {
			ids = append(ids, strconv.Quote(e.ID()))
		}
	})
	if err != nil {
		return err
	}
	slices.Sort(ids)
	return fmt.Errorf("these members have an envelope with an earlier return code, and this folder does not show why their code was replaced: %s\n"+
		"Give those whose letter may have been in other hands to 'hustings paper decide cancel', and the others to 'hustings paper decide keep'", strings.Join(ids, " "))
}

// DecidePaper says whether the replacements that the book has missed cancelled some members' earlier return codes.
func (b *Book) DecidePaper(ctx context.Context, ids []string, cancel bool) error {
	if err := b.sync(ctx); err != nil {
		return err
	}
	found, err := b.findAll(ids)
	if err != nil {
		return err
	}
	kind := paperKept
	if cancel {
		kind = paperCancelled
	}
	var events []store.Event
	for _, m := range found {
		history, err := b.eventsOf(m.Slot)
		if err != nil {
			return err
		}
		missed := m.version
		for missed > 0 && explains(history, missed-1, missed) {
			missed--
		}
		if missed <= m.oldestReturnCode() {
			return fmt.Errorf("there is nothing to decide for member %q: their history shows what became of each return code", m.ID())
		}
		events = append(events, b.event(kind, m.Slot, missed, ""))
	}
	return b.db.Record(events)
}
