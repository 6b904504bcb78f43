package registrar_test

import (
	"fmt"
	"html"
	"net/url"
	"regexp"
	"slices"
	"testing"

	"hustings/internal/party/registrar/paper"
)

var filledInput = regexp.MustCompile(`<input (?:type="hidden"|id="number") name="([\w-]+)"[^>]* value="([^"]*)"`)

// formOn returns what a browser would send from a page, after typing or ticking some fields. typed holds names and values in turn.
func formOn(page string, typed ...string) url.Values {
	form := url.Values{}
	for _, input := range filledInput.FindAllStringSubmatch(page, -1) {
		form.Set(input[1], html.UnescapeString(input[2]))
	}
	for pair := range slices.Chunk(typed, 2) {
		form.Add(pair[0], pair[1])
	}
	return form
}

func (c clerk) paperPage(number int) string {
	return c.visit(fmt.Sprint("/papers?number=", number), nil)
}

// paperForm fills in a paper that ranks one candidate for the board.
func (c clerk) paperForm(number, candidate int, ticks ...string) url.Values {
	return formOn(c.paperPage(number), append(ticks, fmt.Sprint("m0.", candidate), "1")...)
}

func (c clerk) key(number, candidate int, ticks ...string) string {
	return c.visit("/papers", c.paperForm(number, candidate, ticks...))
}

func (c clerk) remove(number int) string {
	return c.visit("/unsettled", formOn(c.paperPage(number), "sure", fmt.Sprint(number)))
}

func (c clerk) envelopeForm(codes []string) url.Values {
	return formOn(c.visit("/envelopes", nil), "code", codes[0], "code", codes[1])
}

// markedPoll has two marked envelopes, and two clerks who tried to key a paper before there were any.
func markedPoll(t *testing.T) (p *poll, ann, bo clerk) {
	p = newPaperPoll(t)
	desk := p.first.openDesk()
	ann, bo = p.first.signIn(desk, "Ann"), p.first.signIn(desk, "Bo")
	filed := p.bureauFile(p.slips("m0"), p.slips("m1"))
	wantText(t, ann.key(1, 4), "no paper can be keyed before")
	p.Close()
	filed = p.first.mark(filed)
	wantText(t, bo.key(1, 4), "no paper can be keyed before")
	p.second.mark(filed)
	return p, ann, bo
}

func (o *office) wantKeyed(want string) {
	o.t.Helper()
	got := ""
	check(o.EachKeyed(1, 9999, func(k paper.Keyed) { got += fmt.Sprint(k.Paper().Number, k.Paper().Marks[0], " ") }))
	if got != want {
		o.t.Errorf("the desk has %q, want %q", got, want)
	}
}

func TestARepeatedOrStaleFormChangesNothing(t *testing.T) {
	p, ann, _ := markedPoll(t)
	first, otherTab := ann.paperForm(1, 1), ann.paperForm(1, 2)
	ann.visit("/papers", first)
	next := ann.visit("/papers", first)
	wantText(t, next, "Paper 1 is saved")
	wantText(t, ann.visit("/papers", formOn(next)), "nothing is marked for paper 2")
	wantText(t, ann.visit("/papers", otherTab), "since this page was opened")
	wantText(t, ann.key(1, 2), "you have already keyed paper 1 differently")
	wantText(t, ann.key(1, 2, "sure", "2"), "you have already keyed paper 1 differently")
	wantText(t, ann.key(2, 1, "blank", "1"), "also ticked as blank")
	wantText(t, ann.key(1921, 1), "there is no paper 1921")
	wantText(t, ann.visit("/unsettled", formOn(ann.paperPage(1))), "first tick the box")
	p.first.wantKeyed("1 [1] ")

	removal := formOn(ann.paperPage(1), "sure", "1")
	wantText(t, ann.visit("/unsettled", removal), "now has no reading")
	ann.visit("/papers", first)
	p.first.wantKeyed("")
	ann.key(1, 3)
	ann.visit("/unsettled", removal)
	ann.visit("/papers", formOn(ann.paperPage(2), "blank", "1"))
	p.first.wantKeyed("1 [3] 2 [] ")
}

func TestTwoClerksMendAnAgreedPaper(t *testing.T) {
	p, ann, bo := markedPoll(t)
	ctx := t.Context()
	for _, c := range []clerk{ann, bo} {
		c.key(1, 1)
		c.key(2, 1)
	}
	p.attest(p.votesFor(1, 1))
	wantText(t, ann.paperPage(2), "Agreed for paper 2", "<strong><bdi>Candidate 1")
	wantText(t, ann.key(2, 2), "already agreed on paper 2")
	wantText(t, ann.key(2, 2, "sure", "2"), "Another clerk must key it too")
	wantError(t, p.publishPapers(p.votesFor(1, 1)), "registrar:1 has not attested")
	wantError(t, p.first.Attest(ctx, p.votesFor(1, 1)), "such as number 2")
	wantText(t, bo.key(2, 2), "two clerks agree")
	wantError(t, p.first.Attest(ctx, p.votesFor(1, 1)), "run 'hustings paper keyed' again")

	wantText(t, ann.remove(1), "Another clerk must also say")
	wantText(t, ann.remove(1), "Another clerk must also say")
	wantText(t, bo.remove(1), "now has no reading")
	ann.key(1, 3)
	bo.key(1, 3)
	p.attest(p.votesFor(3, 2))
	check(p.publishPapers(p.votesFor(3, 2)))
	wantText(t, ann.key(1, 1, "sure", "1"), "been published")
	p.first.wantKeyed("1 [3] 2 [2] ")
}

