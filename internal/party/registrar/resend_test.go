package registrar_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/emersion/go-smtp"

	"hustings/internal/party/registrar/attend"
	"hustings/internal/party/registrar/codepage"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
	"hustings/internal/util/wait"
)

// editedPoll is startPoll with a change to the manifest.
func editedPoll(t testing.TB, rows string, edit func(*election.Manifest)) *poll {
	p := &poll{Poll: votertest.StartWithoutRoll(t, election.TestSmall, edit), t: t}
	p.first = newOffice(t, p.Registrar(0))
	p.second = newOffice(t, p.Registrar(1))
	p.add(rows)
	return p
}

// attend runs an office's attendant until stop is called, or the test ends.
func (o *office) attend(config attend.Config) (stop func()) {
	config.Sender = o.Sender
	if config.Say == nil {
		config.Say = o.t.Logf
	}
	ctx, cancel := context.WithCancel(o.t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		check(attend.Run(ctx, config))
	}()
	stop = func() {
		cancel()
		<-done
	}
	o.t.Cleanup(stop)
	return stop
}

// askAgain makes a request some time from now, and returns the addresses that are then mailed.
func (o *office) askAgain(typed string, later time.Duration) (to []string) {
	check(o.Index(o.t.Context(), func() {}))
	before := len(o.smtp.Messages())
	asked := must(o.AskAgain(typed, time.Now().Add(later)))
	for range 2 { // A second try sends nothing more.
		must(o.Resend(o.t.Context(), o.server(), asked.Mails, letter.Options{}))
	}
	for _, m := range o.smtp.Messages()[before:] {
		to = append(to, m.To)
	}
	return to
}

func TestResend(t *testing.T) {
	p := newPoll(t, numbered(0, 6)+"00417,Ann,home@example.org\n00418,Ben,home@example.org\n00419,Cai,cai@example.org\n")
	o := p.first
	o.smtp.Reject("m5@example.org")
	o.send(sending.Selection{})
	p.second.send(sending.Selection{})
	code := o.code("m0")
	check(p.claimAs("m1"))
	must(o.Strike(t.Context(), []string{"m2"}))
	must(o.Reissue(t.Context(), []string{"m3"}))
	o.correct("id,email\nm4,moved@example.org\n")
	o.smtp.Reject()
	for typed, want := range map[string]string{
		"M0": "m0@example.org", "HOME@example.org": "home@example.org home@example.org", "٤١٩": "cai@example.org",
		// These have claimed, are struck, await a new code, or cannot be reached.
		"m1": "", "m2": "", "m3": "", "m4": "", "m4@example.org": "", "moved@example.org": "", "m5": "",
		"": "", "Ann": "", "@": "", "@example.org": "", `"*" OR @`: "", "m0 thief@example.org": "",
	} {
		if got := strings.Join(o.askAgain(typed, 0), " "); got != want {
			t.Errorf("%q mails %q, want %q", typed, got, want)
		}
	}
	var sent []int
	for _, later := range []time.Duration{time.Minute, time.Hour, 2 * time.Hour, 3 * time.Hour, 25 * time.Hour} {
		o.reopen()
		sent = append(sent, len(o.askAgain("m0", later)))
	}
	if !slices.Equal(sent, []int{0, 1, 1, 0, 1}) {
		t.Errorf("repeated requests send %v", sent)
	}
	if o.code("m0") != code {
		t.Error("the code was replaced")
	}
	p.Open().Close()
	if got := o.askAgain("419", time.Hour); got != nil {
		t.Errorf("after the close, %v is mailed", got)
	}
}

