package election_test

import (
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestHolderThresholds(t *testing.T) {
	for _, c := range []struct{ mixers, custodians, ofMixers, ofCustodians, maxLost int }{
		{2, 1, 1, 1, 1}, {3, 2, 2, 2, 1}, {4, 3, 2, 2, 2}, {5, 5, 3, 3, 2}, {7, 3, 5, 2, 2}, {7, 0, 5, 1, 0},
	} {
		m := election.Manifest{Mixers: make([]election.Card, c.mixers), Custodians: make([]election.Card, c.custodians)}
		if m.HolderThreshold(election.Mixer) != c.ofMixers || m.HolderThreshold(election.Custodian) != c.ofCustodians || m.MaxLost() != c.maxLost {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestStandInRules(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Mixers: 3, Custodians: 3})
	p.Open()
	list := p.Close()
	want := func(reason election.Reason, entry election.Entry) {
		t.Helper()
		if refusal := p.State.Peek(entry).Refusal; refusal == nil || refusal.Reason != reason {
			t.Errorf("a %s entry gave %v, want %s", entry.Kind(), refusal, reason)
		}
	}
	decryption := func(holder, lost, number int) election.Entry {
		return &election.HolderDecryption{
			Holder:     election.Party{Role: election.Mixer, Index: holder},
			Decryption: election.Decryption{Mixer: lost, Number: number, Shares: election.Blob{RowSize: 32}},
		}
	}
	shuffle := &election.StandInShuffle{Number: 1, Output: list, Proof: election.Blob{RowSize: 1}}

	p.StandIn(1, 0)
	want(election.Taken, &election.StandIn{Custodian: 0, Target: 1})
	want(election.TooEarly, shuffle)
	want(election.OutOfOrder, decryption(0, 1, 1))

	p.StandIn(1, 1, 2)
	want(election.OutOfOrder, &election.StandIn{Custodian: 0, Target: 2})
	want(election.OutOfOrder, decryption(1, 1, 1))
	want(election.OutOfOrder, decryption(0, 1, 2))
	p.Post(shuffle, decryption(0, 1, 1), decryption(0, 1, 2), decryption(2, 1, 1))
	shuffle.Number, shuffle.Output.Rows = 2, 1
	want(election.Malformed, shuffle)
}

func TestNoEscrowWithoutCustodians(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{})
	p.Post(&election.Start{})
	if p.State.Peek(&election.EscrowConfirm{Holder: election.Party{Role: election.Mixer}}).Refusal == nil {
		t.Error("a hold was allowed")
	}
}

func TestHolderRefusesASharingForOtherKeys(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Custodians: 3})
	p.Open()
	holder := election.Party{Role: election.Custodian}
	if _, err := p.NewEscrowConfirm(p.State.Notices(0), holder, p.Key(election.Custodian, 1).Box()); err == nil {
		t.Error("shares that do not open were confirmed")
	}
}

func TestResumedStateGoesOnAlike(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Custodians: 1})
	p.Open()
	if _, closed := p.State.ClosedPoll(); closed {
		t.Fatal("an open poll is closed")
	}
	p.Close()
	p.Finish()
	poll, _ := p.State.ClosedPoll()
	resumed, err := election.Resume(p.Election, poll)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range resumed.Check(p.Entries[resumed.Summary().Size:]) {
		if refusal := resumed.Apply(c).Refusal; refusal != nil {
			t.Fatal(refusal)
		}
	}
	if got := resumed.Summary(); got.Phase != election.Final || got.Size != int64(len(p.Entries)) || resumed.Keys().Ballot[0] != p.State.Keys().Ballot[0] {
		t.Errorf("the resumed state ends as %+v", got)
	}
	if again, _ := resumed.ClosedPoll(); again.Summary.Size != poll.Summary.Size || again.Summary.Phase != election.Mixing {
		t.Errorf("the resumed state puts the close at %+v, not %+v", again.Summary, poll.Summary)
	}
}
