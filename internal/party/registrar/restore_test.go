package registrar_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/util/journal/journaltest"
)

// backUp copies the book's folder, and returns a function that loses the journal, and goes on from that copy on the operator's false word.
func (o *office) backUp() (restore func()) {
	backup := o.t.TempDir()
	check(o.Close())
	check(os.CopyFS(backup, os.DirFS(o.dir)))
	o.use(must(registrar.Open(o.dir, o.keys, o.id)))
	return func() {
		o.dir = backup
		check(registrar.ReplaceJournal(o.t.Context(), o.dir, o.keys, o.id, journaltest.Place(o.t)))
		o.reopen()
		o.vouch()
	}
}

// vouch says that a restored book has every correction, whether or not it has.
func (o *office) vouch() { check(o.Vouch()) }

func TestAfterARestoreTheDeskReallyReplacesACode(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	o := p.first
	o.send(everyone)
	p.second.send(everyone)
	p.Open()
	restore := o.backUp()
	must(o.Reissue(t.Context(), []string{"m0"}))
	o.send(everyone)
	stolen := o.code("m0")

	restore()
	page := o.signIn(o.openDesk(), "Ann").act("m0", "reissue", "sure", "on")
	if strings.Contains(page, "The old code no longer works") && p.claim(stolen, p.second.code("m0")) == nil {
		t.Error("the desk says that the old code no longer works, and it got a credential")
	}
}

func TestAfterARestoreAReplacementDoesNotGoToTheAddressThatWasCorrected(t *testing.T) {
	o := newPoll(t, "m0,Member 0,stranger@example.org\n").first
	o.send(everyone)
	restore := o.backUp()
	o.correct(plain + "m0,Member 0,m0@example.org\n")
	o.send(everyone)

	restore()
	_, _ = o.Send(t.Context(), o.server(), everyone, letter.Options{}) // It may refuse.
	for _, m := range o.smtp.Messages() {
		if m.To == "stranger@example.org" && must(o.id.Election.ParseCode(m.Code())).Version > 0 {
			t.Error("the stranger was mailed the replacement")
		}
	}
}

// The refusal to send says to import with a slot file, and the only one to hand is that of the new draw.
func TestASlotFileFromAFolderThatDidNotPublishSendsNobodyAnothersCode(t *testing.T) {
	p := newPoll(t, numbered(0, 20))
	p.first.send(everyone)
	fresh, rebuilt := newOffice(t, p.first.id), newOffice(t, p.first.id)
	must(fresh.Import(list(numbered(0, 20)), importing.ImportOptions{}))
	_, err := fresh.Send(t.Context(), fresh.server(), everyone, letter.Options{})
	wantError(t, err, "wrong members")

	_, _ = rebuilt.Import(list(numbered(0, 20)), importing.ImportOptions{Slots: fresh.WriteSlots}) // Either step may refuse.
	_, _ = rebuilt.Send(t.Context(), rebuilt.server(), everyone, letter.Options{})
	wrong := 0
	for _, m := range rebuilt.smtp.Messages() {
		if id, _, _ := strings.Cut(m.To, "@"); rebuilt.code(id) != p.first.code(id) {
			wrong++
		}
	}
	if wrong > 0 {
		t.Errorf("%d of 20 members were mailed another member's code", wrong)
	}
}

func TestOnlyTheSlotFileOfABookThatPublishedRestoresARoll(t *testing.T) {
	p := newPoll(t, numbered(0, 20))
	fresh, rebuilt := newOffice(t, p.first.id), newOffice(t, p.first.id)
	must(fresh.Import(list(numbered(0, 20)), importing.ImportOptions{}))
	// This folder has never read the board.
	must(rebuilt.Import(list(numbered(0, 20)), importing.ImportOptions{Slots: fresh.WriteSlots}))
	_, err := rebuilt.Send(t.Context(), rebuilt.server(), everyone, letter.Options{})
	wantError(t, err, "wrong members")

	_, order, _ := strings.Cut(string(p.first.slotFile()), "\n")
	early, old := fmt.Appendf(nil, "hustings-slots 3 %s 0\n%s", p.ID, order), fmt.Appendf(nil, "hustings-slots 2 %s\n%s", p.ID, order)
	for _, options := range []importing.ImportOptions{{Slots: importing.SlotsIn(early), TrustSlots: true}, {Slots: importing.SlotsIn(old), TrustSlots: true}} {
		o := newOffice(t, p.first.id)
		must(o.Import(list(numbered(0, 20)), options))
		o.vouch()
		wantTally(t, o.send(everyone), 20, 0)
	}
}

func TestACopyFromBetweenAReplacementAndItsMailReplacesItAgain(t *testing.T) {
	p := newPoll(t, numbered(0, 1))
	o := p.first
	p.second.send(everyone)
	p.Open()
	must(o.Reissue(t.Context(), []string{"m0"}))
	restore := o.backUp()
	o.send(everyone)
	restore()
	must(o.Reissue(t.Context(), []string{"m0"}))
	wantError(t, p.claimAs("m0"), "version")
}

