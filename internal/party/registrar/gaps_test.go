package registrar_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
)

// In these tests the journal is lost, or an earlier release had none, and the registrar goes on from a copy or a list.

func TestAMemberWhomRelease6DoubtedIsSentNothingUntilTheyAreCorrected(t *testing.T) {
	o := newPoll(t, numbered(0, 2)).first
	must(o.Import(listOf("id,name,email,address\nm0,Member 0,m0@example.org,1 New Road\nm1,Member 1,m1@example.org,2 New Road\n"), confirmed(nil)))
	for i, id := range []string{"m0", "m1"} {
		check(o.NoteUnconfirmed(members.Member{ID: id, Name: fmt.Sprint("Member ", i), Email: id + "@example.org", Address: fmt.Sprint(i+1, " Quay Street")}))
	}
	_, err := o.Send(t.Context(), o.server(), only("m1"), letter.Options{})
	wantError(t, err, "hustings roll correct")
	moved, stayed := o.correct("id,address\nm0,1 New Road\n"), o.correct("id,address\nm1,2 Quay Street\n")
	if moved.Replace != 1 || stayed.Replace != 0 {
		t.Errorf("got %+v and %+v", moved, stayed)
	}
	wantTally(t, o.send(everyone), 2, 0)
}

func TestABookFromAListMailsNobodyAndMarksNothingUnasked(t *testing.T) {
	p := newPaperPoll(t)
	codes := p.slips("m0")
	check(p.first.recordEnvelope(codes...))
	o := p.first.rebuilt(p.rows)
	_, err := o.Send(t.Context(), o.server(), everyone, letter.Options{})
	wantError(t, err, "--vouch")
	wantText(t, must(o.History(t.Context(), "m0")).Do, "this folder was restored")
	o.vouch()
	wantTally(t, o.send(everyone), 4, 0)
	p.Close()
	_, err = o.MarkEnvelopes(t.Context(), nil)
	wantError(t, err, "--counted")
	wantError(t, o.Attest(t.Context(), p.votesFor()), "--counted")
	check(o.recordEnvelope(codes...))
	check(o.NoteHandCount())
	p.first = o
	p.wantActions(nil, paper.Open)
}

func TestKeepingPapersRevivesNoneThatALostFolderCancelled(t *testing.T) {
	p := newPostalPoll(t)
	o, stolen := p.first, p.slips("m0")
	restore := o.backUp()
	must(o.CancelPaper(t.Context(), []string{"m0"}))
	restore()
	keeping := confirmed(nil).Confirmer
	keeping.Papers = importing.KeepPapers
	must(o.CorrectAll(t.Context(), must(members.Read(strings.NewReader("id,address\nm0,1 Quay Street EH6\n"), members.Options{Corrections: true})), keeping))
	check(o.Settle(t.Context()))
	p.Open().Close()
	_, err := o.CheckEnvelopes(t.Context(), p.bureauFile(stolen))
	wantError(t, err, "--cancel ID")
}

func TestAnOldCopyReplacesACodeAtAnAddressThatItNeverHad(t *testing.T) {
	o := newPoll(t, "m0,Member 0,\n").first
	restore := o.backUp()
	o.correct("id,email\nm0,stranger@example.org\n")
	o.send(everyone)
	restore()
	if got := o.correct("id,email\nm0,m0@example.org\n"); got.Replace != 1 {
		t.Errorf("the stranger keeps the code: %+v", got)
	}
}

func TestOnlyTheDetailInDoubtConfirmsAMember(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first.rebuilt("m0,Member 0,stranger@example.org\n")
	o.vouch()
	o.correct("id,address\nm0,1 Quay Street\n")
	wantTally(t, o.send(everyone), 0, 0)
	o.correct("id,email,address\nm0,m0@example.org,1 Quay Street\n")
	wantTally(t, o.send(everyone), 1, 0)
}

func TestARebuiltBookDoubtsEveryChangeOfAnAddress(t *testing.T) {
	const rows = "id,name,email,address\nm0,Member 0,sam.ames@example.org,\nm1,Member 1,,Flat 2 14 Quay Street\nm2,Member 2,m2@example.org,3 Quay Street\nm3,Member 3,,4 Quay Street\n"
	p := newPoll(t, numbered(0, 4))
	must(p.first.Import(listOf(rows), confirmed(nil)))
	o := p.first.rebuiltFrom(listOf(strings.NewReplacer("m.a", "m_a", "2 14", "14 2", "3 Quay", "3 New").Replace(rows)))
	if got := must(o.Status(t.Context())).InDoubt; got != 3 {
		t.Errorf("%d members are in doubt", got)
	}
}

