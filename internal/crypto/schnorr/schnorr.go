// Package schnorr proves knowledge of discrete logarithms: 64 bytes for any
// number of secrets (the batch scheme of Gennaro, Leigh, Sundaram and Yerazunis).
//
// For secrets x₁…xₙ with Pᵢ = xᵢ·G, a proof is (R, s) with
//
//	R = k·G,   c = H(transcript, P₁…Pₙ, R),   s = k + Σ cⁱ·xᵢ,
//
// and it holds if s·G = R + Σ cⁱ·Pᵢ. With one secret it is a Schnorr signature
// on the transcript. Nothing here changes the caller's transcript.
package schnorr

import (
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
)

// ProofSize is the length of a proof.
const ProofSize = 64

// Proof is the element R followed by the scalar s.
type Proof [ProofSize]byte

// Prove shows knowledge of secrets, where publics[i] = secrets[i]·G. The nonce
// derives from the secrets and the statement, so equal inputs give equal proofs.
func Prove(g group.Group, t *transcript.Transcript, secrets []group.Scalar, publics []group.Element) Proof {
	if len(secrets) != len(publics) || len(secrets) == 0 {
		panic("schnorr: need one public element for each of one or more secrets")
	}
	t = bindPublics(t, publics)
	private := t.Clone()
	for i := range secrets {
		private.Append("schnorr/secret", secrets[i].Bytes())
	}
	s := private.Challenge("schnorr/nonce")

	var proof Proof
	commitment := Publics(g, []group.Scalar{s})[0]
	copy(proof[:], commitment[:])
	c := challenge(t, &proof)
	power := c
	for i := range secrets {
		s.MultiplyAdd(&power, &secrets[i], &s)
		power.Multiply(&power, &c)
	}
	copy(proof[group.ElementSize:], s.Bytes())
	return proof
}

// Publics returns secrets[i]·G for each secret.
func Publics(g group.Group, secrets []group.Scalar) []group.Element {
	points := g.NewPoints(len(secrets))
	g.Base().Mul(points, secrets)
	return group.Elements(g, points)
}

// bindPublics returns a copy of t that holds the public elements.
func bindPublics(t *transcript.Transcript, publics []group.Element) *transcript.Transcript {
	t = t.Clone()
	t.Append("schnorr/publics", group.Join(publics))
	return t
}

func challenge(bound *transcript.Transcript, proof *Proof) group.Scalar {
	bound.Append("schnorr/commitment", proof[:group.ElementSize])
	return bound.Challenge("schnorr/challenge")
}
