package verifier

import (
	"context"
	"fmt"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// This file holds the verifier's work while the poll is open.

// papersPerSignal is how many ciphertexts make a change that the status signals.
const papersPerSignal = 1 << 14

// Filling is a stack that the ballots so far would make. It lets a party prepare for the mix.
type Filling struct {
	// Params has the index of the stack's first box.
	Params  *shuffle.Params
	Ballots int
	// stored names the chunks of its first list so far.
	stored []election.Hash
}

// AddBallot is Add for a ballot of which only the class and the ciphertext are at hand.
func (v *Verifier) AddBallot(class *election.Class, ciphertext []byte) error {
	if err := v.makeParams(); err != nil {
		return err
	}
	if err := v.firsts.Add(class, ciphertext); err != nil {
		return fmt.Errorf("store the list of ballots: %w", err)
	}
	v.ballots[class.Index]++
	v.papers += len(class.Boxes)
	if v.papers < papersPerSignal {
		return nil
	}
	v.papers = 0
	var filling []Filling
	for _, stack := range v.election.Stack(func(class int) int { return v.ballots[class] }) {
		filling = append(filling, Filling{v.params[stack.Index], stack.Ballots, v.firsts.Stored(stack)})
	}
	v.update(func() { v.filling = filling })
	return nil
}

// makeParams makes the parameters, unless it has before. The keys must be complete.
func (v *Verifier) makeParams() (err error) {
	if v.params == nil {
		v.params, err = NewParams(v.config.State)
	}
	return err
}

func (v *Verifier) finishFirstLists() (inputs []election.Blob, err error) {
	for _, stack := range v.config.State.Stacks() {
		input, err := v.firsts.Finish(stack)
		if err != nil {
			return nil, fmt.Errorf("store the list of ballots: %w", err)
		}
		inputs = append(inputs, input)
	}
	return inputs, nil
}

// prepare uses the time before the close. As the stacks fill, it derives the generators
// that the proofs will need, and takes the square roots that decode the ballots.
func (v *Verifier) prepare(ctx context.Context, src chunk.Source) error {
	for prepared := 0; ; {
		status, err := v.Wait(ctx, func(s Status) bool { return s.Closed || s.Papers() > prepared })
		if err != nil || status.Closed {
			return err
		}
		prepared = status.Papers()
		for _, stack := range status.Filling {
			stack.Params.Prepare(stack.Ballots)
			v.takeRoots(ctx, src, stack.stored, 0)
		}
	}
}

// Papers is the number of ciphertexts that Filling tells of.
func (s Status) Papers() (papers int) {
	for _, stack := range s.Filling {
		papers += stack.Ballots
	}
	return papers
}
