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
	blind      [32]byte
}

// vote is the plaintext of a ballot that was posted.
type vote struct {
	class    int
	payloads []count.Payload
}

// Tallies returns each box's tally of the votes that were cast, taken from their plaintexts.
func (p *Poll) Tallies() []*count.Tally {
	papers := make([][]count.Payload, len(p.Boxes))
	for _, v := range p.cast {
		for _, box := range p.Classes[v.class].Boxes {
			papers[box.Index], v.payloads = append(papers[box.Index], v.payloads[:box.Width()]...), v.payloads[box.Width():]
		}
	}
	tallies := p.NewTallies()
	for i, tally := range tallies {
		tally.Add(papers[i])
	}
	return tallies
}

// NewVoters makes claims and credentials for the next n members. It posts nothing.
func (p *Poll) NewVoters(n int) []Voter {
	p.t.Helper()
	voters, first := make([]Voter, n), p.nextSlot
	p.nextSlot += n
	p.check(parallel.Ranges(n, batchSize, func(lo, hi int) (err error) {
		for start := lo; start < min(hi, lo+len(p.Classes)) && err == nil; start++ {
			var slots []int
			for i := start; i < hi; i += len(p.Classes) {
				slots = append(slots, first+i)
			}
			var issued []Voter
			issued, err = p.issue(slots)
			for i, v := range issued {
				voters[slots[i]-first] = v
			}
		}
		return err
	}))
	return voters
}

// issue makes the voters at some slots of one class.
func (p *Poll) issue(slots []int) ([]Voter, error) {
	secrets, blinds := make([]group.Scalar, len(slots)), make([][32]byte, len(slots))
	for i := range slots {
		secrets[i] = group.RandomScalar()
		rand.Read(blinds[i][:])
	}
	return p.issueWith(slots, secrets, blinds)
}

// Restore posts a club's restore entry, and signs under its keys from then on.
func (p *Poll) Restore(salt election.Salt) {
	p.t.Helper()
	restore, secrets := p.NewRestore(p.Key(election.Issuer, 0).Secret(p.ID, "credential key"), salt)
	p.Post(restore)
	for class, secret := range secrets {
		p.shares[class][0] = secret
	}
}

// Renew returns a voter's claim and credential under the present keys. It posts nothing.
func (p *Poll) Renew(v Voter) Voter {
	p.t.Helper()
	renewed, err := p.issueWith([]int{v.Claim.Slot}, []group.Scalar{v.Secret}, [][32]byte{v.blind})
	p.check(err)
	return renewed[0]
}

func (p *Poll) issueWith(slots []int, secrets []group.Scalar, blinds [][32]byte) ([]Voter, error) {
	n, keys := len(slots), p.State.Keys().Class(p.ClassOf(slots[0]).Index)
	messages := make([][32]byte, n)
	for i, credential := range schnorr.Publics(p.Group, secrets) {
		messages[i] = credential
	}
	answers, blinded := make([]blindsig.Answer, n), make([]blindsig.Blinded, n)
	for i, request := range p.Blind.BlindBatch(p.ID, messages, blinds) {
		answers[i], blinded[i] = blindsig.Answer{Request: request, Shares: map[int]blindsig.Share{}}, request.Blinded()
	}
	for issuer, secret := range p.shares[keys.Class.Index][:p.IssuerThreshold] {
		shares, errs := p.Blind.SignBatch(secret, blinded)
		if err := errors.Join(errs...); err != nil {
			return nil, err
		}
		for i, share := range shares {
			answers[i].Shares[issuer+1] = share
		}
	}
	signatures, errs := keys.Verifier.UnblindBatch(answers)
	voters := make([]Voter, n)
	for i, slot := range slots {
		claim, err := p.NewClaim(p.Codes(slot), blinded[i])
		voters[i] = Voter{claim, secrets[i], messages[i], signatures[i], blinds[i]}
		errs = append(errs, err)
	}
	return voters, errors.Join(errs...)
}

// NewClaim makes a claim under the keys of the codes' class. It posts nothing.
func (p *Poll) NewClaim(codes []election.Code, blinded blindsig.Blinded) (*election.Claim, error) {
	return p.State.Keys().Class(codes[0].Class).NewClaim(codes, blinded, p.ClaimTerms(codes[0].Class))
}

// Pack returns the payloads of valid marks, for the first class.
func (p *Poll) Pack(marks count.Marks) []count.Payload { return p.PackFor(p.Classes[0], marks) }

// PackFor returns the payloads of valid marks, without the contests in which the class has no vote.
func (p *Poll) PackFor(class *election.Class, marks count.Marks) []count.Payload {
	p.t.Helper()
	own := make(count.Marks, len(marks))
	for _, i := range class.Contests {
		own[i] = marks[i]
	}
	payloads, err := class.Pack(own)
	p.check(err)
	return payloads
}

// NewBallot encrypts payloads under a voter's credential, with r for the first box and
// fresh randomness for any others. It posts nothing.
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
	keys := p.State.Keys().Class(v.Claim.Class)
	var ciphertext []byte
	var randomness []group.Scalar
	for _, box := range keys.Class.Boxes {
		row, err := key.Prefix(box.Width()).Encrypt(message[:box.Width()], &r)
		if err != nil {
			return nil, err
		}
		ciphertext, randomness, message, r = append(ciphertext, row...), append(randomness, r), message[box.Width():], group.RandomScalar()
	}
	return keys.NewBallot(v.Credential, &v.Secret, v.Signature, ciphertext, randomness...), nil
}

// Vote posts a claim and a ballot for each marking, from the next members. Each leaves
// out the contests in which their class has no vote.
func (p *Poll) Vote(markings ...count.Marks) {
	p.t.Helper()
	plaintexts := make([][]count.Payload, len(markings))
	for i, marks := range markings {
		plaintexts[i] = p.PackFor(p.ClassOf(p.nextSlot+i), marks)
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
	for i, payloads := range plaintexts {
		p.cast = append(p.cast, vote{voters[i].Claim.Class, payloads})
	}
}

// NewVotes returns a claim and a ballot for each of some slots of one class. It posts nothing.
func (p *Poll) NewVotes(slots []int, payloads []count.Payload) (entries []election.Entry) {
	voters, err := p.issue(slots)
	errs, key := []error{err}, p.ballotKey(len(slots))
	for _, v := range voters {
		ballot, err := p.newBallot(key, v, payloads, group.RandomScalar())
		entries = append(entries, v.Claim, ballot)
		errs = append(errs, err)
	}
	p.check(errs...)
	return entries
}

// PostBallot posts a voter's claim, and a ballot encrypted with r.
func (p *Poll) PostBallot(v Voter, payloads []count.Payload, r group.Scalar) {
	p.t.Helper()
	p.Post(v.Claim, p.NewBallot(v, payloads, r))
	p.cast = append(p.cast, vote{v.Claim.Class, payloads})
}

// ClaimTerms returns those of a class's next claim.
func (p *Poll) ClaimTerms(class int) election.ClaimTerms {
	var entries []election.Entry
	for _, n := range p.State.Notices(0) {
		entries = append(entries, n.Entry)
	}
	return p.Classes[class].ClaimTerms(entries)
}

// Agreed returns a withdrawal, or the first correction of a text, after every registrar's consent to it.
func (p *Poll) Agreed(change election.Entry) (entries []election.Entry) {
	for i := range p.Registrars {
		entries = append(entries, &election.Consent{Registrar: i, Change: p.ChangeHash(change, nil)})
	}
	return append(entries, change)
}