// Member 1's correction is only in the slots' marks, and for member 2 the list is the later.
func TestARebuiltBookUndoesNoCorrection(t *testing.T) {
	p := newPoll(t, numbered(0, 3))
	p.first.correct("id,email\nm1,one@example.org\n")
	p.first.send(everyone)
	o := p.first.rebuilt(strings.Replace(p.rows, "m2@", "two@", 1))
	o.vouch()
	wantTally(t, o.send(everyone), 1, 0)
	o.correct("id,email\nm1,one@example.org\nm2,two@example.org\n")
	o.send(everyone)
	if got := recipients(o.smtp.Messages()); !slices.Equal(got, []string{"m0", "one", "two"}) || o.code("m1") != p.first.code("m1") || o.code("m2").Version != 1 {
		t.Errorf("mail went to %v, with %v and %v", got, o.code("m1"), o.code("m2"))
	}
}

func TestASecondRestoreRemembersWhereTheCodeWent(t *testing.T) {
	p := newPoll(t, "m0,Member 0,stranger@example.org\n")
	o := p.first.rebuilt(numbered(0, 1)).rebuilt(numbered(0, 1))
	if got := must(o.Status(t.Context())).InDoubt; got != 1 {
		t.Error("the second restore has forgotten the doubt")
	}
	if got := o.correct("id,email\nm0,m0@example.org\n"); got.Replace != 1 {
		t.Errorf("the stranger keeps the code: %+v", got)
	}
}

func TestAReplacementThatFailedBeforeTheCopyRevivesNoPaper(t *testing.T) {
	p := newPostalPoll(t)
	o, stolen := p.first, p.slips("m0")
	check(o.NoteReissueBegun("m0"))
	restore := o.backUp()
	must(o.CancelPaper(t.Context(), []string{"m0"}))
	restore()
	p.Open().Close()
	_, err := o.CheckEnvelopes(t.Context(), p.bureauFile(stolen))
	wantError(t, err, "--cancel ID")
}

func TestADoubtAboutAPaperOutlastsTheFirstMail(t *testing.T) {
	o := newPostalPoll(t).first
	restore := o.backUp()
	must(o.CancelPaper(t.Context(), []string{"m0"}))
	restore()
	o.send(only("m0"))
	next, _ := o.letterFor("m0")
	wantText(t, next, "may not count")
}

func TestAnUpgradedCopyCancelsNoPaperOnAGuess(t *testing.T) {
	p := newPostalPoll(t)
	o := p.first
	restore := o.backUp()
	_, code := o.letterFor("m0")
	restore()
	check(o.NoteUpgrade())
	o.correct("id,email\nm0,zero@example.org\n")
	check(o.DecidePaper(t.Context(), []string{"m0"}, false))
	if !p.counts(code) {
		t.Error("the paper is cancelled")
	}
}

func TestAnOldBounceVoidsNoLetterAfterARestore(t *testing.T) {
	o := newPoll(t, numbered(0, 1)).first
	o.send(everyone)
	mails, restore := o.smtp.Messages(), o.backUp()
	o.exported(only("m0"))
	restore()
	if got := o.readBounces(reportOn(mails[len(mails)-1], "failed", false)); got.Replaced != 0 || got.Bounced != 1 {
		t.Errorf("got %+v", got)
	}
}

// rebuilt returns the office that 'restore' makes from this one's saved slots and a list, with a new journal.
func (o *office) rebuilt(rows string) *office { return o.rebuiltFrom(list(rows)) }

func (o *office) rebuiltFrom(l *members.List) *office {
	next, options := newOffice(o.t, o.id), confirmed(nil)
	options.Slots, options.OwnSlots = o.WritePublishedSlots, true
	must(next.Import(l, options))
	return next
}

func TestARestoreAfterTheClosePassesAStrikeThatWasNeverAmended(t *testing.T) {
	p := openPoll(t, numbered(0, 2))
	must(p.first.Strike(t.Context(), []string{"m0"}))
	p.Close()
	if o := p.first.rebuilt(numbered(1, 2)); o.Len() != 2 {
		t.Errorf("the book has %d slots", o.Len())
	}
}
