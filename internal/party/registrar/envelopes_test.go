package registrar_test

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/votertest"
)

var (
	printedReturnCode = regexp.MustCompile(`class="return">([^<]+)`)
	mailedReturnCode  = regexp.MustCompile(`vote by post:\s+(\S+)`)
)

// slips returns the return codes of a member who has a letter from the first registrar, and a mail from the second.
func (p *poll) slips(id string) []string {
	files, _, err := p.first.Letters(p.t.Context(), p.t.TempDir(), sending.Selection{Members: []string{id}}, letter.Options{})
	check(err)
	p.second.send(sending.Selection{Members: []string{id}})
	mails := p.second.smtp.Messages()
	return []string{printedReturnCode.FindStringSubmatch(read(files[0]))[1], mailedReturnCode.FindStringSubmatch(mails[len(mails)-1].Body)[1]}
}

// mark takes a registrar's turn with the envelope file.
func (o *office) mark(filed []paper.Envelope) []paper.Envelope {
	return o.viaFile(must(o.MarkEnvelopes(o.t.Context(), filed)).Envelopes)
}

// viaFile writes envelopes to a file, makes some replacements in its text, and reads it.
func (o *office) viaFile(envelopes []paper.Envelope, edits ...string) []paper.Envelope {
	var file bytes.Buffer
	check(paper.WriteEnvelopes(&file, o.id.Election, envelopes))
	return must(paper.ReadEnvelopes(o.id.Election, []byte(strings.NewReplacer(edits...).Replace(file.String()))))
}

func actionsOf(envelopes []paper.Envelope) (actions []paper.Action) {
	for _, envelope := range envelopes {
		actions = append(actions, envelope.Action())
	}
	return actions
}

func (o *office) recordEnvelope(codes ...string) error {
	_, _, err := o.RecordEnvelope(o.t.Context(), codes, "")
	return err
}

func newPaperPoll(t *testing.T) *poll { return newPaperPollOf(t, 4) }

func newPaperPollOf(t *testing.T, members int) *poll {
	t.Parallel()
	p := &poll{Poll: votertest.StartWithoutRoll(t, election.TestSmall, electiontest.TakePaper), t: t}
	p.first = newOffice(t, p.Registrar(0))
	p.second = newOffice(t, p.Registrar(1))
	p.add(numbered(0, members))
	p.Open()
	p.first.send(sending.Selection{})
	return p
}

// Member 0 claims after posting, member 1 has a return code cancelled and posts again, and member 2's envelope follows
// one that the first registrar has made up. Member 3's comes twice, to a bureau.
func TestEnvelopes(t *testing.T) {
	p := newPaperPoll(t)
	e, ctx := p.first.id.Election, t.Context()
	record := p.first.recordEnvelope
	genuine := p.slips("m2")
	guessed := paper.Code{Slot: must(paper.ParseCode(e, genuine[0])).Slot, Registrar: 1}
	for _, codes := range [][]string{p.slips("m0"), p.slips("m1"), {guessed.Format(e), genuine[0]}, genuine} {
		check(record(codes...))
	}
	wantError(t, record(genuine[0], genuine[0]), "one return code from each")
	wantError(t, record(genuine[0], p.slips("m3")[1]), "different members")
	wantError(t, record(e.FormatCode(p.first.code("m2")), genuine[1]), "a return code has 24")
	check(p.claimAs("m0"))
	must(p.second.CancelPaper(ctx, []string{"m1"}))
	check(record(p.slips("m1")...))
	copied := strings.Join(p.slips("m3"), ",")
	filed := must(paper.ReadEnvelopes(e, fmt.Appendf(nil, "envelope,code_1,code_2\nA,%s\nB,%[1]s\n", copied)))
	_, err := p.first.CheckEnvelopes(ctx, filed)
	wantError(t, err, "has not closed")

	p.Close()
	p.first.reopen()
	envelopes := p.first.mark(filed)
	if slices.Contains(actionsOf(envelopes), paper.Open) {
		t.Error("one registrar's check opens an envelope")
	}
	envelopes = p.second.mark(p.second.mark(envelopes))
	want := []paper.Action{paper.SetAside, paper.SetAside, paper.SetAside, paper.Open, paper.Open, paper.Open, paper.Repeated}
	if got := actionsOf(envelopes); !slices.Equal(got, want) {
		t.Errorf("got %q for %v", got, envelopes)
	}
	p.wantActions(envelopes[6:], want...)
	p.signForThreePapers()
	wantError(t, p.second.recordEnvelope(genuine...), "been published")
}

