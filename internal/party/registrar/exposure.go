package registrar

import (
	"slices"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// This file reads from a slot's history where its codes have gone, and so who may hold one once the member's details change.

// changes says which of the details by which a code reaches a member have changed, other than in their spelling.
type changes struct{ name, email, address bool }

func differences(was, now members.Member) changes {
	return changes{!members.SameWords(was.Name, now.Name), !members.SameEmail(was.Email, now.Email), !members.SameWords(was.Address, now.Address)}
}

func (c changes) or(other changes) changes {
	return changes{c.name || other.name, c.email || other.email, c.address || other.address}
}

func (c changes) any() bool { return c != changes{} }

func (c changes) and(other changes) changes {
	return changes{c.name && other.name, c.email && other.email, c.address && other.address}
}

// A dispatch is a version of a slot's code that may have gone out.
type dispatch struct {
	version int
	// to holds only the details that it went to.
	to members.Member
	// hasReturnCode says that the return code went with it, if the election has those.
	hasReturnCode bool
}

// strayed says which of the details that a dispatch went to are not a member's.
func (d dispatch) strayed(from members.Member) changes {
	return differences(d.to, from).and(changes{d.to.Name != "", d.to.Email != "", d.to.Address != ""})
}

// dispatches returns those that a slot's history shows, the latest first.
func (b *Book) dispatches(present members.Row, history []event.Event, g gaps) (all []dispatch) {
	then := present.Member()
	for _, e := range slices.Backward(history) {
		d := dispatch{version: e.Number, to: members.Member{Name: then.Name}, hasReturnCode: true}
		switch kind := e.Kind; {
		case (kind == event.Readdressed || kind == event.Corrected) && e.Was != "":
			then = e.Was.Member()
			continue
		case kind == event.Offered || kind == event.Mailed:
			d.to.Email = then.Email
			// Release 5.0.0 mailed the first registrar's return code too.
			d.hasReturnCode = b.id.Self.Index > 0 || e.N < g.upgrade
		case kind == event.Drafted || kind == event.Printed:
			d.to.Address = then.Address
			d.to.Email = e.Detail
		case kind == event.Exported && e.N < g.upgrade:
			d.to.Address = then.Address
			d.to.Email = then.Mailbox()
		case kind == event.SignedIn:
			d.hasReturnCode = false
		default:
			continue
		}
		all = append(all, d)
	}
	return all
}

// mayHaveSentPaper reports whether any of a slot's return codes may have gone out.
func (b *Book) mayHaveSentPaper(e store.Entry, history []event.Event, g gaps) bool {
	return e.Slot < g.forgotten || slices.ContainsFunc(b.dispatches(e.Row, history, g), func(d dispatch) bool { return d.hasReturnCode })
}

// givesAwayPaper reports whether a stranger could vote by post with a dispatch that has strayed. An envelope needs every
// registrar's return code, so those in an old mailbox are no use unless the first registrar's is among them.
func (b *Book) givesAwayPaper(d dispatch, strayed changes) bool {
	return b.id.Election.TakesPaper() && d.hasReturnCode && (strayed.name || strayed.address || strayed.email && b.id.Self.Index == 0)
}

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
	if !e.view.hasLiveCode(was.Slot) {
		return x
	}
	m := e.view.member(was, sumUp(history))
	changed := differences(was.Member(), now.Member())
	known := e.book.dispatches(was.Row, history, e.gaps)
	if e.gaps.hasUnnotedMail(was.Slot, history) {
		to := members.Member{Name: was.Member().Name, Email: was.Member().Mailbox()}
		if to.Email != "" {
			known = append(known, dispatch{m.version, to, len(known) == 0 && was.Slot >= e.gaps.forgotten})
		}
	}
	for _, d := range known {
		strayed := d.strayed(now.Member()).and(changed)
		if d.version == m.version && strayed.any() {
			x.code = true
		}
		if d.version >= m.oldestReturnCode() && e.book.givesAwayPaper(d, strayed) {
			x.papers = max(x.papers, d.version+1)
		}
	}
	return x
}

// unknownExposure is exposure for what a lost folder may have sent, also to a kind of address that the book lacks.
func (e *edit) unknownExposure(was store.Entry, now members.Row) exposure {
	if was.Slot >= e.gaps.forgotten || !e.view.hasLiveCode(was.Slot) {
		return exposure{}
	}
	changed := differences(was.Member(), now.Member())
	return exposure{code: changed.any(), mayHavePaper: e.book.givesAwayPaper(dispatch{hasReturnCode: true}, changed)}
}
