package keyholder

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
)

// Task is one seed's shuffle of one statement.
type Task struct {
	Shuffler *shuffle.Shuffler
	// Number is that of the entry which will carry the shuffle.
	Number int
	election.Shuffling
}

// Statement returns what the party would shuffle at a position of the chain.
func (v *View) Statement(position int, input election.Blob) election.Shuffling {
	return election.Shuffling{Position: position, Input: input.Index, Rows: shuffle.DefaultRows(input.Rows, v.Election.Width())}
}

// List returns the name of the list of all ballots whose digest is index.
func (v *View) List(index election.Hash) election.Blob {
	return election.Blob{Rows: v.State.Summary().Ballots, RowSize: v.Election.CiphertextSize(), Index: index}
}

// Entry returns the party's entry for a finished task.
func (v *View) Entry(t Task, output, proof election.Blob) election.Entry {
	if v.Self.Role == election.Custodian {
		return &election.StandInShuffle{Custodian: v.Self.Index, Number: t.Number, Shuffling: t.Shuffling, Output: output, Proof: proof}
	}
	return &election.Completion{Mixer: v.Self.Index, Number: t.Number, Shuffling: t.Shuffling, Output: output, Proof: proof}
}

func (v *View) openList(ctx context.Context, src chunk.Source, b election.Blob) (shuffle.List, error) {
	status, _ := v.Verifier.Status()
	return status.Mix.OpenList(ctx, src, b)
}

// Shuffle re-encrypts the task's input as it arrives, and returns the output.
func (v *View) Shuffle(ctx context.Context, t Task, work shuffle.Work) (*chunk.Memory, error) {
	blob := v.List(t.Input)
	input, err := v.openList(ctx, v.Swarm, blob)
	if err != nil {
		return nil, err
	}
	output, err := t.Shuffler.Shuffle(ctx, input, blob.Rows, v.brake.during(work))
	if err != nil {
		return nil, err
	}
	v.brake.apply() // The proof follows.
	return chunk.Cut(output, blob.RowSize)
}

// ErrOwnProof reports a fault in the party's own machine.
var ErrOwnProof = errors.New("this party's own proof does not hold, so its memory or disk may be faulty")

// Prove returns the checked proof of the task's output. A proof that a fault has
// spoiled could reveal the permutation beside the right one, so none is returned.
func (v *View) Prove(ctx context.Context, t Task, output *chunk.Memory, work shuffle.Work) (*chunk.Memory, error) {
	defer v.brake.release()
	statement := verifier.ShuffleStatement(v.Self, t.Shuffling, output.Blob)
	list, err := v.openList(ctx, output.Over(v.Swarm), output.Blob)
	if err != nil {
		return nil, err
	}
	encoded, err := t.Shuffler.Prove(ctx, statement, list, v.brake.during(work))
	if err != nil {
		return nil, err
	}
	proof, err := chunk.Cut(encoded, 1)
	if err != nil {
		return nil, err
	}
	err = v.Verifier.Check(ctx, v.Entry(t, output.Blob, proof.Blob), urgentSource{proof.Over(output.Over(v.Swarm)), &v.brake})
	if Wrong(err) {
		return nil, fmt.Errorf("%w: %w", ErrOwnProof, err)
	} else if err != nil {
		return nil, err
	}
	return proof, nil
}

// Wrong reports whether err is a verdict on a list or proof, and so will not pass with time.
func Wrong(err error) bool {
	return errors.As(err, new(*shuffle.CheckError)) || errors.Is(err, chunk.ErrMalformed)
}

// Duty is one decryption of the final list.
type Duty struct {
	// Mixer is whose keys are used: the party's own, or a lost mixer's in escrow.
	Mixer int
	// Number is that of the entry which will carry the decryption.
	Number int
	// Secrets are those keys, or the party's shares of them.
	Secrets []group.Scalar
}

