package shuffling

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// Output is a shuffled list. It is in the party's store and not in memory, since it may not fit there.
type Output struct {
	Store *chunk.Store
	Blob  election.Blob
	// Hashes names its chunks of data, in order.
	Hashes []election.Hash
}

// Hint tells the party's peers that they will need the list.
func (o *Output) Hint() { o.Store.Hint(o.chunks()...) }

func (o *Output) chunks() []election.Hash { return append([]election.Hash{o.Blob.Index}, o.Hashes...) }

func (o *Output) writeIndex() (election.Hash, error) {
	blob, err := chunk.WriteIndex(o.Store.Put, o.Blob.Rows, o.Blob.RowSize, o.Hashes)
	return blob.Index, err
}

// Shuffle re-encrypts the task's input as it arrives, and stores each column of the output once it
// is whole. Anyone can fetch what is stored.
func (p Prover) Shuffle(ctx context.Context, t Task, work lists.Work) (*Output, error) {
	output, stored := p.storedOutput(ctx, t)
	if !stored {
		output = &Output{Store: p.Store, Blob: p.Input(t.Shuffling)}
		output.Hashes = make([]election.Hash, output.Blob.Chunks())
		mix := p.StackStatus(t.Box).Mix
		put := func(i int, data, roots []byte) error {
			made := chunk.Name(data)
			output.Hashes[i] = made.Hash()
			mix.KeepRoots(made.Hash(), roots) // Once the chunk is stored, the verifier would take them again.
			return p.Store.Add(made)
		}
		err := p.shuffleTo(ctx, t, work, halving(t, output, put))
		if err != nil {
			return nil, err
		}
		output.Blob.Index, err = output.writeIndex()
		if err != nil {
			return nil, err
		}
	}
	p.Cores.Take() // The proof follows.
	return output, nil
}

// shuffleTo is the only place where a seed meets an input. It reads that input by the name from which
// the seed derives, so each chunk is checked against that name, wherever and whenever it came from.
func (p Prover) shuffleTo(ctx context.Context, t Task, work lists.Work, put shuffler.Sink) error {
	blob := p.Input(t.Shuffling)
	input, err := p.StackStatus(t.Box).Mix.OpenList(ctx, p.Swarm, blob)
	if err != nil {
		return err
	}
	return t.Shuffler.ShuffleTo(ctx, input, blob.Rows, put, p.Cores.During(work))
}

// storedOutput returns the output that was made before a restart, if the store still has all of it.
func (p Prover) storedOutput(ctx context.Context, t Task) (*Output, bool) {
	if t.Made == (election.Hash{}) {
		return nil, false
	}
	made, err := chunk.Open(ctx, p.Store, p.Input(election.Shuffling{Box: t.Box, Input: t.Made}))
	if err != nil || made.CheckSizes(p.Store.Size) != nil {
		return nil, false
	}
	return &Output{Store: p.Store, Blob: made.Blob, Hashes: made.Hashes}, true
}

var errOtherOutput = errors.New("the same seed and input gave another output, so this party's memory or disk may be faulty")

// Mend makes the task's output again whenever the store has dropped a damaged chunk of it, until ctx
// ends. The party may hold the only copy, which no fetch could replace. Prove waits for such a chunk,
// so Mend must run beside it. It stores nothing that differs from the first output.
func (p Prover) Mend(ctx context.Context, t Task, output *Output, steps lists.Store) error {
	for ctx.Err() == nil {
		damaged := p.Store.NextDamage()
		if slices.ContainsFunc(output.chunks(), func(h election.Hash) bool { return !p.Store.Has(h) }) {
			err := p.remake(ctx, t, output, steps)
			if err != nil && ctx.Err() == nil {
				return err
			}
		}
		select {
		case <-damaged:
		case <-ctx.Done():
		}
	}
	return nil
}

func (p Prover) remake(ctx context.Context, t Task, output *Output, steps lists.Store) error {
	err := p.shuffleTo(ctx, t, lists.Work{Store: steps}, func(i int, data, _ []byte) error {
		if sha256.Sum256(data) != output.Hashes[i] {
			return errOtherOutput
		}
		_, err := p.Store.Put(data)
		return err
	})
	if err != nil {
		return err
	}
	_, err = output.writeIndex()
	output.Hint()
	return err
}
