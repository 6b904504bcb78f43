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
