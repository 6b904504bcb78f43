package registrar_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// snapshot copies the office's key folder with its roll. Nobody tells it when both go back.
func (o *office) snapshot() (goBack func()) {
	dir, keys := o.t.TempDir(), o.t.TempDir()
	check(o.Close())
	check(os.CopyFS(dir, os.DirFS(o.dir)))
	check(os.CopyFS(keys, os.DirFS(o.keys)))
	o.Book = must(registrar.Open(o.dir, o.keys, o.id))
	return func() {
		o.dir = dir
		o.keys = keys
		o.reopen()
	}
}

// Envelope 2 is lost, and the desk then numbers two others.
func TestASnapshotLosesNoEnvelopeUnnoticed(t *testing.T) {
	p := newPaperPoll(t)
	o, ctx := p.first, t.Context()
	slips := [][]string{p.slips("m0"), p.slips("m1"), p.slips("m2"), p.slips("m3")}
	check(o.recordEnvelope(slips[0]...))
	goBack := o.snapshot()
	check(o.recordEnvelope(slips[1]...))
	goBack()
	check(o.recordEnvelope(slips[2]...))
	check(o.recordEnvelope(slips[3]...))
	p.Close()
	_, err := o.MarkEnvelopes(ctx, nil)
	wantError(t, err, "an envelope 2 that the roll lacks")
	check(o.recordEnvelope(slips[1]...))
	check(o.NoteHandCount(ctx))
	p.wantActions(nil, paper.Open, paper.Open, paper.Open, paper.Open)
}

// The board is down from before the snapshot until the machine has gone back to it. Only the clerk can remember the envelope.
func TestASnapshotLosesNoEnvelopeThatNoReplicaHeardOf(t *testing.T) {
	const keepApart = "apart from the others"
	p := newPaperPoll(t)
	codes := p.slips("m0")
	goBack, goBackAgain := p.first.snapshot(), p.first.snapshot()
	clerk := p.first.signIn(p.first.openDesk(), "Ann")
	scan := func() string { return clerk.visit("/envelopes", clerk.envelopeForm(codes)) }
	var starts []func()
	for i := range p.Replicas {
		starts = append(starts, p.Stop(election.Board, i))
	}
	wantText(t, scan(), "Write 1 on", keepApart)
	wantText(t, scan(), "already recorded", keepApart)
	goBack()
	p.StartWitnesses()
	for _, start := range starts {
		start()
	}
	p.Cluster().Await(1, election.KindOpen)
	clerk = p.first.signIn(p.first.openDesk(), "Bo")
	for tries := 1; strings.Contains(scan(), keepApart); tries++ {
		if tries == 30 {
			t.Fatal("the desk never lets the envelope join the others")
		}
	}
	goBackAgain()
	wantError(t, p.first.CheckDeposit(t.Context()), "an envelope 1 that the roll lacks")
}

// The note of envelope 1 reaches the replicas again after that of envelope 2, as when two clerks work at once.
func TestASlowNoteHidesNoEnvelope(t *testing.T) {
	p := newPaperPoll(t)
	o, ctx := p.first, t.Context()
	first, second := p.slips("m0"), p.slips("m1")
	check(o.recordEnvelope(first...))
	replicas := o.id.Peers(election.Board)
	var note []byte
	for i := 0; len(note) == 0; i++ {
		note = must(remote.Call(ctx, replicas[i].Client, replicas[i].URL+boardapi.DepositPath, nil, boardapi.MaxDepositSize, time.Minute))
	}
	goBack := o.snapshot()
	check(o.recordEnvelope(second...))
	for _, replica := range replicas {
		must(remote.Call(ctx, replica.Client, replica.URL+boardapi.DepositReplacing(nil), note, boardapi.MaxDepositSize, time.Minute))
	}
	goBack()
	wantError(t, o.CheckDeposit(ctx), "an envelope 2 that the roll lacks")
}

func TestASnapshotLosesNoLateEnvelopeUnnoticed(t *testing.T) {
	p := newPaperPoll(t)
	early, late := p.slips("m0"), p.slips("m1")
	p.Close()
	p.wantActions(p.bureauFile(early), paper.Open)
	goBack := p.first.snapshot()
	check(p.first.recordEnvelope(late...))
	goBack()
	wantError(t, p.first.Attest(t.Context(), p.votesFor(1)), "--counted")
}

// The member's second envelope is opened, since their first is mistyped. That is mended once the last registrar has forgotten it.
func TestARestoredRegistrarOpensNoSecondEnvelope(t *testing.T) {
	p := newPaperPoll(t)
	good := p.slips("m0")
	p.Close()
	restore, restoreAgain := p.second.backUp(), p.second.backUp()
	last := p.wantActions(p.bureauFile(mistyped(good), good), paper.SetAside, paper.Open)
	restore()
	mended := p.first.mark(p.bureauFile(good, good))
	_, err := p.second.MarkEnvelopes(t.Context(), mended)
	wantError(t, err, "no longer shows which were opened (B1, B2)")
	if got := actionsOf(p.second.mark(p.second.viaFile(mended, "B2,wait", "B2,Open"))); got[0] != paper.Repeated || got[1] != paper.Open {
		t.Errorf("once a person has looked, the actions are %q", got)
	}
	restoreAgain()
	p.second.mark(last)
	p.wantActions(mended, paper.Repeated, paper.Open)
}

// Release 5.0.0 mailed a return code to an address that was then corrected, and opened its envelope.
func TestAnUpgradeSetsNoOpenedEnvelopeAside(t *testing.T) {
	p := newPaperPoll(t)
	o := p.first
	p.second.send(everyone)
	second := p.second.ReturnCodeOf(p.second.code("m0"))
	strayed := []string{o.ReturnCodeOf(o.code("m0")), second}
	o.correct("id,email\nm0,zero@example.org\n")
	o.send(everyone)
	own := []string{o.ReturnCodeOf(o.code("m0")), second}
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

// The replicas lose their notes as the registrar goes back. Nobody counts by hand.
func TestASnapshotLosesNoEnvelopeThatTheReplicasForgot(t *testing.T) {
	bugtest.Expect(t, "journal/a-snapshot-forgot-envelopes.md", "marked without the lost envelope")
	p := editedPoll(t, numbered(0, 1), electiontest.TakePaper)
	codes := p.slips("m0")
	goBack := p.first.snapshot()
	check(p.first.recordEnvelope(codes...))
	goBack()
	p.Open().Close()
	for i := range p.Replicas {
		_, data := p.Cluster().Folders(election.Party{Role: election.Board, Index: i})
		check(os.RemoveAll(filepath.Join(data, "deposit-1")))
	}
	if _, err := p.first.MarkEnvelopes(t.Context(), nil); err == nil {
		t.Error("the registrar has marked without the lost envelope")
	}
}
