package registrar_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/emersion/go-smtp"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/protocol/election"
	"hustings/internal/util/cputime"
)

// printed writes the letters of a selection, and returns their codes.
func (o *office) printed(s sending.Selection) (codes []election.Code) {
	files, _, err := o.Letters(o.t.Context(), o.t.TempDir(), s, letter.Options{})
	check(err)
	for _, file := range files {
		for _, text := range smtptest.Codes(read(file)) {
			codes = append(codes, must(o.id.Election.ParseCode(text)))
		}
	}
	return codes
}

// readBounces reads some mails as one mbox file.
func (o *office) readBounces(mails ...string) *sending.Bounces {
	var mbox strings.Builder
	for _, mail := range mails {
		mbox.WriteString("From MAILER-DAEMON Fri Jan  8 12:00:00 2027\n" + mail + "\n")
	}
	return must(o.ReadBounces(o.t.Context(), []string{write(filepath.Join(o.t.TempDir(), "inbox"), mbox.String())}))
}

// reportOn returns a report from a server that keeps no envelope id. It returns the mail's text too, if whole is set.
func reportOn(m smtptest.Message, action string, whole bool) string {
	returned := "text/rfc822-headers\n\nMessage-ID: " + m.Header.Get("Message-ID") + "\n"
	if whole {
		returned = "message/rfc822\n\nMessage-ID: " + m.Header.Get("Message-ID") + "\n\n" + m.Body
	}
	return "Content-Type: multipart/report; report-type=delivery-status; boundary=b\n\n--b\nContent-Type: message/delivery-status\n\n" +
		"Reporting-MTA: dns; example.org\n\nFinal-Recipient: rfc822; " + m.To + "\nAction: " + action + "\nStatus: 5.2.2\n\n--b\nContent-Type: " + returned + "\n--b--\n"
}

// Postfix takes every mail, and then finds that two have no mailbox.
func TestPostfixBounces(t *testing.T) {
	p := newPoll(t, "a,Ann,ann@example.org\nb,Bo,dead1@example.org\nc,Cy,dead2@example.org\n")
	o, postfix := p.first, smtptest.StartPostfix(t)
	server := must(mailer.New(mailer.Config{URLs: []string{postfix.URL}, Roots: postfix.Roots, From: "vote@example.org", Rate: 1e4}))
	wantTally(t, must(o.Send(t.Context(), server, everyone, letter.Options{})), 3, 0)
	inbox := strings.Join(postfix.Await(t, "vote", 3), "") // The test mail is there too.
	if strings.Count(inbox, "Original-Envelope-Id: hustings-") != 2 || smtptest.Codes(inbox) != nil {
		t.Errorf("the reports lack an id, or quote a code: %s", inbox)
	}
	for _, news := range []int{2, 0} {
		got := must(o.ReadBounces(t.Context(), []string{postfix.Maildir("vote")}))
		if got.Mails != 3 || got.Reports != 2 || got.Bounced != news || got.Replaced != news || len(got.Unclear) > 0 {
			t.Errorf("got %+v", got)
		}
		o.reopen()
	}
	if got := o.undelivered(); len(got) != 2 || !strings.HasPrefix(got[0], "b failed unknown user") {
		t.Errorf("undelivered: %q", got)
	}
	wantTally(t, o.send(everyone), 0, 0)
	codes := o.printed(everyone)
	if len(codes) != 2 || codes[0].Version != 1 || o.undelivered() != nil {
		t.Fatalf("the letters hold %v", codes)
	}
	p.second.send(everyone)
	p.Open()
	check(p.claim(codes[0], p.second.code("b")))
}

