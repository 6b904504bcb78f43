package registrar_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/testkit/electiontest"
)

func only(ids ...string) sending.Selection { return sending.Selection{Members: ids} }

// newPostalPoll takes paper, and its first registrar has postal addresses. Nothing has been sent.
func newPostalPoll(t *testing.T) *poll {
	t.Parallel()
	p := editedPoll(t, numbered(0, 3), electiontest.TakePaper)
	p.first.correct("id,address\nm0,1 Quay Street\nm1,2 Quay Street\nm2,3 Quay Street\n")
	return p
}

// letterFor prints a member's letter, and returns it with its return code.
func (o *office) letterFor(id string) (text, returnCode string) {
	files, _, err := o.Letters(o.t.Context(), o.t.TempDir(), only(id), letter.Options{})
	check(err)
	text = read(files[0])
	return text, printedReturnCode.FindStringSubmatch(text)[1]
}

func TestAnOldMailboxCannotVoteByPost(t *testing.T) {
	p := newPostalPoll(t)
	o := p.first
	o.send(only("m0"))
	if mail := o.smtp.Messages()[0].Body; mailedReturnCode.MatchString(mail) {
		t.Errorf("the first registrar mailed its return code: %s", mail)
	}
	merged := o.exported(only("m1"))[0]
	posted := o.exported(sending.Selection{Members: []string{"m2"}, Postal: true})[0]
	o.correct("id,email\nm1,one@example.org\nm2,two@example.org\n")
	if p.counts(merged["return_code"]) || !p.counts(posted["return_code"]) || posted["email"] != "" {
		t.Errorf("only the second of these should count: %v, %v", merged, posted)
	}
}

// Release 5.0.0 mailed every member's return code. It corrected member 0, who had no letter, and member 1, who had one.
func TestReturnCodesThatTheFifthReleaseMailed(t *testing.T) {
	p := newPostalPoll(t)
	o := p.first
	o.send(everyone)
	o.letterFor("m1")
	var mailed []string
	for _, id := range []string{"m0", "m1", "m2"} {
		mailed = append(mailed, o.ReturnCode(o.code(id), ""))
	}
	o.correct("id,email\nm0,zero@example.org\nm1,one@example.org\n")
	o.send(everyone)
	check(o.NoteUpgrade())
	o.reopen()
	o.correct("id,email\nm2,two@example.org\n")
	if p.counts(mailed[0]) || p.counts(mailed[2]) {
		t.Error("a return code works from an old mailbox")
	}
	before := len(o.smtp.Messages())
	wantTally(t, o.send(everyone), 3, 0)
	for _, mail := range o.smtp.Messages()[before:] {
		wantText(t, mail.Body, "vote again")
	}
	check(o.DecidePaper(t.Context(), []string{"m1"}, false))
}

func TestACorrectionWhileAFileIsWrittenReplacesItsCode(t *testing.T) {
	o := newPostalPoll(t).first
	must(o.CancelPaper(t.Context(), []string{"m0"}))
	// The warning about that member's notice comes when the file is there, and is not yet noted as written.
	replaced := 0
	o.Warn = func(error) { replaced += o.another().correct("id,address\nm1,9 New Road\n").Replace }
	o.exported(everyone)
	if next := o.exported(everyone); replaced != 1 || len(next) != 1 || next[0]["address"] != "9 New Road" {
		t.Errorf("%d codes were replaced, and the next file has %v", replaced, next)
	}
}

func TestALetterWhileAClerkCorrectsIsReplaced(t *testing.T) {
	o := newPostalPoll(t).first
	other := o.another()
	o.smtp = smtptest.Start(t, smtptest.Options{Screen: func(smtptest.Message) error {
		other.letterFor("m0")
		return nil
	}})
	wantText(t, o.signIn(o.openDesk(), "Ann").act("m0", "correct", "address", "9 New Road"), "The old code no longer works", "is cancelled")
}

func TestAClerkIsAskedBeforeAnEnvelopeIsCancelled(t *testing.T) {
	p := newPostalPoll(t)
	ann := p.first.signIn(p.first.openDesk(), "Ann")
	for id, choice := range map[string]string{"m0": "keep", "m1": "cancel"} {
		_, code := p.first.letterFor(id)
		p.counts(code)
		wantText(t, ann.act(id, "correct", "address", "Leith EH6 "+id), "Nothing was saved, since an envelope has come")
		wantText(t, ann.act(id, "correct", "address", "Leith EH6 "+id, "paper", choice), "The addresses are saved")
		next, _ := p.first.letterFor(id)
		if kept := choice == "keep"; p.counts(code) != kept || strings.Contains(next, "vote again") == kept {
			t.Errorf("the clerk's choice to %s the paper was not followed", choice)
		}
	}
}

func TestAnOldCopyCancelsNoPaperOnAGuess(t *testing.T) {
	p := newPostalPoll(t)
	o := p.first
	restore := o.backUp()
	const fix = "id,address\nm0,9 New Road\n"
	o.correct(fix)
	slips := p.slips("m0")
	restore()
	o.correct(fix)
	next, _ := o.letterFor("m0")
	wantText(t, next, "may not count")
	p.Open().Close()
	_, err := o.CheckEnvelopes(t.Context(), p.bureauFile(slips))
	wantError(t, err, "--cancel ID")
}

