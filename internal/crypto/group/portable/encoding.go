package portable

import (
	"bytes"

	"filippo.io/edwards25519/field"
)

// Decode reads 32 bytes for each of dst. It returns how many it read before the
// first that is not a canonical encoding.
func (Arithmetic) Decode(dst []Point, src []byte) int {
	for i := range dst {
		if !dst[i].decode(src[32*i:][:32]) {
			return i
		}
	}
	return len(dst)
}

// decode follows RFC 9496, section 4.3.1.
func (p *Point) decode(b []byte) bool {
	var s, u1, u2, u2Squared, v, invSqrt, denX, x, y, t field.Element
	if setBytes(&s, b); !bytes.Equal(s.Bytes(), b) || s.IsNegative() == 1 {
		return false
	}
	t.Square(&s)
	u1.Subtract(one, &t)
	u2.Add(one, &t)
	u2Squared.Square(&u2)
	v.Multiply(v.Square(&u1), D)
	v.Negate(v.Add(&v, &u2Squared))
	wasSquare := inverseRoot(&invSqrt, t.Multiply(&v, &u2Squared))
	denX.Multiply(&invSqrt, &u2)
	x.Absolute(x.Multiply(x.Add(&s, &s), &denX))
	y.Multiply(&u1, y.Multiply(y.Multiply(&invSqrt, &denX), &v))
	if wasSquare == 0 || t.Multiply(&x, &y).IsNegative() == 1 || y.Equal(new(field.Element)) == 1 {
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
