package dkg

import (
	"crypto/ecdh"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/crypto/transcript"
)

// Joint generates a batch of independent keys among the same holders, with a few multiplications for each.
//
//  1. Each holder deals: it seals, for each holder, a share of a fresh polynomial for every key. It commits
//     to one random combination of those polynomials, by which a holder can name a dealer who cheats.
//  2. Each holder adds up what it was dealt, and publishes the public keys of those sums, with a proof that it knows them.
//  3. Each holder checks every proof, and that each key's public shares lie on one polynomial.
//
// Fewer than Threshold holders cannot sign under any key, whatever they sign under the others. Each key's secret is a fixed
// multiple of an honest holder's share, which is uniform and independent, plus numbers that the cheats have proved they know.
// Whoever publishes last can bias a key, which does not help to forge BLS signatures.
type Joint[E comparable] struct {
	Group    Group[E]
	Election [32]byte
	// Batch tells apart the batches of one election, and Keys is the number of keys in this one.
	Batch, Keys        int
	Threshold, Holders int
}

// PublicShares are the public keys of one holder's shares, with its proof that it knows those shares.
type PublicShares[E comparable] struct {
	Keys     []E
	Nonce    E
	Response Scalar
}

// by names what one holder does in the batch.
func (j Joint[E]) by(holder int) Sharing[E] {
	purpose := fmt.Sprint("credential keys of batch ", j.Batch)
	return Sharing[E]{Group: j.Group, Election: j.Election, Purpose: purpose, Dealer: holder, Threshold: j.Threshold, Holders: j.Holders}
}

func (j Joint[E]) sealedSize() int { return sealedSize + (j.Keys-1)*scalarSize }

// DealSize is the length of a deal: each holder's sealed shares, and then the commitments.
func (j Joint[E]) DealSize() int { return j.Holders*j.sealedSize() + j.Threshold*binary.Size(*new(E)) }

// Deal returns a dealer's deal to the owners of the X25519 keys in recipients. Its polynomials
// derive from seed, so dealing again gives the same shares under a fresh encryption.
func (j Joint[E]) Deal(dealer int, recipients [][32]byte, seed [32]byte) (deal []byte, err error) {
	s := j.by(dealer)
	private := s.transcript("hustings/v7/dkg-polynomials")
	private.Append("seed", seed[:])
	coefficients := make([][]Scalar, j.Threshold) // by degree, then by key
	for k := range coefficients {
		for range j.Keys {
			coefficients[k] = append(coefficients[k], s.scalar(private, "coefficient"))
		}
	}
	for i, recipient := range recipients {
		x, shares := j.Group.SmallScalar(uint64(i+1)), make([]byte, 0, j.Keys*scalarSize)
		for key := range j.Keys {
			var share Scalar
			for _, a := range slices.Backward(coefficients) {
				share = j.Group.MulAdd(share, x, a[key])
			}
			shares = append(shares, share[:]...)
		}
		sealed, err := s.seal(i+1, recipient, shares)
		if err != nil {
			return nil, fmt.Errorf("encrypt the shares of holder %d: %w", i+1, err)
		}
		deal = append(deal, sealed...)
	}
	weights := j.dealWeights(dealer, deal)
	for _, a := range coefficients {
		deal = appendElement(deal, j.Group.Commit(j.weigh(weights, a)))
	}
	return deal, nil
}

// dealWeights follow from the sealed shares, so a dealer cannot choose wrong shares whose errors cancel.
func (j Joint[E]) dealWeights(dealer int, sealed []byte) []Scalar {
	t := j.by(dealer).transcript("hustings/v7/dkg-deal")
	t.Append("sealed", sealed)
	return j.weights(t)
}

// weights returns the powers of a transcript's challenge, from the first on, one for each key.
func (j Joint[E]) weights(t *transcript.Transcript) []Scalar {
	powers := []Scalar{j.Group.WideScalar(new(t.Digest("challenge")))}
	for len(powers) < j.Keys {
		powers = append(powers, j.Group.MulAdd(powers[len(powers)-1], powers[0], Scalar{}))
	}
	return powers
}

func (j Joint[E]) weigh(weights, values []Scalar) (sum Scalar) {
	for i, w := range weights {
		sum = j.Group.MulAdd(w, values[i], sum)
	}
	return sum
}

// Open returns a holder's share of each key, from the deals of all holders. Its error names the first dealer who cheated.
func (j Joint[E]) Open(holder int, deals [][]byte, key *ecdh.PrivateKey) ([]Scalar, error) {
	if len(deals) != j.Holders {
		return nil, fmt.Errorf("%d deals from %d issuers", len(deals), j.Holders)
	}
	sums, one := make([]Scalar, j.Keys), j.Group.SmallScalar(1)
	for i, deal := range deals {
		shares, err := j.openOne(i+1, holder, deal, key)
		if err != nil {
			return nil, fmt.Errorf("deal of issuer %d: the shares of holder %d %w", i+1, holder, err)
		}
		for k, share := range shares {
			sums[k] = j.Group.MulAdd(share, one, sums[k])
		}
	}
	return sums, nil
}

