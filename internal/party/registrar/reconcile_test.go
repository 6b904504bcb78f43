package registrar_test

import (
	"fmt"
	"strings"
	"testing"

	"hustings/internal/party/registrar/paper"
)

// votesFor returns papers, numbered from 1, that each rank one candidate for the board.
func (p *poll) votesFor(candidates ...int) *paper.Batch {
	file := []byte("paper number,board,audit,merger\n")
	for i, candidate := range candidates {
		file = fmt.Appendf(file, "%d,%d,,\n", i+1, candidate)
	}
	batch := paper.NewBatch(p.Election)
	check(batch.AddCSV(file))
	return batch
}

func (p *poll) attest(batch *paper.Batch) {
	check(p.first.Attest(p.t.Context(), batch))
	check(p.second.Attest(p.t.Context(), batch))
}

func (p *poll) publishPapers(batch *paper.Batch) error {
	return paper.Publish(p.t.Context(), p.Cluster().Officer, batch)
}

// mistyped returns an envelope's codes with a slip in the first.
func mistyped(codes []string) []string { return []string{codes[0] + "7", codes[1]} }

func TestALateEnvelopeStopsTheSigners(t *testing.T) {
	p := newPaperPoll(t)
	slips := [][]string{p.slips("m0"), p.slips("m1"), p.slips("m2")}
	check(p.first.recordEnvelope(slips[0]...))
	p.Close()
	p.wantActions(nil, paper.Open)
	check(p.first.recordEnvelope(slips[1]...))
	wantError(t, p.first.Attest(t.Context(), p.votesFor(1)), "neither opened nor set aside (2 at the desk of registrar:1)")
	p.wantActions(nil, paper.Open, paper.Open)
	p.attest(p.votesFor(1, 2))

	check(p.second.recordEnvelope(slips[2]...))
	wantError(t, p.publishPapers(p.votesFor(1, 2)), "registrar:2 has not attested")
	p.first.mark(p.second.mark(nil))
	p.attest(p.votesFor(1, 2, 2))
	check(p.publishPapers(p.votesFor(1, 2, 2)))
}

// Member 0's first envelope has a code that only the second registrar has cancelled. So the log shows nothing of their next.
func TestTheLastRegistrarIsGivenAnOldFile(t *testing.T) {
	p := newPaperPoll(t)
	ctx, cancelled := t.Context(), p.slips("m0")
	must(p.second.CancelPaper(ctx, []string{"m0"}))
	again, other := p.slips("m0"), p.slips("m1")
	p.Close()
	old := p.first.mark(p.bureauFile(cancelled))
	p.second.mark(old)
	p.attest(p.votesFor())

	p.first.mark(p.bureauFile(cancelled, again))
	p.second.mark(old)
	wantError(t, p.publishPapers(p.votesFor()), "registrar:1 has not attested")
	wantError(t, p.first.Attest(ctx, p.votesFor()), "neither opened nor set aside (B2)")
	latest := p.first.mark(p.bureauFile(cancelled, again, other))
	p.second.mark(old)
	wantError(t, p.second.Attest(ctx, p.votesFor()), "registrar:1 has accepted 1 envelope in a file that registrar:2 has not checked")
	p.second.mark(latest)
	p.attest(p.votesFor(1, 2))
}

// The last registrar's command is killed once its marks are on the log, so nobody is told to open the envelope.
func TestAKilledMarkingLeavesNoEnvelopeToPassForEmpty(t *testing.T) {
	p := newPaperPoll(t)
	ctx, good := t.Context(), p.slips("m0")
	p.Close()
	filed := p.first.mark(p.bureauFile(good))
	marking := must(p.second.CheckEnvelopes(ctx, filed))
	check(p.second.SaveRegister(marking.Begun()))
	check(marking.Post(ctx))
	none := p.votesFor()
	none.Missing.Unplaced = 1
	wantError(t, p.second.Attest(ctx, none), "has yet to say whether envelope B1 is opened")
	p.wantActions(nil, paper.Open)
	p.attest(p.votesFor(1))
}

