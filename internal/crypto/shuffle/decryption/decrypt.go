// Package decryption makes and checks the mixers' shares of a list, and the proofs of those
// shares and of slices of plaintexts. It takes constant time in the secret keys.
// docs/specification/decryption.md and slices.md give the equations and number the checks.
package decryption

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/secret"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/crypto/transcript"
	"hustings/internal/util/parallel"
)

// Params decrypts the lists of one box, and checks their decryptions.
type Params struct{ *lists.Box }

// ProofSize is the length of a Proof.
const ProofSize = 2*group.ElementSize + group.ScalarSize

// Proof is a Chaum–Pedersen proof for a whole list of shares: the
// elements T and U, then the scalar s.
type Proof [ProofSize]byte

// Statement says that for each ciphertext (R, …) of a list, a row of
// shares holds x₁·R, …, x_w·R, where Keys are x₁·G, …, x_w·G.
type Statement struct {
	// Prover names the party, as in "mixer:3".
	Prover string
	// Keys are a mixer's public keys, or those of a holder's shares of them.
	Keys []group.Element
	// Count is the number of ciphertexts.
	Count int
	// List and Shares are the digests of the ciphertexts and of the shares.
	List, Shares [32]byte
}

// Shares gives emit the shares of a list of count ciphertexts, in rows of
// ShareSize. The caller must have verified the chain that ends in this list. Each
// chunk is checked against the secrets' public keys before it is stored or emitted.
func (p Params) Shares(ctx context.Context, secrets []group.Scalar, keys []group.Element, list lists.List, count int, emit lists.Sink, work lists.Work) error {
	if len(secrets) != p.Width() {
		return fmt.Errorf("decrypting takes %d secret keys, not %d", p.Width(), len(secrets))
	}
	in, err := p.Ciphertexts(list, count, "D2", "list of ciphertexts")
	if err != nil {
		return err
	}
	j, size := work.Start(ctx), p.ShareSize()
	key := secret.New(transcript.New("hustings/shares/2", p.Election), vec.AppendScalars(nil, secrets))
	err = j.Stream(count, size, emit, func(first, end int) ([]byte, error) {
		bases, err := in.Span(ctx, first, end)
		if err != nil {
			return nil, err
		}
		return j.Step(key, fmt.Sprint("shares-", first), bases.Bytes(), func() ([]byte, error) {
			shares, err := p.makeShares(secrets, bases, end-first)
			if err != nil {
				return nil, err
			}
			return shares.rows, p.checkShares(ctx, secrets, keys, bases, shares)
		})
	})
	if err == nil {
		j.Finish()
	}
	return err
}

// madeShares is one chunk of shares, with whatever roots came from encoding them. It is a lists.Rooted.
type madeShares struct{ rows, roots []byte }

func (m madeShares) Size() int64                                { return int64(len(m.rows)) }
func (m madeShares) Chunk(context.Context, int) ([]byte, error) { return m.rows, nil }
func (m madeShares) Roots(int, []byte) []byte                   { return m.roots }

// makeShares multiplies so many bases by each secret.
func (p Params) makeShares(secrets []group.Scalar, bases lists.Span, rows int) (madeShares, error) {
	size := p.ShareSize()
	made := madeShares{make([]byte, rows*size), make([]byte, rows*size)}
	return made, parallel.Ranges(rows, vec.PointBlock, func(lo, hi int) error {
		r := p.Group.NewPoints(hi - lo)
		if err := bases.Part(lo, hi).Component(p.Group, r, 0); err != nil {
			return err
		}
		columns := slices.Collect(slices.Chunk(make([]byte, 2*(hi-lo)*size), (hi-lo)*group.ElementSize))
		shares, roots := columns[:len(secrets)], columns[len(secrets):]
		p.Group.EncodeMul(shares, roots, secrets, r)
		for c := range secrets {
			lists.SetComponent(made.rows[lo*size:], size, c, shares[c])
			lists.SetComponent(made.roots[lo*size:], size, c, roots[c])
		}
		return nil
	})
}

// Prove proves the shares that Shares made from these secrets and this list, and checks the proof.
func (p Params) Prove(ctx context.Context, s Statement, secrets []group.Scalar, list lists.List, work lists.Work) (proof Proof, err error) {
	if len(secrets) != p.Width() || !slices.Equal(schnorr.Publics(p.Group, secrets), s.Keys) {
		return proof, errors.New("the secret keys do not match the statement's public keys")
	}
	in, err := p.Ciphertexts(list, s.Count, "D2", "list of ciphertexts")
	if err != nil {
		return proof, err
	}
	j, b := work.Start(ctx), p.newBatching(s)
	per := in.BlockRows()
	parts := make([][]group.Element, vec.CeilDiv(s.Count, per))
	err = j.Each(1, len(parts), func(i int) (err error) {
		weights := vec.ShortWeights(&b.seed, i*per, min((i+1)*per, s.Count))
		parts[i], err = p.WeighRows(ctx, in, i*per, weights, 1)
		return err
	})
	if err != nil {
		return proof, err
	}
	base := vec.Sum(p.Group, slices.Concat(parts...)...)
	proof, err = p.proveEqualLogs(b, base, group.InnerProduct(b.keyWeights, secrets))
	if err == nil {
		err = p.checkProof(s, secrets, base, proof)
	}
	if err != nil {
		return Proof{}, err
	}
	j.Finish()
	return proof, nil
}

// proveEqualLogs proves, in constant time, that x is the logarithm both of the
// batched key and of the batched share to the batched base.
func (p Params) proveEqualLogs(b *batching, base group.Element, x group.Scalar) (proof Proof, err error) {
	// The nonce also covers the base, so that no fault in computing it can pair
	// one nonce with two challenges.
	nonce := secret.New(b.transcript, x.Append(base[:])).Scalars("nonce", 0, 1)[0]
	points := p.Group.NewPoints(2)
	if err := p.Group.Decode(points, group.Join([]group.Element{p.Group.Generator(), base})); err != nil {
		return proof, err
	}
	p.Group.Mul(points, &nonce, points)
	p.Group.Encode(proof[:2*group.ElementSize], points)
	response := vec.Add(nonce, vec.Mul(b.challenge(&proof), x))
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

func (p Params) newBatching(s Statement) *batching {
	t := transcript.New("hustings/decryption/1", p.Election)
	t.Append("prover", []byte(s.Prover))
	t.Append("keys", group.Join(s.Keys))
	t.AppendUint64("count", uint64(s.Count))
	t.Append("list", s.List[:])
	t.Append("shares", s.Shares[:])
	seed := t.Digest("weights")
	return &batching{t, seed, vec.Powers(t.Challenge("gamma"), len(s.Keys))}
}

func (b *batching) challenge(proof *Proof) group.Scalar {
	t := b.transcript.Clone()
	t.Append("commitments", proof[:2*group.ElementSize])
	return t.Challenge("c")
}

type vector = []group.Scalar
