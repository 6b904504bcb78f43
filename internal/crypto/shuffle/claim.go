package shuffle

import (
	"context"
	"errors"
	"slices"
	"sync"

	"hustings/internal/crypto/group"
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
	shape
	count int
	rest  group.Element
	// An input's weights are those that t stands for, times scale.
	t     [64]byte
	scale group.Scalar
	// An output's weight is the factor of its row in its band, times its band's exponent for its column.
	rows, exponents vector
}

// ReadClaim checks a proof as far as that is possible without the lists.
func (p *Params) ReadClaim(ctx context.Context, s Statement, proof List, work Work) (*Claim, error) {
	j := work.start(ctx)
	claim, err := p.readClaim(j, s, proof)
	if err == nil {
		j.finish()
	}
	return claim, err
}

func (p *Params) readClaim(j *job, s Statement, proof List) (*Claim, error) {
	pr, err := p.readProof(j, s, proof)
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
	sums := scaled(weight, v.basis.sums)
	input := &listClaim{count: count, t: v.t, scale: sums[v.h]}
	output := &listClaim{shape: v.shape, count: count, exponents: v.exponents, rows: scaled(neg(weight), v.basis.rows)}
	var rest terms
	rest.plus(outer(stated(v.shape, sums), v.components), v.E...)
	for i, component := range v.components {
		v.addEncryption(&rest, neg(mul(weight, component)), i, v.masks, v.sumBlinds[1])
	}
	output.rest = rest.sum(v.g)
	if v.byValues {
		input.scale = group.RandomScalar()
		input.rest = weighted(v.g, scaled(neg(input.scale), v.components), v.E[v.h*len(v.components):][:len(v.components)]...)
	}
	return &Claim{made: true, byValues: v.byValues, open: [2]*listClaim{input, output}}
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
		left = sum(g, residue, c.residues[1-s])
	}
	switch {
	case left == group.Element{}:
		c.open[s], c.residues[s] = nil, residue
		return nil
	case c.byValues && s == inputSide:
		return failf("S15", "the proof misstates the weighted sum of the input")
	default:
		return failf("S14", "the output is not a re-encryption of the permuted input")
	}
}

// Weigh checks that a list has the weighted sums that two claims require: as the output
// of the shuffle made, and as the input of the shuffle used. Either claim may be nil,
// and a side that has passed is not checked again. Lists may be checked in any order.
// Checking both sides together costs the same as checking an output alone. Checking an
// input alone takes half as much multiplication.
//
// The Index of a *CheckError is 0 if made is wrong, and 1 if only used is.
func (p *Params) Weigh(ctx context.Context, list List, made, used *Claim, work Work) error {
	j := work.start(ctx)
	err := p.weigh(j, 1, list, made, used)
	if err == nil {
		j.finish()
	}
	return err
}

func (p *Params) weigh(j *job, share float64, list List, made, used *Claim) error {
	output, input := made.pending(outputSide), used.pending(inputSide)
	together := output != nil && input != nil && made.byValues
	if together {
		residue, err := p.residue(j, share, list, output, input)
		if err == nil && residue == (group.Element{}) {
			return errors.Join(made.settle(p.g, outputSide, residue), used.settle(p.g, inputSide, residue))
		} else if err != nil && !isVerdict(err) {
			return err
		}
		share = 0
	}
	if output != nil {
		residue, err := p.residue(j, share, list, output, nil)
		if err == nil {
			err = made.settle(p.g, outputSide, residue)
		}
		if share = 0; err != nil {
			return err
		}
	}
	if input != nil {
		residue, err := p.residue(j, share, list, nil, input)
		if err == nil {
			err = used.settle(p.g, inputSide, residue)
		}
		if err != nil {
			return moved(err, 1)
		}
	}
	if together {
		return errUnrepeatable
	}
	return nil
}

// residue returns the sum of the residues of list as the output of made and as the
// input of used. One of them may be nil.
func (p *Params) residue(j *job, share float64, list List, made, used *listClaim) (_ group.Element, err error) {
	var r *reader
	var rests []group.Element
	if used != nil {
		r, err = p.ciphertexts(list, used.count, "S3", "input list")
		rests = append(rests, used.rest)
	}
	if made != nil && err == nil {
		r, err = p.ciphertexts(list, made.count, "S4", "output list")
		rests = append(rests, made.rest)
	}
	if err != nil {
		return group.Element{}, err
	}
	r.kept = slices.DeleteFunc(slices.Clone(r.kept), (*keptList).computed)
	parts := make([]group.Element, blocks(r.count, r.blockRows(), len(p.components)))
	err = j.each(share, len(parts), func(i int) (err error) {
		lo, hi := split(r.count, len(parts), i)
		parts[i], err = p.weighRows(j.ctx, r, lo, listWeights(made, used, lo, hi), p.components)
		return err
	})
	if err != nil {
		return group.Element{}, err
	}
	total := sum(p.g, parts...)
	if made == nil {
		total = weighted(p.g, vector{used.scale}, total)
	}
	return sum(p.g, append(rests, total)...), nil
}

// listWeights returns the weights of rows lo to hi-1. Those of an input alone lack
// their common factor, which leaves them short.
func listWeights(made, used *listClaim, lo, hi int) (k vector) {
	if used != nil {
		k = shortWeights(&used.t, lo, hi)
	} else {
		k = make(vector, hi-lo)
	}
	if made == nil {
		return k
	}
	parallel.Do(len(k), scalarBlock, func(from, to int) {
		column, g, row := (lo+from)/made.m, (lo+from)%made.m/made.h, (lo+from)%made.h
		for i := from; i < to; i++ {
			if used != nil {
				k[i].Multiply(&k[i], &used.scale)
			}
			k[i].MultiplyAdd(&made.rows[row], &made.exponents[g*made.n+column], &k[i])
			if row++; row == made.h {
				if row, g = 0, g+1; g*made.h == made.m {
					g, column = 0, column+1
				}
			}
		}
	})
	return k
}

func isVerdict(err error) bool {
	_, verdict := errors.AsType[*CheckError](err)
	return verdict
}

// moved adds offset to the index of a verdict.
func moved(err error, offset int) error {
	if wrong, verdict := errors.AsType[*CheckError](err); verdict {
		wrong.Index += offset
	}
	return err
}
