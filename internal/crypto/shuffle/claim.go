package shuffle

import (
	"context"
	"errors"
	"sync"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/parallel"
)

// side is one of a shuffle's two lists.
type side int

const (
	inputSide side = iota
	outputSide
)

// A Claim is what remains to be checked of a proof, once every check that needs no list
// has passed. It says which weighted sum the input must have, and which the output. It
// is safe for concurrent use.
//
// Each of the two lists is a side. A side's residue is the weighted sum of its list
// plus the terms that the proof supplies, all times a secret random factor. In version
// 2, each residue must be the identity. In version 1 the two sides have the same
// factor, and their residues must add up to the identity.
type Claim struct {
	made     bool // by ReadClaim, so that the zero value proves nothing
	byValues bool

	mu       sync.Mutex
	open     [2]*listClaim    // nil once the side has passed, which frees its weights
	residues [2]group.Element // of the sides that have passed
}

// listClaim is one side of a claim.
type listClaim struct {
	Shape
	count int
	rest  group.Element
	// An input's weights are those that t stands for, times scale.
	t     [64]byte
	scale group.Scalar
	// An output's weight is the factor of its row in its band, times its band's exponent for its column.
	rows, exponents vector
}

// ReadClaim checks a proof as far as that is possible without the lists.
func (p *Params) ReadClaim(ctx context.Context, s Statement, proof lists.List) (*Claim, error) {
	pr, err := p.ReadProof(ctx, s, proof)
	if err != nil {
		return nil, err
	}
	v := p.newVerifier(s, pr)
	if err := v.checkCommitments(); err != nil {
		return nil, err
	}
	return v.claim(s.Count), nil
}

// claim returns checks S14 and S15, summed over the components under their secret weights.
func (v *verifier) claim(count int) *Claim {
	weight := group.RandomScalar()
	sums := vec.Scaled(weight, v.basis.Sums)
	input := &listClaim{count: count, t: v.T, scale: sums[v.H]}
	output := &listClaim{Shape: v.Shape, count: count, exponents: v.Exponents, rows: vec.Scaled(vec.Neg(weight), v.basis.Rows)}
	var rest vec.Terms
	rest.Plus(vec.Outer(Stated(v.Shape, sums), v.components), v.E...)
	for i, component := range v.components {
		v.AddEncryption(&rest, vec.Neg(vec.Mul(weight, component)), i, v.Masks, v.SumBlinds[1])
	}
	output.rest = rest.Sum(v.Group)
	if v.ByValues {
		input.scale = group.RandomScalar()
		input.rest = vec.Weighted(v.Group, vec.Scaled(vec.Neg(input.scale), v.components), v.E[v.H*len(v.components):][:len(v.components)]...)
	}
	return &Claim{made: true, byValues: v.ByValues, open: [2]*listClaim{input, output}}
}

// Proven reports whether both lists have passed Weigh, so that the shuffle is right.
func (c *Claim) Proven() bool {
	return c != nil && c.made && c.pending(inputSide) == nil && c.pending(outputSide) == nil
}

// pending returns a side, or nil if it has passed or c is nil.
func (c *Claim) pending(s side) *listClaim {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open[s]
}

// settle judges the residue of one side.
func (c *Claim) settle(g group.Group, s side, residue group.Element) error {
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

// Weigh checks that a list has the weighted sums that two claims require: as the output
// of the shuffle made, and as the input of the shuffle used. Either claim may be nil,
// and a side that has passed is not checked again. Lists may be checked in any order.
// Checking both sides together costs the same as checking an output alone. Checking an
// input alone takes half as much multiplication.
//
// The Index of a *CheckError is 0 if made is wrong, and 1 if only used is.
func (p *Params) Weigh(ctx context.Context, list lists.List, made, used *Claim, work lists.Work) error {
	j := work.Start(ctx)
	err := p.weigh(j, 1, list, made, used)
	if err == nil {
		j.Finish()
	}
	return err
}

func (p *Params) weigh(j *lists.Job, share float64, list lists.List, made, used *Claim) error {
	output, input := made.pending(outputSide), used.pending(inputSide)
	together := output != nil && input != nil && made.byValues
	if together {
		residue, err := p.residue(j, share, list, output, input)
		if err == nil && residue == (group.Element{}) {
			return errors.Join(made.settle(p.Group, outputSide, residue), used.settle(p.Group, inputSide, residue))
		} else if err != nil && !lists.IsVerdict(err) {
			return err
		}
		share = 0
	}
	if output != nil {
		residue, err := p.residue(j, share, list, output, nil)
		if err == nil {
			err = made.settle(p.Group, outputSide, residue)
		}
		if share = 0; err != nil {
			return err
		}
	}
	if input != nil {
		residue, err := p.residue(j, share, list, nil, input)
		if err == nil {
			err = used.settle(p.Group, inputSide, residue)
		}
		if err != nil {
			return lists.Moved(err, 1)
		}
	}
	if together {
		return lists.ErrUnrepeatable
	}
	return nil
}

// residue returns the sum of the residues of list as the output of made and as the
// input of used. One of them may be nil.
func (p *Params) residue(j *lists.Job, share float64, list lists.List, made, used *listClaim) (_ group.Element, err error) {
	var r *lists.Reader
	var rests []group.Element
	if used != nil {
		r, err = p.Ciphertexts(list, used.count, "S3", "input list")
		rests = append(rests, used.rest)
	}
	if made != nil && err == nil {
		r, err = p.Ciphertexts(list, made.count, "S4", "output list")
		rests = append(rests, made.rest)
	}
	if err != nil {
		return group.Element{}, err
	}
	r.DistrustComputed()
	parts := make([]group.Element, vec.Blocks(r.Count, r.BlockRows(), len(p.components)))
	err = j.Each(share, len(parts), func(i int) (err error) {
		lo, hi := vec.Split(r.Count, len(parts), i)
		parts[i], err = p.WeighRows(j.Ctx, r, lo, listWeights(made, used, lo, hi), p.components)
		return err
	})
	if err != nil {
		return group.Element{}, err
	}
	total := vec.Sum(p.Group, parts...)
	if made == nil {
		total = vec.Weighted(p.Group, vector{used.scale}, total)
	}
	return vec.Sum(p.Group, append(rests, total)...), nil
}

// listWeights returns the weights of rows lo to hi-1. Those of an input alone lack
// their common factor, which leaves them short.
func listWeights(made, used *listClaim, lo, hi int) (k vector) {
	if used != nil {
		k = vec.ShortWeights(&used.t, lo, hi)
	} else {
		k = make(vector, hi-lo)
	}
	if made == nil {
		return k
	}
	parallel.Do(len(k), vec.ScalarBlock, func(from, to int) {
		column, g, row := (lo+from)/made.M, (lo+from)%made.M/made.H, (lo+from)%made.H
		for i := from; i < to; i++ {
			if used != nil {
				k[i].Multiply(&k[i], &used.scale)
			}
			k[i].MultiplyAdd(&made.rows[row], &made.exponents[g*made.N+column], &k[i])
			if row++; row == made.H {
				if row, g = 0, g+1; g*made.H == made.M {
					g, column = 0, column+1
				}
			}
		}
	})
	return k
}
