package registrar

import (
	"errors"
	"slices"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/store"
)

// reviewUpgrade deals, once, with the return codes that release 5.0.0 left good at an address which it had corrected, or cancelled with no notice.
func (b *Book) reviewUpgrade() error {
	g, err := b.gaps()
	if err != nil || g.upgrade == 0 || g.isReviewed || !b.id.Election.TakesPaper() {
		return err
	}
	var ids []string
	_, err = b.db.EventsOfKinds(0, []event.Kind{event.Readdressed, event.Corrected}, func(e event.Event) { ids = append(ids, e.Was.ID()) })
	if err != nil {
		return err
	}
	slices.Sort(ids)
	change := store.Change{Since: g.upgrade, Overtakes: func(e event.Event) bool { return e.Kind == event.Reviewed }}
	for _, id := range slices.Compact(ids) {
		m, history, err := b.find(id)
		if err != nil {
			return err
		}
		change.Events = append(change.Events, b.reviewPapers(m, b.dispatches(m.Row, history, g))...)
	}
	notices, err := b.reviewMoves(g)
	if err != nil {
		return err
	}
	change.Events = append(change.Events, notices...)
	change.Events = append(change.Events, b.event(event.Reviewed, event.NoSlot, 0, ""))
	err = b.db.Write(change)
	if errors.Is(err, store.ErrChanged) {
		return nil // Another process came first.
	}
	return err
}

// reviewMoves returns a notice for each member who was sent a paper for a slot that they have left, and has not posted one since.
func (b *Book) reviewMoves(g gaps) (notices []event.Event, err error) {
	superseded, err := b.db.Superseded()
	if err != nil {
		return nil, err
	}
	for _, old := range superseded {
		history, errOld := b.eventsOf(old.Slot)
		m, since, err := b.find(old.ID())
		if err := errors.Join(errOld, err); err != nil {
			return nil, err
		}
		if b.mayHaveSentPaper(old, history, g) && !m.sent.hasEnvelope {
			notices = append(notices, b.lateNotice(m.Slot, b.mayHaveSentPaper(m.Entry, since, g)))
		}
	}
	return notices, nil
}

// reviewPapers cancels a member's return codes if they have only gone astray. If the member has had one too, or an envelope has come, a person decides.
func (b *Book) reviewPapers(m member, all []dispatch) []event.Event {
	all = slices.DeleteFunc(all, func(d dispatch) bool { return d.version < m.oldestReturnCode() })
	before := 0
	for _, d := range all {
		if b.givesAwayPaper(d, d.strayed(m.Member())) && d.version < int(m.sent.asked) {
			before = max(before, d.version+1)
		}
	}
	if before == 0 {
		return nil
	}
	wasPosted := func(d dispatch) bool { return d.version < before && (d.to.Address != "" || d.to.Email == "") }
	if m.sent.hasEnvelope || slices.ContainsFunc(all, wasPosted) {
		return []event.Event{b.event(event.PaperUndecided, m.Slot, before, "")}
	}
	return []event.Event{b.event(event.PaperCancelled, m.Slot, before, "")}
}
