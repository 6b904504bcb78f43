package electiontest

import (
	"crypto/rand"
	"errors"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/util/parallel"
)

// batchSize is the number of voters that one core makes at a time.
const batchSize = 512

// Voter is a member who holds a credential.
type Voter struct {
	Claim      *election.Claim
	Secret     group.Scalar
	Credential group.Element
	Signature  blindsig.Signature
}

// NewVoters makes claims and credentials for the next n members. It posts nothing.
func (p *Poll) NewVoters(n int) []Voter {
	p.t.Helper()
	voters, first := make([]Voter, n), p.nextSlot
	p.nextSlot += n
	p.check(parallel.Ranges(n, batchSize, func(lo, hi int) error { return p.issue(voters[lo:hi], first+lo) }))
	return voters
}

func (p *Poll) issue(voters []Voter, firstSlot int) error {
	n := len(voters)
	secrets, messages, blinds := make([]group.Scalar, n), make([][32]byte, n), make([][32]byte, n)
	for i := range voters {
		secrets[i] = group.RandomScalar()
		rand.Read(blinds[i][:])
	}
	for i, credential := range schnorr.Publics(p.Group, secrets) {
		messages[i] = credential
	}
	answers, blinded := make([]blindsig.Answer, n), make([]blindsig.Blinded, n)
	for i, request := range p.Blind.BlindBatch(p.ID, messages, blinds) {
		answers[i], blinded[i] = blindsig.Answer{Request: request, Shares: map[int]blindsig.Share{}}, request.Blinded()
	}
	for issuer, secret := range p.shares[:p.IssuerThreshold] {
		shares, errs := p.Blind.SignBatch(secret, blinded)
		if err := errors.Join(errs...); err != nil {
			return err
		}
		for i, share := range shares {
			answers[i].Shares[issuer+1] = share
		}
	}
	signatures, errs := p.State.Keys().Verifier.UnblindBatch(answers)
	for i := range voters {
		claim, err := p.NewClaim(p.Codes(firstSlot+i), blinded[i])
		voters[i], errs = Voter{claim, secrets[i], messages[i], signatures[i]}, append(errs, err)
	}
	return errors.Join(errs...)
}

// Pack returns the payloads of valid marks.
func (p *Poll) Pack(marks count.Marks) []count.Payload {
	p.t.Helper()
	payloads, err := p.Layout.Pack(marks)
	p.check(err)
	return payloads
}

// NewBallot encrypts payloads with r, under a voter's credential. It posts nothing.
func (p *Poll) NewBallot(v Voter, payloads []count.Payload, r group.Scalar) *election.Ballot {
	p.t.Helper()
	ballot, err := p.newBallot(p.ballotKey(1), v, payloads, r)
	p.check(err)
	return ballot
}

func (p *Poll) ballotKey(uses int) *elgamal.PublicKey {
	key, err := elgamal.NewPublicKey(p.Group, p.State.Keys().Ballot, uses)
	p.check(err)
	return key
}

func (p *Poll) newBallot(key *elgamal.PublicKey, v Voter, payloads []count.Payload, r group.Scalar) (*election.Ballot, error) {
	message := make([]group.Element, len(payloads))
	for i := range payloads {
		message[i] = p.Group.Embed(&payloads[i])
	}
	ciphertext, err := key.Encrypt(message, &r)
	if err != nil {
		return nil, err
	}
	return p.State.Keys().NewBallot(v.Credential, &v.Secret, v.Signature, ciphertext, &r), nil
}

// Vote posts a claim and a ballot for each marking, from the next members.
func (p *Poll) Vote(markings ...count.Marks) {
	p.t.Helper()
	plaintexts := make([][]count.Payload, len(markings))
	for i, marks := range markings {
		plaintexts[i] = p.Pack(marks)
	}
	p.Cast(plaintexts...)
}

// Cast is Vote for plaintexts that need not be valid markings.
func (p *Poll) Cast(plaintexts ...[]count.Payload) {
	p.t.Helper()
	voters, key := p.NewVoters(len(plaintexts)), p.ballotKey(len(plaintexts))
	entries := make([]election.Entry, 2*len(voters))
	p.check(parallel.Ranges(len(voters), batchSize, func(lo, hi int) (err error) {
		for i := lo; i < hi && err == nil; i++ {
			entries[2*i] = voters[i].Claim
			entries[2*i+1], err = p.newBallot(key, voters[i], plaintexts[i], group.RandomScalar())
		}
		return err
	}))
	p.Post(entries...)
	for _, payloads := range plaintexts {
		p.cast = append(p.cast, payloads...)
	}
}

// PostBallot posts a voter's claim, and a ballot encrypted with r.
func (p *Poll) PostBallot(v Voter, payloads []count.Payload, r group.Scalar) {
	p.t.Helper()
	p.Post(v.Claim, p.NewBallot(v, payloads, r))
	p.cast = append(p.cast, payloads...)
}
