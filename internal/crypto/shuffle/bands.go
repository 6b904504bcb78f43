package shuffle

import (
	"slices"

	"hustings/internal/crypto/group"
)

// shape is the layout of one proof. Ciphertext p, from 0, lies in row p mod m and
// column ⌊p/m⌋, so a run of columns is a run of the list, and the padding comes
// last. The multi-exponentiation argument cuts the m rows into bands of h, and
// takes each band as a polynomial.
type shape struct {
	m, n, h int
	// byValues says that a band's rows are the polynomial's values, as in version 2,
	// and that the proof states E_h. In version 1 they are its coefficients.
	byValues bool
}

func (s shape) bands() int { return s.m / s.h }

func (s shape) plan() plan {
	if s.byValues {
		return planValues(s.h)
	}
	return planCoefficients(s.h, s.h+1)
}

// stated returns those of the values for E₀ to E_2h−1 whose E is in the proof.
func stated[T any](s shape, values []T) []T {
	if s.byValues {
		return values
	}
	return without(values, s.h)
}

// basis holds the factors that evaluate a band's polynomials at a challenge.
type basis struct {
	rows      vector // of the h rows of ciphertexts
	exponents vector // of the mask, and then the h rows of weights
	sums      vector // of E₀ to E_2h−1
}

func (s shape) basisAt(e group.Scalar) basis {
	h := s.h
	if !s.byValues {
		rows := powers(e, h)
		slices.Reverse(rows)
		return basis{rows, powers(e, h+1), powers(e, 2*h)}
	}
	// E_h is the sum of the values at h to 2h−1, so the value at h is E_h less the others.
	sums := interpolate(sequence(0, 2*h), e)
	for k := h + 1; k < 2*h; k++ {
		sums[k] = sub(sums[k], sums[h])
	}
	return basis{interpolate(sequence(h, h), e), interpolate(sequence(h-1, h+1), e), sums}
}

// interpolate returns the factors that take a polynomial's values at distinct
// points to its value at x.
func interpolate(points []int, x group.Scalar) vector {
	factors := make(vector, len(points))
	for i, point := range points {
		above, below := one, one
		for _, other := range without(points, i) {
			above, below = mul(above, sub(x, signed(other))), mul(below, signed(point-other))
		}
		factors[i] = mul(above, *below.Invert(&below))
	}
	return factors
}

// band returns band g's mask followed by its rows.
func band[T any](s shape, masks, rows []T, g int) []T {
	return slices.Concat(masks[g:g+1], rows[g*s.h:(g+1)*s.h])
}
