package verifier

import (
	"context"
	"slices"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// partialCheck says how far the check of one shuffle has come. The check has three
// steps. The first reads the proof alone, and yields a claim: the weighted sums that
// the two lists must have. The second compares the input with that claim, and the third
// compares the output.
type partialCheck struct {
	claim *shuffle.Claim
	// input says that the input has passed. The output is checked last.
	input bool
}

// planShuffles returns the next step for the first shuffle that has no verdict, which
// is to check its input or else its output.
//
// One shuffle's output is the next one's input, and checking a list in both roles costs
// no more than checking it as an output alone. So if the next shuffle is already in the
// log, the job for an output also checks that list as the next one's input.
func (b *Box) planShuffles(shuffles []item) *job {
	first := slices.IndexFunc(shuffles, func(it item) bool { return !b.verdicts.known(it) })
	if first < 0 {
		return nil
	}
	it := shuffles[first]
	list := it.shuffle.Output
	var made, used *item
	if !b.partial[it.key].input {
		used, list.Index = &it, it.shuffle.Input
	} else {
		made = &it
		if next := slices.IndexFunc(shuffles, func(next item) bool {
			return next.shuffle.Input == list.Index && next.key != it.key && next.Index != previewed && !b.verdicts.known(next) && !b.partial[next.key].input
		}); next >= 0 {
			used = &shuffles[next]
		}
	}
	j := &job{items: []item{it}}
	if made != nil && used != nil {
		j.items = append(j.items, *used)
	}
	j.run = func(ctx context.Context, src chunk.Source) error { return b.weigh(ctx, src, list, made, used) }
	return j
}

// weigh checks one list as the output of the shuffle made, and as the input of the
// shuffle used. Either of those may be nil.
func (b *Box) weigh(ctx context.Context, src chunk.Source, blob election.Blob, made, used *item) error {
	var claims [2]*shuffle.Claim
	var items []item
	sides := [2]*item{made, used}
	for side, it := range sides {
		if it == nil {
			continue
		}
		var err error
		if claims[side], err = b.claim(ctx, src, *it); err != nil {
			return b.reject(*it, err)
		}
		items = append(items, *it)
	}
	list, err := b.mix.OpenList(ctx, src, blob)
	if err != nil {
		return b.reject(items[0], err)
	}
	if err := b.mix.Params.Weigh(ctx, list, claims[0], claims[1], b.progress(items[0])); err != nil {
		if verdict := verdictOf(err); verdict != nil && sides[verdict.Index] != nil {
			return b.reject(*sides[verdict.Index], err)
		}
		return b.reject(items[0], err)
	}
	if made != nil && !claims[0].Proven() {
		panic("verifier: a shuffle's output was checked before its input")
	}
	if used != nil && b.v.roots != nil {
		b.v.roots.forget(list.(blobList).Hashes)
	}
	if memory := b.v.config.Memory; made != nil && memory != nil {
		memory.Remember(made.key)
	}
	b.update(func() {
		if used != nil {
			b.partial[used.key] = partialCheck{claim: claims[1], input: true}
		}
		if made != nil { // Its input came first, so the check is complete.
			delete(b.partial, made.key)
			b.verdicts[made.key] = nil
		}
	})
	return nil
}

// claim makes the checks on a shuffle's proof that need no list, and returns what its
// lists must still satisfy.
func (b *Box) claim(ctx context.Context, src chunk.Source, it item) (*shuffle.Claim, error) {
	b.v.mu.Lock()
	claim := b.partial[it.key].claim
	b.v.mu.Unlock()
	if claim != nil {
		return claim, nil
	}
	// The lists are opened too, so that a malformed one is named as that.
	input := it.shuffle.Output
	input.Index = it.shuffle.Input
	var proof lists.List
	var err error
	for _, blob := range []election.Blob{input, it.shuffle.Output, it.shuffle.Proof} {
		if proof, err = b.mix.OpenList(ctx, src, blob); err != nil {
			return nil, err
		}
	}
	if claim, err = b.mix.Params.ReadClaim(ctx, ShuffleStatement(it.author, it.shuffle.Shuffling, it.shuffle.Output), proof); err != nil {
		return nil, err
	}
	b.v.mu.Lock()
	defer b.v.mu.Unlock()
	b.partial[it.key] = partialCheck{claim: claim}
	return claim, nil
}

// reject stores err as the verdict on an entry, if err shows that the entry is wrong.
// It returns any other error, such as a failed download.
func (b *Box) reject(it item, err error) error {
	verdict := verdictOf(err)
	if verdict == nil {
		return err
	}
	if it.shuffle != nil && b.v.roots != nil {
		b.v.roots.clear() // The lists that follow it will not be needed.
	}
	b.update(func() {
		delete(b.partial, it.key)
		b.verdicts[it.key] = verdict
	})
	return nil
}
