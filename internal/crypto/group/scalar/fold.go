package scalar

import (
	"math/bits"
	"slices"
)

// SumWidth is the width of the digits in a window sum.
const SumWidth = 11

// FromInt64 returns v as a scalar.
func FromInt64(v int64) Scalar {
	s := FromUint64(uint64(v))
	return *s.Subtract(&s, new(FromUint128([2]uint64{0, uint64(v) >> 63})))
}

// NewFolds returns n folds of the value 0.
//
// A fold is a small signed integer plus 2¹²⁸. If the integer fits in some low windows, then its digits
// are the fold's digits in those windows, whatever its sign.
func NewFolds(n int) []Scalar { return slices.Repeat([]Scalar{{[4]uint64{2: 1}}}, n) }

// FoldDigitsVarTime adds to each of folds the sum of the digits of a scalar, each times its window's factor.
// There must be a factor for every window in which k has a digit.
func FoldDigitsVarTime(folds, k []Scalar, factors []int64) {
	for i := range folds {
		// Each factor is taken in two halves, whose sums fit in a word.
		var high, low int64
		w0, w1, w2, w3 := k[i].Words()
		// Each step takes as many digits as fit in a word, with the bit below them.
		const step = 63 / SumWidth
		var below uint64
		for first := 0; first < len(factors); first += step {
			word := w0<<1 | below
			for _, factor := range factors[first:min(first+step, len(factors))] {
				digit := (int64(word<<(63-SumWidth))>>(63-SumWidth) + 1) >> 1
				high += digit * (factor >> 32)
				low += digit * int64(uint32(factor))
				word >>= SumWidth
			}
			below = word & 1
			const taken, rest = step * SumWidth, 64 - step*SumWidth
			w0 = w0>>taken | w1<<rest
			w1 = w1>>taken | w2<<rest
			w2 = w2>>taken | w3<<rest
			w3 >>= taken
		}
		folds[i].addSigned(uint64(low), low>>63)
		folds[i].addSigned(uint64(high)<<32, high>>32)
	}
}

// addSigned adds low + high·2⁶⁴ to a fold.
func (s *Scalar) addSigned(low uint64, high int64) {
	var carry uint64
	s.w[0], carry = bits.Add64(s.w[0], low, 0)
	s.w[1], carry = bits.Add64(s.w[1], uint64(high), carry)
	s.w[2], _ = bits.Add64(s.w[2], uint64(high>>63), carry)
}
