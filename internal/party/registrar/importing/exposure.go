package importing

import (
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// This file reads from a slot's history where its codes have gone, and so who may hold one once the member's details change.

// An exposure is what someone other than the member may hold.
type exposure struct {
	// code is the present voting code.
	code bool
	// papers is the version before which return codes have gone to them.
	papers int
	// mayHavePaper says that the book has forgotten where the later return codes went.
	mayHavePaper bool
}

func (x exposure) any() bool { return x != exposure{} }

// exposure says what has gone to a name or address that a change takes away, and still works.
func (e *edit) exposure(was store.Entry, now members.Row, history []event.Event) (x exposure) {
	if !e.view.HasLiveCode(was.Slot) {
		return x
	}
	m := e.view.Member(was, event.SumUp(history))
	changed := registrar.Differences(was.Member(), now.Member())
	known := e.book.Dispatches(was.Row, history, e.gaps)
	if e.gaps.HasUnnotedMail(was.Slot, history) {
		to := members.Member{Name: was.Member().Name, Email: was.Member().Mailbox()}
		if to.Email != "" {
			known = append(known, registrar.Dispatch{Version: m.CodeVersion, To: to, HasReturnCode: len(known) == 0 && was.Slot >= e.gaps.Forgotten})
		}
	}
	for _, d := range known {
		strayed := d.Strayed(now.Member()).And(changed)
		if d.Version == m.CodeVersion && strayed.Any() {
			x.code = true
		}
		if d.Version >= m.OldestReturnCode() && e.book.GivesAwayPaper(d, strayed) {
			x.papers = max(x.papers, d.Version+1)
		}
	}
	return x
}

// unknownExposure is exposure for what a lost folder may have sent, also to a kind of address that the book lacks.
func (e *edit) unknownExposure(was store.Entry, now members.Row) exposure {
	if was.Slot >= e.gaps.Forgotten || !e.view.HasLiveCode(was.Slot) {
		return exposure{}
	}
	changed := registrar.Differences(was.Member(), now.Member())
	return exposure{code: changed.Any(), mayHavePaper: e.book.GivesAwayPaper(registrar.Dispatch{HasReturnCode: true}, changed)}
}
