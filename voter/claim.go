package voter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
)

// Claim is a voter's request for the one credential of a roll slot.
type Claim struct {
	// Entry is what the issuers get, and the board records, unless Obtain has to sign the claim again.
	Entry []byte

	codes      []Code
	terms      election.ClaimTerms // those of Entry
	shown      shownPaper
	stamp      *Stamp
	renewed    atomic.Pointer[[]byte]
	credential Credential
	request    *blindsig.Request
}

// Sent returns the entry that Obtain sent last. It differs from Entry if it needs its stamp, the ballot paper has changed, or the poll has been extended after a last call.
func (c *Claim) Sent() []byte {
	if renewed := c.renewed.Load(); renewed != nil {
		return *renewed
	}
	return c.Entry
}

// Expect makes Obtain fail with ErrChanged unless the ballot paper still says what the member was shown: the
// result of Client.Wording for a language. No claim is then logged after a change that they have not seen.
// Without it, the claim accepts any change.
func (c *Claim) Expect(shown *Wording, language string) { c.shown = shownPaper{shown, language} }

// Carry lets Obtain claim after the closing time, with what Client.GetStamp has returned. Call it before Obtain.
func (c *Claim) Carry(stamp *Stamp) { c.stamp = stamp }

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
// registrar. It sends nothing. Equal arguments give an equal claim, until the
// client hears of a change to the ballot paper, or of an extension after a last call.
func (c *Client) NewClaim(ctx context.Context, secret Secret, codes []Code) (*Claim, error) {
	if err := c.checkCodes(codes); err != nil {
		return nil, err
	}
	claim, err := c.blinding.Do(ctx, secret)
	if err != nil {
		return nil, err
	}
	claim.codes = slices.Clone(codes)
	claim.terms = c.terms(c.news.Load())
	claim.Entry, err = c.signClaim(claim, claim.terms)
	if err != nil {
		return nil, err
	}
	return claim, nil
}

func (c *Client) signClaim(claim *Claim, terms election.ClaimTerms) ([]byte, error) {
	entry, err := c.keys.NewClaim(claim.codes, claim.request.Blinded(), terms)
	if err != nil {
		return nil, err
	}
	return c.e.Encode(entry), nil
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
// another secret, and a *Refusal is what too many issuers say. A claim that is
// refused as TooLate can never use the slot. If the poll has been extended after a last
// call, or the ballot paper has changed, Obtain signs the claim again, unless Claim.Expect forbids that.
func (c *Client) Obtain(ctx context.Context, claim *Claim, first int) (Credential, error) {
	if err := c.e.CheckTakesVotes(); err != nil {
		return Credential{}, err
	}
	since := c.issuers.useTurn()
	for late := false; ; {
		known := c.news.Load()
		if claim.shown.differs(c, known.entries) {
			return Credential{}, ErrChanged
		}
		entry, terms := claim.Entry, c.terms(known)
		if claim.stamp != nil && (late || c.mayNeedStamp()) {
			terms.Stamp = claim.stamp
		}
		if terms != claim.terms {
			renewed, err := c.signClaim(claim, terms)
			if err != nil {
				return Credential{}, err
			}
			entry = renewed
			claim.renewed.Store(&renewed)
		}
		x := &exchange[shares]{
			nodes: c.issuers, board: c.board, path: "/claim", entry: entry, first: first, since: since, lacksStamp: terms.Stamp != claim.stamp,
			read: c.readShares, proves: c.provesOfClaim(terms), good: map[int]shares{}, done: map[int]bool{},
		}
		credential, err := c.obtain(ctx, claim, x)
		if errors.Is(err, errNeedsStamp) {
			late = true
		} else if refusal, ok := errors.AsType[*Refusal](err); !ok || !asksForNewTerms(refusal.Reason) {
			return credential, err
		}
	}
}

// asksForNewTerms reports whether a refusal of a claim ends nothing, and only has the client look for news.
func asksForNewTerms(reason election.Reason) bool {
	return reason == election.OutOfOrder || reason == election.Changed
}

// provesOfClaim returns the exchange's proves for a claim under some terms.
func (c *Client) provesOfClaim(terms election.ClaimTerms) func(context.Context, election.Reason) bool {
	stamped := terms.Stamp != nil
	terms.Stamp = nil
	over := func(entry election.Entry) bool {
		call, ok := entry.(*election.LastCall)
		return entry.Kind() == election.KindClose || ok && (call.Deadline >= terms.Deadline || call.Deadline == 0)
	}
	return func(ctx context.Context, reason election.Reason) bool {
		switch {
		case reason == TooLate && stamped:
			return c.logHas(ctx, election.KindClose)
		case reason == TooLate && terms.Deadline == 0:
			return c.logHas(ctx, election.KindLastCall, election.KindClose)
		case reason == TooLate:
			known, err := c.askForNews(ctx)
			return err == nil && slices.ContainsFunc(known.entries, over)
		case asksForNewTerms(reason):
			// Voters who share a client need not each ask for what one of them has heard.
			if c.terms(c.news.Load()) != terms {
				return true
			}
			known, err := c.askForNews(ctx)
			return err == nil && c.terms(known) != terms
		}
		return true
	}
}

// logHas reports whether a node proves an entry of one of some kinds about the poll.
func (c *connection) logHas(ctx context.Context, kinds ...election.Kind) bool {
	isOne := func(entry election.Entry) bool { return slices.Contains(kinds, entry.Kind()) }
	if slices.ContainsFunc(c.news.Load().entries, isOne) {
		return true
	}
	if _, unproved := c.board.Entries(ctx, 0, 1, kinds...); unproved == nil {
		return true
	}
	known, err := c.askAnyone(ctx)
	return err == nil && slices.ContainsFunc(known.entries, isOne)
}

// obtain is Obtain for one signing of the claim.
func (c *Client) obtain(ctx context.Context, claim *Claim, x *exchange[shares]) (Credential, error) {
	// checked holds the shares that have each been found right, after some made no signature.
	checked := shares{}
	var liars []string
	for {
		need := min(1, max(0, c.e.IssuerThreshold-len(checked))) // One issuer's answer holds a threshold of shares.
		if len(remote.Servers(nil, x.urls...))-len(x.done) < need {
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
			c.keepRight(checked, answer, claim.request.Blinded())
			if checked[node+1] != answer[node+1] || answer[node+1] == (blindsig.Share{}) {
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

// leastUnblinded answers cost three times as much as the pairing that they share.
const leastUnblinded = 16

func (c *Client) unblindBatch(answers []blindsig.Answer) []unblinded {
	results := make([]unblinded, len(answers))
	parallel.Do(len(answers), parallel.Share(len(answers), leastUnblinded), func(lo, hi int) {
		signatures, errs := c.keys.Verifier.UnblindBatch(answers[lo:hi])
		for i := range signatures {
			results[lo+i] = unblinded{signatures[i], errs[i]}
		}
	})
	return results
}
