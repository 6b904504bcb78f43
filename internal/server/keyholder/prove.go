package keyholder

import (
	"context"
	"errors"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
)

// ShuffleTask is one seed's shuffle of one statement.
type ShuffleTask struct {
	Shuffler *shuffler.Shuffler
	// Number is that of the entry which will carry the shuffle.
	Number int
	election.Shuffling
	// Sealed is the seed as its attempt holds it, or nil for a seed that serves only once.
	Sealed []byte
	// Salt is the partner's digest, or nil to prove alone.
	Salt []byte
	// Columns, if set, gives the input to Shuffle, which then reads only the statement's Box.
	Columns shuffler.Columns
	// Made, if set, is the digest of the output that this very seed made before a restart. A proof
	// against any other list could show where a row went.
	Made election.Hash
}

func (v *View) boxStatus(box int) verifier.BoxStatus {
	status, _ := v.Verifier.Boxes[box].Status()
	return status
}

// Statement returns what the party would shuffle at a position of a box's chain.
func (v *View) Statement(box, position int, input election.Hash) election.Shuffling {
	status := v.boxStatus(box)
	return election.Shuffling{Box: box, Position: position, Input: input, Rows: status.Mix.Params.DefaultRows(status.Ballots)}
}

// Input returns the name of the list that a statement is about.
func (v *View) Input(s election.Shuffling) election.Blob {
	list := v.boxStatus(s.Box).Input
	list.Index = s.Input
	return list
}

// Entry returns the party's entry for a finished task.
func (v *View) Entry(t ShuffleTask, output, proof election.Blob) election.Entry {
	if v.Self.Role == election.Custodian {
		return &election.StandInShuffle{Custodian: v.Self.Index, Number: t.Number, Shuffling: t.Shuffling, Output: output, Proof: proof}
	}
	return v.completion(t, output, proof)
}

func (v *View) completion(t ShuffleTask, output, proof election.Blob) *election.Completion {
	c := &election.Completion{Mixer: v.Self.Index, Number: t.Number, Shuffling: t.Shuffling, Output: output, Proof: proof, Salt: t.Salt}
	if len(t.Salt) > 0 {
		c.Role = v.Election.PartnerAt(t.Position)
	}
	return c
}

// Digest returns the party's digest as a partner, for the other partner to use as its salt.
func (v *View) Digest(ctx context.Context, t ShuffleTask, output election.Blob, work lists.Work) ([]byte, error) {
	t.Salt = make([]byte, election.SaltSize)
	digest, err := t.Shuffler.Digest(ctx, verifier.ShuffleStatement(v.Self, v.completion(t, output, election.Blob{})), v.priority.during(work))
	return digest[:], err
}

// Shuffle re-encrypts the task's input as it arrives, and returns the output.
func (v *View) Shuffle(ctx context.Context, t ShuffleTask, work lists.Work) (*chunk.Memory, error) {
	blob := v.Input(t.Shuffling)
	var output []byte
	var input lists.List
	var err error
	if made, ok := v.storedOutput(ctx, t); ok {
		output = made
	} else if t.Columns != nil {
		output, err = t.Shuffler.ShuffleColumns(ctx, t.Columns, blob.Rows, v.priority.during(work))
	} else if input, err = v.boxStatus(t.Box).Mix.OpenList(ctx, v.Swarm, blob); err == nil {
		output, err = t.Shuffler.Shuffle(ctx, input, blob.Rows, v.priority.during(work))
	}
	if err != nil {
		return nil, err
	}
	v.priority.claim() // The proof follows.
	return chunk.Cut(output, blob.RowSize)
}

// storedOutput returns the output that was made before a restart, if the store still has all of it.
func (v *View) storedOutput(ctx context.Context, t ShuffleTask) (rows []byte, ok bool) {
	if t.Made == (election.Hash{}) {
		return nil, false
	}
	blob := v.Input(election.Shuffling{Box: t.Box, Input: t.Made})
	rows = make([]byte, 0, blob.Size())
	err := chunk.Stream(ctx, v.Store, blob, func(more []byte) { rows = append(rows, more...) })
	return rows, err == nil
}

// Prove returns the proof of the task's output, once it is pinned. The party checks
// it afterwards, with the rest of the chain.
func (v *View) Prove(ctx context.Context, t ShuffleTask, output *chunk.Memory, work lists.Work) (*chunk.Memory, error) {
	done, err := v.work(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	// A first partner reads its input again, by the digest under which it shuffled it.
	statement, read := verifier.ShuffleStatement(v.Self, v.completion(t, output.Blob, election.Blob{})), output.Blob
	read.Index = statement.Output
	list, err := v.boxStatus(t.Box).Mix.OpenList(ctx, output.Over(v.Swarm), read)
	if err != nil {
		return nil, err
	}
	encoded, err := t.Shuffler.Prove(ctx, statement, list, v.priority.during(work))
	if err != nil {
		return nil, err
	}
	proof, err := chunk.Cut(encoded, 1)
	if err == nil && t.Sealed != nil {
		err = v.pinProof(t.Sealed, proof.Blob.Index)
	}
	if err != nil {
		return nil, err
	}
	return proof, nil
}

// Wrong reports whether err is a verdict on a list or proof, and so will not pass with time.
func Wrong(err error) bool {
	return errors.As(err, new(*lists.CheckError)) || errors.Is(err, chunk.ErrMalformed)
}
