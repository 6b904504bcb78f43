package registrar_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/registrar/paper"
)

// bureauFile returns envelopes with some codes, as a bureau would give them.
func (p *poll) bureauFile(codes ...[]string) []paper.Envelope {
	file := "envelope,code_1,code_2\n"
	for i, each := range codes {
		file += fmt.Sprintf("B%d,%s\n", i+1, strings.Join(each, ","))
	}
	return must(paper.ReadEnvelopes(p.first.id.Election, []byte(file)))
}

// wantActions has both registrars mark some envelopes.
func (p *poll) wantActions(envelopes []paper.Envelope, want ...paper.Action) []paper.Envelope {
	p.t.Helper()
	envelopes = p.second.mark(p.first.mark(envelopes))
	if got := actionsOf(envelopes); !slices.Equal(got, want) {
		p.t.Errorf("got %q for %v", got, envelopes)
	}
	return envelopes
}

// Envelopes 2 to 4 come after the copy. The member of the second then votes online.
func TestAnOldCopyLosesNoEnvelope(t *testing.T) {
	p := newPaperPoll(t)
	o := p.first
	slips := [][]string{p.slips("m0"), p.slips("m1"), p.slips("m2"), p.slips("m3")}
	check(o.recordEnvelope(slips[0]...))
	restore := o.snapshot()
	for _, codes := range slips[1:] {
		check(o.recordEnvelope(codes...))
	}
	check(p.claimAs("m1"))

	restore()
	ann := o.signIn(o.openDesk(), "Ann")
	wantText(t, ann.visit("/envelopes", ann.envelopeForm(slips[2])), "already recorded, as envelope 3")
	p.Close()
	p.wantActions(must(o.Envelopes()), paper.Open, paper.SetAside, paper.Open, paper.Open)
}

// Members 0 and 1 get new email addresses while one envelope is at the desk and the other in the post. Member 1 then posts a second.
// Member 2 gets a new code, and only later is their letter found to have had the wrong address. Member 3 tells a clerk that theirs was stolen.
func TestAPostedPaperOutlivesItsCode(t *testing.T) {
	p := newPaperPoll(t)
	o, ctx := p.first, t.Context()
	o.correct("id,address\nm2,1 Wrong Street\n")
	slips := [][]string{p.slips("m0"), p.slips("m1"), p.slips("m2"), p.slips("m3")}
	check(o.recordEnvelope(slips[0]...))
	for _, each := range []*office{o, p.second} {
		if counts := each.correct("id,email\nm0,zero@example.org\nm1,one@example.org\n"); counts.Replace != 2 {
			t.Fatalf("%d codes were replaced", counts.Replace)
		}
	}
	must(o.Reissue(ctx, []string{"m0", "m2"}))
	wantText(t, must(o.History(ctx, "m0")).Tell, "An envelope with your return code has come")
	o.send(everyone)
	for _, mail := range o.smtp.Messages() {
		if strings.Contains(mail.Body, "will not count") {
			t.Errorf("%s is told to vote again", mail.To)
		}
	}
	slips = append(slips, p.slips("m1"))
	o.correct("id,address\nm2,2 Right Road\n")
	ann := o.signIn(o.openDesk(), "Ann")
	wantText(t, ann.act("m3", "reissue"), "first choose whether")
	wantText(t, ann.act("m3", "reissue", "paper", "cancel"), "The old code no longer works")
	p.Close()
	p.wantActions(p.bureauFile(slips[1:]...), paper.Open, paper.Open, paper.SetAside, paper.SetAside, paper.Repeated)
}

// Only the lost folder knew that member 0's letter was stolen, and that member 1's was not.
func TestAnOldCopyAsksWhyACodeWasReplaced(t *testing.T) {
	p := newPaperPoll(t)
	o, ctx := p.first, t.Context()
	envelopes := p.bureauFile(p.slips("m0"), p.slips("m1"))
	restore := o.backUp()
	must(o.CancelPaper(ctx, []string{"m0"}))
	must(o.Reissue(ctx, []string{"m1", "m2"}))
	restore()
	p.Close()
	_, err := o.CheckEnvelopes(ctx, envelopes)
	wantError(t, err, "replaced: \"m0\" \"m1\"\n")
	check(o.DecidePaper(ctx, []string{"m0"}, true))
	check(o.DecidePaper(ctx, []string{"m1"}, false))
	wantError(t, o.DecidePaper(ctx, []string{"m0"}, false), "nothing to decide")
	wantError(t, o.DecidePaper(ctx, []string{"m1"}, true), "nothing to decide")
	check(o.NoteHandCount())
	p.wantActions(envelopes, paper.SetAside, paper.Open)
}

// Each registrar finds its own code good in one of two envelopes. The bureau then corrects the second.
func TestTwoBadEnvelopesMakeNoMark(t *testing.T) {
	p := newPaperPoll(t)
	e, good := p.first.id.Election, p.slips("m0")
	slot := must(paper.ParseCode(e, good[0])).Slot
	bad := func(registrar int) string { return paper.Code{Slot: slot, Registrar: registrar}.Format(e) }
	p.Close()
	envelopes := p.wantActions(p.bureauFile([]string{good[0], bad(1)}, []string{bad(0), good[1]}), paper.SetAside, paper.SetAside)
	if err := paper.CheckInTime(t.Context(), p.first.id, slot); err != nil {
		t.Error(err)
	}
	envelopes = p.first.viaFile(envelopes, bad(0), good[0])
	if got := actionsOf(p.first.mark(envelopes)); got[1] != paper.Wait {
		t.Errorf("before the second registrar has listed the slot, clerks are told %q", got)
	}
	p.wantActions(envelopes, paper.SetAside, paper.Open)
	wantError(t, paper.CheckInTime(t.Context(), p.first.id, slot), "marked already")
}
