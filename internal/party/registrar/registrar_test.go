package registrar_test

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/emersion/go-smtp"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/protocol/election"
)

var everyone = sending.Selection{}

func wantTally(t *testing.T, got sending.Tally, sent, failed int) {
	t.Helper()
	if got.Sent != sent || got.Failed != failed {
		t.Errorf("got %+v, want %d sent and %d failed", got, sent, failed)
	}
}

func TestUndeliveredCodesAreListedAndResent(t *testing.T) {
	p := newPoll(t, "a,Ann,home@example.org\nb,,home@example.org\nfull,F,full@example.org\ngone,G,gone@example.org\n"+
		"post,P,\nspam,S,spam@example.org\ntypo,T,tpyo@example.org\n")
	o := p.first
	o.smtp = smtptest.Start(t, smtptest.Options{Screen: func(m smtptest.Message) error {
		if m.To == "spam@example.org" {
			return &smtp.SMTPError{Code: 554, Message: "blocked link c=" + m.Code()}
		}
		return nil
	}})
	o.smtp.Reject("full@example.org", "gone@example.org", "tpyo@example.org")
	wantTally(t, o.send(everyone), 2, 3)
	o.reopen()
	const noBox = " failed 550 5.1.1 no such mailbox"
	if got := o.undelivered(); !slices.Equal(got, []string{"full" + noBox, "gone" + noBox, "post waiting", "spam waiting 554 5.0.0 blocked link c=…", "typo" + noBox}) {
		t.Errorf("undelivered: %q", got)
	}
	wantTally(t, o.send(everyone), 0, 0)

	o.smtp.Reject("gone@example.org", "tpyo@example.org")
	o.correct(plain + "typo,T,typo@example.org\n")
	wantTally(t, o.send(sending.Selection{Failed: true}), 2, 1)
	dir := t.TempDir()
	files, n, err := o.Letters(t.Context(), dir, everyone, letter.Options{})
	if err != nil || n != 3 || o.undelivered() != nil {
		t.Fatalf("%d letters, and %q undelivered: %v", n, o.undelivered(), err)
	}
	if again, _, err := o.Letters(t.Context(), dir, everyone, letter.Options{}); again != nil || err != nil {
		t.Errorf("a second run wrote %v: %v", again, err)
	}
	if again, n, err := o.Letters(t.Context(), dir, sending.Selection{Again: true}, letter.Options{}); n != 3 || again[0] == files[0] {
		t.Errorf("a reprint wrote %d letters to %v: %v", n, again, err)
	}

	// Each member now claims with what reached them. The second registrar uses a mail merge.
	codes := map[string]election.Code{"a": o.code("a"), "b": o.code("b"), "full": o.code("full"), "typo": o.code("typo")}
	for i, id := range []string{"gone", "post", "spam"} {
		codes[id] = must(p.ParseCode(smtptest.Codes(read(files[0]))[i]))
	}
	merge, n, err := p.second.Export(t.Context(), dir, everyone, letter.Options{})
	if err != nil || n != len(codes) {
		t.Fatalf("exported %d: %v", n, err)
	}
	for _, row := range strings.Split(strings.TrimSpace(read(merge[0])), "\n")[1:] {
		cells := strings.Split(row, ",")
		if err := p.claim(codes[cells[0]], must(p.ParseCode(cells[4]))); err != nil {
			t.Errorf("member %s: %v", cells[0], err)
		}
	}
	for _, path := range must(filepath.Glob(filepath.Join(o.dir, "*"))) {
		for id, code := range codes {
			if strings.Contains(read(path), p.FormatCode(code)[10:]) {
				t.Errorf("%s holds the code of %s", path, id)
			}
		}
		if mode := must(os.Stat(path)).Mode(); mode&0o077 != 0 && runtime.GOOS != "windows" {
			t.Errorf("%s has the mode %v", path, mode)
		}
	}
}

