package blindsig

import (
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"hustings/internal/crypto/blindsig/g1"
)

func (blsCurve) weigh(points []bls.G1Affine, w []weight) bls.G1Affine {
	return fromDigitSums(digitSums(points, w))
}

// weighChecked tests the digit sums for membership of G1, unless the points
// themselves are fewer. If a point lies outside G1, its image in the quotient by
// G1 has an odd order, so the three multiples that a digit picks from are
// distinct there. At most one of them puts that digit's sum in G1, and all the
// sums lie in G1 with a chance of at most 3^−weightDigits.
func (blsCurve) weighChecked(points []bls.G1Affine, w []weight) (bls.G1Affine, bool) {
	sums := digitSums(points, w)
	if len(points) > len(sums) {
		points = toAffine(sums)
	}
	return fromDigitSums(sums), g1.AllInGroup(points)
}

func fromDigitSums(sums []bls.G1Jac) (p bls.G1Affine) {
	var total bls.G1Jac
	for d := len(sums) - 1; d >= 0; d-- {
		triple := total
		total.DoubleAssign().AddAssign(&triple).AddAssign(&sums[d])
	}
	return *p.FromJacobian(&total)
}

// digitSums returns, for each digit of the weights, the sum of every point times
// its weight's digit there. It is a bucket method: it sorts the points by
// several digits at once, and then takes those digits off the buckets one by one.
func digitSums(points []bls.G1Affine, w []weight) []bls.G1Jac {
	width, span := 1, int64(3) // span = 3^width
	for _, wider := range []struct{ from, width, span int }{{8, 2, 9}, {80, 4, 81}, {900, 5, 243}} {
		if len(points) >= wider.from {
			width, span = wider.width, int64(wider.span)
		}
	}
	rest := slices.Clone(w)
	sums := make([]bls.G1Jac, weightDigits)
	buckets := make([]bls.G1Jac, span/2+1) // The points in buckets[v] count v times.
	for low := 0; low < weightDigits; low += width {
		clear(buckets)
		for i := range points {
			v := (rest[i]%span+span+span/2)%span - span/2
			rest[i] = (rest[i] - v) / span
			if v > 0 {
				buckets[v].AddMixed(&points[i])
			} else if v < 0 {
				buckets[-v].AddMixed(new(bls.G1Affine).Neg(&points[i]))
			}
		}
		for d, unit := width-1, span/3; d >= 0; d, unit = d-1, unit/3 {
			// The values within unit/2 of unit have 1 for their digit d.
			sums[low+d] = buckets[unit]
			for v := int64(1); v <= unit/2; v++ {
				above, below := &buckets[unit+v], &buckets[unit-v]
				sums[low+d].AddAssign(above).AddAssign(below)
				buckets[v].AddAssign(above).SubAssign(below)
			}
		}
	}
	return sums
}
