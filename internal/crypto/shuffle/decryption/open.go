package decryption

import (
	"context"
	"errors"
	"slices"
	"sync"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/parallel"
)

// Part is one party's shares of a list, as published.
type Part struct {
	Statement Statement
	Shares    lists.List
	Proof     Proof
	// Coefficient is the Lagrange coefficient of a holder who stands in for a
	// lost mixer, and nil for a mixer. Only Open uses it.
	Coefficient *group.Scalar
	// Verified says that Verify has accepted these very shares and proof,
	// so that check D5 need not be made again.
	Verified bool
}

// Lagrange returns the coefficients that take a polynomial's values at distinct
// points to its value at zero.
func Lagrange(points []int) ([]group.Scalar, error) {
	if len(slices.Compact(slices.Sorted(slices.Values(points)))) < len(points) {
		return nil, errors.New("two holders have the same number")
	}
	return vec.Interpolate(points, group.Scalar{}), nil
}

// Verify checks any parties' shares of one list, in one pass. A
// *CheckError names the first wrong decryption.
func (p Params) Verify(ctx context.Context, list lists.List, decryptions []Part, work lists.Work) error {
	return p.Open(ctx, list, decryptions, nil, work)
}

// Open is Verify for parties whose keys, times their coefficients,
// add up to the joint key. In the same pass it gives emit the plaintexts, in rows
// of ShareSize. They are unproven, and must be dropped, unless Open returns nil.
// With a nil emit, it only verifies.
func (p Params) Open(ctx context.Context, list lists.List, decryptions []Part, emit lists.Sink, work lists.Work) error {
	if len(decryptions) == 0 {
		return errors.New("there is no decryption to check")
	}
	for _, d := range decryptions {
		if d.Statement.List != decryptions[0].Statement.List {
			return errors.New("the decryptions are of different lists")
		}
	}
	return lists.FirstWrong(p.openTogether(work.Start(ctx), list, decryptions, emit), len(decryptions), func(i int) error {
		return p.openTogether(lists.Work{}.Start(ctx), list, decryptions[i:i+1], nil)
	})
}

// A shareObligation is what remains to be checked of a decryption proof once check D4 has
// passed. It is check D5 times a random weight, and says that baseScale·(batched base)
// + shareScale·(batched share) + rest is the identity.
type shareObligation struct {
	*batching
	shares                *lists.Reader
	coefficient           *group.Scalar
	verified              bool
	baseScale, shareScale group.Scalar
	rest                  group.Element
}

func (p Params) newShareObligation(d Part) (*shareObligation, error) {
	s := d.Statement
	if len(s.Keys) != p.Width() || p.Group.Decode(p.Group.NewPoints(p.Width()), group.Join(s.Keys)) != nil {
		return nil, lists.Failf("D1", "the keys are not %d valid elements", p.Width())
	}
	response, err := p.response(&d.Proof)
	if err != nil {
		return nil, err
	}
	obligation := &shareObligation{batching: p.newBatching(s), coefficient: d.Coefficient, verified: d.Verified}
	if obligation.shares, err = lists.NewReader(d.Shares, s.Count, p.ShareSize(), "D3", "list of shares"); err != nil {
		return nil, err
	}
	return obligation, obligation.takeProof(p.Group, s.Keys, &d.Proof, response)
}

// takeProof makes check D4, and sets the terms of D5.
func (o *shareObligation) takeProof(g group.Group, keys []group.Element, proof *Proof, response group.Scalar) error {
	c := o.challenge(proof)
	key := vec.Weighted(g, o.keyWeights, keys...)
	if vec.Weighted(g, vector{response, vec.Neg(c)}, g.Generator(), key) != group.Element(proof[:]) {
		return lists.Failf("D4", "the proof does not match the party's keys")
	}
	if o.verified {
		return nil
	}
	weight := group.RandomScalar()
	o.baseScale, o.shareScale = vec.Neg(vec.Mul(weight, response)), vec.Mul(weight, c)
	o.rest = vec.Weighted(g, vector{weight}, group.Element(proof[group.ElementSize:]))
	return nil
}

// response makes check D1 on a proof, and returns its scalar.
func (p Params) response(proof *Proof) (group.Scalar, error) {
	response, err := group.DecodeScalar(proof[2*group.ElementSize:])
	if err != nil || p.Group.Decode(p.Group.NewPoints(2), proof[:2*group.ElementSize]) != nil {
		return response, lists.Failf("D1", "the proof holds an invalid element or scalar")
	}
	return response, nil
}

