package blindsig

import (
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	h2c "github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"

	"hustings/internal/crypto/blindsig/g1"
)

// The constants of the suite BLS12381G1_XMD:SHA-256_SSWU_RO_.
var (
	sswuA, sswuB = h2c.G1SSWUIsogenyCurveCoefficients()
	sswuZ        = h2c.G1SSWUIsogenyZ()
	minusBOverA  = *new(fp.Element).Div(new(fp.Element).Neg(&sswuB), &sswuA)
	rootOfMinusZ = *new(fp.Element).Sqrt(new(fp.Element).Neg(&sswuZ))
	isogenyMap   = h2c.G1IsogenyMap()
)

// hashToCurve is hash_to_curve of RFC 9380 without its last two steps, the isogeny and
// clearing the cofactor. Unlike the library's, it shares its inversions among the messages.
func hashToCurve(tag string, messages [][]byte) []bls.G1Affine {
	inputs := make([]fp.Element, 0, 2*len(messages))
	for _, m := range messages {
		u, err := fp.Hash(m, []byte(tag), 2)
		if err != nil {
			panic("blindsig: " + err.Error()) // Only a tag that is too long fails.
		}
		inputs = append(inputs, u...)
	}
	// The isogeny respects addition, so each message's two points are added first.
	points, pairs := simplifiedSWU(inputs), make([]addition, len(messages))
	for i := range pairs {
		pairs[i] = addition{&points[2*i], points[2*i+1]}
	}
	addAll(pairs, &sswuA)
	for i := range pairs {
		points[i] = *pairs[i].sum
	}
	return points[:len(pairs)]
}

func (blsCurve) land(hashed []bls.G1Affine) []bls.G1Affine {
	points := make([]bls.G1Jac, len(hashed))
	for i := range hashed {
		points[i] = isogeny(&hashed[i])
	}
	return toAffine(points)
}

// weighHashed takes the digit sums on the isogenous curve, unless the points are fewer.
func (c blsCurve) weighHashed(hashed []bls.G1Affine, w []weight) bls.G1Affine {
	if len(hashed) <= weightDigits {
		return c.weigh(c.land(hashed), w)
	}
	return c.fromDigitSums(c.land(digitSums(hashed, w, &sswuA)))
}

// simplifiedSWU maps each u to the isogenous curve y² = g(x) = x³ + Ax + B, as
// RFC 9380 does in section 6.6.2.
func simplifiedSWU(u []fp.Element) []bls.G1Affine {
	zu2, denominators := make([]fp.Element, len(u)), make([]fp.Element, len(u))
	for i := range u {
		zu2[i].Square(&u[i]).Mul(&zu2[i], &sswuZ)
		denominators[i].Square(&zu2[i]).Add(&denominators[i], &zu2[i])
	}
	points, gx := make([]bls.G1Affine, len(u)), make([]fp.Element, len(u))
	for i, inverse := range fp.BatchInvert(denominators) {
		x := &points[i].X
		x.SetOne().Add(x, &inverse).Mul(x, &minusBOverA)
		if inverse.IsZero() {
			x.Div(x, &sswuZ).Neg(x)
		}
		gx[i].Square(x).Add(&gx[i], &sswuA).Mul(&gx[i], x).Add(&gx[i], &sswuB)
	}
	powers := slices.Clone(gx)
	g1.RootPower(powers)
	for i := range points {
		x, y := &points[i].X, points[i].Y.Mul(&powers[i], &gx[i])
		if !new(fp.Element).Square(y).Equal(&gx[i]) {
			// Then y² = −g(x), and the other candidate has g(Zu²x) = Z³u⁶·g(x).
			x.Mul(x, &zu2[i])
			y.Mul(y, &rootOfMinusZ).Mul(y, &zu2[i]).Mul(y, &u[i])
		}
		if h2c.G1Sgn0(&u[i]) != h2c.G1Sgn0(y) {
			y.Neg(y)
		}
	}
	return points
}

// isogeny is the map of RFC 9380, appendix E.2. Where a denominator vanishes so
// does Z, which gives the identity, as the RFC asks.
func isogeny(p *bls.G1Affine) (q bls.G1Jac) {
	if p.IsInfinity() {
		return q
	}
	var value [4]fp.Element // x's numerator and denominator, then y's
	for i, coefficients := range isogenyMap {
		v := &value[i]
		if i%2 == 1 {
			v.SetOne() // The denominators' leading coefficient is not listed.
		}
		for k := len(coefficients) - 1; k >= 0; k-- {
			v.Mul(v, &p.X).Add(v, &coefficients[k])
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
