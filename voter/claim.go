package voter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
)

// Claim is a voter's request for the one credential of a roll slot.
type Claim struct {
	// Entry is what the issuers get, and the board records.
	Entry []byte

	credential Credential
	request    *blindsig.Request
}

// Credential is a key pair whose public key the issuers have signed.
type Credential struct {
	Key       CredentialKey
	Signature blindsig.Signature

	secret group.Scalar
}

// Credential returns the secret's key pair, with no signature yet.
func (s Secret) Credential(e *Election) Credential {
	key, _ := s.derive(e)
	return Credential{Key: schnorr.Publics(e.Group, []group.Scalar{key})[0], secret: key}
}

// NewClaim makes the claim for secret's credential, under one code from each
// registrar. It sends nothing. Equal arguments give an equal claim.
func (c *Client) NewClaim(ctx context.Context, secret Secret, codes []Code) (*Claim, error) {
	if err := c.checkCodes(codes); err != nil {
		return nil, err
	}
	claim, err := c.blinding.Do(ctx, secret)
	if err != nil {
		return nil, err
	}
	entry, err := c.keys.NewClaim(codes, claim.request.Blinded())
	if err != nil {
		return nil, err
	}
	claim.Entry = c.e.Encode(entry)
	return claim, nil
}

// checkCodes refuses codes that do not belong together, or are not of the client's class.
func (c *Client) checkCodes(codes []Code) error {
	_, err := c.e.OrderCodes(codes)
	if err == nil && codes[0].Class != c.Class().Index {
		return fmt.Errorf("the voting codes are for the class %q, and the client is for %q", c.e.Classes[codes[0].Class].ID, c.Class().ID)
	}
	return err
}

func (c *connection) blindBatch(secrets []Secret) []*Claim {
	keys := make([]group.Scalar, len(secrets))
	messages, seeds := make([][32]byte, len(secrets)), make([][32]byte, len(secrets))
	for i, s := range secrets {
		keys[i], seeds[i] = s.derive(c.e)
	}
	for i, public := range schnorr.Publics(c.e.Group, keys) {
		messages[i] = public
	}
	claims := make([]*Claim, len(secrets))
	for i, request := range c.e.Blind.BlindBatch(c.e.ID, messages, seeds) {
		claims[i] = &Claim{credential: Credential{Key: messages[i], secret: keys[i]}, request: request}
	}
	return claims
}

// Obtain sends a claim to the issuers, from the one whose index is first or from
// AnyNode, and returns the checked credential. The caller must have stored the
// secret durably, since the slot gets no second credential.
//
// It tries until ctx ends. A *TakenError proves that the slot was claimed with
// another secret, and a *Refusal is what too many issuers say.
func (c *Client) Obtain(ctx context.Context, claim *Claim, first int) (Credential, error) {
	x := &exchange[blindsig.Share]{
		nodes: c.issuers, verifier: c.board.Verifier, path: "/claim", entry: claim.Entry, first: first,
		read: readShare, good: map[int]blindsig.Share{}, liars: map[int]bool{},
	}
	for len(x.urls)-len(x.liars) >= c.e.IssuerThreshold {
		if err := x.collect(ctx, c.e.IssuerThreshold); err != nil {
			return Credential{}, err
		}
		answer := blindsig.Answer{Request: claim.request, Shares: map[int]blindsig.Share{}}
		for node, share := range x.good {
			answer.Shares[node+1] = share
		}
		result, err := c.unblinding.Do(ctx, answer)
		if err != nil {
			return Credential{}, err
		}
		if result.err == nil {
			credential := claim.credential
			credential.Signature = result.signature
			return credential, nil
		}
		if !c.dropLiars(x, claim.request.Blinded()) {
			return Credential{}, errors.New("the issuers' shares are right but make no credential: the keys that they confirmed do not fit together")
		}
	}
	var names []string
	for _, node := range slices.Sorted(maps.Keys(x.liars)) {
		names = append(names, x.party(node).String())
	}
	return Credential{}, fmt.Errorf("too few issuers are left to make a credential: wrong shares came from %s", strings.Join(names, ", "))
}

func readShare(body []byte) (share blindsig.Share, err error) {
	if len(body) != len(share) {
		return share, fmt.Errorf("a share has %d bytes, not %d", len(share), len(body))
	}
	return blindsig.Share(body), nil
}

// dropLiars checks each share by itself, and reports whether any was wrong.
func (c *Client) dropLiars(x *exchange[blindsig.Share], blinded blindsig.Blinded) (found bool) {
	for node, share := range x.good {
		if c.e.Blind.CheckShare(c.keys.IssuerShares[node], blinded, share) != nil {
			delete(x.good, node)
			x.liars[node], found = true, true
			x.pool.Shun(node, liarPenalty)
		}
	}
	return found
}

type unblinded struct {
	signature blindsig.Signature
	err       error
}

func (c *Client) unblindBatch(answers []blindsig.Answer) []unblinded {
	signatures, errs := c.keys.Verifier.UnblindBatch(answers)
	results := make([]unblinded, len(answers))
	for i := range results {
		results[i] = unblinded{signatures[i], errs[i]}
	}
	return results
}
