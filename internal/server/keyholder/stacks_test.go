package keyholder

import (
	"errors"
	"slices"
	"testing"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/testkit/electiontest"
)

// twoBoxes returns a closed poll with two ballots in each of two boxes, which make one stack.
func twoBoxes(t *testing.T) (*poll, election.Blob) {
	p := electiontest.New(t, electiontest.Config{Classes: []election.ClassSpec{
		{ID: "a", Title: "A", Weight: 1, OpenVotes: true}, {ID: "b", Title: "B", Weight: 2, OpenVotes: true},
	}})
	p.Open()
	p.Vote(slices.Repeat([]count.Marks{{{1}, {1}, {count.For}}}, 4)...)
	return p, p.Close()
}

// withBallots returns the state of a fork of a closed poll, whose classes have so many ballots.
func withBallots(p *poll, ballots ...int) *election.State {
	closed, _ := p.State.ClosedPoll()
	for class, n := range ballots {
		closed.Turnout[class].Ballots = n
	}
	return must(election.Resume(p.Election, closed))
}

// WithBallots serves the benchmark.
var WithBallots = withBallots

// A fork chooses the counts, and with them whether the second box shares the first one's list.
func TestABoxIsDecryptedInOneStackOnly(t *testing.T) {
	p, _ := twoBoxes(t)
	together, apart := withBallots(p, 2, 2), withBallots(p, 2, election.LeastApart)
	for _, forks := range [][2]*election.State{{together, apart}, {apart, together}} {
		v := bareView(t, p, t.TempDir())
		for i, want := range []error{nil, ErrOtherList} {
			v.State = forks[i]
			stacks := v.State.Stacks()
			if err := v.pinList(stacks[len(stacks)-1], election.Hash{byte(i)}); !errors.Is(err, want) {
				t.Errorf("list %d, in %d stacks, gave %v", i+1, len(stacks), err)
			}
		}
	}
}

// Together with the proof of the slices, the shares of all rows but a few would give those away.
func TestAStackIsDecryptedWholeOrNotAtAll(t *testing.T) {
	p, first := twoBoxes(t)
	p.Shuffle(first, 0, 0, 1, 2)
	v := settledView(t, p, t.TempDir())
	for box, want := range []int{4, 0} {
		var given [][]byte
		_, err := v.Decrypt(t.Context(), DecryptionTask{Box: box, ForSlices: true}, func(data []byte) (election.Hash, error) {
			given = append(given, slices.Clone(data))
			return chunk.Discard(data)
		}, lists.Work{})
		if want == 0 && (err == nil || given != nil) || want > 0 && (err != nil || len(given[0]) != want*32) {
			t.Errorf("box %d gave %d chunks and the error %v, and should give %d rows", box+1, len(given), err, want)
		}
	}
}

func TestAVerdictIsRememberedForOnePartition(t *testing.T) {
	p, first := twoBoxes(t)
	closed := len(p.Entries)
	p.Shuffle(first, 0, 0)
	memory := validShuffles{settledView(t, p, t.TempDir()), t.TempDir()}
	for _, ballots := range []int{2, 1} {
		state := withBallots(p, ballots, 4-ballots)
		v := verifier.New(verifier.Config{State: state, Chunks: p.Chunks, Memory: memory})
		must(0, v.Resume([]election.Blob{first}))
		for _, raw := range p.Entries[closed:] {
			checked := state.Check([][]byte{raw})[0]
			must(0, v.Add(state.Apply(checked).Index, checked.Entry))
		}
		go func() { _ = v.Run(t.Context()) }() // The wait below fails if it does.
		status := must(v.Wait(t.Context(), func(s verifier.Status) bool { return s.Settled }))
		if linked := len(status.Stacks[0].Chain) == 1; linked != (ballots == 2) {
			t.Errorf("with %d ballots in the first box, the shuffle is a link: %v", ballots, linked)
		}
	}
}
