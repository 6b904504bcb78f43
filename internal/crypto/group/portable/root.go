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

// shiftMul sets v = a^(2ⁿ)·b. It is one loop, as calls would add a sixth to its time.
func (v *words) shiftMul(a *words, n int, b *words) {
	x0, x1, x2, x3 := a[0], a[1], a[2], a[3]
	for ; n >= 0; n-- {
		var t0, t1, t2, t3, t4, t5, t6, t7, c uint64
		if n == 0 {
			t0, t1, t2, t3, t4 = scalar.MulAddRow((*[4]uint64)(b), x0, 0, 0, 0, 0)
			t1, t2, t3, t4, t5 = scalar.MulAddRow((*[4]uint64)(b), x1, t1, t2, t3, t4)
			t2, t3, t4, t5, t6 = scalar.MulAddRow((*[4]uint64)(b), x2, t2, t3, t4, t5)
			t3, t4, t5, t6, t7 = scalar.MulAddRow((*[4]uint64)(b), x3, t3, t4, t5, t6)
		} else {
			// The products of different words, whose sum is below 2⁴⁴⁸.
			h01, l01 := bits.Mul64(x0, x1)
			h02, l02 := bits.Mul64(x0, x2)
			h03, l03 := bits.Mul64(x0, x3)
			h13, l13 := bits.Mul64(x1, x3)
			h23, l23 := bits.Mul64(x2, x3)
			t2, c = bits.Add64(h01, l02, 0)
			t3, c = bits.Add64(h02, l03, c)
			t4, c = bits.Add64(h03, l13, c)
			t5, c = bits.Add64(h13, l23, c)
			t6, _ = bits.Add64(h23, 0, c)
			h12, l12 := bits.Mul64(x1, x2)
			t3, c = bits.Add64(t3, l12, 0)
			t4, c = bits.Add64(t4, h12, c)
			t5, c = bits.Add64(t5, 0, c)
			t6, _ = bits.Add64(t6, 0, c)

			// Twice that, plus the square of each word.
			t1, c = bits.Add64(l01, l01, 0)
			t2, c = bits.Add64(t2, t2, c)
			t3, c = bits.Add64(t3, t3, c)
			t4, c = bits.Add64(t4, t4, c)
			t5, c = bits.Add64(t5, t5, c)
			t6, c = bits.Add64(t6, t6, c)
			t7, _ = bits.Add64(0, 0, c)
			s1, s0 := bits.Mul64(x0, x0)
			s3, s2 := bits.Mul64(x1, x1)
			s5, s4 := bits.Mul64(x2, x2)
			s7, s6 := bits.Mul64(x3, x3)
			t0 = s0
			t1, c = bits.Add64(t1, s1, 0)
			t2, c = bits.Add64(t2, s2, c)
			t3, c = bits.Add64(t3, s3, c)
			t4, c = bits.Add64(t4, s4, c)
			t5, c = bits.Add64(t5, s5, c)
			t6, c = bits.Add64(t6, s6, c)
			t7, _ = bits.Add64(t7, s7, c)
		}

		// Eight words come down to four, as 2²⁵⁶ ≡ 38.
		h0, t4 := bits.Mul64(t4, 38)
		h1, t5 := bits.Mul64(t5, 38)
		h2, t6 := bits.Mul64(t6, 38)
		top, t7 := bits.Mul64(t7, 38)
		t0, c = bits.Add64(t0, t4, 0)
		t1, c = bits.Add64(t1, t5, c)
		t2, c = bits.Add64(t2, t6, c)
		t3, c = bits.Add64(t3, t7, c)
		top, _ = bits.Add64(top, 0, c)
		// top is at most 38. With bit 255 folded in too, and h2 below 38, the last sum cannot carry out.
		top, t3 = 19*(top<<1|t3>>63), t3&^(1<<63)
		x0, c = bits.Add64(t0, top, 0)
		x1, c = bits.Add64(t1, h0, c)
		x2, c = bits.Add64(t2, h1, c)
		x3, _ = bits.Add64(t3, h2, c)
	}
	*v = words{x0, x1, x2, x3}
}
