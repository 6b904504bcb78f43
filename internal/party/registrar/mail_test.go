package registrar_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/emersion/go-smtp"

	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/smtptest"
)

func recipients(messages []smtptest.Message) (to []string) {
	for _, m := range messages {
		to = append(to, strings.TrimSuffix(m.To, "@example.org"))
	}
	slices.Sort(to)
	return to
}

func TestTheSenderGetsATestMailFirst(t *testing.T) {
	o := newPoll(t, numbered(0, 2)).first
	declined := errors.New("the wording is wrong")
	o.Tested = func(string) error { return declined }
	if _, err := o.Send(t.Context(), o.server(), everyone, letter.Options{}); !errors.Is(err, declined) {
		t.Fatal(err)
	}
	if got := o.smtp.All(); len(got) != 1 || got[0].To != "vote@example.org" || got[0].Code() != "" {
		t.Fatalf("got %v", got)
	}
	o.reopen()
	wantTally(t, o.send(sending.Selection{Limit: 1}), 1, 0)
	wantTally(t, o.send(everyone), 1, 0)
	if got := recipients(o.smtp.All()); !slices.Equal(got, []string{"m0", "m1", "vote", "vote"}) {
		t.Errorf("mail went to %v", got)
	}
}

func TestADeferredCodeGoesWithTheNextMailing(t *testing.T) {
	o := newPoll(t, numbered(0, 3)).first
	var emptied atomic.Bool
	o.smtp = smtptest.Start(t, smtptest.Options{Screen: func(m smtptest.Message) error {
		if m.To == "m1@example.org" && !emptied.Load() {
			return &smtp.SMTPError{Code: 452, Message: "full"}
		}
		return nil
	}})
	if tally := o.send(everyone); tally.Sent != 2 || tally.Deferred != 1 || !strings.Contains(tally.String(), `member "m1"`) {
		t.Errorf("got %v", tally)
	}
	o.reopen()
	if got := o.undelivered(); !slices.Equal(got, []string{"m1 waiting 452 4.0.0 full"}) {
		t.Errorf("undelivered: %q", got)
	}
	emptied.Store(true)
	wantTally(t, o.send(everyone), 1, 0)
}

func TestRemindersSkipRefusedAddressesAndThoseWhoWantNoEmail(t *testing.T) {
	o := newPoll(t, numbered(0, 4)).first
	update := func(text string) {
		o.correct(text)
	}
	update("id,name,do not email\nm3,Member 3,yes\n")
	o.smtp.Reject("m2@example.org")
	wantTally(t, o.send(everyone), 2, 1)
	if _, n, err := o.Letters(t.Context(), t.TempDir(), everyone, letter.Options{}); n != 2 {
		t.Fatalf("%d letters: %v", n, err)
	}
	if h := must(o.History(t.Context(), "m2")); !strings.Contains(h.Do, "roll letters") {
		t.Errorf("for a refused address, the help desk is told: %s", h.Do)
	}
	o.smtp.Reject("m1@example.org")
	wantTally(t, must(o.Remind(t.Context(), o.server(), 1, letter.Options{})), 1, 1)
	o.smtp.Reject()
	update("id,email\nm2,new@example.org\n")
	wantTally(t, o.send(everyone), 1, 0)
	before := len(o.smtp.Messages())
	must(o.Remind(t.Context(), o.server(), 2, letter.Options{}))
	if got := recipients(o.smtp.Messages()[before:]); !slices.Equal(got, []string{"m0", "new"}) {
		t.Errorf("reminded %v", got)
	}
}

func TestTheHelpDeskSeesAMembersHistory(t *testing.T) {
	p, ctx := newPoll(t, numbered(0, 2)), t.Context()
	o := p.first
	o.send(everyone)
	p.second.send(everyone)
	p.Open()
	must(o.Reissue(ctx, []string{"m1"}))
	if h := must(o.History(ctx, "M1")); !strings.Contains(h.Tell, "earlier code no longer works") || !strings.Contains(h.Do, "roll send") {
		t.Errorf("got %+v", h)
	}
	o.send(everyone)
	check(p.claimAs("m1"))
	h := must(o.History(ctx, "m1"))
	if len(h.Events) != 3 || h.Events[2].Time.IsZero() || !strings.Contains(h.Events[2].What, "took replacement code 1") || !strings.Contains(h.Tell, "does not show that a ballot was saved") {
		t.Errorf("got %+v", h)
	}
}

func TestAMailingToEveryoneAgainGoesOnWhereItStopped(t *testing.T) {
	o := newPoll(t, numbered(0, 6)).first
	o.send(everyone)
	o.smtp = smtptest.Start(t, smtptest.Options{})
	for range 3 {
		o.send(sending.Selection{Again: true, Limit: 2})
	}
	if got := recipients(o.smtp.Messages()); len(slices.Compact(slices.Clone(got))) != 6 {
		t.Errorf("three days' mail went to %v", got)
	}
}

