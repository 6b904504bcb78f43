package dkg

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"fmt"

	"hustings/internal/crypto/transcript"
)

// MaxHolders is the most parties among whom a secret can be shared.
const MaxHolders = 255

const (
	scalarSize = len(Scalar{})
	// sealedSize is HPKE's encapsulated key, a scalar and the AEAD's tag.
	sealedSize = 32 + scalarSize + 16
)

// Sharing names one dealer's sharing of one secret. A deal binds every field,
// so it is of no use in another election, for another purpose or to another dealer.
type Sharing[E comparable] struct {
	Group    Group[E]
	Election [32]byte
	// Purpose tells apart the secrets that one dealer shares.
	Purpose string
	// Dealer is the dealer's number.
	Dealer int
	// Threshold of the Holders, who are numbered from 1, can use the secret.
	Threshold, Holders int
}

// Commitments are a polynomial's coefficients times the generator, lowest
// first. The first is the public key of the secret.
type Commitments[E comparable] []E

// deal is the decoded form of
//
//	commitments ‖ sealed shares ‖ nonce commitment ‖ response
type deal[E comparable] struct {
	commitments Commitments[E]
	statement   []byte // the commitments and the sealed shares, as encoded
	nonce       E
	response    Scalar
}

// Size is the length of a deal.
func (s Sharing[E]) Size() int {
	return (s.Threshold+1)*binary.Size(*new(E)) + s.Holders*sealedSize + scalarSize
}

// Deal shares secret among the owners of the X25519 keys in recipients. The
// polynomial derives from the secret, which must be uniform, so dealing again
// gives the same commitments and shares under a fresh encryption.
func (s Sharing[E]) Deal(secret Scalar, recipients [][32]byte) ([]byte, error) {
	if err := s.checkCounts(); err != nil {
		return nil, err
	}
	if len(recipients) != s.Holders {
		return nil, fmt.Errorf("%d keys for %d holders", len(recipients), s.Holders)
	}
	private := s.transcript("hustings/v1/dkg-polynomial")
	private.Append("secret", secret[:])
	coefficients := []Scalar{secret}
	for len(coefficients) < s.Threshold {
		coefficients = append(coefficients, s.scalar(private, "coefficient"))
	}

	var out []byte
	for _, a := range coefficients {
		out = appendElement(out, s.Group.Commit(a))
	}
	for i, recipient := range recipients {
		var share Scalar
		x := s.Group.SmallScalar(uint64(i + 1))
		for k := s.Threshold - 1; k >= 0; k-- {
			share = s.Group.MulAdd(share, x, coefficients[k])
		}
		sealed, err := s.seal(i+1, recipient, share[:])
		if err != nil {
			return nil, fmt.Errorf("encrypt the share of holder %d: %w", i+1, err)
		}
		out = append(out, sealed...)
	}

	// The nonce hashes the statement, so it never answers two challenges.
	private.Append("statement", out)
	nonce := s.scalar(private, "nonce")
	commitment := s.Group.Commit(nonce)
	response := s.Group.MulAdd(s.challenge(out, commitment), secret, nonce)
	return append(appendElement(out, commitment), response[:]...), nil
}

// Check verifies all that the public can of a deal: its form, and the dealer's
// proof that it knows the secret. Only a holder can check its share, with Open.
func (s Sharing[E]) Check(encoded []byte) (Commitments[E], error) {
	d, err := s.decode(encoded)
	if err != nil {
		return nil, err
	}
	one := s.Group.SmallScalar(1)
	for k, c := range d.commitments {
		if _, err := s.Group.SumVarTime([]Scalar{one}, []E{c}); err != nil {
			return nil, fmt.Errorf("commitment %d: %w", k, err)
		}
	}
	if err := s.Group.CheckScalar(d.response); err != nil {
		return nil, fmt.Errorf("proof of knowledge: %w", err)
	}
	challenge := s.challenge(d.statement, d.nonce)
	want, err := s.Group.SumVarTime([]Scalar{one, challenge}, []E{d.nonce, d.commitments[0]})
	if err != nil {
		return nil, fmt.Errorf("proof of knowledge: %w", err)
	}
	if s.Group.Commit(d.response) != want {
		return nil, errors.New("the proof of knowledge of the secret is wrong")
	}
	return d.commitments, nil
}

