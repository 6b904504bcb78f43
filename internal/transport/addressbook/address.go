package addressbook

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"hustings/internal/protocol/election"
)

// ServesVoters reports whether voters' devices send requests to the nodes of a role.
func ServesVoters(role election.Role) bool {
	return role == election.Board || role == election.Issuer || role == election.Intake
}

// message is what a party signs. It names no election, since a party signs it for its
// card, before there is a manifest.
func (a Address) message(role election.Role) []byte {
	return fmt.Appendf(nil, "hustings/v2/address\x00%s\x00%s", role, a.Public)
}

// Signed returns the address with its party's signature on the public URL, if it has one.
func (a Address) Signed(role election.Role, key ed25519.PrivateKey) Address {
	a.Public = strings.TrimRight(a.Public, "/")
	if a.Public != "" {
		a.Signature = hex.EncodeToString(ed25519.Sign(key, a.message(role)))
	}
	return a
}

// SignedBy reports whether a party has signed the public URL, or there is none.
func (a Address) SignedBy(role election.Role, key election.PublicKey) bool {
	signature, err := hex.DecodeString(a.Signature)
	return a.Public == "" || err == nil && ed25519.Verify(key[:], a.message(role), signature)
}

// Sign signs a party's address in the book.
func (n *Network) Sign(p election.Party, key ed25519.PrivateKey) {
	if a, listed := n.Nodes[p]; listed {
		n.Nodes[p] = a.Signed(p.Role, key)
	}
}

// IsSigned reports whether a party has signed its public URL, or has none. In a round, it has signed the meeting's.
func (n *Network) IsSigned(e *election.Election, p election.Party) bool {
	a, inRound := n.Nodes[p], true
	if e.IsRound() && a.Public != "" {
		a.Public, inRound = strings.CutSuffix(a.Public, election.RoundPath(e.Round.Number))
		inRound = inRound && a.Public != ""
	}
	card, _ := e.Card(p)
	return inRound && a.SignedBy(p.Role, card.SigningKey)
}

// Verify refuses a book that lacks a node which voters need, or that gives a URL which
// its party has not signed or may not have. Whoever chose a voter's addresses could route both the claim
// and the cast to themselves, and so learn which encrypted ballot is that voter's.
func (n *Network) Verify(e *election.Election) error {
	if !e.Rules().SignedAddresses {
		return nil
	}
	var errs []error
	for _, role := range election.Roles {
		for i := range e.Cards(role) {
			p := election.Party{Role: role, Index: i}
			switch a := n.Nodes[p]; {
			case a.Public == "" && ServesVoters(role):
				errs = append(errs, fmt.Errorf("address book: it has no public URL for %s", p))
			case !n.IsSigned(e, p):
				errs = append(errs, fmt.Errorf("address book: %s has not signed its public URL", p))
			case a.Public != "":
				errs = append(errs, e.CheckURL(p, a.Public))
			}
		}
	}
	return errors.Join(errs...)
}

// ForRound returns the book of a round, given that of its meeting.
func (n *Network) ForRound(meeting, round *election.Election) *Network {
	book := &Network{n.Version, map[election.Party]Address{}}
	for p, a := range n.Nodes {
		if a.Public != "" {
			a.Public += election.RoundPath(round.Round.Number)
		}
		if p, takesPart := meeting.PartyIn(round, p); takesPart {
			book.Nodes[p] = a
		}
	}
	return book
}
