package registrar

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
)

// ErrNotReady is the error of signing in while the roll is being changed for that member.
var ErrNotReady = errors.New("the member's code cannot go out yet")

// ErrOtherSpelling is ErrNoMember for an account that is nearly a member's id. Case and spaces make no difference to an id, but they do to a subject.
var ErrOtherSpelling = fmt.Errorf("%w has that id, though one differs only in case or spaces: spell the list's ids as the portal spells its subjects", ErrNoMember)

// hasPortal reports whether members get this registrar's code by signing in.
func (b *Book) hasPortal() bool { return b.id.Election.CodePageOf(b.id.Self.Index).Portal != "" }

// needsOnlySignIn reports whether nothing need be sent to a member who is waiting. One who may vote by post needs a letter's return code,
// and must be told if one that they have had is replaced.
func (b *Book) needsOnlySignIn(m member) bool {
	wasSentOne := m.sent.last() != ""
	return b.hasPortal() && (!b.id.Election.TakesPaper() || m.hasEmail() && !wasSentOne)
}

// ReportSignIn tells the board that the codes can be had, unless it knows. That counts the whole roll, so no member should wait for it.
func (b *Book) ReportSignIn(ctx context.Context) {
	if last := b.view().Delivery; last.Number == 0 || last.Unsent > 0 {
		b.report(ctx, nil)
	}
}

// SignIn returns the link with the code of the member for whom the portal has vouched. A member who has claimed gets it too, since they need it to finish
// their vote. The link leads back to the origin from, if that is one of the member's hosts. The book must follow the board.
func (b *Book) SignIn(subject, language, from string) (link string, err error) {
	if err := b.CatchUp(); err != nil {
		return "", err
	}
	m, events, err := b.find(subject)
	switch {
	case err != nil:
		return "", err
	case m.state == Struck:
		return "", ErrNoMember
	case m.ID() != subject:
		return "", ErrOtherSpelling
	case m.Slot >= b.Owned() || m.state != Claimed && (!m.state.canVote() || m.isBeingReplaced()):
		return "", ErrNotReady
	}
	if !event.HasNumbered(events, event.SignedIn, m.version) {
		err := b.db.Write(store.Change{Expected: []members.Row{m.Row}, Events: []event.Event{b.event(event.SignedIn, m.Slot, m.version, "")}})
		if errors.Is(err, store.ErrChanged) {
			return "", ErrNotReady
		} else if err != nil {
			return "", err
		}
	}
	if election.CheckLanguage(language) != nil {
		language = ""
	}
	e := b.id.Election
	links := site.NewHosts(e, b.id.Addresses()).Links(m.Slot, language, e.FormatCode(b.code(m.Slot, m.Row, m.version)))
	for _, host := range append([]site.Link{links.Own}, links.Spare...) {
		if strings.HasPrefix(host.Address, from+"/") {
			return host.URL, nil
		}
	}
	return links.Own.URL, nil
}

// keepAddresses returns a listed member as a later list may leave them. A portal lets its users change their addresses, so
// a thief of one account would otherwise get the mailed code too. Only a correction, which a person has confirmed, moves that.
func (c *comparison) keepAddresses(present store.Entry, listed members.Row) members.Row {
	if len(c.book.id.Election.PortalOwners()) == 0 || c.book.hasPortal() || c.facts.Owned == 0 || c.view.claimed(present.Slot) {
		return listed
	}
	was, now := present.Member(), listed.Member()
	if changed := differences(was, now); !changed.email && !changed.address {
		return listed
	}
	c.Unconfirmed++
	c.note(lineUnconfirmed, present.Row, listed)
	now.Name = was.Name
	now.Email = was.Email
	now.Address = was.Address
	now.NoEmail = was.NoEmail
	return now.Row()
}
