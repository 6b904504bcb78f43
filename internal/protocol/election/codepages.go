package election

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// MaxReminders is the most times in a manifest's schedule of reminders.
const MaxReminders = 16

// A CodePage is a public page at which members get one registrar's code without a clerk.
// With a portal, they sign in there and get it at once. Without one, they ask for it to be sent again.
type CodePage struct {
	Registrar int    `json:"registrar"`
	Address   string `json:"address"`
	// Portal is the issuer identifier of an OpenID Connect provider, and PortalOwner the organisation that controls its accounts.
	Portal      string `json:"portal,omitempty"`
	PortalOwner string `json:"portal_owner,omitempty"`
}

// CodePageOf returns the page of the registrar with an index. It is zero if there is none.
func (m *Manifest) CodePageOf(registrar int) CodePage {
	for _, page := range m.CodePages {
		if page.Registrar == registrar {
			return page
		}
	}
	return CodePage{}
}

// PortalOwners returns the organisations at whose portals members sign in.
func (m *Manifest) PortalOwners() (names []string) {
	for _, page := range m.CodePages {
		if page.Portal != "" {
			names = append(names, page.PortalOwner)
		}
	}
	return sortedSet(names)
}

// PortalSide returns the organisations that have the codes for which members sign in: those registrars, and the portals' owners.
func (m *Manifest) PortalSide() []string {
	names := m.PortalOwners()
	for i, card := range m.Registrars {
		if m.CodePageOf(i).Portal != "" {
			names = append(names, card.Name)
		}
	}
	return names
}

// codePageSide returns the organisations that see a member come for a code.
func (m *Manifest) codePageSide() []string {
	names := m.PortalOwners()
	for i, card := range m.Registrars {
		if m.CodePageOf(i).Address != "" {
			names = append(names, card.Name)
		}
	}
	return names
}

// ErrPortalSuffices refuses an election in which a portal's owner, or whoever steals an account there, could vote for a member.
var ErrPortalSuffices = errors.New("the portal alone would be enough to vote for a member: " +
	"sign-in needs another registrar, who sends codes by mail or letter and does not own the portal")

// CheckCodePages applies the rules on code pages.
func (m *Manifest) CheckCodePages() error {
	if len(m.CodePages) == 0 {
		return nil
	}
	if !m.Rules().CodePages {
		return errors.New("code_pages is new in version 5")
	}
	for i, page := range m.CodePages {
		if page.Registrar < 0 || page.Registrar >= len(m.Registrars) || i > 0 && page.Registrar <= m.CodePages[i-1].Registrar {
			return errors.New("code_pages must name registrars in their order, each at most once")
		}
		if slices.ContainsFunc(m.CodePages[:i], func(other CodePage) bool { return other.Address == page.Address }) {
			return fmt.Errorf("two registrars have their page at %.200s", page.Address)
		}
		if err := m.checkCodePage(page); err != nil {
			return err
		}
	}
	side := m.PortalSide()
	if !slices.ContainsFunc(m.Registrars, func(card Card) bool { return !slices.Contains(side, card.Name) }) {
		return ErrPortalSuffices
	}
	return nil
}

func (m *Manifest) checkCodePage(page CodePage) error {
	err := m.checkApart("the page of "+Party{Registrar, page.Registrar}.String(), page.Address)
	if page.Portal == "" && page.PortalOwner == "" {
		return err
	}
	return errors.Join(err, m.checkApart("the portal", strings.TrimSuffix(page.Portal, "/")), CheckLine("portal_owner", page.PortalOwner))
}

// CheckReminders applies the rules on the schedule of reminders.
func (m *Manifest) CheckReminders() error {
	switch {
	case len(m.Reminders) > 0 && !m.Rules().CodePages:
		return errors.New("reminders is new in version 5")
	case len(m.Reminders) > MaxReminders:
		return fmt.Errorf("there may be at most %d reminders", MaxReminders)
	}
	previous := m.Opens
	for i, at := range m.Reminders {
		if at <= previous || at >= m.Closes {
			return fmt.Errorf("reminder %d must come after the poll opens, after any earlier reminder, and before the poll closes", i+1)
		}
		previous = at
	}
	return nil
}
