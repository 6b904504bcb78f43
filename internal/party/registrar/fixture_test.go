package registrar_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/helpdesk"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/journal/journaltest"
	"hustings/voter"
)

// must returns a value, and panics on an error, which fails the test.
func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func wantError(t testing.TB, err error, part string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), part) {
		t.Errorf("got the error %v, want %q", err, part)
	}
}

func list(rows string) *members.List {
	return listOf("id,name,email\n" + rows)
}

// numbered returns the rows of the members m<lo> to m<hi-1>.
func numbered(lo, hi int) (rows string) {
	for i := lo; i < hi; i++ {
		rows += fmt.Sprintf("m%d,Member %d,m%d@example.org\n", i, i, i)
	}
	return rows
}

// office is one registrar, with a mail server of its own.
type office struct {
	*registrar.Book
	*helpdesk.Desk
	*importing.Importer
	t    testing.TB
	id   *node.Identity
	dir  string
	keys string
	smtp *smtptest.Server
}

func newOffice(t testing.TB, id *node.Identity) *office {
	o := &office{t: t, id: id, dir: t.TempDir(), keys: t.TempDir(), smtp: smtptest.Start(t, smtptest.Options{})}
	o.use(must(openWithJournal(t, o.dir, o.keys, id)))
	t.Cleanup(func() { _ = o.Close() })
	return o
}

// use gives the office another book.
func (o *office) use(book *registrar.Book) {
	o.Book = book
	o.Desk = helpdesk.New(book)
	o.Importer = importing.New(book)
}

// CancelPaperAndDie does as much of CancelPaper as needs no answer from the board.
func (o *office) CancelPaperAndDie(id string) error {
	_, err := o.NoteCancellations(o.t.Context(), []string{id})
	return err
}

// openWithJournal gives a registrar a journal of its own, unless its key folder has one.
func openWithJournal(t testing.TB, dir, keys string, id *node.Identity) (*registrar.Book, error) {
	if err := registrar.BeginJournal(t.Context(), dir, keys, id, journaltest.Place(t)); err != nil {
		return nil, err
	}
	return registrar.Open(dir, keys, id)
}

// Import is the book's, in the test's context. It checks that a list is stored as it would be proposed.
func (o *office) Import(list *members.List, options importing.ImportOptions) (*importing.Difference, error) {
	var proposed bytes.Buffer
	options.Agree = func(order importing.Order) error { return order.Write(&proposed) }
	d, err := o.Importer.Import(o.t.Context(), list, options)
	if err == nil && proposed.Len() > 0 && !bytes.Equal(proposed.Bytes(), o.slotFile()) {
		o.t.Errorf("the slots were proposed as\n%s\nand stored as\n%s", &proposed, o.slotFile())
	}
	return d, err
}

// confirmed returns the options of a registrar who confirms every number.
func confirmed(slots []byte) (o importing.ImportOptions) {
	if slots != nil {
		o.Slots = importing.SlotsIn(slots)
	}
	o.Decide = func([]importing.Decision) error { return nil }
	return o
}

// correct applies a file of corrections.
func (o *office) correct(text string) importing.Counts {
	list := must(members.Read(strings.NewReader(text), members.Options{Corrections: true}))
	d := must(o.CorrectAll(o.t.Context(), list, confirmed(nil).Confirmer))
	if d.Replace > 0 {
		check(o.Settle(o.t.Context()))
	}
	return d.Counts
}

// reopen leaves the office with nothing but what is on disk.
func (o *office) reopen() {
	check(o.Close())
	o.use(must(registrar.Open(o.dir, o.keys, o.id)))
}

// another opens the book as a second process would.
func (o *office) another() *office {
	other := *o
	other.use(must(registrar.Open(o.dir, o.keys, o.id)))
	o.t.Cleanup(func() { _ = other.Close() })
	return &other
}

func (o *office) server() *mailer.Server {
	return must(mailer.New(mailer.Config{URLs: []string{o.smtp.URL}, From: "vote@example.org", Rate: 1e4, Pause: time.Millisecond}))
}

func (o *office) send(s sending.Selection) sending.Tally {
	return must(o.Send(o.t.Context(), o.server(), s, letter.Options{}))
}

func (o *office) clerks() *registrar.Clerks { return o.Clerks() }

func (o *office) slotFile() []byte {
	var file bytes.Buffer
	check(o.WriteSlots(&file))
	return file.Bytes()
}

func anyState(registrar.State) bool { return true }

func (o *office) listed(keep func(registrar.State) bool) (list []registrar.Standing) {
	check(o.List(o.t.Context(), keep, func(s registrar.Standing) { list = append(list, s) }))
	return list
}

// code returns the last code that was mailed to a member.
func (o *office) code(id string) (code election.Code) {
	for _, m := range o.smtp.Messages() {
		if strings.Contains(m.Body, "for member "+id+" alone") {
			code = must(o.id.Election.ParseCode(m.Code()))
		}
	}
	return code
}

// undelivered describes the members who have no code.
func (o *office) undelivered() (lines []string) {
	for _, s := range o.listed(registrar.State.Undelivered) {
		lines = append(lines, strings.TrimSpace(fmt.Sprint(s.ID, " ", s.State, " ", s.Reason)))
	}
	return lines
}

// poll is a running election with two registrars.
type poll struct {
	*votertest.Poll
	t             testing.TB
	first, second *office
	// rows holds those that add was given.
	rows string
}

func newPoll(t *testing.T, rows string) *poll {
	t.Parallel()
	return startPoll(t, rows)
}

func startPoll(t testing.TB, rows string) *poll {
	p := &poll{Poll: votertest.StartWithoutRoll(t, election.TestSmall), t: t}
	p.first, p.second = newOffice(t, p.Registrar(0)), newOffice(t, p.Registrar(1))
	p.add(rows)
	return p
}

// add has both registrars import and publish members.
func (p *poll) add(rows string) {
	p.rows += rows
	must(p.first.Import(list(p.rows), importing.ImportOptions{}))
	must(p.second.Import(list(p.rows), importing.ImportOptions{Slots: p.first.WriteSlots}))
	check(errors.Join(p.first.Publish(p.t.Context()), p.second.Publish(p.t.Context())))
}

// claim obtains a credential as a member would.
func (p *poll) claim(codes ...election.Code) error {
	client := must(hedge.Retry(p.t.Context(), func() (*voter.Client, error) {
		return voter.Connect(p.t.Context(), voter.Config{Election: must(voter.LoadElection(p.Bytes, true)), Network: p.Network, Class: codes[0].Class})
	}))
	claim, err := client.NewClaim(p.t.Context(), voter.NewSecret(), codes)
	if err == nil {
		_, err = client.Obtain(p.t.Context(), claim, 0)
	}
	return err
}

func (p *poll) claimAs(id string) error { return p.claim(p.first.code(id), p.second.code(id)) }

func read(path string) string { return string(must(os.ReadFile(path))) }

func write(path, text string) string {
	check(os.WriteFile(path, []byte(text), 0o600))
	return path
}
