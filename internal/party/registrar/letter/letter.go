// Package letter writes a registrar's message to a member as a mail, a printed page, or
// a row for a mail merge. In each, a name or title stays text and never becomes markup
// or a formula.
package letter

import (
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"

	"rsc.io/qr"

	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
	"hustings/internal/util/sheet"
)

// Letter is a form filled in for one member.
type Letter struct {
	*Form
	*Text
	members.Member
	Code string
	// Links open the voting page, with the code filled in if there is one. They are empty without a page.
	site.Links
	// Reissued says that the code replaces an earlier one.
	Reissued bool
	// MayBeRedealt says that a lost machine may have sent another in its place.
	MayBeRedealt bool
	// ReturnCode goes back with a paper ballot. It is empty if the election takes none.
	ReturnCode string
	// EarlierPaper is what the member must be told of a paper with an earlier return code.
	EarlierPaper Fate

	class int
}

// Fate is what has become of a ballot paper.
type Fate uint8

// A paper is Undecided until a person has said whether it counts.
const (
	Kept Fate = iota
	Undecided
	Cancelled
)

// Plain returns a letter that holds no code, to the member in a slot.
func (f *Form) Plain(m members.Member, slot int) Letter {
	class := slices.IndexFunc(f.e.Classes, func(c *election.Class) bool { return c.ID == m.Class })
	return f.letter(m, slot, max(0, class))
}

// Letter returns the letter that gives a member a code.
func (f *Form) Letter(m members.Member, code election.Code) Letter {
	text := f.e.FormatCode(code)
	l := f.letter(m, code.Slot, code.Class, text)
	l.Code = text
	l.Reissued = code.Version > 0
	return l
}

func (f *Form) letter(m members.Member, slot, class int, codes ...string) Letter {
	i, _ := f.languages.Find(m.Language)
	l := Letter{Form: f, Text: f.texts[i], Member: m, class: class}
	if f.e.Page != (election.Hash{}) {
		l.Links = f.hosts.Links(slot, l.Tag, codes...)
		l.Check = l.Check.For(slot, class)
	}
	return l
}

// Fallbacks are the addresses to use if the member's own does not answer.
func (l Letter) Fallbacks() (addresses []string) {
	if l.Own.URL == "" {
		return l.Boards[1:]
	}
	for _, link := range l.Spare {
		addresses = append(addresses, link.Address)
	}
	return addresses
}

// Samples returns a mail in each language as members will get it, but with no code.
func (f *Form) Samples(to string) (mails []mailer.Mail) {
	for _, text := range f.texts {
		l := f.Plain(members.Member{ID: "0000", Name: "A. Member", Email: to, Language: text.Tag}, 0)
		l.Code = "XXXX-XXXX-…"
		mail := l.Mail()
		mail.Subject = "[Test] " + mail.Subject
		mails = append(mails, mail)
	}
	return mails
}

// Say returns a phrase with its blanks filled in. What fills a blank is never read for more blanks.
func (l Letter) Say(phrase string) string {
	if phrase == "greeting" && l.Name == "" {
		phrase = "plain_greeting"
	}
	pieces := strings.Split(l.phrases[phrase], "{")
	for i, piece := range pieces[1:] {
		blank, rest, isClosed := strings.Cut(piece, "}")
		if filling, isBlank := l.fill(blank, l.phrases[phrase]); isClosed && isBlank {
			pieces[i+1] = filling + rest
		} else {
			pieces[i+1] = "{" + piece
		}
	}
	return strings.Join(pieces, "")
}

func (l Letter) fill(blank, phrase string) (filling string, isBlank bool) {
	switch blank {
	case "name":
		return l.Name, true
	case "member":
		return inOrder(l.ID, phrase), true
	case "title":
		return l.Title, true
	case "opens":
		return l.Opens, true
	case "closes":
		return l.Closes, true
	case "registrar":
		// A club's card has no proper name.
		if rest, isClub := strings.CutPrefix(l.Registrar, "The club's "); isClub && !strings.HasPrefix(phrase, "{registrar}") {
			return "the club's " + rest, true
		}
		return l.Registrar, true
	case "others":
		return strings.Join(l.Others, "; "), true
	case "portal":
		return strings.Join(l.Portals, "; "), true
	case "addresses":
		return strings.Join(l.Fallbacks(), ", "), true
	case "contact":
		return inOrder(l.Contact, phrase), true
	}
	return "", false
}

// Command is how to vote in an election that has no page.
func (l Letter) Command() string {
	return fmt.Sprintf("hustings vote --board %s --election %s", l.Boards[0], l.Fingerprint)
}

// paragraph is some text, and then a code, link or the like on a line of its own.
type paragraph struct {
	Text, Value string
	IsLink      bool
}

// Personal says whose the code is, and what it replaces.
func (l Letter) Personal() string {
	return strings.TrimSuffix(l.Say("personal")+" "+l.Replaces(), " ")
}

// Replaces says what has become of the member's earlier code and paper, if anything.
func (l Letter) Replaces() string {
	var sentences []string
	if l.Reissued {
		sentences = append(sentences, l.Say("reissued"))
	}
	if l.MayBeRedealt {
		sentences = append(sentences, l.afterLoss)
	}
	switch l.EarlierPaper {
	case Cancelled:
		sentences = append(sentences, l.Say("paper_reissued"))
	case Undecided:
		sentences = append(sentences, l.paperInDoubt)
	}
	return strings.Join(sentences, " ")
}

// Mail returns the letter as a mail.
func (l Letter) Mail() mailer.Mail {
	return l.mail("subject",
		paragraph{Text: l.Introduction}, paragraph{Text: l.Say("invitation") + "\n" + l.Say("times")},
		paragraph{Text: l.Say("code"), Value: l.Code}, paragraph{Text: l.Personal()})
}

