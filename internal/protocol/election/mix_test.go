package election_test

import (
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func wantRefusal(t *testing.T, p *electiontest.Poll, entry election.Entry, want election.Reason) {
	t.Helper()
	if refusal := p.State.Peek(entry).Refusal; refusal == nil || refusal.Reason != want {
		t.Errorf("the %s entry gave %v, not %s", entry.Kind(), refusal, want)
	}
}

func newClosedPoll(t *testing.T, config electiontest.Config) *electiontest.Poll {
	p := electiontest.New(t, config)
	p.Open()
	p.Close()
	return p
}

func TestAMixersDecryptionsAreNumberedInOrderUpToALimit(t *testing.T) {
	p := newClosedPoll(t, electiontest.Config{})
	numbered := func(number int) election.Entry {
		return &election.Decryption{Number: number, Shares: election.Blob{RowSize: p.Boxes[0].Width() * group.ElementSize}}
	}
	wantRefusal(t, p, numbered(2), election.OutOfOrder)
	for number := range election.MaxAttempts {
		p.Post(numbered(number + 1))
	}
	wantRefusal(t, p, numbered(election.MaxAttempts+1), election.TooLarge)
}

func TestEachMoveOfAMixerNeedsAMajorityOfItsOwn(t *testing.T) {
	p := newClosedPoll(t, electiontest.Config{Mixers: 3})
	for round := range 2 {
		for votes, want := range []int{round, round + 1} {
			p.Post(&election.Move{Mixer: votes, Target: 2, Round: round})
			if p.State.Mixer(2).Moves != want {
				t.Errorf("after %d votes in round %d, it was moved %d times", votes+1, round, p.State.Mixer(2).Moves)
			}
		}
	}
}

func TestASliceWaitsForTheDigestsOfItsOwnBox(t *testing.T) {
	p := newClosedPoll(t, electiontest.Config{
		Version:        6,
		Classes:        []election.ClassSpec{{ID: "north", Title: "North", Weight: 1, OpenVotes: true}, {ID: "south", Title: "South", Weight: 3, OpenVotes: true}},
		ContestClasses: map[string][]string{"audit": {"south"}},
	})
	for _, mixer := range p.AllMixers() {
		p.Post(&election.SharesDigest{MixerBox: election.MixerBox{Mixer: mixer}})
	}
	wantRefusal(t, p, &election.Slice{MixerBox: election.MixerBox{Box: 1}}, election.TooEarly)
}

func TestEveryMixerOwesABackupOfItsOwn(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Mixers: 2})
	p.Post(&election.Start{})
	p.PostIssuerKeys()
	p.PostRoll()
	p.Post(p.NewMixerKey(0, p.MixerSecrets(0)), p.NewMixerKey(1, p.MixerSecrets(1)), p.NewBackup(0, p.MixerSecrets(0)))
	wantRefusal(t, p, p.State.Proposal().Approve(), election.TooEarly)
	p.Post(p.NewBackup(1, p.MixerSecrets(1)))
	p.Post(p.State.Proposal().Approve())
}
