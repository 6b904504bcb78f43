package registrar_test

import (
	"bytes"
	"strings"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/members"
)

func TestOneRepeatedCorrectionHidesNoOther(t *testing.T) {
	o := newPostalPoll(t).first
	restore := o.backUp()
	o.correct("id,email,address\nm1,one@example.org,9 New Road\n")
	var saved strings.Builder
	check(o.WriteCorrections(&saved))
	restore()
	o.correct("id,email\nm1,one@example.org\n")
	wantError(t, o.CheckCorrections([]byte(saved.String())), "9 New Road")
	// The member has since moved back.
	o.correct("id,address\nm1,9 New Road\n")
	o.correct("id,address\nm1,2 Quay Street\n")
	check(o.CheckCorrections([]byte(saved.String())))
}

func TestARebuiltBookDoubtsANewPostalAddress(t *testing.T) {
	const rows = "id,name,email,address\nm0,Member 0,m0@example.org,1 Quay Street\nm1,Member 1,m1@example.org,2 Quay Street\n"
	p := newPoll(t, numbered(0, 2))
	must(p.first.Import(listOf(rows), confirmed(nil)))
	o, options := newOffice(t, p.first.id), confirmed(nil)
	options.Slots = p.first.WritePublishedSlots
	options.OwnSlots = true
	if d := must(o.Import(listOf(strings.ReplaceAll(rows, "Quay Street", "New Road")), options)); d.Doubt != 2 {
		t.Fatalf("got %+v", d.Counts)
	}
	moved, stayed := o.correct("id,address\nm0,1 New Road\n"), o.correct("id,address\nm1,2 Quay Street\n")
	if moved.Replace != 1 || stayed.Replace != 0 {
		t.Errorf("got %+v and %+v", moved, stayed)
	}
}

func TestARebuiltBookMakesAPendingReplacement(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	p.first.send(everyone)
	p.first.correct("id,email\nm0,zero@example.org\n")
	fix := must(members.Read(strings.NewReader("id,email\nm1,one@example.org\n"), members.Options{Corrections: true}))
	must(p.first.CorrectAll(t.Context(), fix, confirmed(nil).Confirmer))
	var saved strings.Builder
	check(p.first.WriteCorrections(&saved))

	o, options := newOffice(t, p.first.id), confirmed(p.first.slotFile())
	options.OwnSlots = true
	options.Corrections = []byte(saved.String())
	must(o.Import(list(p.rows), options))
	o.vouch()
	o.send(only("m0", "m1"))
	if o.code("m0").Version != 1 || o.code("m1").Version != 1 {
		t.Errorf("the codes have the versions %d and %d", o.code("m0").Version, o.code("m1").Version)
	}
}

func TestKeepingPapersRevivesNoneThatALostFolderCancelled(t *testing.T) {
	p := newPostalPoll(t)
	o, stolen := p.first, p.slips("m0")
	restore := o.backUp()
	must(o.CancelPaper(t.Context(), []string{"m0"}))
	restore()
	keeping := confirmed(nil).Confirmer
	keeping.Papers = registrar.KeepPapers
	must(o.CorrectAll(t.Context(), must(members.Read(strings.NewReader("id,address\nm0,1 Quay Street EH6\n"), members.Options{Corrections: true})), keeping))
	check(o.Settle(t.Context()))
	p.Open().Close()
	_, err := o.CheckEnvelopes(t.Context(), p.bureauFile(stolen))
	wantError(t, err, "paper decide")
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
	p := newPoll(t, numbered(0, 1))
	o, options := newOffice(t, p.first.id), confirmed(p.first.slotFile())
	options.OwnSlots = true
	must(o.Import(list("m0,Member 0,stranger@example.org\n"), options))
	o.vouch()
	o.correct("id,address\nm0,1 Quay Street\n")
	wantTally(t, o.send(everyone), 0, 0)
	o.correct("id,email\nm0,m0@example.org\n")
	wantTally(t, o.send(everyone), 1, 0)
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

func TestARebuiltBookDoubtsANearAddress(t *testing.T) {
	const rows = "id,name,email,address\nm0,Member 0,sam.ames@example.org,\nm1,Member 1,,Flat 2 14 Quay Street\n"
	p := newPoll(t, numbered(0, 2))
	must(p.first.Import(listOf(rows), confirmed(nil)))
	o, options := newOffice(t, p.first.id), confirmed(nil)
	options.Slots = p.first.WritePublishedSlots
	options.OwnSlots = true
	if d := must(o.Import(listOf(strings.NewReplacer("m.a", "m_a", "2 14", "14 2").Replace(rows)), options)); d.Doubt != 2 {
		t.Errorf("got %+v", d.Counts)
	}
}

// rebuilt returns the office that 'restore' makes from this one's backup and a list.
func (o *office) rebuilt(rows string) *office {
	var saved bytes.Buffer
	check(o.WriteCorrections(&saved))
	next, options := newOffice(o.t, o.id), confirmed(nil)
	options.Slots = o.WritePublishedSlots
	options.OwnSlots = true
	options.Corrections = saved.Bytes()
	must(next.Import(list(rows), options))
	return next
}

func TestASecondRestoreRemembersWhereTheCodeWent(t *testing.T) {
	p := newPoll(t, "m0,Member 0,stranger@example.org\n")
	o := p.first.rebuilt(numbered(0, 1)).rebuilt(p.rows)
	if got := o.correct("id,email\nm0,m0@example.org\n"); got.Replace != 1 {
		t.Errorf("the stranger keeps the code: %+v", got)
	}
}

func TestARestoreKeepsALeaversCorrection(t *testing.T) {
	p := newPoll(t, numbered(0, 2))
	p.first.correct("id,email\nm0,zero@example.org\n")
	must(p.first.Strike(t.Context(), []string{"m0"}))
	o := p.first.rebuilt(numbered(1, 2))
	must(o.Import(list(p.rows), confirmed(nil)))
	if got := must(o.Members([]string{"m0"}))[0].Email; got != "zero@example.org" {
		t.Errorf("the member is back at %s", got)
	}
}

// The copy has not yet had the list with the address that was corrected.
func TestAnOldCopyDropsNoSavedCorrection(t *testing.T) {
	o := newPoll(t, "m0,Member 0,\n").first
	restore, wrong := o.backUp(), "m0,Member 0,stranger@example.org\n"
	must(o.Import(list(wrong), confirmed(nil)))
	o.correct("id,email\nm0,m0@example.org\n")
	var saved, again bytes.Buffer
	check(o.WriteCorrections(&saved))
	restore()
	check(o.RewriteCorrections(&again, saved.Bytes()))
	must(o.Import(list(wrong), confirmed(nil)))
	wantError(t, o.CheckCorrections(again.Bytes()), "m0@example.org")
}

func TestARestoreAfterTheClosePassesAStrikeThatWasNeverAmended(t *testing.T) {
	p := openPoll(t, numbered(0, 2))
	must(p.first.Strike(t.Context(), []string{"m0"}))
	p.Close()
	if o := p.first.rebuilt(numbered(1, 2)); o.Len() != 2 {
		t.Errorf("the book has %d slots", o.Len())
	}
}