// Both papers are agreed in the copy, and paper 2 is mended afterwards.
func TestARestoreUndoesNoMending(t *testing.T) {
	for _, c := range []struct {
		name, left string
		copy       func(*office) (goBack func())
	}{
		{"a snapshot", "1 [1] 2 [2] ", (*office).snapshot},
		{"a lost machine", "1 [1] 2 [2] ", func(o *office) func() { return o.restore }},
		{"a lost journal", "", (*office).backUp},
	} {
		t.Run(c.name, func(t *testing.T) {
			p, ann, bo := markedPoll(t)
			o := p.first
			for _, c := range []clerk{ann, bo} {
				c.key(1, 1)
				c.key(2, 1)
			}
			goBack := c.copy(o)
			desk := o.openDesk()
			o.signIn(desk, "Ann").key(2, 2, "sure", "2")
			o.signIn(desk, "Bo").key(2, 2)
			o.wantKeyed("1 [1] 2 [2] ")
			goBack()
			o.wantKeyed(c.left)
		})
	}
}

func TestKeyingWithdrawsAnAttestationThatWasNeverCounted(t *testing.T) {
	p, ann, _ := markedPoll(t)
	none := p.votesFor()
	none.Missing.Unplaced = 2
	for _, o := range []*office{p.first, p.second} {
		check(paper.Attester{Identity: o.id, Note: func(int) error { return nil }}.Attest(t.Context(), must(o.Reconcile(t.Context(), none))))
	}
	ann.key(1, 1)
	wantError(t, p.publishPapers(none), "registrar:1 has not attested")
}

func TestOnePersonIsOneClerk(t *testing.T) {
	p, ann, _ := markedPoll(t)
	ann.key(1, 1)
	again := p.first.signIn(ann.url, "ANN")
	wantText(t, ann.paperPage(1), "Sign in")
	wantText(t, again.key(1, 1), "Another clerk must key it too")
	check(p.first.clerks().RemoveClerk("Ann"))
	wantText(t, again.paperPage(1), "Sign in")
}

func TestATypedPaperOutlastsASignIn(t *testing.T) {
	p, ann, _ := markedPoll(t)
	form := ann.paperForm(2, 3)
	password := must(p.first.clerks().AddClerk("Ann"))
	slipped := ann.visit("/sign-in", formOn(ann.visit("/papers", form), "credential", "a slip"))
	wantText(t, ann.visit("/sign-in", formOn(slipped, "credential", password)),
		"not saved yet", `name="number" inputmode="numeric" value="2"`, `name="m0.3" inputmode="numeric" value="1"`)
}

func TestAnotherClassKeepsTheMarks(t *testing.T) {
	p, ann, _ := markedPoll(t)
	wantText(t, ann.key(1, 3, "to-class", ""), `name="m0.3" inputmode="numeric" value="1"`)
	p.first.wantKeyed("")
}

func TestARepeatedEnvelopeFormRepeatsItsAnswer(t *testing.T) {
	p := newPaperPoll(t)
	ann, codes := p.first.signIn(p.first.openDesk(), "Ann"), p.slips("m0")
	wantText(t, ann.visit("/envelopes", ann.envelopeForm(mistyped(codes))), "not recorded", `value="`+mistyped(codes)[0])
	form := ann.envelopeForm(codes)
	for range 2 {
		wantText(t, ann.visit("/envelopes", form), "Write 1 on", "this desk has numbered: 1")
	}
	wantText(t, ann.visit("/envelopes", ann.envelopeForm(codes)), "already recorded, as envelope 1")
}

// Nobody declares the snapshot, and clerks mend another paper after it.
func TestASnapshotLetsNoOutdatedPaperBeAttested(t *testing.T) {
	p, ann, bo := markedPoll(t)
	o := p.first
	for _, c := range []clerk{ann, bo} {
		c.key(1, 1)
		c.key(2, 1)
	}
	mend := func(number int) {
		desk := o.openDesk()
		o.signIn(desk, "Ann").key(number, 2, "sure", fmt.Sprint(number))
		wantText(t, o.signIn(desk, "Bo").key(number, 2), "two clerks agree")
	}
	goBack := o.snapshot()
	mend(2)
	must(o.Reconcile(t.Context(), p.votesFor(1, 2)))
	goBack()
	wantError(t, o.Attest(t.Context(), p.votesFor(1, 1)), "as the desk's clerks have keyed them (2)")
	check(o.Attest(t.Context(), p.votesFor(1, 2)))
}