func TestBounces(t *testing.T) {
	o := newPoll(t, numbered(0, 7)).first
	o.send(everyone)
	mail := map[string]smtptest.Message{}
	for _, m := range o.smtp.Messages() {
		mail[strings.TrimSuffix(m.To, "@example.org")] = m
	}
	// These two may have had the other copy.
	o.send(sending.Selection{Members: []string{"m2", "m3"}})
	forged := strings.Replace(reportOn(mail["m5"], "failed", false), mail["m5"].Header.Get("X-Hustings-ID")[:17], "hustings-00000000", 1)
	inbox := []string{
		reportOn(mail["m0"], "failed", false),
		reportOn(mail["m1"], "delayed", false),
		reportOn(mail["m2"], "failed", false),
		reportOn(mail["m3"], "failed", true),
		reportOn(mail["m4"], "delivered", false),
		forged,
		"Subject: Mail delivery failed\n\nMessage-ID: " + mail["m6"].Header.Get("Message-ID"),
		reportOn(smtptest.Message{To: "old@example.org"}, "failed", false),
	}
	got := o.readBounces(inbox...)
	if got.Bounced != 4 || got.Replaced != 2 || len(got.Unclear) != 2 {
		t.Fatalf("got %+v", got)
	}
	wantText(t, strings.Join(got.Unclear, "\n"), `member "m6"`, "old@example.org")
	var versions []int
	for _, code := range o.printed(everyone) {
		versions = append(versions, code.Version)
	}
	if !slices.Equal(versions, []int{1, 0, 0, 1}) {
		t.Errorf("the letters hold the versions %v", versions)
	}
	// The delayed mail fails in the end, when its code is already in the post.
	got = o.readBounces(append(inbox, reportOn(mail["m1"], "failed", false))...)
	if got.Bounced+got.Replaced > 0 || o.printed(everyone) != nil {
		t.Errorf("a second reading gave %+v", got)
	}
	wantText(t, fmt.Sprint(must(o.History(t.Context(), "m0")).Events), "has not arrived: 5.2.2")
}

// The server answers at random, with spells in which it takes nothing, and some of the mail that it takes bounces.
// The registrar sends a few times, reads the bounces and writes letters. Each member must then hold their present code.
func TestEveryMemberGetsMailOrALetter(t *testing.T) {
	const n = 60
	replies := []*smtp.SMTPError{
		{Code: 550, EnhancedCode: smtp.EnhancedCode{5, 1, 1}}, {Code: 550, EnhancedCode: smtp.NoEnhancedCode}, {Code: 554, EnhancedCode: smtp.EnhancedCode{5, 2, 2}},
		{Code: 550, EnhancedCode: smtp.EnhancedCode{5, 4, 5}}, {Code: 452, EnhancedCode: smtp.EnhancedCode{4, 2, 2}}, {Code: 450, EnhancedCode: smtp.EnhancedCode{4, 2, 1}},
		{Code: 421, EnhancedCode: smtp.EnhancedCode{4, 3, 2}},
	}
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			o := newPoll(t, numbered(0, n)).first
			random := rand.New(rand.NewPCG(seed, 0))
			var mu sync.Mutex
			spell := 0
			answer := func() error {
				mu.Lock()
				defer mu.Unlock()
				spell--
				if spell < 0 && random.IntN(40) == 0 {
					spell = random.IntN(60)
				}
				if spell < 0 && random.IntN(10) > 2*int(seed) {
					return nil
				}
				return replies[random.IntN(len(replies))]
			}
			o.smtp = smtptest.Start(t, smtptest.Options{Screen: func(smtptest.Message) error { return answer() }, ScreenRecipient: func(string) error { return answer() }})
			// A mailing that stops says so, and the guide says to run it again.
			for try := 0; ; try++ {
				_, err := o.Send(t.Context(), o.server(), everyone, letter.Options{})
				if err == nil {
					break
				} else if try == 20 {
					t.Fatal(err)
				}
			}
			held := map[[2]int]bool{}
			var inbox []string
			for _, m := range o.smtp.Messages() {
				if random.IntN(4) == 0 {
					inbox = append(inbox, reportOn(m, []string{"failed", "delayed"}[random.IntN(2)], random.IntN(2) == 0))
					continue
				}
				code := must(o.id.Election.ParseCode(m.Code()))
				held[[2]int{code.Slot, code.Version}] = true
			}
			o.readBounces(inbox...)
			for _, code := range o.printed(everyone) {
				held[[2]int{code.Slot, code.Version}] = true
			}
			present := o.printed(sending.Selection{All: true, Again: true})
			for _, code := range present {
				if !held[[2]int{code.Slot, code.Version}] {
					t.Errorf("slot %d got neither mail nor a letter", code.Slot)
				}
			}
			if len(present) != n {
				t.Errorf("%d members have a code", len(present))
			}
		})
	}
}