// Member 0's envelope is opened from the desk, and member 1's from a bureau. Each then has a second, with the same codes, at the other place.
func TestALateEnvelopeIsASecond(t *testing.T) {
	p := newPaperPoll(t)
	e := p.first.id.Election
	zero, one := p.slips("m0"), p.slips("m1")
	markAll := func(filed []paper.Envelope) (marked []paper.Envelope, actions string) {
		marked = p.second.mark(p.first.mark(filed))
		for i, action := range actionsOf(marked) {
			actions += fmt.Sprintf("%.1s %s. ", marked[i].Number, action)
		}
		return marked, actions
	}
	check(p.first.recordEnvelope(zero...))
	p.Close()
	earlier := p.second.mark(p.first.mark(must(p.first.Envelopes())))

	bureau := func() []paper.Envelope {
		return must(paper.ReadEnvelopes(e, fmt.Appendf(nil, "envelope,code_1,code_2\nA,%s\nB,%s\n", strings.Join(zero, ","), strings.Join(one, ","))))
	}
	last, _ := markAll(bureau())
	for _, filed := range [][]paper.Envelope{bureau(), slices.Concat(earlier, bureau()), last} {
		if _, got := markAll(filed); got != "1 open. A set aside: second envelope. B open. " {
			t.Errorf("the clerks are told: %s", got)
		}
	}
	wantError(t, p.first.recordEnvelope(one...), "marked already")
}

// A letter under another name may have reached another person, so its envelope is void. The registrar and the member must both hear of that.
func TestAVoidedEnvelopeIsTold(t *testing.T) {
	p := newPaperPoll(t)
	o, ctx := p.first, t.Context()
	says := func(said any, want string) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(said), want) {
			t.Errorf("%.2000v lacks %q", said, want)
		}
	}
	check(o.recordEnvelope(p.slips("m0")...))
	says(must(o.History(ctx, "m0")).Events, "Envelope 1")
	says(must(o.History(ctx, "m0")).Tell, "An envelope with your return code has come")
	if tally := must(o.Remind(ctx, o.server(), 1, letter.Options{})); tally.Sent != 3 {
		t.Errorf("%d members are told that they have not voted", tally.Sent)
	}

	moved := must(o.Import(list(strings.Replace(numbered(0, 4), "Member 0", "Somebody Else", 1)), confirmed(nil)))
	says(slices.Collect(moved.Lines()), "envelope")
	check(o.Settle(ctx))
	says(must(o.History(ctx, "m0")).Tell, "will not count")
	o.send(sending.Selection{})
	mails := o.smtp.Messages()
	says(mails[len(mails)-1].Body, "will not count")
	files, _, err := o.Letters(ctx, t.TempDir(), sending.Selection{Members: []string{"m0"}}, letter.Options{})
	check(err)
	says(read(files[0]), "will not count")
}

// signForThreePapers has one registrar attest a wrong file first.
func (p *poll) signForThreePapers() {
	ctx, officer := p.t.Context(), p.Cluster().Officer
	batchOf := func(file string, missing int) *paper.Batch {
		batch := paper.NewBatch(officer.Election)
		batch.Missing.Unplaced = missing
		check(batch.AddCSV([]byte(file)))
		return batch
	}
	const two = "paper number,board,audit,merger\n1,1,,for\n2,2,,for\n"
	const three = two + "3,,,against\n"
	wantError(p.t, p.first.Attest(ctx, batchOf(three+"4,,,\n", 0)), "board has 4 papers for 3 marked envelopes")
	wantError(p.t, p.first.Attest(ctx, batchOf(two, 0)), "no paper for 1 of the marked envelopes")
	wantError(p.t, p.first.Attest(ctx, batchOf(two, 2)), "--missing counts 1 more")
	wantError(p.t, p.first.Attest(ctx, batchOf("paper number,board\n1,1\n", 2)), "audit has 0 papers")
	twice := batchOf("paper number,board,audit,merger\n1,1,,for\n", 2)
	check(twice.AddBLT(0, "", []byte(oneBLTPaper)))
	wantError(p.t, p.first.Attest(ctx, twice), "given twice")
	wantError(p.t, twice.AddCSV([]byte("paper number,board\n001,1\n")), "has come before")
	short := batchOf("paper number,audit,merger\n1,,for\n2,,for\n3,,for\n", 0)
	check(short.AddBLT(0, "", []byte(oneBLTPaper)))
	wantError(p.t, p.first.Attest(ctx, short), "board has 1 paper for 3 marked envelopes")
	check(p.first.Attest(ctx, batchOf(three, 0)))
	check(p.second.Attest(ctx, batchOf(two, 1)))
	wantError(p.t, paper.Publish(ctx, officer, batchOf(three, 0)), "registrar:2 has not attested")
	for range 2 {
		check(p.second.Attest(ctx, batchOf(three, 0)))
		check(paper.Publish(ctx, officer, batchOf(three, 0)))
	}
	p.Cluster().Await(1, election.KindUnseal)
	wantError(p.t, p.second.Attest(ctx, batchOf(two, 1)), "been published")
}

const oneBLTPaper = "4 2\n1 1 0\n0\n\"Candidate 1\"\n\"Candidate 2\"\n\"Candidate 3\"\n\"Candidate 4\"\n\"Board\"\n"