// Reminder returns the mail to a member who has not used their code. Its link
// holds the code, if the letter has one.
func (l Letter) Reminder() mailer.Mail {
	return l.mail("reminder_subject", paragraph{Text: l.Say("reminder") + "\n" + l.Say("closing")}, l.sayIf(l.Code == "" || l.Own.URL == "", "earlier_code"))
}

// Notice returns the mail which tells a member's old address that it was changed.
func (l Letter) Notice() mailer.Mail {
	return l.compose("changed_subject", []paragraph{{Text: l.Say("greeting")}, {Text: l.Say("changed")}, l.sayIf(l.Contact != "", "contact"), {Text: l.Say("signature")}})
}

func (l Letter) sayIf(condition bool, phrase string) paragraph {
	if !condition {
		return paragraph{}
	}
	return paragraph{Text: l.Say(phrase)}
}

// howToVote gives the member's links, or the command and the other replicas if there is no page.
func (l Letter) howToVote() []paragraph {
	if l.Own.URL == "" {
		return []paragraph{{Text: l.Say("command"), Value: l.Command()}, l.sayIf(len(l.Boards) > 1, "fallback")}
	}
	how := []paragraph{{l.Say("link"), l.Own.URL, true}, l.sayIf(len(l.Spare) > 0, "spare")}
	for _, link := range l.Spare {
		how = append(how, paragraph{"", link.URL, true})
	}
	if l.Check.URL != "" {
		how = append(how, paragraph{l.Say("check"), l.Check.URL, true})
	}
	return how
}

func (l Letter) mail(subject string, opening ...paragraph) mailer.Mail {
	paragraphs := slices.Concat([]paragraph{{Text: l.Say("greeting")}}, opening, []paragraph{l.sayIf(len(l.Others) > 0, "others"), l.sayIf(len(l.Portals) > 0, "sign_in")}, l.howToVote())
	paragraphs = append(paragraphs,
		paragraph{Text: l.Say("fingerprint"), Value: l.Fingerprint}, paragraph{Text: l.Say("care")}, l.mailedReturnCode(),
		l.sayIf(l.Contact != "", "contact"), paragraph{Text: l.Say("signature")})
	return l.compose(subject, paragraphs)
}

func (l Letter) compose(subject string, paragraphs []paragraph) mailer.Mail {
	var plain, html strings.Builder
	for _, p := range paragraphs {
		if p.Text != "" {
			plain.WriteString(p.Text + "\n\n")
		}
		if p.Value != "" {
			plain.WriteString("    " + p.Value + "\n\n")
		}
	}
	if l.Logo != nil {
		err := layouts.ExecuteTemplate(&html, "mail", map[string]any{"Tag": l.Tag, "Logo": template.URL(mailer.ImageURL), "Paragraphs": paragraphs})
		if err != nil {
			panic(err) // The layout is fixed, and no data can make it fail.
		}
	}
	return mailer.Mail{To: l.Email, Subject: l.Say(subject), Body: strings.TrimSuffix(plain.String(), "\n"), HTML: html.String(), Image: l.Logo}
}

var (
	//go:embed mail.tmpl
	mailLayout string
	//go:embed page.tmpl
	pageLayout string

	layouts = template.Must(template.New("").Parse(mailLayout + pageLayout + paperLayout))
)

func dataURL(image []byte) template.URL {
	return template.URL("data:" + http.DetectContentType(image) + ";base64," + base64.StdEncoding.EncodeToString(image))
}

// QR returns a link as a QR code, in a data URL.
func (Letter) QR(link site.Link) (template.URL, error) {
	code, err := qr.Encode(link.URL, qr.M)
	if err != nil {
		return "", err
	}
	return dataURL(code.PNG()), nil
}

// WritePages writes an HTML file that prints one letter to a page, and loads
// nothing from elsewhere.
func (f *Form) WritePages(w io.Writer, letters iter.Seq[Letter]) error {
	return f.writePages(w, map[string]any{"Letters": letters})
}

// WriteNotices is WritePages for letters that say what Notice does.
func (f *Form) WriteNotices(w io.Writer, letters iter.Seq[Letter]) error {
	return f.writePages(w, map[string]any{"Letters": letters, "Notices": true})
}

func (f *Form) writePages(w io.Writer, pages map[string]any) error {
	pages["Paper"] = f.e.TakesPaper()
	if f.Logo != nil {
		pages["Logo"] = dataURL(f.Logo)
	}
	return layouts.ExecuteTemplate(w, "pages", pages)
}

// WriteMerge writes a CSV file with a row for each letter.
func (f *Form) WriteMerge(w io.Writer, letters iter.Seq[Letter]) error {
	header := []string{"id", "name", "email", "address", "code", "link", "fingerprint", "election", "closes", "also_needs_code_from", "language", "class",
		"spare_link", "second_spare_link", "check_link"}
	if f.e.TakesPaper() {
		header = append(header, "return_code")
	}
	rows := sheet.NewWriter(w, append(header, "notice")...)
	for l := range letters {
		var spare [2]site.Link
		copy(spare[:], l.Spare)
		cells := []string{l.ID, l.Name, l.Mailbox(), l.Address, l.Code, l.Own.URL, l.Fingerprint, l.Title, l.Closes, strings.Join(l.Others, "; "), l.Tag, l.Class,
			spare[0].URL, spare[1].URL, l.Check.URL, l.ReturnCode}
		rows.InertRow(append(cells[:len(header)], l.Replaces())...)
	}
	return rows.Flush()
}
