package shuffle

import (
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/parallel"
)

// jointWeights is the sum of the weights that several sides give to one list, with a common factor taken out.
// That factor is the scale of an input, whose weights then need no multiplying, and stay short if they are alone.
type jointWeights struct {
	factor, inverse group.Scalar
	input           *listObligation // nil if every side is an output
	others          []*listObligation
}

func newJointWeights(sides []*listObligation) jointWeights {
	at := slices.IndexFunc(sides, func(c *listObligation) bool { return c.exponents == nil })
	if at < 0 {
		return jointWeights{factor: vec.One, inverse: vec.One, others: sides}
	}
	w := jointWeights{factor: sides[at].scale, input: sides[at], others: vec.Without(sides, at)}
	w.inverse.Invert(&w.factor)
	return w
}

// of returns the weights of rows lo to hi-1, without the factor.
func (w jointWeights) of(lo, hi int) vector {
	k := make(vector, hi-lo)
	parallel.Do(len(k), vec.ScalarBlock, func(from, to int) {
		if w.input != nil {
			for i := from; i < to; i++ {
				k[i] = w.input.weights.At(lo + i)
			}
		}
		for _, c := range w.others {
			c.addWeights(k[from:to], lo+from, w.inverse)
		}
	})
	return k
}

// addWeights adds to k the weights of the rows from lo on, times a factor.
func (c *listObligation) addWeights(k vector, lo int, factor group.Scalar) {
	if c.exponents == nil {
		vec.Combine(k, vector{vec.Mul(factor, c.scale)}, c.weights[lo:lo+len(k)].Scalars())
		return
	}
	rows := vec.Scaled(factor, c.rows)
	column, band, row := lo/c.M, lo%c.M/c.H, lo%c.H
	for i := range k {
		k[i].MultiplyAdd(&rows[row], &c.exponents[band*c.N+column], &k[i])
		row++
		if row == c.H {
			row = 0
			band++
		}
		if band*c.H == c.M {
			band = 0
			column++
		}
	}
}
