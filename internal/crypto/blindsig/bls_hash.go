package blindsig

import (
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	h2c "github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"
)

// The constants of the suite BLS12381G1_XMD:SHA-256_SSWU_RO_.
var (
	sswuA, sswuB = h2c.G1SSWUIsogenyCurveCoefficients()
	sswuZ        = h2c.G1SSWUIsogenyZ()
	rootOfMinusZ = *new(fp.Element).Sqrt(new(fp.Element).Neg(&sswuZ))
	isogenyMap   = h2c.G1IsogenyMap()
)

// hashToCurve is hash_to_curve of RFC 9380 without its last step, clearing the
// cofactor. Unlike the library's, it shares its inversions among the messages.
func hashToCurve(tag string, messages [][]byte) []bls.G1Affine {
	mapped := make([]bls.G1Affine, 2*len(messages))
	denominators := make([]fp.Element, len(mapped))
	for i, m := range messages {
		u, err := fp.Hash(m, []byte(tag), 2)
		if err != nil {
			panic("blindsig: " + err.Error()) // Only a tag that is too long fails.
		}
		for j := range u {
			mapped[2*i+j], denominators[2*i+j] = simplifiedSWU(&u[j])
		}
	}
	sums := make([]bls.G1Jac, len(messages))
	for i, inverse := range fp.BatchInvert(denominators) {
		mapped[i].X.Mul(&mapped[i].X, &inverse)
		sums[i/2].AddAssign(new(isogeny(&mapped[i])))
	}
	return toAffine(sums)
}

// simplifiedSWU is the map of RFC 9380, appendix F.2, short of its last division:
// the point of the isogenous curve is (p.X / denominator, p.Y).
func simplifiedSWU(u *fp.Element) (p bls.G1Affine, denominator fp.Element) {
	var zu2, t, x1 fp.Element
	zu2.Square(u).Mul(&zu2, &sswuZ)
	t.Square(&zu2).Add(&t, &zu2)
	x1.SetOne().Add(&x1, &t).Mul(&x1, &sswuB)
	if denominator.Neg(&t); t.IsZero() {
		denominator = sswuZ
	}
	denominator.Mul(&denominator, &sswuA)

	// g(x1) = above / below, where g(x) = x³ + Ax + B.
	var above, below fp.Element
	below.Square(&denominator)
	above.Square(&x1).Add(&above, t.Mul(&below, &sswuA)).Mul(&above, &x1)
	below.Mul(&below, &denominator)
	above.Add(&above, t.Mul(&below, &sswuB))

	// The root of above / below if it has one, or else of its negative (F.2.1.2).
	var product fp.Element
	product.Mul(&above, &below)
	t.Square(&below).Mul(&t, &product)
	p.X = x1
	p.Y.ExpBySqrtPm3o4(t).Mul(&p.Y, &product)
	if !t.Square(&p.Y).Mul(&t, &below).Equal(&above) {
		p.X.Mul(&x1, &zu2)
		p.Y.Mul(&p.Y, &rootOfMinusZ).Mul(&p.Y, &zu2).Mul(&p.Y, u)
	}
	if h2c.G1Sgn0(u) != h2c.G1Sgn0(&p.Y) {
		p.Y.Neg(&p.Y)
	}
	return p, denominator
}

// isogeny is the map of RFC 9380, appendix E.2. Where a denominator vanishes so
// does Z, which gives the identity, as the RFC asks.
func isogeny(p *bls.G1Affine) (q bls.G1Jac) {
	var value [4]fp.Element // x's numerator and denominator, then y's
	for i, coefficients := range isogenyMap {
		v := &value[i]
		if i%2 == 1 {
			v.SetOne() // The denominators' leading coefficient is not listed.
		}
		for k := len(coefficients) - 1; k >= 0; k-- {
			add(v, v.Mul(v, &p.X), &coefficients[k])
		}
	}
	q.Z.Mul(&value[1], &value[3])
	q.X.Mul(&value[0], &value[3]).Mul(&q.X, &q.Z)
	q.Y.Square(&q.Z).Mul(&q.Y, &value[1]).Mul(&q.Y, &value[2]).Mul(&q.Y, &p.Y)
	return q
}

// toAffine converts with one inversion and, unlike the library, on one goroutine.
func toAffine(points []bls.G1Jac) []bls.G1Affine {
	z := make([]fp.Element, len(points))
	for i := range points {
		z[i] = points[i].Z
	}
	affine := make([]bls.G1Affine, len(points))
	for i, inverse := range fp.BatchInvert(z) { // Zero stays zero, and (0, 0) is the identity.
		var square fp.Element
		square.Square(&inverse)
		affine[i].X.Mul(&points[i].X, &square)
		affine[i].Y.Mul(&points[i].Y, &square).Mul(&affine[i].Y, &inverse)
	}
	return affine
}
