package verifier

import (
	"context"
	"slices"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// A mixer checks both lists of its own shuffle in one pass, by shuffle.Params.WeighBoth. That pass can only
// accept. If it fails, the lists are weighed one by one, as anybody else weighs them.

// ownShuffle is a shuffle that this process made.
type ownShuffle struct {
	input, output election.Hash
	witness       shuffle.Witness
}

// Made says that this process has shuffled one list into another, and how.
func (b *Box) Made(input, output election.Hash, witness shuffle.Witness) {
	b.update(func() { b.own = &ownShuffle{input, output, witness} })
}

// planOwn returns the job that weighs the process's own input and output together, if the first check
// is that of the shuffle before its own. Each check must have only the sides that are left.
func (b *Box) planOwn(checks []check) *job {
	own, before := b.own, checks[0]
	if own == nil || len(before.sides) != 1 || before.shuffle.Role != shuffle.Alone || before.shuffle.Output.Index != own.input {
		return nil
	}
	batch := []check{before}
	for _, input := range []election.Hash{own.input, own.output} {
		at := slices.IndexFunc(checks, func(c check) bool {
			return c.Index != previewed && len(c.sides) == 2 && c.shuffle.Input == input && c.shuffle.Position == before.shuffle.Position+len(batch)
		})
		if at < 0 {
			break
		}
		batch = append(batch, checks[at])
	}
	if len(batch) < 2 || batch[1].shuffle.Output.Index != own.output {
		return nil
	}
	j := &job{run: func(ctx context.Context, src chunk.Source) error { return b.weighOwn(ctx, src, own, batch) }}
	for _, c := range batch {
		j.items = append(j.items, c.item)
	}
	if len(batch) == 2 {
		j.lonely = batch[1].shuffle
	}
	return j
}

// weighOwn finishes the check of the shuffle before the process's own, makes that of its own, and begins the next, if any.
func (b *Box) weighOwn(ctx context.Context, src chunk.Source, own *ownShuffle, checks []check) error {
	var sides []shuffle.Side
	for _, c := range checks {
		obligation, err := b.obligation(ctx, src, c.item)
		if err != nil {
			return b.reject(c.item, err)
		}
		for _, s := range c.sides {
			sides = append(sides, s.of(obligation))
		}
	}
	input, err := b.openList(ctx, src, own.input)
	if err != nil {
		return err
	}
	output, err := b.openList(ctx, src, own.output)
	if err != nil {
		return err
	}
	ofInput, ofOutput := sides[:2], sides[2:min(4, len(sides))]
	passed, err := b.mix.Params.WeighBoth(ctx, output, b.progress(checks[1].item), own.witness, ofInput, ofOutput)
	if err != nil {
		return err
	}
	if !passed {
		b.forgetOwn(own.output)
		return nil
	}
	b.forgetRoots(input)
	if len(checks) > 2 {
		b.forgetRoots(output)
		b.update(func() { b.weighed[checks[2].key]++ })
	}
	b.pass(checks[0])
	b.pass(checks[1])
	return nil
}

// forgetOwn drops the witness of the shuffle that made a list, if the process has it.
func (b *Box) forgetOwn(output election.Hash) {
	b.v.mu.Lock()
	defer b.v.mu.Unlock()
	if b.own != nil && b.own.output == output {
		b.own = nil
	}
}
