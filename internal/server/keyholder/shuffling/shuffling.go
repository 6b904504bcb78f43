// Package shuffling makes the shuffles of a mixer or custodian, and their proofs.
package shuffling

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder"
)

// A Prover shuffles for the party whose view it has, and checks and pins each proof before it returns it.
type Prover struct{ *keyholder.View }

// SeedSize is the length of a shuffle's seed.
const SeedSize = sha256.Size

// NewSeed draws a seed for one purpose. A machine that is resumed from a snapshot may draw the same random bytes
// again, and two inputs or keys under one seed would reveal its permutation. So the purpose must fix the input and the key.
func NewSeed(purpose ...any) (seed [SeedSize]byte) {
	rand.Read(seed[:])
	return sha256.Sum256(fmt.Appendln(seed[:], purpose...))
}

// Task is one seed's shuffle of one statement.
type Task struct {
	Shuffler *shuffler.Shuffler
	// Number is that of the entry which will carry the shuffle.
	Number int
	election.Shuffling
	// SeedName is as in the attempt, or nil for a seed that serves only once.
	SeedName []byte
	// Made, if set, is the digest of the output that this very seed made before a restart. A proof
	// against any other list could show where a row went.
	Made election.Hash
	// HalfMade, if set, hears of the output's first half as soon as that is stored.
	HalfMade func(half *Output)
}

// Statement returns what the party would shuffle at a position of a stack's chain.
func (p Prover) Statement(box, position int, input election.Hash) election.Shuffling {
	status := p.StackStatus(box)
	return election.Shuffling{Box: box, Position: position, Input: input, Rows: status.Mix.Params.DefaultRows(status.Input.Rows)}
}

// Input returns the name of the list that a statement is about.
func (p Prover) Input(s election.Shuffling) election.Blob {
	list := p.StackStatus(s.Box).Input
	list.Index = s.Input
	return list
}

// Entry returns the party's entry for a finished task.
func (p Prover) Entry(t Task, output, proof election.Blob) election.Entry {
	if p.Self.Role == election.Custodian {
		return &election.StandInShuffle{Custodian: p.Self.Index, Number: t.Number, Shuffling: t.Shuffling, Output: output, Proof: proof}
	}
	return p.completion(t, output, proof)
}

func (p Prover) completion(t Task, output, proof election.Blob) *election.Completion {
	return &election.Completion{Mixer: p.Self.Index, Number: t.Number, Shuffling: t.Shuffling, Output: output, Proof: proof}
}

// Prove returns the proof of the task's output, once it is checked and pinned. If the
// output or the proof is wrong, it returns a lists.ErrFault.
func (p Prover) Prove(ctx context.Context, t Task, output *Output, work lists.Work) (*chunk.Memory, error) {
	done, err := p.Cores.Start(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	mix := p.StackStatus(t.Box).Mix
	statement := mix.ShuffleStatement(p.Self, p.completion(t, output.Blob, election.Blob{}))
	list, err := mix.OpenList(ctx, p.Swarm, output.Blob)
	if err != nil {
		return nil, err
	}
	encoded, err := t.Shuffler.Prove(ctx, statement, list, p.Cores.During(work))
	if err != nil {
		return nil, err
	}
	if err := p.check(ctx, t, statement, list, encoded); err != nil {
		return nil, lists.AsFault(err)
	}
	proof, err := chunk.Cut(encoded, 1)
	if err == nil && t.SeedName != nil {
		err = p.PinProof(t.SeedName, proof.Blob.Index)
	}
	if err != nil {
		return nil, err
	}
	return proof, nil
}

// check looks for faults in a proof. The amount by which a spoiled one fails is not masked, and can show where rows went.
func (p Prover) check(ctx context.Context, t Task, statement shuffle.Statement, output lists.List, proof []byte) error {
	mix := p.StackStatus(t.Box).Mix
	input, err := mix.OpenList(ctx, p.Swarm, p.Input(t.Shuffling))
	if err != nil {
		return err
	}
	return mix.Params.FindFault(ctx, statement, lists.Bytes(proof, 1), input, output, p.Cores.During(lists.Work{}))
}
