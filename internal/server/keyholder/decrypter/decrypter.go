// Package decrypter makes the proofs of a party's decryptions. It asks no questions: package
// keyholder decides what may be decrypted, and holds the secrets.
package decrypter

import (
	"context"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
)

// Prove fills in the Proof and Lot of a mixer's or a holder's full decryption,
// whose shares were made from secrets and list.
func Prove(ctx context.Context, m *verifier.Mix, entry election.Entry, secrets []group.Scalar, list lists.List, work lists.Work) error {
	statement, err := m.SharesStatement(entry)
	if err != nil {
		return err
	}
	proof, err := m.Decryption.Prove(ctx, statement, secrets, list, work)
	if err != nil {
		return err
	}
	d := election.DecryptionOf(entry)
	d.Proof = proof[:]
	d.Lot, err = m.Decryption.ProveRow(ctx, statement, secrets, m.LotBase)
	return err
}

// ProveSlices returns a mixer's proof for the slices of a list.
func ProveSlices(ctx context.Context, m *verifier.Mix, src chunk.Source, mixer int, secrets []group.Scalar, last election.Blob, parts []election.Blob) (*election.SliceProof, error) {
	list, err := m.OpenList(ctx, src, last)
	if err != nil {
		return nil, err
	}
	base, err := m.Decryption.FoldBases(ctx, verifier.SliceStatement(last, parts), list, lists.Work{})
	if err != nil {
		return nil, err
	}
	prover, err := m.Prover(election.Party{Role: election.Mixer, Index: mixer}, mixer)
	if err != nil {
		return nil, err
	}
	proof := &election.SliceProof{MixerBox: election.MixerBox{Mixer: mixer, Box: m.Stack.Index}}
	if proof.Sum, err = m.Decryption.ProveRow(ctx, prover, secrets, base); err != nil {
		return nil, err
	}
	proof.Lot, err = m.Decryption.ProveRow(ctx, prover, secrets, m.LotBase)
	return proof, err
}