func TestBouncesNameAFileThatIsNoMail(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	path := write(filepath.Join(t.TempDir(), "bounce.msg"), "\xd0\xcf\x11\xe0")
	wantText(t, strings.Join(must(o.ReadBounces(t.Context(), []string{path})).Unclear, ""), "bounce.msg holds something that is not a mail")
	check(os.Remove(path))
	_, err := o.ReadBounces(t.Context(), []string{path})
	wantError(t, err, "bounce.msg")
}

// BenchmarkMailing sends b.N codes over TLS to a Postfix that queues each on its disk, and then discards it.
func BenchmarkMailing(b *testing.B) {
	var rows strings.Builder
	for i := range b.N {
		fmt.Fprintf(&rows, "m%d,Member %[1]d,m%[1]d@example.org\n", i)
	}
	o := startPoll(b, rows.String()).first
	postfix := smtptest.StartPostfix(b, "virtual_transport = discard")
	server := must(mailer.New(mailer.Config{URLs: []string{postfix.URL}, Roots: postfix.Roots, From: "vote@example.org", Rate: 1e6, Connections: 32}))
	b.ResetTimer()
	used := must(cputime.Used())
	tally := must(o.Send(b.Context(), server, everyone, letter.Options{}))
	b.ReportMetric(float64((must(cputime.Used())-used).Microseconds())/float64(tally.Sent), "own-cpu-µs/mail")
	b.ReportMetric(float64(tally.Sent)/b.Elapsed().Seconds(), "mails/s")
}

// A family's address forwards to two mailboxes, of which one is dead. The other has the code, so it must go on working.
func TestForwardedMailKeepsItsCode(t *testing.T) {
	p := newPoll(t, "a,Ann,family@example.org\n")
	postfix := smtptest.StartPostfix(t, "virtual_alias_maps = inline:{ { family@example.org = ann@example.org, dead@example.org } }")
	server := must(mailer.New(mailer.Config{URLs: []string{postfix.URL}, Roots: postfix.Roots, From: "vote@example.org", Rate: 1e4}))
	wantTally(t, must(p.first.Send(t.Context(), server, everyone, letter.Options{})), 1, 0)
	postfix.Await(t, "vote", 2)
	mailed := must(p.ParseCode(smtptest.Codes(postfix.Await(t, "members", 1)[0])[0]))
	got := must(p.first.ReadBounces(t.Context(), []string{postfix.Maildir("vote")}))
	if got.Bounced != 1 || got.Replaced != 0 {
		t.Errorf("got %+v", got)
	}
	p.second.send(everyone)
	p.Open()
	check(p.claim(mailed, p.second.code("a")))
}

// Both mails bounce, and one of the two letters has nowhere to go. That member must stay in sight.
func TestALetterWithNoAddressStaysInSight(t *testing.T) {
	p := newPoll(t, "a,Ann,ann@example.org\nb,Bo,bo@example.org\n")
	o := p.first
	o.correct("id,address\na,1 High St\n")
	o.send(everyone)
	for _, mail := range o.smtp.Messages() {
		o.readBounces(reportOn(mail, "failed", false))
	}
	o.printed(everyone)
	if status := must(o.Status(t.Context())); status.Stranded != 1 || status.Members[registrar.Printed] != 2 {
		t.Errorf("got %+v", status)
	}
	for _, s := range o.listed(anyState) {
		if strings.Contains(s.Reason, "no postal address") != (s.ID == "b") {
			t.Errorf("member %s has the reason %q", s.ID, s.Reason)
		}
	}
}

