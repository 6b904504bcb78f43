package blindsig

import (
	"slices"
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"hustings/internal/crypto/blindsig/g1"
)

func (c blsCurve) weigh(points []bls.G1Affine, w []weight) bls.G1Affine {
	return c.fromDigitSums(c.digitSums(points, w))
}

func (blsCurve) digitSums(points []bls.G1Affine, w []weight) []bls.G1Affine {
	return digitSums(points, w, &curveA)
}

// allInGroup tests digit sums, if the points are so many that computing them pays.
// If a point lies outside G1, its image in the quotient by
// G1 has an odd order, so the three multiples that a digit picks from are
// distinct there. At most one of them puts that digit's sum in G1, and all the
// sums lie in G1 with a chance of at most 3^−weightDigits.
func (blsCurve) allInGroup(points []bls.G1Affine) bool {
	if len(points) > 2*weightDigits {
		points = digitSums(points, randomWeights(len(points)), &curveA)
	}
	return g1.AllInGroup(points)
}

func (blsCurve) fromDigitSums(sums []bls.G1Affine) (p bls.G1Affine) {
	var total bls.G1Jac
	for d := len(sums) - 1; d >= 0; d-- {
		triple := total
		total.DoubleAssign().AddAssign(&triple).AddMixed(&sums[d])
	}
	return *p.FromJacobian(&total)
}

// A term stands for value·3^place·point, where value is positive.
type term struct {
	point        bls.G1Affine
	place, value int64
}

// termRoom holds used slices of terms, which would be most of a checker's garbage.
var termRoom = sync.Pool{New: func() any { return new([]term) }}

// appendTerm appends value·3^place·p, for a value of either sign.
func appendTerm(terms []term, p bls.G1Affine, place, value int64) []term {
	if value == 0 {
		return terms
	}
	if value < 0 {
		p.Neg(&p)
	}
	return append(terms, term{p, place, max(value, -value)})
}

// digitSums returns, for each digit of the weights, the sum of every point times
// its weight's digit there, on the curve whose coefficient of x is a. It is a bucket method. It cuts each weight into values
// of several digits, and adds the points that have the same value in the same place.
// Then it takes the digits off those values one by one, until every value is 1.
func digitSums(points []bls.G1Affine, w []weight, a *fp.Element) []bls.G1Affine {
	width, span := int64(1), int64(3) // span = 3^width
	for _, wider := range []struct{ from, width, span int64 }{{8, 2, 9}, {80, 4, 81}, {900, 5, 243}} {
		if int64(len(points)) >= wider.from {
			width, span = wider.width, wider.span
		}
	}
	room := termRoom.Get().(*[]term)
	defer termRoom.Put(room)
	*room = slices.Grow((*room)[:0], len(points)*int(weightDigits/width+1))
	terms := *room
	for i, rest := range w[:len(points)] {
		for place := int64(0); place < weightDigits; place += width {
			value := (rest%span+span+span/2)%span - span/2
			terms, rest = appendTerm(terms, points[i], place, value), (rest-value)/span
		}
	}
	terms = mergeTerms(terms, span, a)
	for digit, unit := width-1, span/3; digit > 0; digit, unit = digit-1, unit/3 {
		for i := range len(terms) {
			// The values within unit/2 of unit have 1 for this digit.
			if t := terms[i]; t.value > unit/2 {
				terms[i].place, terms[i].value = t.place+digit, 1
				terms = appendTerm(terms, t.point, t.place, t.value-unit)
			}
		}
		terms = mergeTerms(terms, span, a)
	}
	sums := make([]bls.G1Affine, weightDigits)
	for _, t := range terms {
		sums[t.place] = t.point
	}
	return sums
}

// mergeTerms adds up the terms that have the same place and value. Values are below span.
// Each round adds such terms in pairs.
func mergeTerms(terms []term, span int64, a *fp.Element) []term {
	unpaired := make([]*bls.G1Affine, weightDigits*span)
	pairs := make([]addition, 0, min(len(terms)/2, additionsPerInversion))
	for {
		kept := terms[:0]
		for i := range terms {
			t := &terms[i]
			if partner := &unpaired[t.place*span+t.value]; *partner != nil {
				pairs, *partner = append(pairs, addition{*partner, t.point}), nil
			} else {
				kept = append(kept, *t)
				*partner = &kept[len(kept)-1].point
			}
			if len(pairs) == additionsPerInversion || i == len(terms)-1 {
				addAll(pairs, a)
				pairs = pairs[:0]
			}
		}
		if len(kept) == len(terms) {
			return kept
		}
		terms = kept
		clear(unpaired)
	}
}
