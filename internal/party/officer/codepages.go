package officer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

// ClubCodePath is where a club's one server has its page for lost codes.
const ClubCodePath = "/code"

// A draftResend lets members ask for a registrar's code again without a clerk. It is off since that registrar must then run a public
// server. Turn it on if the help desk could not keep up. See journal/registrar/code-pages.md.
type draftResend struct {
	Registrar string `toml:"registrar"`
	Address   string `toml:"address"`
}

// A draftSignIn saves members one of their mails. It is off since the portal's owner then has that registrar's codes, and sees who comes
// to vote. Turn it on if members already have accounts. See journal/registrar/code-pages.md.
type draftSignIn struct {
	Registrar   string `toml:"registrar"`
	Address     string `toml:"address"`
	Portal      string `toml:"portal"`
	PortalOwner string `toml:"portal_owner"`
}

// A wantedPage is a code page whose registrar is known only by name until the cards are in.
type wantedPage struct {
	election.CodePage
	// at is its place in the file.
	at, registrar string
}

func (d *Draft) addCodePages(resends []draftResend, signIns []draftSignIn) {
	for i, r := range resends {
		d.codePages = append(d.codePages, d.wantPage(fmt.Sprintf("resend/%d/", i), r.Registrar, r.Address))
	}
	for i, s := range signIns {
		page := d.wantPage(fmt.Sprintf("sign_in/%d/", i), s.Registrar, s.Address)
		page.Portal = strings.TrimSpace(s.Portal)
		page.PortalOwner = strings.TrimSpace(s.PortalOwner)
		d.doc.check(page.at+"portal", checkSecureURL(strings.TrimSuffix(page.Portal, "/")))
		d.doc.check(page.at+"portal_owner", election.CheckLine("portal_owner, the organisation that controls the portal's accounts,", page.PortalOwner))
		d.codePages = append(d.codePages, page)
	}
}

func (d *Draft) wantPage(at, registrar, address string) wantedPage {
	page := wantedPage{at: at, registrar: strings.TrimSpace(registrar)}
	page.Address = strings.TrimRight(strings.TrimSpace(address), "/")
	if page.Address != "" {
		d.doc.check(at+"address", checkSecureURL(page.Address))
	}
	return page
}

func checkSecureURL(address string) error {
	if _, err := election.HostOf(address); err != nil {
		return err
	}
	u, err := url.Parse(address)
	if err == nil && u.Scheme != "https" && !node.IsLoopback(u.Hostname()) {
		return fmt.Errorf("%s must begin with https://", address)
	}
	return err
}

// placeCodePages gives the pages to a manifest's registrars.
func (d *Draft) placeCodePages(m *election.Manifest) error {
	if len(m.Registrars) == 0 {
		return nil // The missing cards are reported.
	}
	var errs []error
	for _, page := range d.codePages {
		page.Registrar = slices.IndexFunc(m.Registrars, func(card election.Card) bool { return card.Name == page.registrar })
		if isClub(m) && len(m.IntakeAddresses) > 0 {
			page.Registrar = 0
			page.Address = m.IntakeAddresses[0] + ClubCodePath
		}
		switch {
		case page.Registrar < 0:
			errs = append(errs, d.errorAt(page.at+"registrar", fmt.Errorf("no registrar has the name %.80q: give registrar one of these: %s", page.registrar, names(m.Registrars))))
		case page.Address == "":
			errs = append(errs, d.errorAt(page.at+"address", errors.New(`address is missing: add a line such as address = "https://codes.example.org"`)))
		case m.CodePageOf(page.Registrar).Address != "":
			errs = append(errs, d.errorAt(page.at+"registrar", errors.New("a registrar can have only one [[resend]] or [[sign_in]]")))
		default:
			m.CodePages = append(m.CodePages, page.CodePage)
			slices.SortFunc(m.CodePages, func(a, b election.CodePage) int { return cmp.Compare(a.Registrar, b.Registrar) })
			if err := checkCodePages(m); err != nil {
				return d.errorAt(page.at+"address", err)
			}
		}
	}
	return errors.Join(errs...)
}

// checkCodePages goes beyond the manifest's own rule, which compares names exactly.
func checkCodePages(m *election.Manifest) error {
	isIndependent := func(card election.Card) bool {
		return !slices.ContainsFunc(m.PortalSide(), func(name string) bool { return plainName(name) == plainName(card.Name) })
	}
	if !slices.ContainsFunc(m.Registrars, isIndependent) {
		return election.ErrPortalSuffices
	}
	return m.CheckCodePages()
}

func (d *Draft) addReminders(times []any) {
	for _, written := range times[:min(len(times), election.MaxReminders+1)] {
		at := d.time("reminders", written)
		if at.IsZero() {
			return
		}
		d.Manifest.Reminders = append(d.Manifest.Reminders, at.Unix())
	}
	d.doc.check("reminders", d.Manifest.CheckReminders())
}

// writeCodePages says how members get codes beyond the first mailing, and when they are reminded.
func (p Preview) writeCodePages(out io.Writer) {
	m := &p.Manifest
	if len(m.CodePages)+len(m.Reminders) == 0 {
		return
	}
	fmt.Fprintln(out, "\n== Codes and reminders")
	for _, page := range m.CodePages {
		name := m.Registrars[page.Registrar].Name
		if page.Portal == "" {
			fmt.Fprintf(out, "Members can ask %q to send their code again, at %s\n", name, page.Address)
			continue
		}
		fmt.Fprintf(out, "In place of a code from %q, members sign in at %s by way of %s\n", name, page.Portal, page.Address)
		fmt.Fprintf(out, "  So %q, which owns that portal, can get any of that registrar's codes, and sees who comes to vote.\n", page.PortalOwner)
	}
	for i, at := range m.Reminders {
		fmt.Fprintf(out, "Reminder %d  %s\n", i+1, FormatTime(at, p.Zone))
	}
}
