// Package letter words what a registrar tells a member: as a mail, a printed
// page, or a row for a mail merge. In each, a name or title stays text and never
// becomes markup or a formula.
package letter

import (
	"cmp"
	_ "embed"
	"encoding/base64"
	"errors"
	"fmt"
	html "html/template"
	"io"
	"iter"
	"net/url"
	"slices"
	"strings"
	text "text/template"
	"time"

	"rsc.io/qr"

	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/sheet"
	"hustings/web"
)

// Options is what a registrar may add to its letters.
type Options struct {
	// Page is the voting page's URL. The default is the first replica's.
	Page string
	// Contact says where a member turns for help.
	Contact string
}

// Form is what all of one registrar's letters share.
type Form struct {
	Title, Fingerprint string
	Opens, Closes      string
	Registrar, Contact string
	// Others names the other registrars, whose codes a member also needs.
	Others []string
	// Page is the voting page's URL, or empty if the election has none.
	Page string
	// Boards holds the replicas' public URLs.
	Boards []string

	e *election.Election
}

// NewForm returns the form of the registrar with the given index. deadline is
// the poll's current one.
func NewForm(e *election.Election, network *record.Network, registrar int, deadline int64, o Options) (*Form, error) {
	const layout = "Monday 2 January 2006 at 15:04 UTC"
	f := &Form{
		Title: e.Title, Fingerprint: e.Fingerprint(),
		Opens: time.Unix(e.Opens, 0).UTC().Format(layout), Closes: time.Unix(deadline, 0).UTC().Format(layout),
		Registrar: e.Registrars[registrar].Name, Contact: o.Contact,
		Page:   o.Page,
		Boards: slices.DeleteFunc(network.URLs(e, election.Board), func(u string) bool { return u == "" }),
		e:      e,
	}
	if len(f.Boards) == 0 {
		return nil, errors.New("the address book has no public URL for any replica, so a letter cannot say where to vote")
	}
	if u, err := url.Parse(o.Page); o.Page != "" && (err != nil || u.Host == "" || u.Scheme != "https" && u.Scheme != "http") {
		return nil, fmt.Errorf("the voting page %.80q is not a URL such as https://vote.example.org", o.Page)
	}
	if e.Page != (election.Hash{}) {
		f.Page = cmp.Or(o.Page, f.Boards[0])
	}
	for i, card := range e.Registrars {
		if i != registrar {
			f.Others = append(f.Others, card.Name)
		}
	}
	return f, nil
}

// Letter is a form filled in for one member.
type Letter struct {
	*Form
	members.Member
	Code string
	// Link opens the voting page with the code filled in. It is empty without a page.
	Link string
	// Reissued says that the code replaces an earlier one.
	Reissued bool
}

// Letter returns the letter that gives a member a code.
func (f *Form) Letter(m members.Member, code election.Code) Letter {
	spelled := f.e.FormatCode(code)
	return Letter{Form: f, Member: m, Code: spelled, Link: f.link(spelled), Reissued: code.Version > 0}
}

func (f *Form) link(codes ...string) string {
	if f.Page == "" {
		return ""
	}
	board := f.Boards[0]
	if slices.Contains(f.Boards, strings.TrimRight(f.Page, "/")) {
		board = ""
	}
	return web.Link(f.Page, f.e.ID, board, codes...)
}

var (
	//go:embed words.tmpl
	words string
	//go:embed mail.tmpl
	mailLayout string
	//go:embed page.tmpl
	pageLayout string

	mails = text.Must(text.New("").Parse(words + mailLayout))
	pages = html.Must(html.New("").Parse(words + pageLayout))
)

// Mail returns the letter as a mail.
func (l Letter) Mail() mailer.Mail { return l.mail("code", "Your voting code: ") }

// Reminder returns the mail to a member who has not used their code. It holds no code.
func (f *Form) Reminder(m members.Member) mailer.Mail {
	return Letter{Form: f, Member: m, Link: f.link()}.mail("reminder", "Reminder to vote: ")
}

func (l Letter) mail(layout, subject string) mailer.Mail {
	var body strings.Builder
	if err := mails.ExecuteTemplate(&body, layout, l); err != nil {
		panic(err) // The layouts are fixed, and no data can make them fail.
	}
	// A household that shares an address must see two mails, not one thread.
	return mailer.Mail{To: l.Email, Subject: fmt.Sprintf("%s%s (member %s)", subject, l.Title, l.ID), Body: body.String()}
}

// QR returns the link as a QR code, in a data URL.
func (l Letter) QR() (html.URL, error) {
	code, err := qr.Encode(l.Link, qr.M)
	if err != nil {
		return "", err
	}
	return html.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(code.PNG())), nil
}

// WritePages writes an HTML file that prints one letter to a page, and loads
// nothing from elsewhere.
func WritePages(w io.Writer, letters iter.Seq[Letter]) error {
	return pages.ExecuteTemplate(w, "pages", letters)
}

// WriteMerge writes a CSV file with a row for each letter.
func WriteMerge(w io.Writer, letters iter.Seq[Letter]) error {
	rows := sheet.NewWriter(w, "id", "name", "email", "address", "code", "link", "fingerprint", "election", "closes", "also_needs_code_from")
	for l := range letters {
		rows.InertRow(l.ID, l.Name, l.Email, l.Address, l.Code, l.Link, l.Fingerprint, l.Title, l.Closes, strings.Join(l.Others, "; "))
	}
	return rows.Flush()
}