// Open checks a deal, decrypts holder's share, and checks it against the commitments.
func (s Sharing[E]) Open(encoded []byte, holder int, key *ecdh.PrivateKey) (Scalar, error) {
	commitments, err := s.Check(encoded)
	if err != nil {
		return Scalar{}, err
	}
	if holder < 1 || holder > s.Holders {
		return Scalar{}, fmt.Errorf("there is no holder %d among %d", holder, s.Holders)
	}
	sealed := encoded[binary.Size(commitments)+(holder-1)*sealedSize:][:sealedSize]
	plain, err := s.unseal(holder, key, sealed)
	if err != nil {
		return Scalar{}, fmt.Errorf("the share of holder %d does not decrypt: %w", holder, err)
	}
	share := Scalar(plain)
	public, err := commitments.At(s.Group, holder)
	if err != nil || s.Group.CheckScalar(share) != nil || s.Group.Commit(share) != public {
		return Scalar{}, fmt.Errorf("the share of holder %d does not match the commitments", holder)
	}
	return share, nil
}

// At returns the public key of a holder's share.
func (c Commitments[E]) At(g Group[E], holder int) (E, error) {
	powers := []Scalar{g.SmallScalar(1)}
	for len(powers) < len(c) {
		powers = append(powers, g.MulAdd(powers[len(powers)-1], g.SmallScalar(uint64(holder)), Scalar{}))
	}
	return g.SumVarTime(powers, c)
}

func (s Sharing[E]) checkCounts() error {
	if s.Threshold < 1 || s.Threshold > s.Holders || s.Holders > MaxHolders {
		return fmt.Errorf("cannot share %d-of-%d: need 1 ≤ threshold ≤ holders ≤ %d", s.Threshold, s.Holders, MaxHolders)
	}
	return nil
}

func (s Sharing[E]) decode(encoded []byte) (*deal[E], error) {
	if err := s.checkCounts(); err != nil {
		return nil, err
	}
	if len(encoded) != s.Size() {
		return nil, fmt.Errorf("a %d-of-%d deal has %d bytes, not %d", s.Threshold, s.Holders, s.Size(), len(encoded))
	}
	d := &deal[E]{commitments: make(Commitments[E], s.Threshold)}
	d.statement = encoded[:binary.Size(d.commitments)+s.Holders*sealedSize]
	d.response = Scalar(encoded[len(encoded)-scalarSize:])
	if _, err := binary.Decode(encoded, binary.BigEndian, d.commitments); err != nil {
		return nil, err
	}
	_, err := binary.Decode(encoded[len(d.statement):], binary.BigEndian, &d.nonce)
	return d, err
}

// appendElement appends an array of bytes, or a slice of them.
func appendElement[E any](b []byte, e E) []byte {
	b, err := binary.Append(b, binary.BigEndian, e)
	if err != nil {
		panic("dkg: an element is not an array of bytes: " + err.Error())
	}
	return b
}

func (s Sharing[E]) transcript(label string) *transcript.Transcript {
	t := transcript.New(label, s.Election)
	t.Append("purpose", []byte(s.Purpose))
	t.AppendUint64("dealer", uint64(s.Dealer))
	t.AppendUint64("threshold", uint64(s.Threshold))
	t.AppendUint64("holders", uint64(s.Holders))
	return t
}

func (s Sharing[E]) scalar(t *transcript.Transcript, label string) Scalar {
	return s.Group.WideScalar(new(t.Digest(label)))
}

func (s Sharing[E]) challenge(statement []byte, nonce E) Scalar {
	t := s.transcript("hustings/v1/dkg-proof")
	t.Append("statement", statement)
	t.Append("commitment", appendElement(nil, nonce))
	return s.scalar(t, "challenge")
}

// info binds a sealed share to its place, so that it cannot be replayed in another deal.
func (s Sharing[E]) info(holder int) []byte {
	t := s.transcript("hustings/v1/dkg-share")
	t.AppendUint64("holder", uint64(holder))
	digest := t.Digest("info")
	return digest[:]
}

func (s Sharing[E]) seal(holder int, recipient [32]byte, shares []byte) ([]byte, error) {
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(recipient[:])
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), s.info(holder), shares)
}

func (s Sharing[E]) unseal(holder int, private *ecdh.PrivateKey, sealed []byte) ([]byte, error) {
	key, err := hpke.NewDHKEMPrivateKey(private)
	if err != nil {
		return nil, err
	}
	return hpke.Open(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), s.info(holder), sealed)
}
