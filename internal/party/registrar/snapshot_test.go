package registrar_test

import (
	"os"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// snapshot copies the office's key folder with its roll. Nobody tells it when both go back.
func (o *office) snapshot() (goBack func()) {
	dir, keys := o.t.TempDir(), o.t.TempDir()
	check(o.Close())
	check(os.CopyFS(dir, os.DirFS(o.dir)))
	check(os.CopyFS(keys, os.DirFS(o.keys)))
	o.use(must(registrar.Open(o.dir, o.keys, o.id)))
	return func() {
		o.dir = dir
		o.keys = keys
		o.reopen()
	}
}

// restore leaves the office with nothing but its journal's locator.
func (o *office) restore() {
	locator, found := o.Locator()
	o.dir = o.t.TempDir()
	o.keys = o.t.TempDir()
	if found {
		check(locator.Write(registrar.LocatorPath(o.keys, o.id.Election)))
	}
	o.reopen()
}

// twin opens a copy of the office on another machine.
func (o *office) twin() *office {
	other := o.another()
	other.restore()
	return other
}

// Envelope 2 comes after the snapshot, and the desk then numbers two others.
func TestASnapshotLosesNoEnvelope(t *testing.T) {
	p := newPaperPoll(t)
	o := p.first
	slips := [][]string{p.slips("m0"), p.slips("m1"), p.slips("m2"), p.slips("m3")}
	check(o.recordEnvelope(slips[0]...))
	goBack := o.snapshot()
	check(o.recordEnvelope(slips[1]...))
	goBack()
	check(o.recordEnvelope(slips[2]...))
	check(o.recordEnvelope(slips[3]...))
	p.Close()
	p.wantActions(nil, paper.Open, paper.Open, paper.Open, paper.Open)
}

// The board is down from before the snapshot until the machine has gone back to it.
func TestASnapshotLosesNoEnvelopeThatNoReplicaHeardOf(t *testing.T) {
	p := newPaperPoll(t)
	codes := p.slips("m0")
	goBack := p.first.snapshot()
	clerk := p.first.signIn(p.first.openDesk(), "Ann")
	for i := range p.Replicas {
		p.Stop(election.Board, i)
	}
	wantText(t, clerk.visit("/envelopes", clerk.envelopeForm(codes)), "Write 1 on")
	goBack()
	if got := must(p.first.Envelopes()); len(got) != 1 {
		t.Errorf("the desk has the envelopes %v", got)
	}
}

func TestASnapshotLosesNoLateEnvelope(t *testing.T) {
	p := newPaperPoll(t)
	early, late := p.slips("m0"), p.slips("m1")
	p.Close()
	p.wantActions(p.bureauFile(early), paper.Open)
	goBack := p.first.snapshot()
	check(p.first.recordEnvelope(late...))
	goBack()
	wantError(t, p.first.Attest(t.Context(), p.votesFor(1)), "1 envelope neither opened nor set aside")
}

// The member's second envelope is opened, since their first is mistyped. That is mended once the last registrar has forgotten it.
func TestARestoredRegistrarOpensNoSecondEnvelope(t *testing.T) {
	p := newPaperPoll(t)
	good := p.slips("m0")
	p.Close()
	restore, restoreAgain := p.second.backUp(), p.second.backUp()
	last := p.wantActions(p.bureauFile(mistyped(good), good), paper.SetAside, paper.Open)
	restore()
	check(p.second.NoteHandCount())
	mended := p.first.mark(p.bureauFile(good, good))
	_, err := p.second.MarkEnvelopes(t.Context(), mended)
	wantError(t, err, "no longer shows which were opened (B1, B2)")
	if got := actionsOf(p.second.mark(p.second.viaFile(mended, "B2,wait", "B2,Open"))); got[0] != paper.Repeated || got[1] != paper.Open {
		t.Errorf("once a person has looked, the actions are %q", got)
	}
	restoreAgain()
	check(p.second.NoteHandCount())
	p.second.mark(last)
	p.wantActions(mended, paper.Repeated, paper.Open)
}

// Release 5.0.0 mailed a return code to an address that was then corrected, and opened its envelope.
func TestAnUpgradeSetsNoOpenedEnvelopeAside(t *testing.T) {
	p := newPaperPoll(t)
	o := p.first
	p.second.send(everyone)
	second := p.second.ReturnCode(p.second.code("m0"), "")
	strayed := []string{o.ReturnCode(o.code("m0"), ""), second}
	o.correct("id,email\nm0,zero@example.org\n")
	o.send(everyone)
	own := []string{o.ReturnCode(o.code("m0"), ""), second}
	p.Close()
	last := p.wantActions(p.bureauFile(strayed, own), paper.Open, paper.Repeated)
	check(o.NoteUpgrade())
	o.reopen()
	if got := must(o.CheckEnvelopes(t.Context(), last)).Overtaken; len(got) != 1 {
		t.Errorf("the registrar is told of %q", got)
	}
	if got := actionsOf(o.mark(last)); got[0] != paper.Open {
		t.Errorf("the actions are %q", got)
	}
}

// No replica hears of the envelope, and nobody counts by hand.
func TestASnapshotLosesNoEnvelopeThatNobodyCounts(t *testing.T) {
	p := editedPoll(t, numbered(0, 1), electiontest.TakePaper)
	codes := p.slips("m0")
	goBack := p.first.snapshot()
	check(p.first.recordEnvelope(codes...))
	goBack()
	p.Open().Close()
	p.wantActions(nil, paper.Open)
}
