package shuffle

import (
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/vec"
)

// Shape is the layout of one proof. Ciphertext p, from 0, lies in row p mod m and
// column ⌊p/m⌋, so a run of columns is a run of the list, and the padding comes
// last. The multi-exponentiation argument cuts the m rows into bands of h, and
// takes each band as a polynomial.
type Shape struct {
	M, N, H int
	// ByValues says that a band's rows are the polynomial's values, as in version 2,
	// and that the proof states E_h. In version 1 they are its coefficients.
	ByValues bool
}

// Bands is the number of bands.
func (s Shape) Bands() int { return s.M / s.H }

// Stated returns those of the values for E₀ to E_2h−1 whose E is in the proof.
func Stated[T any](s Shape, values []T) []T {
	if s.ByValues {
		return values
	}
	return vec.Without(values, s.H)
}

// Basis holds the factors that evaluate a band's polynomials at a challenge.
type Basis struct {
	Rows      vector // of the h rows of ciphertexts
	Exponents vector // of the mask, and then the h rows of weights
	Sums      vector // of E₀ to E_2h−1
}

// BasisAt returns the factors for the challenge e.
func (s Shape) BasisAt(e group.Scalar) Basis {
	h := s.H
	if !s.ByValues {
		rows := vec.Powers(e, h)
		slices.Reverse(rows)
		return Basis{rows, vec.Powers(e, h+1), vec.Powers(e, 2*h)}
	}
	// E_h is the sum of the values at h to 2h−1, so the value at h is E_h less the others.
	sums := vec.Interpolate(vec.Sequence(0, 2*h), e)
	for k := h + 1; k < 2*h; k++ {
		sums[k] = vec.Sub(sums[k], sums[h])
	}
	return Basis{vec.Interpolate(vec.Sequence(h, h), e), vec.Interpolate(vec.Sequence(h-1, h+1), e), sums}
}

// Band returns band g's mask followed by its rows.
func Band[T any](s Shape, masks, rows []T, g int) []T {
	return slices.Concat(masks[g:g+1], rows[g*s.H:(g+1)*s.H])
}
