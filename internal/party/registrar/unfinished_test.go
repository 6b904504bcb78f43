package registrar_test

import (
	"strings"
	"testing"

	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/testkit/electiontest"
)

// In these tests a list changes a member's class, and the officer has not amended the roll.

func TestAnUnfinishedMoveBlocksNoRestoreAfterTheClose(t *testing.T) {
	p := openClassedPoll(t, annInA)
	first, second := p.first.code("m0"), p.second.code("m0")
	restore := p.second.backUp()
	p.relist(annInB)
	check(p.claim(first, second))
	p.Close()
	restore()
	for _, o := range []*office{p.second, newOffice(t, p.second.id)} {
		if _, err := o.Import(listOf(annInB), confirmed(p.first.slotFile())); err != nil {
			t.Error(err)
		}
	}
	_, err := p.second.Import(listOf(strings.Replace(annInB, boRow, "", 1)), confirmed(nil))
	wantError(t, err, "no member can be struck")
}

func TestAPaperOfAnUnfinishedMoveCanBeDecided(t *testing.T) {
	p := openClassedPoll(t, annInA, electiontest.TakePaper)
	ctx, posted := t.Context(), p.slips("m0")
	must(p.second.Reissue(ctx, []string{"m0"}))
	p.relist(annInB)
	p.Close()
	p.second = newOffice(t, p.second.id)
	must(p.second.Import(listOf(annInB), confirmed(p.first.slotFile())))
	check(p.second.NoteHandCount())
	filed := p.first.mark(p.bureauFile(posted))
	_, err := p.second.MarkEnvelopes(ctx, filed)
	wantError(t, err, `replaced: "m0"`)
	if err := p.second.DecidePaper(ctx, []string{"m0"}, false); err != nil {
		t.Fatal(err)
	}
	p.wantActions(filed, paper.Open)
}

func TestNoCorrectionMissesTheCodeOfAnUnfinishedMove(t *testing.T) {
	const fix = "id,email\nm0,new@example.org\n"
	p := openClassedPoll(t, annInA)
	o, ctx := p.first, t.Context()
	must(o.Import(listOf(annInB), confirmed(nil)))
	_, err := o.CorrectAll(ctx, must(members.Read(strings.NewReader(fix), members.Options{Corrections: true})), confirmed(nil).Confirmer)
	wantError(t, err, "earlier class still works")
	typed := importing.Edit{Shown: importing.Addresses{Email: "ann@example.org"}, Typed: importing.Addresses{Email: "new@example.org"}}
	wantError(t, o.Correct(ctx, o.server(), "m0", typed, letter.Options{}), "earlier class still works")
	must(o.Import(listOf(annInA), confirmed(nil)))
	if got := o.correct(fix); got.Replace != 1 {
		t.Errorf("once the move is taken back, the correction does %+v", got)
	}
}
