package election_test

import (
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestAnExtensionAfterTheLastCallReopensThePoll(t *testing.T) {
	for version, want := range map[int]election.Reason{1: election.TooLate, 2: ""} {
		p := electiontest.New(t, electiontest.Config{Version: version})
		p.Open()
		p.Post(&election.LastCall{Deadline: p.Closes})
		extend := &election.Extend{Deadline: p.Closes + 60}
		if refusal := p.State.Peek(extend).Refusal; (refusal == nil) != (want == "") || refusal != nil && refusal.Reason != want {
			t.Fatalf("version %d: %v", version, refusal)
		} else if refusal != nil {
			continue
		}
		p.Post(&election.End{Deadline: p.Closes}, extend, p.NewVoters(1)[0].Claim)
		for _, stale := range []election.Entry{&election.Close{Deadline: p.Closes}, &election.LastCall{Deadline: p.Closes}, &election.End{Deadline: p.Closes}} {
			if p.State.Peek(stale).Refusal == nil {
				t.Errorf("a %s entry for the old deadline is taken", stale.Kind())
			}
		}
		if p.State.Summary().Ended {
			t.Error("an end outlasts the deadline that it names")
		}
		p.Close()
		if p.State.Peek(&election.Extend{Deadline: p.Closes + 120}).Refusal == nil {
			t.Error("a closed poll can be extended")
		}
	}
}

func TestAProposalFromAHalfLoadedRollIsNotTheLatest(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	p.Post(&election.Start{}, p.NewRoll(0, 0, 20))
	roll := p.NewRoll(1, 0, 20)
	p.State.Apply(p.Vouch(p.Sign(roll)))
	half := p.State.Proposal()
	p.State.LoadRoll(p.Read(roll.Keys))
	if half.Size >= p.State.Proposal().Size {
		t.Errorf("a proposal of %d members passes for as recent as the whole", half.Total())
	}
}