// Owes returns the party's decryption for a mixer, with the Secrets left out,
// unless the log already holds a valid one. The chain must be complete.
func (v *View) Owes(ctx context.Context, mixer int) (Duty, bool, error) {
	duty := Duty{Mixer: mixer, Number: 1}
	var last election.Entry
	for _, n := range v.State.Notices(0) {
		if d := election.DecryptionOf(n.Entry); d != nil && d.Mixer == mixer {
			if author, _ := v.Election.Author(n.Entry); author == v.Self {
				last, duty.Number = n.Entry, d.Number+1
			}
		}
	}
	if status, _ := v.Verifier.Status(); last == nil || election.DecryptionOf(last).List != status.Last.Index {
		return duty, true, nil
	}
	err := v.Verifier.Check(ctx, last, v.Swarm)
	if Wrong(err) {
		return duty, true, nil
	}
	return duty, false, err
}

// HeldSecrets opens the party's shares of a mixer's keys.
func (v *View) HeldSecrets(mixer int) ([]group.Scalar, error) {
	return v.Election.HolderSecrets(election.Escrows(v.State.Notices(0), mixer), v.Self, v.Key.Box())
}

// The refusals of MayDecrypt.
var (
	ErrPollOpen   = errors.New("refusing to decrypt before the close")
	ErrIncomplete = errors.New("refusing to decrypt before the whole chain of shuffles is verified")
	ErrNotInChain = errors.New("refusing to decrypt a chain that lacks this mixer's own shuffle")
	ErrNotLost    = errors.New("refusing to decrypt for a mixer that no majority of custodians has voted to stand in for")
)

// MayDecrypt says why the party must not now decrypt with a mixer's keys.
func (v *View) MayDecrypt(status verifier.Status, mixer int) error {
	own := func(link verifier.Link) bool { return link.Party == v.Self }
	switch {
	case !status.Closed:
		return ErrPollOpen
	case !status.Complete:
		return ErrIncomplete
	case v.Self.Role == election.Mixer && !slices.ContainsFunc(status.Chain, own):
		return ErrNotInChain
	case v.Self != election.Party{Role: election.Mixer, Index: mixer} && !v.State.Lost(mixer):
		return ErrNotLost
	}
	return nil
}

// provingShare is the part of a decryption's time that its proof takes.
const provingShare = 0.12

// Decrypt gives sink the shares of the chain's last list as they are made, and
// returns their entry. The caller cannot name the list.
func (v *View) Decrypt(ctx context.Context, duty Duty, sink chunk.Sink, work shuffle.Work) (election.Entry, error) {
	status, _ := v.Verifier.Status()
	if err := v.MayDecrypt(status, duty.Mixer); err != nil {
		return nil, err
	}
	if err := v.pin(status.Last.Index); err != nil {
		return nil, err
	}
	defer v.brake.release()
	list, err := status.Mix.OpenList(ctx, v.Swarm, status.Last)
	if err != nil {
		return nil, err
	}
	work, params := v.brake.during(work), status.Mix.Params
	shares := chunk.NewWriter(sink, params.ShareSize())
	emit := func(rows []byte) error {
		_, err := shares.Write(rows)
		return err
	}
	if err := params.Decrypt(ctx, duty.Secrets, list, status.Last.Rows, emit, part(work, 0, 1-provingShare)); err != nil {
		return nil, err
	}
	d := election.Decryption{Mixer: duty.Mixer, Number: duty.Number, List: status.Last.Index}
	if d.Shares, err = shares.Finish(); err != nil {
		return nil, err
	}
	var entry election.Entry = &d
	if v.Self != (election.Party{Role: election.Mixer, Index: duty.Mixer}) {
		entry = &election.HolderDecryption{Holder: v.Self, Decryption: d}
	}
	return entry, status.Mix.ProveDecryption(ctx, entry, duty.Secrets, list, part(work, 1-provingShare, 1))
}

// part makes one operation's progress run between two fractions of the whole.
func part(work shuffle.Work, from, to float64) shuffle.Work {
	report := work.Progress
	work.Progress = func(fraction float64) { report(from*(1-fraction) + to*fraction) }
	return work
}
