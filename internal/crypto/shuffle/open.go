package shuffle

import (
	"context"
	"errors"
	"slices"
	"sync"

	"hustings/internal/crypto/group"
)

// Decryption is one party's shares of a list, as published.
type Decryption struct {
	Statement DecryptionStatement
	Shares    List
	Proof     DecryptionProof
	// Coefficient is the Lagrange coefficient of a holder who stands in for a
	// lost mixer, and nil for a mixer. Only Open uses it.
	Coefficient *group.Scalar
	// Verified says that VerifyDecryptions has accepted these very shares and proof,
	// so that check D5 need not be made again.
	Verified bool
}

// Lagrange returns the coefficients that take a polynomial's values at distinct
// points to its value at zero.
func Lagrange(points []int) ([]group.Scalar, error) {
	coefficients := make(vector, len(points))
	for i, point := range points {
		above, below := one, one
		for _, other := range without(points, i) {
			if other == point {
				return nil, errors.New("two holders have the same number")
			}
			above, below = mul(above, signed(other)), mul(below, signed(other-point))
		}
		coefficients[i] = mul(above, *below.Invert(&below))
	}
	return coefficients, nil
}

// VerifyDecryptions checks any parties' shares of one list, in one pass. A
// *CheckError names the first wrong decryption.
func (p *Params) VerifyDecryptions(ctx context.Context, list List, decryptions []Decryption, work Work) error {
	return p.checkDecryptions(work.start(ctx), list, decryptions, nil)
}

// Open is VerifyDecryptions for parties whose keys, times their coefficients,
// add up to the joint key. In the same pass it gives emit the plaintexts, in rows
// of ShareSize. They are unproven, and must be dropped, unless Open returns nil.
func (p *Params) Open(ctx context.Context, list List, decryptions []Decryption, emit Sink, work Work) error {
	return p.checkDecryptions(work.start(ctx), list, decryptions, emit)
}

func (p *Params) checkDecryptions(j *job, list List, decryptions []Decryption, emit Sink) error {
	if len(decryptions) == 0 {
		return errors.New("there is no decryption to check")
	}
	for _, d := range decryptions {
		if d.Statement.List != decryptions[0].Statement.List {
			return errors.New("the decryptions are of different lists")
		}
	}
	return firstWrong(p.openTogether(j, list, decryptions, emit), len(decryptions), func(i int) error {
		return p.openTogether(Work{}.start(j.ctx), list, decryptions[i:i+1], nil)
	})
}

// A shareClaim is what remains to be checked of a decryption proof once check D4 has
// passed. It is check D5 times a random weight, and says that baseScale·(batched base)
// + shareScale·(batched share) + rest is the identity.
type shareClaim struct {
	*batching
	shares                *reader
	coefficient           *group.Scalar
	verified              bool
	baseScale, shareScale group.Scalar
	rest                  group.Element
}

func (p *Params) newShareClaim(d Decryption) (*shareClaim, error) {
	s := d.Statement
	if len(s.Keys) != p.width() || p.g.Decode(p.g.NewPoints(p.width()), group.Join(s.Keys)) != nil {
		return nil, failf("D1", "the keys are not %d valid elements", p.width())
	}
	response, err := group.DecodeScalar(d.Proof[2*group.ElementSize:])
	if err != nil || p.g.Decode(p.g.NewPoints(2), d.Proof[:2*group.ElementSize]) != nil {
		return nil, failf("D1", "the proof holds an invalid element or scalar")
	}
	claim := &shareClaim{batching: p.newBatching(s), coefficient: d.Coefficient, verified: d.Verified}
	if claim.shares, err = newReader(d.Shares, s.Count, p.ShareSize(), "D3", "list of shares"); err != nil {
		return nil, err
	}
	c := claim.challenge(&d.Proof)
	key := weighted(p.g, claim.keyWeights, s.Keys...)
	if weighted(p.g, vector{response, neg(c)}, p.g.Generator(), key) != group.Element(d.Proof[:]) {
		return nil, failf("D4", "the proof does not match the party's keys")
	}
	if d.Verified {
		return claim, nil
	}
	weight := group.RandomScalar()
	claim.baseScale, claim.shareScale = neg(mul(weight, response)), mul(weight, c)
	claim.rest = weighted(p.g, vector{weight}, group.Element(d.Proof[group.ElementSize:]))
	return claim, nil
}

