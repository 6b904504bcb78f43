package registrar

import (
	"slices"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// Changes says which of the details by which a code reaches a member have changed, other than in their spelling.
type Changes struct{ Name, Email, Address bool }

// Differences returns the changes between two sets of a member's details.
func Differences(was, now members.Member) Changes {
	return Changes{!members.SameWords(was.Name, now.Name), !members.SameEmail(was.Email, now.Email), !members.SameWords(was.Address, now.Address)}
}

// Or returns those that either has.
func (c Changes) Or(other Changes) Changes {
	return Changes{c.Name || other.Name, c.Email || other.Email, c.Address || other.Address}
}

// Any reports whether there is one.
func (c Changes) Any() bool { return c != Changes{} }

// And returns those that both have.
func (c Changes) And(other Changes) Changes {
	return Changes{c.Name && other.Name, c.Email && other.Email, c.Address && other.Address}
}

// A Dispatch is a version of a slot's code that may have gone out.
type Dispatch struct {
	Version int
	// To holds only the details that it went to.
	To members.Member
	// HasReturnCode says that the return code went with it, if the election has those.
	HasReturnCode bool
}

// Strayed says which of the details that a dispatch went to are not a member's.
func (d Dispatch) Strayed(from members.Member) Changes {
	return Differences(d.To, from).And(Changes{d.To.Name != "", d.To.Email != "", d.To.Address != ""})
}

// Dispatches returns those that a slot's history shows, the latest first.
func (b *Book) Dispatches(present members.Row, history []event.Event, g Gaps) (all []Dispatch) {
	then := present.Member()
	for _, e := range slices.Backward(history) {
		d := Dispatch{Version: e.Number, To: members.Member{Name: then.Name}, HasReturnCode: true}
		switch kind := e.Kind; {
		case (kind == event.Readdressed || kind == event.Corrected) && e.Was != "":
			then = e.Was.Member()
			continue
		case kind == event.Offered || kind == event.Mailed:
			d.To.Email = then.Email
			// Release 5.0.0 mailed the first registrar's return code too.
			d.HasReturnCode = b.id.Self.Index > 0 || e.N < g.upgrade
		case kind == event.Drafted || kind == event.Printed:
			d.To.Address = then.Address
			d.To.Email = e.Detail
		case kind == event.Exported && e.N < g.upgrade:
			d.To.Address = then.Address
			d.To.Email = then.Mailbox()
		case kind == event.SignedIn:
			d.HasReturnCode = false
		default:
			continue
		}
		all = append(all, d)
	}
	return all
}

// MayHaveSentPaper reports whether any of a slot's return codes may have gone out.
func (b *Book) MayHaveSentPaper(e store.Entry, history []event.Event, g Gaps) bool {
	return e.Slot < g.Forgotten || slices.ContainsFunc(b.Dispatches(e.Row, history, g), func(d Dispatch) bool { return d.HasReturnCode })
}

// GivesAwayPaper reports whether a stranger could vote by post with a dispatch that has strayed. An envelope needs every
// registrar's return code, so those in an old mailbox are no use unless the first registrar's is among them.
func (b *Book) GivesAwayPaper(d Dispatch, strayed Changes) bool {
	return b.id.Election.TakesPaper() && d.HasReturnCode && (strayed.Name || strayed.Address || strayed.Email && b.id.Self.Index == 0)
}
