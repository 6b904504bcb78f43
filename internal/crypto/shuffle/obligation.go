package shuffle

import (
	"context"
	"errors"
	"slices"
	"sync"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
)

// side is one of a shuffle's two lists.
type side int

const (
	inputSide side = iota
	outputSide
)

// An Obligation is what remains to be checked of a proof, once every check that needs no list
// has passed. It says which weighted sum the input must have, and which the output. It
// is safe for concurrent use.
//
// Each of the two lists is a side. A side's residue is the weighted sum of its list
// plus the terms that the proof supplies, all times a secret random factor. After version
// 1, each residue must be the identity. In version 1 the two sides have the same
// factor, and their residues must add up to the identity.
type Obligation struct {
	made     bool // by ReadObligation, so that the zero value proves nothing
	byValues bool
	// What Agree compares.
	digest, salt [64]byte
	inputSum     []group.Element

	mu       sync.Mutex
	open     [2]*listObligation // nil once the side has passed, which frees its weights
	residues [2]group.Element   // of the sides that have passed
}

// listObligation is one side of an obligation.
type listObligation struct {
	Shape
	count int
	rest  group.Element
	// scale is the secret factor. It is already in rest and rows.
	scale group.Scalar
	// An input's weights are these, times scale.
	weights vec.Weights
	// An output's weight is the factor of its row in its band, times its band's exponent for its column.
	rows, exponents vector
}

// ReadObligation checks a proof as far as that is possible without the lists.
func (p *Params) ReadObligation(ctx context.Context, s Statement, proof lists.List) (*Obligation, error) {
	pr, err := p.ReadProof(ctx, s, proof)
	if err != nil {
		return nil, err
	}
	v := p.newVerifier(s, pr)
	if err := v.checkCommitments(); err != nil {
		return nil, err
	}
	return v.obligation(s.Count), nil
}

// obligation returns checks S14 and S15, summed over the components under their secret weights.
func (v *verifier) obligation(count int) *Obligation {
	weight := group.RandomScalar()
	sums := vec.Scaled(weight, v.basis.Sums)
	input := &listObligation{count: count, weights: v.weights, scale: sums[v.H]}
	output := &listObligation{Shape: v.Shape, count: count, scale: weight, exponents: v.Exponents, rows: vec.Scaled(vec.Neg(weight), v.basis.Rows)}
	var rest vec.Terms
	rest.Plus(vec.Outer(Stated(v.Shape, sums), v.components), v.E...)
	for i, component := range v.components {
		v.AddEncryption(&rest, vec.Neg(vec.Mul(weight, component)), i, v.Masks, v.SumBlinds[1])
	}
	output.rest = rest.Sum(v.Group)
	obligation := &Obligation{made: true, byValues: v.ByValues, digest: v.Digest, salt: v.statement.Salt, open: [2]*listObligation{input, output}}
	if v.ByValues {
		obligation.inputSum = slices.Clone(v.E[v.H*len(v.components):][:len(v.components)])
		input.scale = group.RandomScalar()
		input.rest = vec.Weighted(v.Group, vec.Scaled(vec.Neg(input.scale), v.components), obligation.inputSum...)
	}
	return obligation
}

// A Side is what an obligation requires of one of its two lists.
type Side struct {
	obligation *Obligation
	side       side
}

// Input returns the side of the statement's input, which is check S15.
func (c *Obligation) Input() Side { return Side{c, inputSide} }

// Output returns the side of the statement's output, which is check S14.
func (c *Obligation) Output() Side { return Side{c, outputSide} }

// Proven reports whether both lists have passed Weigh, so that the shuffle is right.
func (c *Obligation) Proven() bool {
	return c != nil && c.made && c.pending(inputSide) == nil && c.pending(outputSide) == nil
}

// pending returns a side, or nil if it has passed.
func (c *Obligation) pending(s side) *listObligation {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open[s]
}

// settle judges the residue of one side.
func (c *Obligation) settle(g group.Group, s side, residue group.Element) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var left group.Element
	if c.byValues {
		left = residue
	} else if c.open[1-s] == nil {
		left = vec.Sum(g, residue, c.residues[1-s])
	}
	switch {
	case left == group.Element{}:
		c.open[s], c.residues[s] = nil, residue
		return nil
	case c.byValues && s == inputSide:
		return lists.Failf("S15", "the proof misstates the weighted sum of the input")
	default:
		return lists.Failf("S14", "the output is not a re-encryption of the permuted input")
	}
}

// Weigh checks that a list has the weighted sum that each side requires. A side that has passed
// is not checked again, and lists may be checked in any order. Several sides together cost the
// same as one output. An input alone takes half as much multiplication.
//
// The Index of a *lists.CheckError is that of the first side that is wrong.
func (p *Params) Weigh(ctx context.Context, list lists.List, work lists.Work, sides ...Side) error {
	j, share := work.Start(ctx), 1.0
	// The sides of version 1 have no verdict of their own, so they cannot be added up.
	together := len(sides) > 1 && p.Form != lists.OneBand
	if together {
		residue, err := p.residue(j, share, list, sides...)
		if err != nil && !lists.IsVerdict(err) {
			return err
		} else if err == nil && residue == (group.Element{}) {
			for _, s := range sides {
				err = errors.Join(err, s.obligation.settle(p.Group, s.side, residue))
			}
			j.Finish()
			return err
		}
		share = 0
	}
	for i, s := range sides {
		if s.obligation.pending(s.side) == nil {
			continue
		}
		residue, err := p.residue(j, share/float64(len(sides)), list, s)
		if err == nil {
			err = s.obligation.settle(p.Group, s.side, residue)
		}
		if err != nil {
			return lists.Moved(err, i)
		}
	}
	if together {
		return lists.ErrUnrepeatable
	}
	j.Finish()
	return nil
}

// residue returns the sum of the residues of those sides that have not passed.
func (p *Params) residue(j *lists.Job, share float64, list lists.List, sides ...Side) (_ group.Element, err error) {
	var r *lists.Reader
	var obligations []*listObligation
	var total vec.Terms
	for _, s := range sides {
		c := s.obligation.pending(s.side)
		if c == nil {
			continue
		}
		if s.side == inputSide {
			r, err = p.Ciphertexts(list, c.count, "S3", "input list")
		} else {
			r, err = p.Ciphertexts(list, c.count, "S4", "output list")
		}
		if err != nil {
			return group.Element{}, err
		}
		obligations = append(obligations, c)
		total.Plus(vector{vec.One}, c.rest)
	}
	if obligations == nil {
		return group.Element{}, nil
	}
	weights := newJointWeights(obligations)
	weighRows, factors := p.WeighRows, vec.Scaled(weights.factor, p.components)
	if p.joinsColumns {
		weighRows, factors = p.weighJoined, factors[:1]
	}
	per := r.SharedRows(len(factors))
	parts := make([][]group.Element, vec.CeilDiv(r.Count, per))
	err = j.Each(share, len(parts), func(i int) (err error) {
		lo, hi := i*per, min((i+1)*per, r.Count)
		parts[i], err = weighRows(j.Ctx, r, lo, weights.of(lo, hi), len(p.components))
		return err
	})
	if err != nil {
		return group.Element{}, err
	}
	for _, sums := range parts {
		total.Plus(factors, sums...)
	}
	return total.Sum(p.Group), nil
}
