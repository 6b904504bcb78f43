// Package dkg shares secrets verifiably on a public board, and makes from such
// sharings a joint key that no party ever holds.
//
// A Sharing is Feldman's: the dealer publishes commitments to a polynomial, a
// proof that it knows the constant term, and each holder's value of the
// polynomial encrypted with HPKE. Anyone can check the proof. Each holder checks
// its own share, and says so on the board before the key is used.
//
// The key generation is Pedersen's, in one round: each of n issuers deals a
// secret to all n. The joint key is the sum of the secrets' public keys, and an
// issuer's share is the sum of the shares dealt to it. So:
//  1. Fewer than threshold issuers learn nothing that lets them sign.
//  2. No dealer can cancel another's secret, since it must know its own.
//  3. An issuer's seed, its decryption key and the board restore its share.
//
// A dealer who sends a bad share stops the set-up, and the holder names it. The
// last dealer can bias the joint key, which does not help to forge BLS signatures.
//
// Joint makes many such keys at once, for much less work.
//
// Issuers are numbered from 1, and a list of deals is in that order.
package dkg

import (
	"crypto/ecdh"
	"fmt"
	"slices"
)

func issuerSharing[E comparable](g Group[E], election [32]byte, dealer, threshold, n int) Sharing[E] {
	return Sharing[E]{Group: g, Election: election, Purpose: "credential key", Dealer: dealer, Threshold: threshold, Holders: n}
}

// Deal returns the deal of issuer dealer to the issuers whose X25519 keys are
// recipients. Its polynomial is a function of seed and the election.
func Deal[E comparable](g Group[E], election [32]byte, dealer, threshold int, recipients [][32]byte, seed [32]byte) ([]byte, error) {
	s := issuerSharing(g, election, dealer, threshold, len(recipients))
	t := s.transcript("hustings/v1/dkg-secret")
	t.Append("seed", seed[:])
	return s.Deal(s.scalar(t, "secret"), recipients)
}

// CheckDeal verifies all that the public can of the deal of issuer dealer.
func CheckDeal[E comparable](g Group[E], election [32]byte, dealer, threshold, n int, deal []byte) error {
	_, err := issuerSharing(g, election, dealer, threshold, n).Check(deal)
	return err
}

// Combine returns the joint key, and the public key of issuer i's share at
// shares[i-1]. It takes the deals of all n issuers, each accepted by CheckDeal.
func Combine[E comparable](g Group[E], threshold, n int, deals [][]byte) (joint E, shares []E, err error) {
	s := Sharing[E]{Group: g, Threshold: threshold, Holders: n}
	if err := s.checkCounts(); err != nil {
		return joint, nil, err
	}
	if len(deals) != n {
		return joint, nil, fmt.Errorf("%d deals from %d issuers", len(deals), n)
	}
	columns := make([][]E, threshold)
	for i, encoded := range deals {
		d, err := s.decode(encoded)
		if err != nil {
			return joint, nil, fmt.Errorf("deal of issuer %d: %w", i+1, err)
		}
		for k, c := range d.commitments {
			columns[k] = append(columns[k], c)
		}
	}
	ones := slices.Repeat([]Scalar{g.SmallScalar(1)}, n)
	sum := make(Commitments[E], threshold)
	for k := range sum {
		if sum[k], err = g.SumVarTime(ones, columns[k]); err != nil {
			return joint, nil, fmt.Errorf("sum of the commitments to coefficient %d: %w", k, err)
		}
	}
	shares = make([]E, n)
	for i := range shares {
		if shares[i], err = sum.At(g, i+1); err != nil {
			return joint, nil, fmt.Errorf("public share of issuer %d: %w", i+1, err)
		}
	}
	return sum[0], shares, nil
}

// Open returns the secret share of issuer self, from the deals of all issuers.
// Its error names the first dealer who cheated.
func Open[E comparable](g Group[E], election [32]byte, self, threshold int, deals [][]byte, key *ecdh.PrivateKey) (Scalar, error) {
	var sum Scalar
	for i, deal := range deals {
		share, err := issuerSharing(g, election, i+1, threshold, len(deals)).Open(deal, self, key)
		if err != nil {
			return Scalar{}, fmt.Errorf("deal of issuer %d: %w", i+1, err)
		}
		sum = g.MulAdd(share, g.SmallScalar(1), sum)
	}
	return sum, nil
}
