package portable

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519/field"

	"hustings/internal/crypto/group/scalar"
)

// A square root is nearly all of the cost of an encoding, and is mostly squarings.
// They are quicker in four full words than in the library's five limbs. The
// library checks each root, so a fault here cannot make a decoder accept anything.

// words is a little-endian integer below 2²⁵⁶, which stands for its residue
// modulo p = 2²⁵⁵ − 19. Its methods take constant time.
type words [4]uint64

// inverseRoot sets r to SQRT_RATIO_M1(1, v) of RFC 9496, section 4.2, if v is a
// square or 0. It returns 1 if v is a square other than 0, and otherwise 0.
func inverseRoot(r, v *field.Element) (wasSquare int) {
	// With r = v^((p−5)/8), v·r² is a fourth root of unity, or 0.
	var check, t field.Element
	raise(r, v)
	check.Multiply(check.Square(r), v)
	flipped := check.Equal(t.Negate(one))
	r.Absolute(r.Select(t.Multiply(r, SqrtM1), r, flipped))
	return check.Equal(one) | flipped
}

// raise sets r = v^((p−5)/8) = v^(2²⁵² − 3).
func raise(r, v *field.Element) {
	var z, a, b, c words
	encoded := v.Bytes()
	for i := range z {
		z[i] = binary.LittleEndian.Uint64(encoded[8*i:])
	}
	// A comment k says that the exponent is 2ᵏ − 1.
	a.shiftMul(&z, 1, &z)   // 2
	b.shiftMul(&a, 2, &a)   // 4
	b.shiftMul(&b, 1, &z)   // 5
	a.shiftMul(&b, 5, &b)   // 10
	b.shiftMul(&a, 10, &a)  // 20
	b.shiftMul(&b, 20, &b)  // 40
	c.shiftMul(&b, 10, &a)  // 50
	b.shiftMul(&c, 50, &c)  // 100
	b.shiftMul(&b, 100, &b) // 200
	b.shiftMul(&b, 50, &c)  // 250
	b.shiftMul(&b, 2, &z)
	for i := range b {
		binary.LittleEndian.PutUint64(encoded[8*i:], b[i])
	}
	// The library ignores bit 255, which is worth 19.
	var top field.Element
	r.Add(setBytes(r, encoded), top.Mult32(one, 19*uint32(b[3]>>63)))
}

// shiftMul sets v = a^(2ⁿ)·b.
func (v *words) shiftMul(a *words, n int, b *words) {
	x0, x1, x2, x3 := a[0], a[1], a[2], a[3]
	for range n {
		x0, x1, x2, x3 = square(x0, x1, x2, x3)
	}
	t0, t1, t2, t3, t4 := scalar.MulAddRow((*[4]uint64)(b), x0, 0, 0, 0, 0)
	t1, t2, t3, t4, t5 := scalar.MulAddRow((*[4]uint64)(b), x1, t1, t2, t3, t4)
	t2, t3, t4, t5, t6 := scalar.MulAddRow((*[4]uint64)(b), x2, t2, t3, t4, t5)
	t3, t4, t5, t6, t7 := scalar.MulAddRow((*[4]uint64)(b), x3, t3, t4, t5, t6)
	v[0], v[1], v[2], v[3] = fold(t0, t1, t2, t3, t4, t5, t6, t7)
}

func square(x0, x1, x2, x3 uint64) (z0, z1, z2, z3 uint64) {
	// The products of different words, whose sum is below 2⁴⁴⁸.
	t2, t1 := bits.Mul64(x0, x1)
	t3, a := bits.Mul64(x0, x2)
	t4, b := bits.Mul64(x0, x3)
	t5, d := bits.Mul64(x1, x3)
	t6, e := bits.Mul64(x2, x3)
	t2, c := bits.Add64(t2, a, 0)
	t3, c = bits.Add64(t3, b, c)
	t4, c = bits.Add64(t4, d, c)
	t5, c = bits.Add64(t5, e, c)
	t6, _ = bits.Add64(t6, 0, c)
	b, a = bits.Mul64(x1, x2)
	t3, c = bits.Add64(t3, a, 0)
	t4, c = bits.Add64(t4, b, c)
	t5, c = bits.Add64(t5, 0, c)
	t6, _ = bits.Add64(t6, 0, c)

	// Twice that, plus the square of each word.
	t1, c = bits.Add64(t1, t1, 0)
	t2, c = bits.Add64(t2, t2, c)
	t3, c = bits.Add64(t3, t3, c)
	t4, c = bits.Add64(t4, t4, c)
	t5, c = bits.Add64(t5, t5, c)
	t6, c = bits.Add64(t6, t6, c)
	t7, _ := bits.Add64(0, 0, c)
	s1, t0 := bits.Mul64(x0, x0)
	s3, s2 := bits.Mul64(x1, x1)
	s5, s4 := bits.Mul64(x2, x2)
	s7, s6 := bits.Mul64(x3, x3)
	t1, c = bits.Add64(t1, s1, 0)
	t2, c = bits.Add64(t2, s2, c)
	t3, c = bits.Add64(t3, s3, c)
	t4, c = bits.Add64(t4, s4, c)
	t5, c = bits.Add64(t5, s5, c)
	t6, c = bits.Add64(t6, s6, c)
	t7, _ = bits.Add64(t7, s7, c)
	return fold(t0, t1, t2, t3, t4, t5, t6, t7)
}

// fold brings eight words down to four, using 2²⁵⁶ ≡ 38.
func fold(t0, t1, t2, t3, t4, t5, t6, t7 uint64) (z0, z1, z2, z3 uint64) {
	h0, t4 := bits.Mul64(t4, 38)
	h1, t5 := bits.Mul64(t5, 38)
	h2, t6 := bits.Mul64(t6, 38)
	top, t7 := bits.Mul64(t7, 38)
	t0, c := bits.Add64(t0, t4, 0)
	t1, c = bits.Add64(t1, t5, c)
	t2, c = bits.Add64(t2, t6, c)
	t3, c = bits.Add64(t3, t7, c)
	top, _ = bits.Add64(top, 0, c)
	t1, c = bits.Add64(t1, h0, 0)
	t2, c = bits.Add64(t2, h1, c)
	t3, c = bits.Add64(t3, h2, c)
	top, _ = bits.Add64(top, 0, c)
	// top is at most 38. With bit 255 folded too, the last sum cannot carry out.
	top, t3 = 19*(top<<1|t3>>63), t3&^(1<<63)
	t0, c = bits.Add64(t0, top, 0)
	t1, c = bits.Add64(t1, 0, c)
	t2, c = bits.Add64(t2, 0, c)
	t3, _ = bits.Add64(t3, 0, c)
	return t0, t1, t2, t3
}
