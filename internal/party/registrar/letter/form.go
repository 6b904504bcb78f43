package letter

import (
	"cmp"
	"errors"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/wording"
	"hustings/internal/server/site"
	"hustings/internal/transport/addressbook"
)

// Options is what a registrar may add to its letters.
type Options struct {
	// Contact says where a member turns for help.
	Contact string
}

// Form is what all of one registrar's letters share.
type Form struct {
	Fingerprint        string
	Registrar, Contact string
	// Others names the other registrars who send a code that a member also needs, and Portals those at whose portal they must sign in.
	Others, Portals []string
	// Boards holds the issuers' public URLs, any of which 'hustings vote --board' takes.
	Boards []string
	// Logo is the election's, as a PNG or JPEG file, or nil.
	Logo []byte
	// FollowsLoss says that a restore may have voided codes which had gone out.
	FollowsLoss bool

	e     *election.Election
	hosts site.Hosts
	// isFirst says that the form is the first registrar's.
	isFirst bool
	// texts has one item for each of the election's languages, the main one first.
	texts     []*Text
	languages *Languages
}

// Text is the part of a form that depends on the member's language.
type Text struct {
	Tag                 string
	Title, Introduction string
	Opens, Closes       string
	phrases             wording.Phrases
	paperInDoubt        string
	afterLoss           string
	// ballot is nil unless the letters include the ballot paper.
	ballot *election.Wording
}

// NewForm returns the form of the registrar with the given index. deadline is
// the poll's current one.
func NewForm(e *election.Election, network *addressbook.Network, registrar int, deadline int64, o Options) (*Form, error) {
	f := &Form{
		Fingerprint: e.Fingerprint(), Registrar: e.Registrars[registrar].Name, Contact: o.Contact,
		e: e, languages: NewLanguages(e), isFirst: registrar == 0,
	}
	f = f.Moved(network)
	if len(f.Boards) == 0 {
		return nil, errors.New("the address book has no public URL for any node that serves members, so a letter cannot say where to vote")
	}
	for i, card := range e.Registrars {
		switch page := e.CodePageOf(i); {
		case i == registrar:
		case page.Portal != "":
			f.Portals = append(f.Portals, page.PortalOwner)
		default:
			f.Others = append(f.Others, card.Name)
		}
	}
	return f.Amended(deadline, nil), nil
}

// Moved returns the form with the nodes' present addresses.
func (f Form) Moved(network *addressbook.Network) *Form {
	boards := slices.DeleteFunc(network.MembersURLs(f.e, election.Issuer), func(u string) bool { return u == "" })
	if len(boards) == 0 {
		return &f
	}
	f.Boards = boards
	f.hosts = site.NewHosts(f.e, network)
	return &f
}

// Amended returns the form with the poll's current deadline, and the title as the log's corrections have left it.
func (f Form) Amended(deadline int64, corrections []*election.Correct) *Form {
	e, entries := f.e, make([]election.Entry, len(corrections))
	for i, correction := range corrections {
		entries[i] = correction
	}
	f.texts = nil
	phrases := wording.In
	if e.IsMeeting() {
		phrases = wording.InMeeting
	}
	for _, tag := range e.Languages() {
		translate := func(text string) string { return cmp.Or(e.Translations[tag][text], text) }
		f.texts = append(f.texts, &Text{
			Tag: tag, Title: e.Wording(entries, tag).Title, Introduction: translate(e.Introduction),
			Opens: FormatTime(e, e.Opens, tag), Closes: FormatTime(e, deadline, tag),
			phrases: phrases(tag, e.Language, e.Mail), paperInDoubt: wording.PaperInDoubt(tag, e.Language), afterLoss: wording.AfterLoss(tag, e.Language),
		})
	}
	return &f
}