func TestAMendedEnvelopeIsCheckedAgain(t *testing.T) {
	p := newPaperPoll(t)
	good := p.slips("m0")
	p.Close()
	last := p.wantActions(p.bureauFile(mistyped(good)), paper.SetAside)
	mended := p.first.mark(p.first.viaFile(last, mistyped(good)[0], good[0]))
	if got := mended[0].Action(); got != paper.Wait {
		t.Errorf("the mended envelope's action is %q", got)
	}
	p.wantActions(p.second.mark(nil), paper.Open) // That file still has the slip.
	_, err := p.first.MarkEnvelopes(t.Context(), p.bureauFile(mistyped(good)))
	wantError(t, err, `envelope "B1" was checked with the codes `+good[0])
}

// The member's second envelope is opened, since their first is mistyped. The bureau then mends that in its own file.
func TestOnlyOneOfAMembersEnvelopesIsEverOpened(t *testing.T) {
	p := newPaperPoll(t)
	good := p.slips("m0")
	p.Close()
	p.wantActions(p.bureauFile(mistyped(good), good), paper.SetAside, paper.Open)
	p.wantActions(p.bureauFile(good, good), paper.Repeated, paper.Open)
}

// Row 1 was mended after the fifth release had opened envelope 2. Row 3 was added with the cells of the one above.
func TestAFileWithoutStampsKeepsItsOpenedEnvelopes(t *testing.T) {
	p := newPaperPoll(t)
	file := fmt.Appendf(nil, "envelope,action,check_1,check_2,code_1,code_2\n1,set aside,a slip,a slip,%s\n2,open,ok,ok,%[1]s\n", strings.Join(p.slips("m0"), ","))
	added := fmt.Appendf(nil, "%s3,open,ok,ok,%s\n", file, strings.Join(p.slips("m1"), ","))
	p.Close()
	filed := must(paper.ReadEnvelopes(p.Election, file))
	for _, o := range []*office{p.first, p.second} {
		check(must(o.CheckEnvelopes(t.Context(), filed)).Post(t.Context())) // That release kept no register.
	}
	filed = p.first.mark(must(paper.ReadEnvelopes(p.Election, added)))
	if got := filed[2].Action(); got != paper.Wait {
		t.Errorf("the new envelope's action is %q", got)
	}
	p.wantActions(filed, paper.Repeated, paper.Open, paper.Open)
}

// Papers that were reconciled before the registrar's latest attestation stand for those of replicas that lag.
func TestAnAttestationIsPostedWhateverReplicasShow(t *testing.T) {
	p := newPaperPoll(t)
	ctx, good := t.Context(), p.slips("m0")
	p.Close()
	p.wantActions(p.bureauFile(good), paper.Open)
	check(p.first.Attest(ctx, p.votesFor(1)))
	lagging := must(p.first.Reconcile(ctx, p.votesFor(1)))
	check(p.first.Attest(ctx, p.votesFor(1)))
	p.attest(p.votesFor(2))
	check(paper.Attester{Identity: p.first.id, Signed: 3, Note: func(int) error { return nil }}.Attest(ctx, lagging))
	wantError(t, p.publishPapers(p.votesFor(2)), "registrar:1 has not attested")

	check(lagging.Intend(p.second))
	wantError(t, p.second.Attest(ctx, p.votesFor(2)), "a later command has replaced")
}

// Both have read the log before either posts, so the second finds only afterwards that it is the one to pick.
func TestTwoRegistrarsMarkAtOnce(t *testing.T) {
	p := newPaperPoll(t)
	ctx, filed := t.Context(), p.bureauFile(p.slips("m0"))
	p.Close()
	second := must(p.second.CheckEnvelopes(ctx, filed))
	filed = p.first.mark(filed)
	check(second.Post(ctx))
	check(p.second.SaveRegister(second.Envelopes))
	marking, err := p.second.MarkEnvelopes(ctx, filed)
	if err != nil || marking.Count(paper.Open) != 1 {
		t.Errorf("the envelope is not to be opened: %v", err)
	}
}
