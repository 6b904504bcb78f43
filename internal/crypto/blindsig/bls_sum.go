package blindsig

import (
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// An addition asks for term to be added to sum.
type addition struct {
	sum  *bls.G1Affine
	term bls.G1Affine
}

// additionsPerInversion is large enough to make the inversion's cost negligible, and
// small enough for the additions to stay in the processor's cache.
const additionsPerInversion = 512

// addAll makes the additions on a curve y² = x³ + ax + b of odd order. They share their
// inversions, so each costs about half of one in the library. Its time depends on the points.
func addAll(additions []addition, a *fp.Element) {
	for some := range slices.Chunk(additions, additionsPerInversion) {
		addSome(some, a)
	}
}

func (blsCurve) addEach(sums, terms []bls.G1Affine) {
	additions := make([]addition, len(sums))
	for i := range sums {
		additions[i] = addition{&sums[i], terms[i]}
	}
	addAll(additions, &curveA)
}

func addSome(additions []addition, a *fp.Element) {
	// Each slope is rise/run. A run is left at zero where there is no slope to find.
	var rises, runs [additionsPerInversion]fp.Element
	for i := range additions {
		p, q, rise := additions[i].sum, &additions[i].term, &rises[i]
		switch {
		case q.IsInfinity():
		case p.IsInfinity():
			*p = *q
		case p.X != q.X:
			rise.Sub(&q.Y, &p.Y)
			runs[i].Sub(&q.X, &p.X)
		case p.Y == q.Y:
			fp.MulBy3(rise.Square(&p.X))
			rise.Add(rise, a)
			runs[i].Double(&p.Y)
		default:
			p.SetInfinity()
		}
	}
	for i, inverse := range fp.BatchInvert(runs[:len(additions)]) {
		if inverse.IsZero() {
			continue
		}
		p, q, slope := additions[i].sum, &additions[i].term, rises[i].Mul(&rises[i], &inverse)
		var x, y fp.Element
		x.Square(slope).Sub(&x, &p.X).Sub(&x, &q.X)
		y.Sub(&p.X, &x).Mul(&y, slope).Sub(&y, &p.Y)
		p.X, p.Y = x, y
	}
}