var errShares = errors.New("do not match the commitments")

func (j Joint[E]) openOne(dealer, holder int, deal []byte, key *ecdh.PrivateKey) (shares []Scalar, err error) {
	if len(deal) != j.DealSize() {
		return nil, fmt.Errorf("are in a deal of %d bytes, not %d", len(deal), j.DealSize())
	}
	end := j.Holders * j.sealedSize()
	plain, err := j.by(dealer).unseal(holder, key, deal[(holder-1)*j.sealedSize():][:j.sealedSize()])
	if err != nil {
		return nil, fmt.Errorf("do not decrypt: %w", err)
	}
	for share := range slices.Chunk(plain, scalarSize) {
		if j.Group.CheckScalar(Scalar(share)) != nil {
			return nil, errShares
		}
		shares = append(shares, Scalar(share))
	}
	commitments := make(Commitments[E], j.Threshold)
	if _, err := binary.Decode(deal[end:], binary.BigEndian, commitments); err != nil {
		return nil, err
	}
	public, err := commitments.At(j.Group, holder)
	if err != nil || public != j.Group.Commit(j.weigh(j.dealWeights(dealer, deal[:end]), shares)) {
		return nil, errShares
	}
	return shares, nil
}

// Publish returns the public keys of a holder's shares. Equal shares give equal bytes.
func (j Joint[E]) Publish(holder int, shares []Scalar) (p PublicShares[E]) {
	s := j.by(holder)
	private := s.transcript("hustings/v7/dkg-nonce")
	for _, share := range shares {
		p.Keys = append(p.Keys, j.Group.Commit(share))
		private.Append("share", share[:])
	}
	private.Append("keys", appendElement(nil, p.Keys)) // So the nonce never answers two challenges, even after a fault in Commit.
	nonce := s.scalar(private, "nonce")
	p.Nonce = j.Group.Commit(nonce)
	p.Response = j.Group.MulAdd(j.weigh(j.challenges(holder, p), shares), j.Group.SmallScalar(1), nonce)
	return p
}

func (j Joint[E]) challenges(holder int, p PublicShares[E]) []Scalar {
	t := j.by(holder).transcript("hustings/v7/dkg-proof")
	t.Append("keys", appendElement(nil, p.Keys))
	t.Append("commitment", appendElement(nil, p.Nonce))
	return j.weights(t)
}

// Matches reports whether some shares are those whose public keys a holder has published.
func (j Joint[E]) Matches(holder int, shares []Scalar, p PublicShares[E]) bool {
	t := j.by(holder).transcript("hustings/v7/dkg-own")
	t.Append("keys", appendElement(nil, p.Keys))
	t.Append("shares", appendElement(nil, shares))
	weights := j.weights(t)
	sum, err := j.Group.SumVarTime(weights, p.Keys)
	return err == nil && sum == j.Group.Commit(j.weigh(weights, shares))
}

// Check verifies what all the holders have published, in their order. Each must have given every key.
func (j Joint[E]) Check(all []PublicShares[E]) error {
	t := j.by(0).transcript("hustings/v7/dkg-degree")
	for i, p := range all {
		sum, err := j.Group.SumVarTime(append(j.challenges(i+1, p), j.Group.SmallScalar(1)), append(slices.Clip(p.Keys), p.Nonce))
		if err != nil || j.Group.CheckScalar(p.Response) != nil || sum != j.Group.Commit(p.Response) {
			return fmt.Errorf("issuer %d does not prove that it knows the shares whose keys it has published", i+1)
		}
		t.Append("keys", appendElement(nil, p.Keys))
	}
	weights, sums := j.weights(t), make([]E, len(all))
	for i, p := range all {
		var err error
		if sums[i], err = j.Group.SumVarTime(weights, p.Keys); err != nil {
			return fmt.Errorf("the keys of issuer %d: %w", i+1, err)
		}
	}
	for i := range len(all) - j.Threshold {
		if want, err := ValueBefore(j.Group, sums[i+1:][:j.Threshold]); err != nil || want != sums[i] {
			return errors.New("the issuers' public shares lie on no one polynomial: some issuer has published keys that are not its own")
		}
	}
	return nil
}

// ValueBefore returns the value at h of the polynomial of least degree that has some values at h+1, h+2 and so on.
// So a threshold of public shares, from the first holder's on, give the joint key. There may be at most 64 values.
func ValueBefore[E comparable](g Group[E], values []E) (E, error) {
	// The weights are the binomial coefficients, with alternating signs.
	binomials := make([]uint64, len(values)+1)
	binomials[0] = 1
	for range values {
		for i := len(values); i > 0; i-- {
			binomials[i] += binomials[i-1]
		}
	}
	weights := make([]Scalar, len(values))
	for i := range weights {
		weights[i] = g.SmallScalar(binomials[i+1])
		if i%2 == 1 {
			weights[i] = g.Negate(weights[i])
		}
	}
	return g.SumVarTime(weights, values)
}
