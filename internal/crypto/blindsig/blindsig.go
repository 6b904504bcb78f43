// Package blindsig is the threshold blind BLS signature behind credentials.
//
// Signatures lie in G1 and keys in G2. Issuer i holds a Shamir share xᵢ of a key
// x that nobody holds. For a message m, which is a credential's public key:
//
//	B  = b·H(election ‖ m)    the voter blinds, with a secret b
//	Sᵢ = xᵢ·B                 each issuer signs
//	S  = b⁻¹·Σ λᵢ·Sᵢ          the voter combines a threshold of shares, and unblinds
//	e(S, G₂) = e(H(election ‖ m), x·G₂)    anyone verifies
//
// Invariants:
//  1. B is uniform whatever m is, so issuers cannot link S to a request.
//  2. S is a function of the election, m and x. It does not show who signed, and
//     an issuer who signs under any other key makes it invalid.
//  3. Every value has one encoding. The identity and points outside the group of
//     prime order are refused wherever they appear.
//  4. A batch gives each member the verdict that it would get alone, but for a
//     chance of 2⁻⁶³ for each sum that holds a bad member. The weights are drawn
//     afresh for each batch and never shown, so that chance cannot be searched for.
//  5. Multiplication by xᵢ, b or b⁻¹ takes constant time.
//
// Every operation but Finish, and a pairing under many keys, runs on the calling goroutine, and every type but Pending is safe for
// concurrent use: callers spread batches over cores. Batches of about BatchSize are the cheapest.
package blindsig

import (
	"errors"

	"hustings/internal/crypto/dkg"
)

// BatchSize is a size past which a larger batch saves little.
const BatchSize = 1024

// pointSize is the length of an encoded element of G1.
const pointSize = 48

type (
	// Blinded is a blinded message, which a voter asks the issuers to sign.
	Blinded [pointSize]byte
	// Share is one issuer's signature on a blinded message.
	Share [pointSize]byte
	// Signature is the issuers' joint signature on a message.
	Signature [pointSize]byte
	// Root is the y coordinate of a Blinded or a Signature. Finding it is a square root, and
	// much of the cost of a check, so a voter's entry carries it. Each point has one.
	Root [pointSize]byte
	// Key is the joint public key, or the public key of an issuer's share.
	Key [2 * pointSize]byte
)

// Reasons for refusing a value.
var (
	ErrEncoding  = errors.New("not the canonical encoding of a curve point")
	ErrIdentity  = errors.New("the identity point is not allowed")
	ErrSubgroup  = errors.New("a point outside the group of prime order")
	ErrSignature = errors.New("not signed by this election's issuers")
)

// Suite is the signature scheme over one pairing. A batch method returns one
// error for each member, which is nil for a good one.
type Suite interface {
	// Group is G2, in which the issuers generate their key.
	dkg.Group[Key]

	// Name names the curve, as the checker reports it.
	Name() string

	// BlindBatch prepares the request for a signature on each message. Its blinding factor
	// derives from its secret, which only the voter may know.
	BlindBatch(election [32]byte, messages, secrets [][32]byte) []*Request
	// RootOf returns a point's root, or zeros if the bytes encode no point.
	RootOf(point [pointSize]byte) Root
	// SignBatch checks each blinded message, and signs it with an issuer's secret share.
	SignBatch(secret dkg.Scalar, blinded []Blinded, roots ...Root) ([]Share, []error)
	// SignEach is SignBatch with a secret share for each message.
	SignEach(secrets []dkg.Scalar, blinded []Blinded, roots ...Root) ([]Share, []error)
	// CheckShare verifies one share under the public key of an issuer's share.
	// It is costly, and meant for finding the liar after unblinding has failed.
	CheckShare(key Key, blinded Blinded, share Share) error

	// NewVerifier checks the joint key, and prepares to verify under it.
	NewVerifier(election [32]byte, joint Key) (Verifier, error)

	// BeginBlinded begins to check that issuers may sign some blinded messages. If roots are given, each must be its member's.
	BeginBlinded(blinded []Blinded, roots ...Root) Pending
	// BeginSigned begins to check that sigs[i] signs messages[i] for verifiers[i], which this suite
	// made. It is fastest if the members that share a verifier are next to each other. If roots
	// are given, each must be its signature's.
	BeginSigned(verifiers []Verifier, messages [][32]byte, sigs []Signature, roots ...Root) Pending
	// Finish returns the verdicts of each batch. They share one test for membership of G1 and one pairing
	// check, which cost as much as beginning a hundred signatures. It may use several cores.
	Finish(batches ...Pending) [][]error
	// FinishTogether is Finish without the search for false signatures, which costs a pairing for each. One fails all the signatures.
	FinishTogether(batches ...Pending) [][]error
}

// Pending is a batch whose check has begun. The suite that began it must finish it, once.
type Pending interface{ verdicts() []error }

// Verifier checks signatures under one election's joint key.
type Verifier interface {
	// Verify checks one signature.
	Verify(message [32]byte, sig Signature) error
	// UnblindBatch turns each answer into a signature, which it verifies. If it
	// returns an error for an answer, at least one of the shares is wrong.
	UnblindBatch(answers []Answer) ([]Signature, []error)
}

// Request is what a voter keeps between blinding and unblinding. It is secret.
type Request struct {
	blinded Blinded
	factor  scalar
	hashed  any // the suite's own point, so that the message is hashed only once
}

// Blinded returns the public part of the request.
func (r *Request) Blinded() Blinded { return r.blinded }

// Answer is a request with a threshold of shares, by their issuers' numbers from 1.
type Answer struct {
	Request *Request
	Shares  map[int]Share
}