func TestAMailingResumesAfterACrash(t *testing.T) {
	p := newPoll(t, numbered(0, 40))
	o := p.first
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	o.Progress = func(tally sending.Tally) {
		if tally.Sent == 10 {
			interrupt()
		}
	}
	tally, err := o.Send(ctx, o.server(), everyone, letter.Options{})
	if err == nil || tally.Sent == 40 || tally.Sent != len(o.smtp.Messages()) {
		t.Fatalf("got %+v and %d mails: %v", tally, len(o.smtp.Messages()), err)
	}

	// The power fails, and the view of the board is torn. Package store tests what becomes of the database.
	path := filepath.Join(o.dir, "board")
	write(path, read(path)[:len(read(path))-4]+"\x00\x00")
	o.reopen()
	wantTally(t, o.send(everyone), 40-tally.Sent, 0)
	o.reopen()
	wantTally(t, o.send(everyone), 0, 0)
	got := map[string]bool{}
	for _, m := range o.smtp.Messages() {
		got[m.To+m.Code()] = true
	}
	if len(got) != 40 {
		t.Errorf("40 members got %d different codes", len(got))
	}
}

func TestRollChangesAreOnTheRecordOrRefused(t *testing.T) {
	p, ctx := newPoll(t, numbered(0, 4)), t.Context()
	p.add(numbered(4, 6))
	p.add("")
	p.first.send(everyone)
	p.second.send(everyone)
	for i, want := range []int{1, 0, 0} {
		if got := must([]*office{p.first, p.second}[i%2].Strike(ctx, []string{"M0", "m0"})); got != want {
			t.Errorf("strike %d changed %d members", i, got)
		}
	}
	_, err := p.first.Strike(ctx, []string{"m1", "nobody"})
	wantError(t, err, `no member has the id "nobody"`)
	p.Open()

	wantError(t, p.claimAs("m0"), "struck")
	check(p.claimAs("m5"))
	_, err = p.first.Reissue(ctx, []string{"m5"})
	wantError(t, err, "already claimed")

	lost := p.first.code("m1")
	for range 2 {
		shared := must(registrar.Open(p.first.dir, p.first.keys, p.first.id))
		if got := must(shared.Reissue(ctx, []string{"m1"})); got != 1 {
			t.Errorf("replaced %d codes", got)
		}
		check(shared.Close())
	}
	wantTally(t, p.first.send(everyone), 1, 0)
	wantError(t, p.claim(lost, p.second.code("m1")), "version")
	check(p.claimAs("m1"))

	for kind, want := range map[election.Kind]int{election.KindRoll: 4, election.KindStrike: 1, election.KindReissue: 2} {
		if got := len(must(p.first.id.Board.Entries(ctx, 0, want, kind))); got != want {
			t.Errorf("the log has %d %s entries, want %d", got, kind, want)
		}
	}
}

func TestRemindersGoOncePerRoundToThoseWhoHaveNotClaimed(t *testing.T) {
	p := newPoll(t, numbered(0, 4)+"post,P,\n")
	o := p.first
	o.smtp.Reject("m3@example.org")
	o.send(everyone)
	p.second.send(everyone)
	p.Open()
	remind := func(round int, want ...string) {
		t.Helper()
		o.reopen()
		before := len(o.smtp.Messages())
		must(o.Remind(t.Context(), o.server(), round, letter.Options{}))
		var got []string
		for _, m := range o.smtp.Messages()[before:] {
			got = append(got, strings.TrimSuffix(m.To, "@example.org")+m.Code())
		}
		slices.Sort(got)
		if !slices.Equal(got, want) {
			t.Errorf("round %d reminded %q, want %q", round, got, want)
		}
	}
	check(p.claimAs("m0"))
	remind(1, "m1", "m2")
	remind(1)
	check(p.claimAs("m2"))
	remind(2, "m1")

	p.Close()
	_, err := o.Remind(t.Context(), o.server(), 3, letter.Options{})
	wantError(t, err, "closed")
}

// A new import draws new slots, under which each member would get another's code.
func TestALostFolderCannotSendWrongCodes(t *testing.T) {
	p := newPoll(t, numbered(0, 20))
	p.first.send(everyone)

	fresh := newOffice(t, p.first.id)
	must(fresh.Import(list(numbered(0, 20)), importing.ImportOptions{}))
	wantError(t, fresh.Publish(t.Context()), "wrong members")
	_, err := fresh.Send(t.Context(), fresh.server(), everyone, letter.Options{})
	wantError(t, err, "wrong members")

	rebuilt := newOffice(t, p.first.id)
	must(rebuilt.Import(list(numbered(0, 20)), importing.ImportOptions{Slots: p.second.WriteSlots}))
	rebuilt.vouch()
	wantTally(t, rebuilt.send(everyone), 20, 0)
	if rebuilt.code("m7") != p.first.code("m7") {
		t.Error("a rebuilt folder gives a member another code")
	}
}
