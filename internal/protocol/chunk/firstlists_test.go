package chunk_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// Every box lies in exactly one stack, with its rows in the log's order, and only the small ones share theirs.
func TestFirstListsHoldEachBoxInItsPlace(t *testing.T) {
	var config electiontest.Config
	for i := range 6 {
		config.Classes = append(config.Classes, election.ClassSpec{ID: fmt.Sprint(i), Title: fmt.Sprint(i), Weight: i + 1, OpenVotes: true})
	}
	p := electiontest.New(t, config)
	for seed := range 6 {
		source := rand.NewChaCha8([32]byte{byte(seed)})
		random, firsts := rand.New(source), chunk.NewFirstLists(p.Chunks.Put, p.Election)
		ballots, rows := make([]int, len(p.Classes)), make([][]byte, len(p.Classes))
		for i, class := range p.Classes {
			ballots[i] = []int{0, 1, 700, election.LeastApart - 1, election.LeastApart}[random.IntN(5)]
			rows[i] = make([]byte, ballots[i]*class.CiphertextSize())
			_, _ = source.Read(rows[i]) // It cannot fail.
			for row := range ballots[i] {
				if err := firsts.Add(class, rows[i][row*class.CiphertextSize():][:class.CiphertextSize()]); err != nil {
					t.Fatal(err)
				}
			}
		}
		boxes, shared := 0, 0
		for _, stack := range p.Stack(func(class int) int { return ballots[class] }) {
			var want []byte
			for _, part := range stack.Parts {
				want = append(want, rows[part.Box]...)
				if ballots[part.Box] >= election.LeastApart && len(stack.Parts) > 1 {
					t.Errorf("seed %d: the large box %d shares a stack", seed, part.Box)
				}
			}
			boxes += len(stack.Parts)
			if ballots[stack.Index] < election.LeastApart {
				shared++
			}
			if list, err := firsts.Finish(stack); err != nil || list.Rows != stack.Ballots || !bytes.Equal(p.Read(list), want) {
				t.Errorf("seed %d: the stack of box %d has other rows, or the error %v", seed, stack.Index, err)
			}
		}
		if boxes != len(p.Boxes) || shared > 1 {
			t.Errorf("seed %d: the stacks hold %d boxes, and %d hold small ones", seed, boxes, shared)
		}
	}
}
