package registrar

import (
	"errors"
	"slices"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/store"
)

// reviewUpgrade deals, once, with the return codes that release 5.0.0 left good at an address which it had corrected, or cancelled with no notice.
func (b *Book) reviewUpgrade() error {
	g, err := b.Gaps()
	if err != nil || g.upgrade == 0 || g.isReviewed || !b.id.Election.TakesPaper() {
		return err
	}
	var ids []string
	_, err = b.DB.EventsOfKinds(0, []event.Kind{event.Readdressed, event.Corrected}, func(e event.Event) { ids = append(ids, e.Was.ID()) })
	if err != nil {
		return err
	}
	slices.Sort(ids)
	change := store.Change{Since: g.upgrade, Overtakes: func(e event.Event) bool { return e.Kind == event.Reviewed }}
	for _, id := range slices.Compact(ids) {
		m, history, err := b.Find(id)
		if err != nil {
			return err
		}
		change.Events = append(change.Events, b.reviewPapers(m, b.Dispatches(m.Row, history, g))...)
	}
	notices, err := b.reviewMoves(g)
	if err != nil {
		return err
	}
	change.Events = append(change.Events, notices...)
	change.Events = append(change.Events, b.NewEvent(event.Reviewed, event.NoSlot, 0, ""))
	err = b.DB.Write(change)
	if errors.Is(err, store.ErrChanged) {
		return nil // Another process came first.
	}
	return err
}

// reviewMoves returns a notice for each member who was sent a paper for a slot that they have left, and has not posted one since.
func (b *Book) reviewMoves(g Gaps) (notices []event.Event, err error) {
	superseded, err := b.DB.Superseded()
	if err != nil {
		return nil, err
	}
	for _, old := range superseded {
		history, errOld := b.EventsOf(old.Slot)
		m, since, err := b.Find(old.ID())
		if err := errors.Join(errOld, err); err != nil {
			return nil, err
		}
		if b.MayHaveSentPaper(old, history, g) && !m.Sent.HasEnvelope {
			notices = append(notices, b.LateNotice(m.Slot, b.MayHaveSentPaper(m.Entry, since, g)))
		}
	}
	return notices, nil
}

// reviewPapers cancels a member's return codes if they have only gone astray. If the member has had one too, or an envelope has come, a person decides.
func (b *Book) reviewPapers(m Member, all []Dispatch) []event.Event {
	all = slices.DeleteFunc(all, func(d Dispatch) bool { return d.Version < m.OldestReturnCode() })
	before := 0
	for _, d := range all {
		if b.GivesAwayPaper(d, d.Strayed(m.Member())) && d.Version < int(m.Sent.Asked) {
			before = max(before, d.Version+1)
		}
	}
	if before == 0 {
		return nil
	}
	wasPosted := func(d Dispatch) bool { return d.Version < before && (d.To.Address != "" || d.To.Email == "") }
	if m.Sent.HasEnvelope || slices.ContainsFunc(all, wasPosted) {
		return []event.Event{b.NewEvent(event.PaperUndecided, m.Slot, before, "")}
	}
	return []event.Event{b.NewEvent(event.PaperCancelled, m.Slot, before, "")}
}
