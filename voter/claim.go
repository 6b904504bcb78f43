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
	key, _ := s.derive(e.checked)
	return Credential{Key: schnorr.Publics(e.checked.Group, []group.Scalar{key})[0], secret: key}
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
	x := &exchange[shares]{
		nodes: c.issuers, board: c.board, path: "/claim", entry: claim.Entry, first: first,
		read: c.readShares, good: map[int]shares{}, done: map[int]bool{},
	}
	// checked holds the shares that have each been found right, after some made no signature.
	checked := shares{}
	var liars []string
	for {
		need := max(0, c.e.IssuerThreshold-len(checked))
		if c.e.IssuersGather() {
			need = min(need, 1)
		}
		if len(x.urls)-len(x.done) < need {
			return Credential{}, fmt.Errorf("too few issuers are left to make a credential: wrong shares came from %s", strings.Join(slices.Sorted(slices.Values(liars)), ", "))
		}
		if err := x.collect(ctx, need); err != nil {
			return Credential{}, err
		}
		result, err := c.unblinding.Do(ctx, blindsig.Answer{Request: claim.request, Shares: checked.toppedUp(x.good, c.e.IssuerThreshold)})
		if err != nil {
			return Credential{}, err
		}
		if result.err == nil {
			credential := claim.credential
			credential.Signature = result.signature
			return credential, nil
		}
		if len(x.good) == 0 {
			return Credential{}, errors.New("the issuers' shares are right but make no credential: the keys that they confirmed do not fit together")
		}
		for node, answer := range x.good {
			// An issuer is blamed only for its own share, since it passes the others'
			// shares on without checking them.
			if c.keepRight(checked, answer, claim.request.Blinded()); checked[node+1] != answer[node+1] || answer[node+1] == (blindsig.Share{}) {
				liars = append(liars, x.party(node).String())
				x.pool.Shun(node, liarPenalty)
			}
			x.done[node] = true
		}
		clear(x.good)
	}
}

// shares holds shares of one signature, by their issuers' numbers from 1.
type shares map[int]blindsig.Share

// readShares reads an issuer's answer to a claim.
func (c *Client) readShares(node int, body []byte) (shares, error) {
	const size = 1 + len(blindsig.Share{})
	want := c.e.IssuerThreshold
	if !c.e.IssuersGather() {
		want, body = 1, append([]byte{byte(node)}, body...)
	}
	got := shares{}
	for part := range slices.Chunk(body, size) {
		if len(part) == size && int(part[0]) < len(c.e.Issuers) {
			got[int(part[0])+1] = blindsig.Share(part[1:])
		}
	}
	if _, own := got[node+1]; !own || len(got) != want || len(body) != want*size {
		return nil, errors.New("its answer does not hold the shares that it must")
	}
	return got, nil
}

// toppedUp returns a threshold of shares. It takes those in s first, and fills up from
// the answers.
func (s shares) toppedUp(answers map[int]shares, threshold int) shares {
	picked := shares{}
	for _, from := range slices.AppendSeq([]shares{s}, maps.Values(answers)) {
		for issuer, share := range from {
			if _, have := picked[issuer]; !have && len(picked) < threshold {
				picked[issuer] = share
			}
		}
	}
	return picked
}

// keepRight checks each share of an answer by itself, and adds the right ones to checked.
func (c *Client) keepRight(checked, answer shares, blinded blindsig.Blinded) {
	for issuer, share := range answer {
		if _, have := checked[issuer]; !have && c.e.Blind.CheckShare(c.keys.IssuerShares[issuer-1], blinded, share) == nil {
			checked[issuer] = share
		}
	}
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
