package shuffle

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/transcript"
	"hustings/internal/util/parallel"
)

// DecryptionProofSize is the length of a DecryptionProof.
const DecryptionProofSize = 2*group.ElementSize + group.ScalarSize

// DecryptionProof is a Chaum–Pedersen proof for a whole list of shares: the
// elements T and U, then the scalar s.
type DecryptionProof [DecryptionProofSize]byte

// DecryptionStatement says that for each ciphertext (R, …) of a list, a row of
// shares holds x₁·R, …, x_w·R, where Keys are x₁·G, …, x_w·G.
type DecryptionStatement struct {
	// Prover names the party, as in "mixer:3".
	Prover string
	// Keys are a mixer's public keys, or those of a holder's shares of them.
	Keys []group.Element
	// Count is the number of ciphertexts.
	Count int
	// List and Shares are the digests of the ciphertexts and of the shares.
	List, Shares [32]byte
}

// Decrypt gives emit the shares of a list of count ciphertexts, in rows of
// ShareSize. The caller must have verified the chain that ends in this list.
func (p *Params) Decrypt(ctx context.Context, secrets []group.Scalar, list List, count int, emit Sink, work Work) error {
	if len(secrets) != p.width() {
		return fmt.Errorf("decrypting takes %d secret keys, not %d", p.width(), len(secrets))
	}
	in, err := p.ciphertexts(list, count, "D2", "list of ciphertexts")
	if err != nil {
		return err
	}
	j, size := work.start(ctx), p.ShareSize()
	key := newSecret(transcript.New("hustings/shares/1", p.election), appendScalars(nil, secrets))
	err = j.stream(count, size, emit, func(first, end int) ([]byte, error) {
		rows, err := in.rows(ctx, first, end)
		if err != nil {
			return nil, err
		}
		return j.step(key, fmt.Sprint("shares-", first), rows, func() ([]byte, error) {
			shares, all := make([]byte, (end-first)*size), in.spanOf(ctx, first, rows)
			return shares, parallel.Ranges(end-first, pointBlock, func(lo, hi int) error {
				r, share := p.g.NewPoints(hi-lo), make([]byte, (hi-lo)*group.ElementSize)
				if err := all.part(lo, hi).component(p.g, r, 0); err != nil {
					return err
				}
				for c := range secrets {
					p.g.EncodeMul(share, &secrets[c], r)
					setComponent(shares[lo*size:], size, c, share)
				}
				return nil
			})
		})
	})
	if err == nil {
		j.finish()
	}
	return err
}

// ProveDecryption proves the shares that Decrypt made from these secrets and this list.
func (p *Params) ProveDecryption(ctx context.Context, s DecryptionStatement, secrets []group.Scalar, list List, work Work) (proof DecryptionProof, err error) {
	if len(secrets) != p.width() || !slices.Equal(schnorr.Publics(p.g, secrets), s.Keys) {
		return proof, errors.New("the secret keys do not match the statement's public keys")
	}
	in, err := p.ciphertexts(list, s.Count, "D2", "list of ciphertexts")
	if err != nil {
		return proof, err
	}
	j, b := work.start(ctx), p.newBatching(s)
	per := in.blockRows()
	parts := make([]group.Element, ceilDiv(s.Count, per))
	err = j.each(1, len(parts), func(i int) (err error) {
		weights := shortWeights(&b.seed, i*per, min((i+1)*per, s.Count))
		parts[i], err = p.weighRows(ctx, in, i*per, weights, vector{one})
		return err
	})
	if err != nil {
		return proof, err
	}
	j.finish()
	return p.proveEqualLogs(b, sum(p.g, parts...), group.InnerProduct(b.keyWeights, secrets))
}

// proveEqualLogs proves, in constant time, that x is the logarithm both of the
// batched key and of the batched share to the batched base.
func (p *Params) proveEqualLogs(b *batching, base group.Element, x group.Scalar) (proof DecryptionProof, err error) {
	// The nonce also covers the base, so that no fault in computing it can pair
	// one nonce with two challenges.
	nonce := newSecret(b.transcript, x.Append(base[:])).scalars("nonce", 0, 1)[0]
	points := p.g.NewPoints(2)
	if err := p.g.Decode(points, group.Join([]group.Element{p.g.Generator(), base})); err != nil {
		return proof, err
	}
	p.g.Mul(points, &nonce, points)
	p.g.Encode(proof[:2*group.ElementSize], points)
	response := add(nonce, mul(b.challenge(&proof), x))
	copy(proof[2*group.ElementSize:], response.Bytes())
	return proof, nil
}

// batching holds the weights that fold all of a party's shares into one. They
// hash the shares, so wrong shares cannot be chosen to cancel.
type batching struct {
	transcript *transcript.Transcript
	seed       [64]byte
	keyWeights vector
}

func (p *Params) newBatching(s DecryptionStatement) *batching {
	t := transcript.New("hustings/decryption/1", p.election)
	t.Append("prover", []byte(s.Prover))
	t.Append("keys", group.Join(s.Keys))
	t.AppendUint64("count", uint64(s.Count))
	t.Append("list", s.List[:])
	t.Append("shares", s.Shares[:])
	seed := t.Digest("weights")
	return &batching{t, seed, powers(t.Challenge("gamma"), len(s.Keys))}
}

func (b *batching) challenge(proof *DecryptionProof) group.Scalar {
	t := b.transcript.Clone()
	t.Append("commitments", proof[:2*group.ElementSize])
	return t.Challenge("c")
}
