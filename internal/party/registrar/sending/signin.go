package sending

import (
	"errors"
	"fmt"
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
)

// ErrNotReady is the error of signing in while the roll is being changed for that member.
var ErrNotReady = errors.New("the member's code cannot go out yet")

// ErrOtherSpelling is ErrNoMember for an account that is nearly a member's id. Case and spaces make no difference to an id, but they do to a subject.
var ErrOtherSpelling = fmt.Errorf("%w has that id, though one differs only in case or spaces: spell the list's ids as the portal spells its subjects", registrar.ErrNoMember)

// SignIn returns the link with the code of the member for whom the portal has vouched. A member who has claimed gets it too, since they need it to finish
// their vote. The link leads back to the origin from, if that is one of the member's hosts. The book must follow the board.
func (b *Sender) SignIn(subject, language, from string) (link string, err error) {
	if err := b.CatchUp(); err != nil {
		return "", err
	}
	m, events, err := b.Find(subject)
	switch {
	case err != nil:
		return "", err
	case m.State == registrar.Struck:
		return "", registrar.ErrNoMember
	case m.ID() != subject:
		return "", ErrOtherSpelling
	case m.Slot >= b.Owned() || m.State != registrar.Claimed && (!m.State.CanVote() || m.IsBeingReplaced()):
		return "", ErrNotReady
	}
	if !event.HasNumbered(events, event.SignedIn, m.CodeVersion) {
		err := b.DB.Write(store.Change{Expected: []members.Row{m.Row}, Events: []event.Event{b.NewEvent(event.SignedIn, m.Slot, m.CodeVersion, "")}})
		if errors.Is(err, store.ErrChanged) {
			return "", ErrNotReady
		} else if err != nil {
			return "", err
		}
	}
	if election.CheckLanguage(language) != nil {
		language = ""
	}
	e := b.Election()
	links := site.NewHosts(e, b.Identity().Addresses()).Links(m.Slot, language, e.FormatCode(b.CodeOf(m.Slot, m.Row, m.CodeVersion)))
	for _, host := range append([]site.Link{links.Own}, links.Spare...) {
		if strings.HasPrefix(host.Address, from+"/") {
			return host.URL, nil
		}
	}
	return links.Own.URL, nil
}
