package portable

import (
	"bytes"

	"filippo.io/edwards25519/field"

	"hustings/internal/crypto/group/scalar"
)

// Decode reads 32 bytes for each of dst, by RFC 9496, section 4.3.1. It returns how
// many it read before the first that is not a canonical encoding. roots is nil, or
// holds a guess at each result of Roots.
func (Arithmetic) Decode(dst []Point, src, roots []byte) int {
	for i := range dst {
		var d decoding
		if !d.start(src[32*i:][:32]) {
			return i
		}
		guessed := roots != nil && d.guessRoot(roots[32*i:][:32])
		if !guessed && inverseRoot(&d.root, &d.radicand) == 0 || !d.finish(&dst[i]) {
			return i
		}
	}
	return len(dst)
}

// Roots writes the inverse square root that decoding takes, for each 32 bytes of
// src. It reports false if one has none.
func (Arithmetic) Roots(dst, src []byte) bool {
	for i := 0; i < len(src); i += 32 {
		var d decoding
		if !d.start(src[i:][:32]) || inverseRoot(&d.root, &d.radicand) == 0 {
			return false
		}
		copy(dst[i:], d.root.Bytes())
	}
	return true
}

// decoding is the RFC's decoder, cut in two around its square root.
type decoding struct{ s, u1, u2, v, radicand, root field.Element }

// start reports whether s is canonical and not negative.
func (d *decoding) start(b []byte) bool {
	var t field.Element
	t.Square(setBytes(&d.s, b))
	d.u1.Subtract(one, &t)
	t.Square(d.u2.Add(one, &t))
	d.v.Multiply(d.v.Square(&d.u1), D)
	d.v.Negate(d.v.Add(&d.v, &t))
	d.radicand.Multiply(&d.v, &t)
	return bytes.Equal(d.s.Bytes(), b) && b[0]&1 == 0
}

// guessRoot reports whether b is the root. Either sign will do, as finish ignores it.
func (d *decoding) guessRoot(b []byte) bool {
	var check field.Element
	return check.Multiply(check.Square(setBytes(&d.root, b)), &d.radicand).Equal(one) == 1
}

// finish sets p, unless xy is negative or y is 0.
func (d *decoding) finish(p *Point) bool {
	var denX, x, y, t field.Element
	denX.Multiply(&d.root, &d.u2)
	x.Absolute(x.Multiply(x.Add(&d.s, &d.s), &denX))
	y.Multiply(&d.u1, y.Multiply(y.Multiply(&d.root, &denX), &d.v))
	if t.Multiply(&x, &y).IsNegative() == 1 || y.Equal(new(field.Element)) == 1 {
		return false
	}
	p.setCoordinates(&x, &y)
	return true
}

// Encode writes 32 bytes for each of src, by RFC 9496, section 4.3.2, with Z = 1.
func (Arithmetic) Encode(dst []byte, src []Point) {
	for i := range src {
		var x0, y0, u1, t0, invSqrt, den1, den2, zInv, x, y, s field.Element
		src[i].coordinates(&x0, &y0)
		u1.Subtract(one, u1.Square(&y0))
		t0.Multiply(&x0, &y0)
		inverseRoot(&invSqrt, s.Multiply(&u1, s.Square(&t0)))
		den1.Multiply(&invSqrt, &u1)
		den2.Multiply(&invSqrt, &t0)
		zInv.Multiply(zInv.Multiply(&den1, &den2), &t0)
		rotate := s.Multiply(&t0, &zInv).IsNegative()
		x.Select(x.Multiply(&y0, SqrtM1), &x0, rotate)
		y.Select(y.Multiply(&x0, SqrtM1), &y0, rotate)
		den2.Select(den1.Multiply(&den1, InvSqrtAMinusD), &den2, rotate)
		y.Select(s.Negate(&y), &y, x.Multiply(&x, &zInv).IsNegative())
		s.Absolute(s.Multiply(&den2, s.Subtract(one, &y)))
		copy(dst[32*i:], s.Bytes())
	}
}

// FromUniform derives each of dst from 64 bytes, by RFC 9496, section 4.3.4.
func (Arithmetic) FromUniform(dst []Point, src []byte) {
	produce(dst, func(p *extended, i int) {
		var q extended
		p.elligator(src[64*i:][:32])
		q.elligator(src[64*i+32:][:32])
		p.add(&q)
	})
}

// elligator is the RFC's function MAP.
func (p *extended) elligator(b []byte) {
	var t, r, u, v, s, c, n, w0, w1, w2, w3, minusOne field.Element
	minusOne.Negate(one)
	r.Multiply(r.Square(setBytes(&t, b)), SqrtM1)
	u.Multiply(u.Add(&r, one), OneMinusDSquared)
	v.Multiply(v.Subtract(&minusOne, v.Multiply(&r, D)), c.Add(&r, D))
	_, wasSquare := s.SqrtRatio(&u, &v)
	s.Select(&s, t.Negate(t.Absolute(t.Multiply(&s, &t))), wasSquare)
	c.Select(&minusOne, &r, wasSquare)
	n.Multiply(&c, n.Subtract(&r, one))
	n.Subtract(n.Multiply(&n, DMinusOneSquared), &v)
	w0.Multiply(w0.Add(&s, &s), &v)
	w1.Multiply(&n, SqrtADMinusOne)
	w2.Subtract(one, s.Square(&s))
	w3.Add(one, &s)
	p.x.Multiply(&w0, &w3)
	p.y.Multiply(&w2, &w1)
	p.z.Multiply(&w1, &w3)
	p.t.Multiply(&w0, &w2)
}

// EncodeMul writes to each dst[c] 32 bytes for each k[c]·src[i], in constant time. It leaves the roots as they are.
func (m Arithmetic) EncodeMul(dst, _ [][]byte, k []scalar.Scalar, src []Point) {
	products := make([]Point, len(src))
	for c := range k {
		m.Mul(products, &k[c], src)
		m.Encode(dst[c], products)
	}
}