func TestAfterARestoreAMemberWhoseCodeWasReplacedMustBeNamed(t *testing.T) {
	o, ctx := newPoll(t, numbered(0, 2)).first, t.Context()
	restore := o.backUp()
	must(o.Reissue(ctx, []string{"m0"}))
	restore()
	// A further replacement says nothing of the address.
	must(o.Reissue(ctx, []string{"m0"}))
	warned := ""
	o.Warn = func(err error) { warned += err.Error() }
	if tally := o.send(sending.Selection{Again: true}); tally.Sent != 1 || tally.Held != 1 || must(o.Status(ctx)).InDoubt != 1 {
		t.Errorf("got %+v", tally)
	}
	if _, n, err := o.Export(ctx, t.TempDir(), everyone, letter.Options{}); n != 0 || err != nil {
		t.Errorf("%d codes were exported: %v", n, err)
	}
	wantText(t, warned+must(o.History(ctx, "m0")).Do, `member "m0"`, "Confirm them with the member")
	wantTally(t, o.send(sending.Selection{Members: []string{"m0"}}), 1, 0)
	must(o.Reissue(ctx, []string{"m0"}))
	wantTally(t, o.send(everyone), 1, 0)
}

func TestAnOldCopyBringsBackNoClerk(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	credential := must(o.clerks().AddClerk("Bo"))
	restore := o.backUp()
	check(o.clerks().RemoveClerk("Bo"))
	restore()
	if name := must(o.clerks().Clerk(credential)); name != "" {
		t.Errorf("%s can sign in", name)
	}
}

func TestARegistrarDoesNotPublishAnotherDrawThanTheFirst(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	// The first takes back a list of as many members, then of fewer, and then of more.
	for _, sizes := range [][2]int{{20, 20}, {30, 35}, {50, 45}} {
		before, wrong, right := p.first.Len(), list(numbered(0, sizes[0]-1)+"ghost,Ghost,\n"), list(numbered(0, sizes[1]))
		must(p.first.Import(wrong, importing.ImportOptions{}))
		must(p.second.Import(wrong, importing.ImportOptions{Slots: p.first.WriteSlots}))
		must(p.first.Import(right, confirmed(nil)))
		early := p.first.slotFile()
		check(p.first.Publish(t.Context()))
		p.second.reopen()
		err := p.second.Publish(t.Context())
		if published := must(p.second.Published(t.Context()))[1]; published != before {
			t.Fatalf("%v: the second registrar has published %d slots of a draw that the first gave up", sizes, published)
		}
		wantError(t, err, "a new slot file")
		must(p.second.Import(right, confirmed(early)))
		check(p.second.Publish(t.Context()))
	}
	p.first.send(everyone)
	p.second.send(everyone)
	p.Open()
	check(errors.Join(p.claimAs("m7"), p.claimAs("m25"), p.claimAs("m44")))
}

func TestARegistrarPublishesOnlyAfterTheFirst(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	must(p.first.Import(list(numbered(0, 5)), importing.ImportOptions{}))
	must(p.second.Import(list(numbered(0, 5)), importing.ImportOptions{Slots: p.first.WriteSlots}))
	waited := false
	p.second.Warn = func(error) {
		waited = true
		if must(p.second.Published(t.Context()))[1] != 2 {
			t.Error("the second registrar published while the first could still draw again")
		}
		check(p.first.Publish(t.Context()))
	}
	check(p.second.Publish(t.Context()))
	if !waited {
		t.Error("the second registrar did not wait")
	}
}

func TestASlotFileOfAnEarlierReleaseIsNotTakenForThePublishedOne(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	o := newOffice(t, p.first.id)
	must(o.Import(list(numbered(0, 2)), importing.ImportOptions{Slots: importing.SlotsIn(fmt.Appendf(nil, "hustings-slots 2 %s\nm0\nm1\n", p.ID))}))
	_, err := o.Send(t.Context(), o.server(), everyone, letter.Options{})
	wantError(t, err, "wrong members")
}

func TestAReplacementThatFailedBeforeTheCopyDoesNotExcuseALaterOne(t *testing.T) {
	// Each leaves what a replacement does that the board never got.
	for release, begin := range map[string]func(*registrar.Book, string) error{
		"release 6": (*registrar.Book).NoteReissueBegunWithoutAJournal, "this release": (*registrar.Book).NoteReissueBegun,
	} {
		t.Run(release, func(t *testing.T) {
			o := newPoll(t, "m0,Member 0,stranger@example.org\n").first
			o.send(everyone)
			check(begin(o.Book, "m0"))
			restore := o.backUp()
			o.correct(plain + "m0,Member 0,m0@example.org\n")
			wantTally(t, o.send(everyone), 1, 0)
			restore()
			if tally := o.send(everyone); tally.Sent != 0 || tally.Held != 1 {
				t.Errorf("the stranger was mailed the replacement: %+v", tally)
			}
		})
	}
}

func TestAnOldCopyDoesNotSayWhoUsedALaterCode(t *testing.T) {
	p := openPoll(t, numbered(0, 2))
	restore := p.first.backUp()
	p.first.correct(plain + "m0,Zoe Hart,zoe@example.org\n")
	p.first.send(everyone)
	check(p.claimAs("m0"))
	restore()
	d := must(p.first.Import(list(numbered(1, 2)), confirmed(nil)))
	wantText(t, strings.Join(slices.Collect(d.Lines()), "\n"), "the voter may be someone other than (Member 0")
}