// Some servers answer in their own words, and return nothing of the mail. Only a person can tell whose it was.
func TestABounceWithNoIDIsListed(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	got := o.readBounces(
		"From: MAILER-DAEMON@example.org (Mail Delivery System)\n\nm0@example.org: no such user\n",
		"From: <Postmaster@example.org>\n\nYour mail was not delivered.\n",
		"From: ann@example.org\n\nWhen does the poll close?\n")
	if got.Mails != 3 || len(got.Unclear) != 2 {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyAMembersOwnCodeCountsAsQuoted(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	o.send(everyone)
	mail := o.smtp.Messages()[0]
	for want, reply := range []string{"host mail-east-2 is busy, id 3f2b9c1e-7a44-4d0b-9e21-5c6d7e8f9a0b", "suspect link c=" + strings.ToLower(mail.Code())} {
		got := o.readBounces(strings.Replace(reportOn(mail, "delayed", false), "Status: 5.2.2", "Diagnostic-Code: smtp; 451 "+reply, 1))
		if got.Replaced != 0 || got.Quoted != want {
			t.Errorf("%q gives %+v", reply, got)
		}
	}
}

func TestADelayedCodeWorksUntilItsReplacementIsMailed(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	o.send(everyone)
	for range 2 {
		o.readBounces(reportOn(o.smtp.Messages()[0], "delayed", true))
	}
	if must(o.History(t.Context(), "m0")).Version != 0 {
		t.Error("the code stopped working before another was sent")
	}
	wantTally(t, o.send(everyone), 1, 0)
	again := o.readBounces(reportOn(o.smtp.Messages()[1], "delayed", true))
	wantTally(t, o.send(everyone), 0, 0)
	if o.code("m0").Version != 1 || must(o.History(t.Context(), "m0")).Version != 1 || len(again.Unclear) != 1 {
		t.Errorf("the code was not replaced just once: %+v", again)
	}
}

// Member 0's mail was delayed. Member 1's first mail bounced, and the report is read after the second has arrived.
func TestAWorkingAddressIsNotGivenUp(t *testing.T) {
	o := newPoll(t, numbered(0, 2)).first
	for _, id := range []string{"m0", "m1", "m1"} {
		o.send(only(id))
	}
	mails := o.smtp.Messages()
	o.readBounces(reportOn(mails[0], "delayed", false), reportOn(mails[1], "failed", false))
	wantTally(t, must(o.Remind(t.Context(), o.server(), 1, letter.Options{})), 2, 0)
	if got := append(o.askAgain("m0", 0), o.askAgain("m1", 0)...); len(got) != 2 {
		t.Errorf("the form mailed %v", got)
	}
}

func TestAnUnknownActionIsNoSuccess(t *testing.T) {
	o := newPoll(t, numbered(0, 2)).first
	o.send(everyone)
	mails := o.smtp.Messages()
	if got := o.readBounces(reportOn(mails[0], "expired", false), reportOn(mails[1], "failed(no such mailbox)", false)); got.Bounced != 1 || len(got.Unclear) != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestALinkedBounceIsRead(t *testing.T) {
	o, folder := newPoll(t, numbered(0, 1)).first, t.TempDir()
	o.send(everyone)
	check(os.Symlink(write(filepath.Join(t.TempDir(), "mail"), reportOn(o.smtp.Messages()[0], "failed", false)), filepath.Join(folder, "1.eml")))
	if got := must(o.ReadBounces(t.Context(), []string{folder})); got.Bounced != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestABounceSparesTheCodeOfAKilledMailing(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	check(o.NoteMailBegun("m0"))
	o.send(everyone)
	mails := o.smtp.Messages()
	if got := o.readBounces(reportOn(mails[len(mails)-1], "failed", false)); got.Bounced != 1 || got.Replaced != 0 {
		t.Errorf("got %+v", got)
	}
}
