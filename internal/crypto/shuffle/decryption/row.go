package decryption

import (
	"context"
	"crypto/sha256"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
)

// This file is about a list of the one ciphertext (base, O, …, O).

// row returns that list, and the statement that some shares are the prover's shares of it.
func (p Params) row(prover Statement, base group.Element, shares []byte) (lists.List, Statement) {
	row := append(base[:], make([]byte, p.ShareSize())...)
	prover.Count, prover.List, prover.Shares = 1, sha256.Sum256(row), sha256.Sum256(shares)
	return p.Layout(1).Cut(row), prover
}

// ProveRow returns the prover's shares of the one ciphertext that starts with base,
// and then their proof.
func (p Params) ProveRow(ctx context.Context, prover Statement, secrets []group.Scalar, base group.Element) ([]byte, error) {
	var shares []byte
	list, _ := p.row(prover, base, nil)
	if err := p.Shares(ctx, secrets, prover.Keys, list, 1, appendTo(&shares), lists.Work{}); err != nil {
		return nil, err
	}
	_, statement := p.row(prover, base, shares)
	proof, err := p.Prove(ctx, statement, secrets, list, lists.Work{})
	if err != nil {
		return nil, err
	}
	return slices.Concat(shares, proof[:]), nil
}

// VerifyRow checks the shares and the proof that ProveRow made.
func (p Params) VerifyRow(ctx context.Context, prover Statement, base group.Element, shares []byte, proof Proof) (Part, error) {
	list, statement := p.row(prover, base, shares)
	part := Part{Statement: statement, Shares: lists.Bytes(shares, len(shares)), Proof: proof}
	err := p.Verify(ctx, list, []Part{part}, lists.Work{})
	part.Verified = err == nil
	return part, err
}

// OpenRow returns the plaintext of the one ciphertext that starts with base.
func (p Params) OpenRow(ctx context.Context, base group.Element, parts []Part) (plaintext []byte, err error) {
	list, _ := p.row(Statement{}, base, nil)
	err = p.Open(ctx, list, parts, appendTo(&plaintext), lists.Work{})
	return plaintext, err
}

func appendTo(all *[]byte) lists.Sink {
	return func(data []byte) error {
		*all = append(*all, data...)
		return nil
	}
}
