package election

import (
	"crypto/ecdh"
	"crypto/sha256"
	"slices"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/dkg"
)

// This file holds the entries by which the issuers generate the key of one class at a time.

// Deal is an issuer's part in generating one class's credential key. Election.NewDeal makes it.
type Deal struct {
	Issuer, Class int
	Deal          []byte
}

// Confirm says that an issuer holds a good share of one class's key. It repeats the
// outcome of the key generation, so that a voter need not work it out.
type Confirm struct {
	Issuer, Class int
	Joint         blindsig.Key
	Shares        []blindsig.Key
}

// keyGeneration returns the identifier of the key generation for one class. Everything
// in a deal derives from it or is bound to it, which makes the classes' keys
// independent.
func (e *Election) keyGeneration(class int) Hash {
	if class == 0 {
		return e.ID
	}
	return sha256.Sum256(slices.Concat([]byte("hustings/v2/class-key"), e.ID[:], e.AppendClass(nil, class)))
}

// NewDeal returns an issuer's deal for a class. One secret seed serves for every class.
func (e *Election) NewDeal(issuer, class int, seed [32]byte) (*Deal, error) {
	deal, err := dkg.Deal(e.Blind, e.keyGeneration(class), issuer+1, e.IssuerThreshold, e.issuersBoxKeys(), seed)
	return &Deal{issuer, class, deal}, err
}

func (e *Election) issuersBoxKeys() (keys [][32]byte) {
	for _, card := range e.Issuers {
		keys = append(keys, card.BoxKey)
	}
	return keys
}

// OpenDeals returns an issuer's share of a class's key, and the entry that confirms it.
// It takes every issuer's deal for that class, in the issuers' order.
func (e *Election) OpenDeals(issuer, class int, deals [][]byte, box *ecdh.PrivateKey) (dkg.Scalar, *Confirm, error) {
	share, err := dkg.Open(e.Blind, e.keyGeneration(class), issuer+1, e.IssuerThreshold, deals, box)
	if err != nil {
		return share, nil, err
	}
	joint, shares, err := dkg.Combine(e.Blind, e.IssuerThreshold, len(e.Issuers), deals)
	return share, &Confirm{issuer, class, joint, shares}, err
}

// Deals returns every issuer's deal for a class, or for a batch if the keys are made together, or nil while one is missing.
func (s *State) Deals(class int) [][]byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.setup.undealt(class) >= 0 {
		return nil
	}
	return s.setup.deals[class]
}

// IsConcernedBy reports whether an entry concerns the class's members. All entries do, except
// the deals and confirmations of other classes, and the changes that it does not heed.
func (c *Class) IsConcernedBy(entry Entry) bool {
	switch entry := entry.(type) {
	case *Deal:
		return entry.Class == c.Index
	case *Confirm:
		return entry.Class == c.Index
	}
	contest, isChange := ChangedContest(entry)
	return !isChange || c.Heeds(contest)
}

// Kind implements Entry.
func (*Deal) Kind() Kind { return KindDeal }

func (x *Deal) fields(c *codec) {
	c.party(Issuer, &x.Issuer)
	c.class(&x.Class)
	c.sized(&x.Deal)
}

func (x *Deal) key() uniqueKey { return keyFor(KindDeal, x.Issuer, x.Class, 0) }

func (x *Deal) verify(s *State) *Refusal {
	e := s.e
	if err := dkg.CheckDeal(e.Blind, e.keyGeneration(x.Class), x.Issuer+1, e.IssuerThreshold, len(e.Issuers), x.Deal); err != nil {
		return refuse(Forged, "the deal of %s: %v", Party{Issuer, x.Issuer}, err)
	}
	return nil
}

func (x *Deal) apply(s *State) { s.setup.deals[x.Class][x.Issuer] = x.Deal }

// Kind implements Entry.
func (*Confirm) Kind() Kind { return KindConfirm }

func (x *Confirm) fields(c *codec) {
	c.party(Issuer, &x.Issuer)
	c.class(&x.Class)
	c.fixed(x.Joint[:])
	for i := range list(c, &x.Shares, len(c.e.Issuers)) {
		c.fixed(x.Shares[i][:])
	}
}

func (x *Confirm) key() uniqueKey { return keyFor(KindConfirm, x.Issuer, x.Class, 0) }

func (x *Confirm) check(s *State) *Refusal {
	if i := s.setup.undealt(x.Class); i >= 0 {
		return refuse(TooEarly, "too early to confirm: %s has not dealt", Party{Issuer, i})
	}
	return nil
}

func (x *Confirm) agrees(other *Confirm) bool {
	return x.Joint == other.Joint && slices.Equal(x.Shares, other.Shares)
}

// verify compares a confirmation with the outcome of the deals. An earlier confirmation
// of the class holds that outcome already.
func (x *Confirm) verify(s *State) *Refusal {
	outcome, earlier := new(Confirm), s.setup.confirms[x.Class]
	if i := slices.IndexFunc(earlier, func(c *Confirm) bool { return c != nil }); i >= 0 {
		outcome = earlier[i]
	} else {
		var err error
		if outcome.Joint, outcome.Shares, err = dkg.Combine(s.e.Blind, s.e.IssuerThreshold, len(s.e.Issuers), s.setup.deals[x.Class]); err != nil {
			return refuse(Forged, "the issuers' deals: %v", err)
		}
	}
	if !x.agrees(outcome) {
		return refuse(Forged, "%s confirms a key that the deals do not give", Party{Issuer, x.Issuer})
	}
	return s.setup.checkKeysWith(s.e, x)
}

func (x *Confirm) apply(s *State) { s.setup.addKeyPart(s.e, x) }
