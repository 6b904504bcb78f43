// Package cheat makes a real mixer publish one wrong shuffle or decryption.
package cheat

import (
	"bytes"
	"context"
	"sync"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/keyholder/shuffling"
)

// Cheat is a mixer's prover that is honest until Arm is called, and again after
// one lie for each call. The zero value is ready for Wrap.
type Cheat struct {
	mixer.Prover

	mu    sync.Mutex
	armed map[mixer.Stage]int
	// forged says, by box, whether the output that awaits its proof has a changed vote.
	forged sync.Map
}

// Wrap is a mixer.Options.Wrap.
func (c *Cheat) Wrap(honest mixer.Prover) mixer.Prover {
	c.Prover = honest
	return c
}

// Arm spoils the stage's current work, or else its next.
func (c *Cheat) Arm(stage mixer.Stage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.armed == nil {
		c.armed = map[mixer.Stage]int{}
	}
	c.armed[stage]++
}

func (c *Cheat) isArmed(stage mixer.Stage) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.armed[stage] > 0
}

func (c *Cheat) fire(stage mixer.Stage) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.armed[stage] == 0 {
		return false
	}
	c.armed[stage]--
	return true
}

// Shuffle changes a vote by swapping two elements of the first ciphertext. The
// list stays well formed, so the mixers downstream work on it.
func (c *Cheat) Shuffle(ctx context.Context, t shuffling.Task, work lists.Work) (*shuffling.Output, error) {
	output, err := c.Prover.Shuffle(ctx, t, work)
	forge := err == nil && output.Blob.Rows > 0 && c.isArmed(mixer.Shuffle)
	c.forged.Store(t.Box, forge)
	if !forge || output.Blob.Index == t.Made { // That one was forged before a restart.
		return output, err
	}
	var rows []byte
	if err := chunk.Stream(ctx, output.Store, output.Blob, func(more []byte) { rows = append(rows, more...) }); err != nil {
		return nil, err
	}
	first := bytes.Clone(rows[:group.ElementSize])
	copy(rows, rows[group.ElementSize:][:group.ElementSize])
	copy(rows[group.ElementSize:], first)
	forged := chunk.NewWriterLike(output.Store.Put, output.Blob)
	if _, err := forged.Write(rows); err != nil {
		return nil, err
	}
	blob, err := forged.Finish()
	return &shuffling.Output{Store: output.Store, Blob: blob, Hashes: forged.Hashes()}, err
}

// Prove proves a forged output as if it were true, which passes every check but that of the input's
// sum. If the list had no vote to change, it damages the proof. The cheat is used up only here, so it
// carries over if the attempt is abandoned before its proof.
func (c *Cheat) Prove(ctx context.Context, t shuffling.Task, output *shuffling.Output, work lists.Work) (*chunk.Memory, error) {
	forged, _ := c.forged.LoadAndDelete(t.Box)
	prove := c.Prover.Prove
	if forged == true {
		prove = c.proveUnchecked
	}
	proof, err := prove(ctx, t, output, work)
	if err != nil || !c.fire(mixer.Shuffle) && !c.fire(mixer.Proof) || forged == true {
		return proof, err
	}
	return chunk.Cut(spoil(proof.Data), 1)
}

// proveUnchecked makes the proof that the honest prover would withhold.
func (c *Cheat) proveUnchecked(ctx context.Context, t shuffling.Task, output *shuffling.Output, work lists.Work) (*chunk.Memory, error) {
	honest := c.Prover.(shuffling.Prover)
	list, err := honest.StackStatus(t.Box).Mix.OpenList(ctx, honest.Swarm, output.Blob)
	if err != nil {
		return nil, err
	}
	statement := honest.StackStatus(t.Box).Mix.ShuffleStatement(honest.Self, &election.Completion{Shuffling: t.Shuffling, Output: output.Blob})
	proof, err := t.Shuffler.Prove(ctx, statement, list, work)
	if err != nil {
		return nil, err
	}
	return chunk.Cut(proof, 1)
}

// Decrypt replaces one share by the identity. If there is no share left to change, it
// spoils the proof, or names another list in the digest.
func (c *Cheat) Decrypt(ctx context.Context, t keyholder.DecryptionTask, sink chunk.Sink, work lists.Work) (election.Entry, error) {
	forged := false
	entry, err := c.Prover.Decrypt(ctx, t, func(data []byte) (election.Hash, error) {
		if !forged && len(data) > 0 && c.isArmed(mixer.Decrypt) {
			forged = true
			data = append(make([]byte, group.ElementSize), data[group.ElementSize:]...)
		}
		return sink(data)
	}, work)
	if err != nil || !c.fire(mixer.Decrypt) || forged {
		return entry, err
	}
	if d := election.DecryptionOf(entry); d != nil {
		d.Proof = spoil(d.Proof)
	} else {
		entry.(*election.SharesDigest).List[0] ^= 1
	}
	return entry, nil
}

// spoil changes the scalar that ends a proof.
func spoil(proof []byte) []byte {
	proof = bytes.Clone(proof)
	proof[len(proof)-group.ScalarSize] ^= 1
	return proof
}