// A rebuilt book takes every member for one of these.
func TestAMailingToEveryoneAgainGoesOnToMembersWhoWereNeverTried(t *testing.T) {
	o := newPoll(t, numbered(0, 4)).first
	o.send(sending.Selection{Again: true, Limit: 2})
	o.send(sending.Selection{Again: true, Limit: 2})
	if left := o.undelivered(); left != nil {
		t.Errorf("two days' mail leaves out %v", left)
	}
}

func TestOneFullMailboxDoesNotBlockMailingsToEveryoneAgain(t *testing.T) {
	o := newPoll(t, numbered(0, 3)).first
	o.send(everyone)
	o.smtp = smtptest.Start(t, smtptest.Options{Screen: func(m smtptest.Message) error {
		if m.To == "m1@example.org" {
			return &smtp.SMTPError{Code: 452, EnhancedCode: smtp.EnhancedCode{4, 2, 2}, Message: "full"}
		}
		return nil
	}})
	for run, want := range []int{2, 0, 0, 2} {
		if tally := o.send(sending.Selection{Again: true}); tally.Sent != want || tally.Deferred != 1 {
			t.Errorf("run %d: %v", run+1, tally)
		}
	}
}

// Some servers, such as Exim, give no status code for a mailbox. This one takes other mail throughout.
func TestTwoDeadAddressesInOneBatchGetLetters(t *testing.T) {
	p := newPoll(t, numbered(0, 3))
	o := p.first
	o.smtp = smtptest.Start(t, smtptest.Options{Screen: func(m smtptest.Message) error {
		if strings.HasSuffix(m.To, "@gone.example") {
			return &smtp.SMTPError{Code: 550, EnhancedCode: smtp.NoEnhancedCode, Message: "Unrouteable address"}
		}
		return nil
	}})
	o.send(everyone)
	p.add("a,Late A,a@gone.example\nb,Late B,b@gone.example\n")
	var err error
	for range 3 {
		_, err = o.Send(t.Context(), o.server(), everyone, letter.Options{})
	}
	if _, letters, _ := o.Letters(t.Context(), t.TempDir(), everyone, letter.Options{}); letters != 2 {
		t.Errorf("there are %d letters, and three mailings left %q: %v", letters, o.undelivered(), err)
	}
}

func TestAMailingToEveryoneAgainEndsAndCanBeRepeated(t *testing.T) {
	p := newPoll(t, numbered(0, 5))
	o := p.first
	o.send(everyone)
	wantTally(t, o.send(sending.Selection{Again: true, Limit: 3}), 3, 0)
	wantTally(t, o.send(sending.Selection{Again: true}), 2, 0)
	p.add(numbered(5, 6))
	wantTally(t, o.send(sending.Selection{Again: true}), 6, 0)
}

func TestAMailingToEveryoneAgainOutlastsAQuotaThatIsMetTwice(t *testing.T) {
	o := newPoll(t, numbered(0, 3)).first
	o.send(everyone)
	again := sending.Selection{Again: true}
	wantTally(t, o.send(sending.Selection{Again: true, Limit: 2}), 2, 0)
	working := o.smtp
	o.smtp = smtptest.Start(t, smtptest.Options{Screen: func(smtptest.Message) error {
		return &smtp.SMTPError{Code: 550, EnhancedCode: smtp.EnhancedCode{5, 4, 5}, Message: "daily sending limit"}
	}})
	for range 2 {
		if tally := o.send(again); tally.Total != 1 || tally.Deferred != 1 {
			t.Errorf("got %+v", tally)
		}
	}
	o.smtp = working
	wantTally(t, o.send(again), 1, 0)
}

// Eighteen mailboxes are full. They get letters, and the mail is still tried, since a letter is slow and may have nowhere to go.
func TestFullMailboxesGetLetters(t *testing.T) {
	o := newPoll(t, numbered(0, 18)).first
	working := o.smtp
	o.smtp = smtptest.Start(t, smtptest.Options{Screen: func(smtptest.Message) error {
		return &smtp.SMTPError{Code: 452, EnhancedCode: smtp.EnhancedCode{4, 2, 2}, Message: "full"}
	}})
	o.send(everyone)
	var warnings []error
	o.Warn = func(err error) { warnings = append(warnings, err) }
	if _, n, err := o.Letters(t.Context(), t.TempDir(), everyone, letter.Options{}); n != 18 || o.undelivered() != nil {
		t.Fatalf("there are %d letters: %v", n, err)
	}
	wantError(t, errors.Join(warnings...), "18 of the members who have no postal address")
	if tally := o.send(everyone); tally.Deferred != 18 || tally.OnPaper != 18 {
		t.Errorf("got %+v", tally)
	}
	o.smtp = working
	wantTally(t, o.send(everyone), 18, 0)
}