// A code that went on paper goes on paper again, even to a member who has an email address.
func TestResendByLetter(t *testing.T) {
	o := newPoll(t, numbered(0, 3)).first
	written := func(files []string, _ int, err error) (text string) {
		check(err)
		for _, file := range files {
			text += read(file)
		}
		return text
	}
	letters := func(ids ...string) []string {
		return smtptest.Codes(written(o.Letters(t.Context(), t.TempDir(), sending.Selection{Members: ids}, letter.Options{})))
	}
	export := func() string {
		return written(o.Export(t.Context(), t.TempDir(), sending.Selection{}, letter.Options{}))
	}
	code := letters("m0")[:1]
	export()
	for day, want := range [][]string{code, code, nil} {
		later := time.Duration(day) * 48 * time.Hour
		if mailed := append(o.askAgain("m0", later), o.askAgain("m1", later)...); mailed != nil {
			t.Errorf("%v is mailed", mailed)
		}
		if got := must(o.Status(t.Context())).AskedAgain; got != 2*len(want) {
			t.Errorf("request %d: the status counts %d", day, got)
		}
		if got := append(letters(), letters()...); !slices.Equal(got, want) {
			t.Errorf("request %d: the letters hold %v, want %v", day, got, want)
		}
		if got := export(); strings.Count(got, "m1@") != len(want) || strings.Count(got, "@") != len(want) {
			t.Errorf("request %d: the export is %q", day, got)
		}
	}
}

// quietPage is a code page that nobody visits.
type quietPage struct{ codepage.Source }

func (quietPage) Collect(ctx context.Context, _ codepage.Offer) ([]codepage.Request, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// The request is from before a restart, and the server then puts off every try of the first mailing.
func TestARequestForALostCodeIsKeptUntilItsMailGoes(t *testing.T) {
	p := newPoll(t, numbered(0, 1))
	o := p.first
	o.send(everyone)
	check(o.Index(t.Context(), func() {}))
	must(o.AskAgain("m0", time.Now()))
	o.reopen()
	var tries atomic.Int64
	o.smtp = smtptest.Start(t, smtptest.Options{ScreenRecipient: func(string) error {
		if tries.Add(1) <= 4 {
			return errMailboxFull
		}
		return nil
	}})
	var sent wait.Value[int]
	o.Progress = func(tally sending.Tally) { sent.Set(tally.Sent) }
	o.attend(attend.Config{Mail: o.server(), Page: quietPage{}})
	sent.Until(p.Cluster().Ctx, func(n int) bool { return n > 0 })
	if len(o.smtp.Messages()) != 1 {
		t.Error("the code was not mailed")
	}
}

var errMailboxFull = &smtp.SMTPError{Code: 452, EnhancedCode: smtp.EnhancedCode{4, 2, 2}}

func TestALostCodeIsMailedIfItsLetterHasNoAddress(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	o.send(everyone)
	check(o.Desk.As("Ann").Print(t.Context(), "m0", letter.Options{}))
	if o.askAgain("m0", 0) == nil {
		t.Error("nothing was mailed")
	}
}

func TestAMemberWhoHasReservedCanBeSentTheSameCode(t *testing.T) {
	p := openPoll(t, numbered(0, 1))
	check(p.claimAs("m0"))
	if got := p.first.printed(only("m0")); !slices.Equal(got, []election.Code{p.first.code("m0")}) {
		t.Errorf("the letter holds %v", got)
	}
}

func TestTheFormTellsOfAWrongMailPasswordAndGivesTheContact(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	relay := smtptest.Start(t, smtptest.Options{User: "desk", Password: "right"})
	mail := must(mailer.New(mailer.Config{URLs: []string{relay.URL}, Password: "wrong", NoTLS: true, From: "vote@example.org"}))
	page := must(codepage.New(o.id.Election, election.CodePage{Address: "https://codes.example.org"}))
	o.attend(attend.Config{Page: page, Mail: mail, Letter: letter.Options{Contact: "Ring <0131>"}})
	for deadline := time.Now().Add(time.Minute); !strings.Contains(fmt.Sprint(page.Health()), "cannot log in"); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the page's health is %v", page.Health())
		}
	}
	shown := httptest.NewRecorder()
	page.ServeHTTP(shown, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
	wantText(t, shown.Body.String(), "Ring &lt;0131&gt;")
}