func TestAReadmittedMemberIsToldOfTheirPaper(t *testing.T) {
	p := newPostalPoll(t)
	o := p.first
	check(o.recordEnvelope(p.slips("m0")...))
	must(o.Strike(t.Context(), []string{"m0"}))
	d := must(o.Import(list(p.rows), confirmed(nil)))
	wantText(t, strings.Join(slices.Collect(d.Lines()), "\n"), `void     "m0"`)
	check(o.Publish(t.Context()))
	must(p.second.Import(list(p.rows), confirmed(o.slotFile())))
	check(p.second.Publish(t.Context()))
	next, code := o.letterFor("m0")
	wantText(t, next+fmt.Sprint(must(o.History(t.Context(), "m0")).Events), "vote again", "Envelope 1")
	if !p.counts(code) {
		t.Error("the new paper does not count")
	}
}

func TestACancellationStandsWithoutItsNewCode(t *testing.T) {
	p := newPostalPoll(t)
	o := p.first
	_, code := o.letterFor("m0")
	check(o.CancelPaperAndDie("m0"))
	if p.counts(code) {
		t.Error("the cancelled paper counts")
	}
	o.send(everyone)
	if o.code("m0").Version != 1 {
		t.Error("the next mailing did not replace the code")
	}
}

func TestANoticeGoesWithTheNextCodeOnly(t *testing.T) {
	o := newPostalPoll(t).first
	o.exported(everyone)
	must(o.CancelPaper(t.Context(), []string{"m0"}))
	must(o.Reissue(t.Context(), []string{"m0", "m1"}))
	rows := o.exported(everyone)
	must(o.Reissue(t.Context(), []string{"m0"}))
	for i, row := range append(rows, o.exported(everyone)...) {
		if !strings.Contains(row["notice"], "replaces") || strings.Contains(row["notice"], "will not count") != (i == 0) {
			t.Errorf("row %d says %q", i, row["notice"])
		}
	}
}

// The first letter was stolen, and the second is the member's own.
func TestTwoMissedReplacementsAreDecidedApart(t *testing.T) {
	p := newPostalPoll(t)
	o, member := p.first, []string{"m0"}
	restore := o.backUp()
	_, stolen := o.letterFor("m0")
	must(o.CancelPaper(t.Context(), member))
	_, own := o.letterFor("m0")
	must(o.Reissue(t.Context(), member))
	restore()
	check(o.DecidePaper(t.Context(), member, true))
	if p.counts(stolen) || !p.counts(own) {
		t.Fatal("both papers were treated alike")
	}
	check(o.DecidePaper(t.Context(), member, false))
}

func TestEachFileOfLettersHasThePresentBallotPaper(t *testing.T) {
	t.Parallel()
	p := editedPoll(t, numbered(0, 501), electiontest.TakePaper)
	p.Open()
	p.first.Progress = func(tally sending.Tally) {
		if tally.Sent < tally.Total {
			p.Reword()
		}
	}
	files, _, err := p.first.Letters(t.Context(), t.TempDir(), sending.Selection{All: true}, letter.Options{})
	check(err)
	if strings.Contains(read(files[0]), "Do NOT") || !strings.Contains(read(files[1]), "Do NOT") {
		t.Error("only the second file should have the corrected text")
	}
}

func TestAClerkCancelsAPaperWithAnyCorrection(t *testing.T) {
	p := newPostalPoll(t)
	_, stolen := p.first.letterFor("m0")
	p.first.signIn(p.first.openDesk(), "Ann").act("m0", "correct", "email", "zero@example.org", "paper", "cancel")
	if p.counts(stolen) {
		t.Error("the stolen paper counts")
	}
}

func TestACorrectedStreetErasesNoTown(t *testing.T) {
	o, _ := offline(t)
	must(o.Import(listOf("id,name,address,town\nm0,Ann,1 Quay Street,Leith\n"), confirmed(nil)))
	street := must(members.Read(strings.NewReader("id,address\nm0,11 Quay Street\n"), members.Options{Corrections: true}))
	_, err := o.CorrectAll(t.Context(), street, confirmed(nil).Confirmer)
	wantError(t, err, "give the whole new one")
	o.correct("id,address\nm0,\"11 Quay Street, Leith\"\n")
}

// moveAfterALetter returns a poll in which m0 has had a letter, and then a new slot.
func moveAfterALetter(t *testing.T) *poll {
	p := newPostalPoll(t)
	o := p.first
	o.exported(everyone)
	must(o.Strike(t.Context(), []string{"m0"}))
	must(o.Import(list(p.rows), confirmed(nil)))
	check(o.Publish(t.Context()))
	must(p.second.Import(list(p.rows), confirmed(o.slotFile())))
	check(p.second.Publish(t.Context()))
	return p
}

func TestTheUpgradeTellsAMemberWhoseSlotChanged(t *testing.T) {
	o := moveAfterALetter(t).first
	check(o.NoteUpgrade())
	o.reopen()
	wantText(t, fmt.Sprint(o.exported(everyone)), "will not count")
}

// The new letter may have gone with no notice, so another is owed. But the member may have posted the new paper, which counts.
func TestNoNoticeDeniesAPaperOfTheNewSlot(t *testing.T) {
	p := moveAfterALetter(t)
	o := p.first
	o.exported(everyone)
	check(o.NoteUpgrade())
	o.reopen()
	wantText(t, fmt.Sprint(o.exported(everyone)), "may not count")
	rebuilt := newOffice(t, o.id)
	must(rebuilt.Import(list(p.rows), confirmed(o.slotFile())))
	wantText(t, fmt.Sprint(rebuilt.exported(only("m0"))), "may not count")
}
