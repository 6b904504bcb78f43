package audit_test

import (
	"slices"
	"testing"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// The north alone elects the auditors, and the south's votes weigh three. That
// makes three boxes, two of which have the same contests.
var threeBoxes = electiontest.Config{
	Classes: []election.ClassSpec{
		{ID: "north", Title: "North", Weight: 1, OpenVotes: true},
		{ID: "east", Title: "East", Weight: 1, OpenVotes: true},
		{ID: "south", Title: "South", Weight: 3, OpenVotes: true},
	},
	ContestClasses: map[string][]string{"audit": {"north"}},
}

// eachBox has play mix each box, and the replicas sign the honest count of the lists that it returns.
func eachBox(play func(p *poll) election.Blob) func(*poll) files {
	return func(p *poll) files {
		lists := make([]election.Blob, len(p.Boxes))
		for p.Box = range p.Boxes {
			lists[p.Box] = play(p)
		}
		p.PostResult(lists...)
		return p.Files()
	}
}

func mixAndSlice(p *poll) election.Blob {
	last := mixAll(p)
	p.DecryptBySlices(last, sliceFaults{})
	return last
}

// inLastBox plays the other boxes honestly.
func inLastBox(play func(p *poll) election.Blob) func(*poll) files {
	return eachBox(func(p *poll) election.Blob {
		if p.Box < len(p.Boxes)-1 {
			return mixAndSlice(p)
		}
		return play(p)
	})
}

var boxRecords = []recordCase{
	{name: "every box is mixed", build: eachBox(mixAndSlice)},
	{name: "one box needs full decryptions", rejected: []string{"mixer:2 A31"}, build: inLastBox(func(p *poll) election.Blob {
		last := mixAll(p)
		p.DecryptBySlices(last, sliceFaults{Shares: spoils{1: func(rows []byte) { clear(rows[:32]) }}})
		p.Decrypt(last, p.AllMixers()...)
		return last
	})},
	{name: "a move changes only the chains that lack the mixer", build: inLastBox(func(p *poll) election.Blob {
		move(p, 0, 1, 2)
		last := p.Shuffle(p.FirstList(), 0, 1, 2, 0)
		p.DecryptBySlices(last, sliceFaults{})
		return last
	})},
	{name: "one box is not mixed", check: "A12", party: "mixer:1", build: inLastBox((*poll).FirstList)},
	{name: "one box is not decrypted", check: "A13", party: everyMixer, build: inLastBox(mixAll)},
	{name: "a proof is made for another box", check: "A12", party: "mixer:1", rejected: []string{"mixer:1 S5"}, build: inLastBox(func(p *poll) election.Blob {
		box, first := p.Box, p.FirstList()
		p.Box = 0
		c := p.NewShuffle(0, 0, first, nil)
		p.Box, c.Box, c.Number = box, box, 1
		return p.Shuffle(p.PostShuffle(c), 1, 1, 2)
	})},
	{name: "the result leaves out a box's list", check: "A15", party: "board", build: func(p *poll) files {
		return inLastBox(func(p *poll) election.Blob {
			mixAndSlice(p)
			return p.FirstList()
		})(p)
	}},
}

func TestEveryBoxOfVersion6HasItsOwnChainAndDecryption(t *testing.T) {
	config := threeBoxes
	config.Version = 6
	runCasesOn(t, config, boxRecords)
}

func finished(p *poll) files {
	p.Finish()
	return p.Files()
}

// shuffledAs has the first mixer shuffle and prove the stack as if it had other parts, and the others go on from there.
func shuffledAs(parts ...shuffle.Part) func(*poll) files {
	return func(p *poll) files {
		first := p.FirstList()
		p.Parts = parts
		c := p.NewShuffle(0, 0, first, nil)
		p.Parts = nil
		return conclude(p, p.Shuffle(p.PostShuffle(c), 1, 1, 2))
	}
}

// The five ballots put 4, 1 and 2 papers in the three boxes, which make one stack.
var stackRecords = []recordCase{
	{name: "three boxes are mixed as one list", build: finished},
	{name: "the stack is decrypted in full", build: func(p *poll) files { return conclude(p, p.Mix()) }},
	{name: "a mixer shuffles across the boxes", check: "A12", party: "mixer:1", rejected: []string{"mixer:1 S5"}, build: shuffledAs(shuffle.Part{Count: 7})},
	{name: "a mixer moves the end of a box", check: "A12", party: "mixer:1", rejected: []string{"mixer:1 S5"},
		build: shuffledAs(shuffle.Part{Count: 3}, shuffle.Part{Box: 1, Count: 2}, shuffle.Part{Box: 2, Count: 2})},
	{name: "the boxes lie in another order", check: "A12", party: "mixer:1", build: func(p *poll) files {
		first := p.FirstList()
		rows := p.Read(first)
		return conclude(p, p.Shuffle(p.WriteList(slices.Concat(rows[4*first.RowSize:], rows[:4*first.RowSize])), 0, 0, 1, 2))
	}},
	{name: "C9 an entry names a box that begins no stack", check: "A6", party: "board", build: func(p *poll) files {
		return p.FilesOf(append(p.Entries, p.Sign(&election.Attempt{Number: 1, Shuffling: election.Shuffling{Box: 1}})))
	}},
}

func TestStackVectors(t *testing.T) {
	checkVectors(t, "v7/stacks.json", func() vectors {
		config := threeBoxes
		config.Suite = election.Production
		base := openPoll(t, config, len(markings))
		base.Close()
		return makeVectors(t, base, finished, stackRecords)
	})
}

func TestBoxVectors(t *testing.T) {
	checkVectors(t, "v2/boxes.json", func() vectors {
		config := threeBoxes
		config.Version = 2
		config.Suite = election.Production
		base := openPoll(t, config, len(markings))
		base.Close()
		return makeVectors(t, base, eachBox(mixAndSlice), boxRecords)
	})
}
