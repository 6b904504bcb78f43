package election

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/knownkey"
	"hustings/internal/crypto/schnorr"
)

// The sizes of an encoded Arrival and Stamp.
const (
	ArrivalSize = claimSlotSize + schnorr.ProofSize
	StampSize   = schnorr.ProofSize + 1 + timeSize + ed25519.SignatureSize
)

// An Arrival asks for a stamp. Only the holder of a slot's codes can make its proof. The issuer
// does not verify that proof, since a stamp on a false one is of no use in a claim.
type Arrival struct {
	Slot  int
	Proof schnorr.Proof
}

// NewArrival takes a member's codes, one from each registrar, in any order. Equal codes give equal bytes.
func (e *Election) NewArrival(codes []Code) (Arrival, error) {
	codes, err := e.OrderCodes(codes)
	if err != nil {
		return Arrival{}, err
	}
	secrets := e.codeSecrets(codes)
	s := e.arrivalStatement(codes[0].Slot, versionsOf(codes), schnorr.Publics(e.Group, secrets))
	return Arrival{codes[0].Slot, schnorr.Prove(e.Group, s.Transcript, secrets, s.Publics)}, nil
}

func (e *Election) arrivalStatement(slot int, versions []byte, codeKeys []group.Element) schnorr.Statement {
	t := e.transcript("arrival")
	t.AppendUint64("slot", uint64(slot))
	t.Append("versions", versions)
	return schnorr.Statement{Transcript: t, Publics: codeKeys}
}

// Bytes returns what a device sends.
func (a Arrival) Bytes() []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(a.Slot)), a.Proof[:]...)
}

// ParseArrival undoes Arrival.Bytes.
func ParseArrival(data []byte) (Arrival, error) {
	if len(data) != ArrivalSize {
		return Arrival{}, fmt.Errorf("a request for a stamp has %d bytes, not %d", ArrivalSize, len(data))
	}
	return Arrival{int(binary.BigEndian.Uint32(data)), schnorr.Proof(data[claimSlotSize:])}, nil
}

// A Stamp is an issuer's word that a member had opened their ballot by some time. After the last call, a claim needs one.
type Stamp struct {
	// Proof is the Arrival's.
	Proof  schnorr.Proof
	Issuer int
	// Time is what Schedule.StampTime gave.
	Time      int64
	Signature [ed25519.SignatureSize]byte
}

func (s *Stamp) fields(c *codec) {
	c.fixed(s.Proof[:])
	c.party(Issuer, &s.Issuer)
	number(c, &s.Time, timeSize)
	c.fixed(s.Signature[:])
	switch issuer := (Party{Issuer, s.Issuer}); {
	case !c.decoding:
	case !c.e.HasStamps():
		c.fail("has a stamp, which this election does not use")
	case !c.e.ServesMembers(issuer):
		c.fail("has a stamp from %s, who serves no members", issuer)
	}
}

// Bytes returns the stamp as an issuer sends it, and as a claim holds it.
func (s *Stamp) Bytes() []byte {
	c := codec{data: make([]byte, 0, StampSize)}
	s.fields(&c)
	return c.data
}

func (e *Election) stampMessage(s *Stamp, slot int) []byte {
	signed := s.Bytes()[:StampSize-ed25519.SignatureSize]
	return slices.Concat([]byte(prefix+"stamp\x00"), e.ID[:], binary.BigEndian.AppendUint32(nil, uint32(slot)), signed)
}

// NewStamp answers an arrival, under the signing key of an issuer that serves members.
func (e *Election) NewStamp(a Arrival, issuer int, second int64, key ed25519.PrivateKey) *Stamp {
	s := &Stamp{Proof: a.Proof, Issuer: issuer, Time: second}
	copy(s.Signature[:], ed25519.Sign(key, e.stampMessage(s, a.Slot)))
	return s
}

// ParseStamp refuses any bytes but an issuer's genuine answer to an arrival. It does not ask whether the stamp is timely.
func (e *Election) ParseStamp(data []byte, a Arrival) (*Stamp, error) {
	if len(data) != StampSize {
		return nil, fmt.Errorf("a stamp has %d bytes, not %d", StampSize, len(data))
	}
	s, c := new(Stamp), codec{e: e, decoding: true, data: data}
	s.fields(&c)
	switch {
	case c.problem != "":
		return nil, fmt.Errorf("the answer %s", c.problem)
	case s.Proof != a.Proof:
		return nil, errors.New("the stamp is for another member")
	}
	if err := e.checkStampSignature(s, a.Slot); err != nil {
		return nil, err
	}
	return s, nil
}

func (e *Election) checkStampSignature(s *Stamp, slot int) error {
	if !knownkey.Verify(e.Issuers[s.Issuer].SigningKey, e.stampMessage(s, slot), s.Signature[:]) {
		return fmt.Errorf("%s has not signed the stamp for this slot", Party{Issuer, s.Issuer})
	}
	return nil
}

// checkStamps verifies the stamp of each claim that has one, and that has passed so far.
func (e *Election) checkStamps(v verdicts, claims []*Claim, codeKeys [][]group.Element) {
	var stamped []int
	var statements []schnorr.Statement
	for i, c := range claims {
		if v[i] != nil || c.Stamp == nil {
			continue
		}
		if err := e.checkStampSignature(c.Stamp, c.Slot); err != nil {
			v[i] = refuse(Forged, "%v", err)
			continue
		}
		s := e.arrivalStatement(c.Slot, c.Versions, codeKeys[i])
		s.Proof = c.Stamp.Proof
		stamped, statements = append(stamped, i), append(statements, s)
	}
	if len(stamped) == 0 {
		return
	}
	for i, err := range schnorr.VerifyBatch(e.Group, statements) {
		if err != nil {
			v[stamped[i]] = refuse(Forged, "the stamp was not given for the slot's voting codes: %v", err)
		}
	}
}

// StampedClaims returns, by the issuer that stamped them, the numbers of claims that came after a last call.
func (s *State) StampedClaims() []int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.stampedClaims)
}