// openTogether checks the decryptions, and emits the plaintexts unless emit is nil.
func (p Params) openTogether(j *lists.Job, list lists.List, decryptions []Part, emit lists.Sink) (err error) {
	var in *lists.Reader
	var residue vec.Terms
	obligations := make([]*shareObligation, len(decryptions))
	for i, d := range decryptions {
		if in, err = p.Ciphertexts(list, d.Statement.Count, "D2", "list of ciphertexts"); err != nil {
			return err
		}
		if obligations[i], err = p.newShareObligation(d); err != nil {
			return err
		}
		residue.Plus(vector{vec.One}, obligations[i].rest)
	}
	if emit != nil && !p.makeUpKey(decryptions) {
		return errors.New("check D6: the decrypting parties' keys do not add up to the joint key")
	}
	var mu sync.Mutex
	err = j.Stream(in.Count, p.ShareSize(), emit, func(lo, hi int) ([]byte, error) {
		part, plaintexts, err := p.openRows(j.Ctx, in, obligations, lo, hi, emit != nil)
		mu.Lock()
		defer mu.Unlock()
		residue.Plus(vector{vec.One}, part)
		return plaintexts, err
	})
	if err != nil {
		return err
	}
	if residue.Sum(p.Group) != (group.Element{}) {
		return lists.Failf("D5", "the shares do not match the party's keys")
	}
	j.Finish()
	return nil
}

// makeUpKey reports whether the parties' valid keys add up to the joint key.
func (p Params) makeUpKey(decryptions []Part) bool {
	joint := make([]group.Element, p.Width())
	for c := range joint {
		var t vec.Terms
		for _, d := range decryptions {
			coefficient := vec.One
			if d.Coefficient != nil {
				coefficient = *d.Coefficient
			}
			t.Plus(vector{coefficient}, d.Statement.Keys[c])
		}
		joint[c] = t.Sum(p.Group)
	}
	return slices.Equal(joint, p.Key)
}

// openRows returns what rows lo to hi-1 add to the obligations and, if wanted, their plaintexts.
func (p Params) openRows(ctx context.Context, in *lists.Reader, obligations []*shareObligation, lo, hi int, wanted bool) (group.Element, []byte, error) {
	bases, messages, err := p.splitRows(ctx, in, lo, hi, wanted)
	if err != nil {
		return group.Element{}, nil, err
	}
	var part vec.Terms
	var baseScales vector
	var baseWeights []vector
	shares := p.Group.NewPoints((hi - lo) * p.Width())
	for _, obligation := range obligations {
		rows, err := obligation.shares.Span(ctx, lo, hi)
		if err == nil {
			err = rows.Decode(p.Group, shares, 1, 0, p.Width())
		}
		if err != nil {
			return group.Element{}, nil, err
		}
		if !obligation.verified {
			weights := vec.ShortWeights(&obligation.seed, lo, hi)
			baseScales, baseWeights = append(baseScales, obligation.baseScale), append(baseWeights, weights)
			part.Plus(vector{obligation.shareScale}, vec.MultiMul(p.Group, vec.Outer(weights, obligation.keyWeights), shares))
		}
		if wanted {
			if obligation.coefficient != nil {
				p.Group.Mul(shares, obligation.coefficient, shares)
			}
			p.Group.Sub(messages, messages, shares)
		}
	}
	if len(baseWeights) > 1 { // One obligation's weights are better left short.
		joint := make(vector, hi-lo)
		vec.Combine(joint, baseScales, baseWeights...)
		baseScales, baseWeights = vector{vec.One}, []vector{joint}
	}
	if len(baseWeights) == 1 {
		part.Plus(baseScales, vec.MultiMul(p.Group, baseWeights[0], bases))
	}
	plaintexts := make([]byte, messages.Len()*group.ElementSize)
	p.Group.Encode(plaintexts, messages)
	return part.Sum(p.Group), plaintexts, nil
}

// splitRows decodes the first element of rows lo to hi-1 and, if wanted, the others.
func (p Params) splitRows(ctx context.Context, in *lists.Reader, lo, hi int, wanted bool) (bases, masked group.Points, err error) {
	rows := in.Spans(ctx, lo, hi)
	bases = p.Group.NewPoints(hi - lo)
	if err := rows.Component(p.Group, bases, 0); err != nil || !wanted {
		return bases, p.Group.NewPoints(0), err
	}
	masked, err = p.decodeMasked(rows, hi-lo)
	if lists.IsVerdict(err) {
		// The list is the output of a verified shuffle, so no party can be blamed for
		// this failure.
		return nil, nil, errors.New(err.Error())
	}
	return bases, masked, err
}

// decodeMasked returns all but the first element of n ciphertexts, row by row as their shares lie.
func (p Params) decodeMasked(rows lists.Spans, n int) (group.Points, error) {
	width := p.Width()
	byColumn := p.Group.NewPoints(n * width)
	for c := range width {
		span, err := rows(c + 1)
		if err != nil {
			return nil, err
		}
		err = parallel.Ranges(n, vec.PointBlock, func(lo, hi int) error {
			return span.Part(lo, hi).Component(p.Group, byColumn.Slice(c*n+lo, c*n+hi), c+1)
		})
		if err != nil {
			return nil, err
		}
	}
	if width == 1 {
		return byColumn, nil
	}
	byRow, index := p.Group.NewPoints(n*width), make([]uint32, n*width)
	for i := range index {
		index[i] = uint32(i%width*n + i/width)
	}
	p.Group.Gather(byRow, byColumn, index)
	return byRow, nil
}