// openTogether checks the decryptions, and emits the plaintexts unless emit is nil.
func (p *Params) openTogether(j *job, list List, decryptions []Decryption, emit Sink) (err error) {
	var in *reader
	var residue terms
	claims := make([]*shareClaim, len(decryptions))
	for i, d := range decryptions {
		if in, err = p.ciphertexts(list, d.Statement.Count, "D2", "list of ciphertexts"); err != nil {
			return err
		}
		if claims[i], err = p.newShareClaim(d); err != nil {
			return err
		}
		residue.plus(vector{one}, claims[i].rest)
	}
	if emit != nil && !p.makeUpKey(decryptions) {
		return errors.New("check D6: the decrypting parties' keys do not add up to the joint key")
	}
	var mu sync.Mutex
	err = j.stream(in.count, p.ShareSize(), emit, func(lo, hi int) ([]byte, error) {
		part, plaintexts, err := p.openRows(j.ctx, in, claims, lo, hi, emit != nil)
		mu.Lock()
		defer mu.Unlock()
		residue.plus(vector{one}, part)
		return plaintexts, err
	})
	if err != nil {
		return err
	}
	if residue.sum(p.g) != (group.Element{}) {
		return failf("D5", "the shares do not match the party's keys")
	}
	j.finish()
	return nil
}

// makeUpKey reports whether the parties' valid keys add up to the joint key.
func (p *Params) makeUpKey(decryptions []Decryption) bool {
	joint := make([]group.Element, p.width())
	for c := range joint {
		var t terms
		for _, d := range decryptions {
			coefficient := one
			if d.Coefficient != nil {
				coefficient = *d.Coefficient
			}
			t.plus(vector{coefficient}, d.Statement.Keys[c])
		}
		joint[c] = t.sum(p.g)
	}
	return slices.Equal(joint, p.key)
}

// openRows returns what rows lo to hi-1 add to the claims and, if wanted, their plaintexts.
func (p *Params) openRows(ctx context.Context, in *reader, claims []*shareClaim, lo, hi int, wanted bool) (group.Element, []byte, error) {
	bases, messages, err := p.splitRows(ctx, in, lo, hi, wanted)
	if err != nil {
		return group.Element{}, nil, err
	}
	var part terms
	var baseScales vector
	var baseWeights []vector
	shares := p.g.NewPoints((hi - lo) * p.width())
	for _, claim := range claims {
		rows, err := claim.shares.span(ctx, lo, hi)
		if err == nil {
			err = rows.decode(p.g, shares, 1, 0, p.width())
		}
		if err != nil {
			return group.Element{}, nil, err
		}
		if !claim.verified {
			weights := shortWeights(&claim.seed, lo, hi)
			baseScales, baseWeights = append(baseScales, claim.baseScale), append(baseWeights, weights)
			part.plus(vector{claim.shareScale}, multiMul(p.g, outer(weights, claim.keyWeights), shares))
		}
		if wanted {
			if claim.coefficient != nil {
				p.g.Mul(shares, claim.coefficient, shares)
			}
			p.g.Sub(messages, messages, shares)
		}
	}
	if len(baseWeights) > 1 { // One claim's weights are better left short.
		joint := make(vector, hi-lo)
		combine(joint, baseScales, baseWeights...)
		baseScales, baseWeights = vector{one}, []vector{joint}
	}
	if len(baseWeights) == 1 {
		part.plus(baseScales, multiMul(p.g, baseWeights[0], bases))
	}
	plaintexts := make([]byte, messages.Len()*group.ElementSize)
	p.g.Encode(plaintexts, messages)
	return part.sum(p.g), plaintexts, nil
}

// splitRows decodes the first element of rows lo to hi-1 and, if wanted, the others.
func (p *Params) splitRows(ctx context.Context, in *reader, lo, hi int, wanted bool) (bases, masked group.Points, err error) {
	rows, err := in.span(ctx, lo, hi)
	if err != nil {
		return nil, nil, err
	}
	bases = p.g.NewPoints(hi - lo)
	if err := rows.component(p.g, bases, 0); err != nil || !wanted {
		return bases, p.g.NewPoints(0), err
	}
	masked = p.g.NewPoints((hi - lo) * p.width())
	if err := rows.decode(p.g, masked, 1, 1, p.width()); err != nil {
		// The list is the output of a verified shuffle, so no party can be blamed for
		// this failure.
		return nil, nil, errors.New(err.Error())
	}
	return bases, masked, nil
}
