// Package scalar is arithmetic modulo the order of ristretto255.
//
// A value is kept fully reduced and outside Montgomery form, so it can be compared,
// encoded and cut into digits as it stands. Protocols use it as group.Scalar.
package scalar

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"math/bits"
)

// Size is the length of an encoded scalar.
const Size = 32

// The order is ℓ = 2²⁵² + c, and c, of 125 bits, is order0 + order1·2⁶⁴.
const (
	order0 = 0x5812631a5cf5d3ed
	order1 = 0x14def9dea2f79cd6
	order3 = 1 << 60
)

// ErrEncoding reports bytes that are not the canonical encoding of a scalar.
var ErrEncoding = errors.New("not a canonical scalar: want 32 little-endian bytes below the group order")

// Scalar is an integer modulo the group order ℓ. The zero value is 0. Methods
// take constant time, and their receiver may be one of their arguments.
type Scalar struct {
	w [4]uint64 // little-endian, below ℓ
}

// FromUint64 returns v as a scalar.
func FromUint64(v uint64) Scalar { return Scalar{[4]uint64{v}} }

// FromUint128 returns the integer with these two little-endian words as a scalar.
func FromUint128(v [2]uint64) Scalar { return Scalar{[4]uint64{v[0], v[1]}} }

// FromWide returns the little-endian integer b modulo ℓ.
func FromWide(b *[64]byte) Scalar {
	var x [8]uint64
	for i := range x {
		x[i] = binary.LittleEndian.Uint64(b[8*i:])
	}
	return fromWords(&x)
}

// fromWords returns x modulo ℓ, and overwrites x.
func fromWords(x *[8]uint64) Scalar {
	// The top word is folded in first, which leaves x below 2⁴⁴⁹.
	pow448 := [4]uint64{0x79daf520a00acb65, 0xe24babbe38d1d7a9, 0xb399411b7c309a3d, 0xed9ce5a30a2c131} // 2⁴⁴⁸ mod ℓ
	var carry uint64
	x[0], x[1], x[2], x[3], carry = MulAddRow(&pow448, x[7], x[0], x[1], x[2], x[3])
	x[4], carry = bits.Add64(x[4], carry, 0)
	x[5], carry = bits.Add64(x[5], 0, carry)
	x[6], x[7] = bits.Add64(x[6], 0, carry)
	var s Scalar
	s.reduce(x[0], x[1], x[2], x[3], x[4], x[5], x[6], x[7])
	return s
}

// Decode reads a canonical scalar, and returns ErrEncoding for anything else.
func Decode(b []byte) (Scalar, error) {
	if len(b) != Size {
		return Scalar{}, ErrEncoding
	}
	var s Scalar
	for i := range s.w {
		s.w[i] = binary.LittleEndian.Uint64(b[8*i:])
	}
	_, borrow := bits.Sub64(s.w[0], order0, 0)
	_, borrow = bits.Sub64(s.w[1], order1, borrow)
	_, borrow = bits.Sub64(s.w[2], 0, borrow)
	_, borrow = bits.Sub64(s.w[3], order3, borrow)
	if borrow == 0 {
		return Scalar{}, ErrEncoding
	}
	return s, nil
}

// Random returns a uniform scalar from the system's generator.
func Random() Scalar {
	var b [64]byte
	rand.Read(b[:])
	return FromWide(&b)
}

// Bytes returns the canonical encoding of s.
func (s *Scalar) Bytes() []byte {
	var b [Size]byte
	return s.Append(b[:0])
}

// Append appends the canonical encoding of s to b.
func (s *Scalar) Append(b []byte) []byte {
	for _, w := range s.w {
		b = binary.LittleEndian.AppendUint64(b, w)
	}
	return b
}

// Set sets s = x and returns s.
func (s *Scalar) Set(x *Scalar) *Scalar {
	*s = *x
	return s
}

// Equal returns 1 if s and t are equal, and 0 otherwise.
func (s *Scalar) Equal(t *Scalar) int {
	d := (s.w[0] ^ t.w[0]) | (s.w[1] ^ t.w[1]) | (s.w[2] ^ t.w[2]) | (s.w[3] ^ t.w[3])
	return int(1 ^ (d|-d)>>63)
}

// Add sets s = x + y and returns s.
func (s *Scalar) Add(x, y *Scalar) *Scalar {
	w0, c := bits.Add64(x.w[0], y.w[0], 0)
	w1, c := bits.Add64(x.w[1], y.w[1], c)
	w2, c := bits.Add64(x.w[2], y.w[2], c)
	w3, _ := bits.Add64(x.w[3], y.w[3], c)
	s.difference(w0, w1, w2, w3, order0, order1, 0, order3)
	return s
}

// Subtract sets s = x − y and returns s.
func (s *Scalar) Subtract(x, y *Scalar) *Scalar {
	s.difference(x.w[0], x.w[1], x.w[2], x.w[3], y.w[0], y.w[1], y.w[2], y.w[3])
	return s
}

// Negate sets s = −x and returns s.
func (s *Scalar) Negate(x *Scalar) *Scalar { return s.Subtract(&Scalar{}, x) }

// Halve sets s = x/2 and returns s.
func (s *Scalar) Halve(x *Scalar) *Scalar {
	odd := -(x.w[0] & 1)
	w0, c := bits.Add64(x.w[0], odd&order0, 0)
	w1, c := bits.Add64(x.w[1], odd&order1, c)
	w2, c := bits.Add64(x.w[2], 0, c)
	w3, _ := bits.Add64(x.w[3], odd&order3, c)
	s.w = [4]uint64{w0>>1 | w1<<63, w1>>1 | w2<<63, w2>>1 | w3<<63, w3 >> 1}
	return s
}

// Multiply sets s = x·y and returns s.
func (s *Scalar) Multiply(x, y *Scalar) *Scalar { return s.MultiplyAdd(x, y, &Scalar{}) }

// MultiplyAdd sets s = x·y + z and returns s.
func (s *Scalar) MultiplyAdd(x, y, z *Scalar) *Scalar {
	w0, w1, w2, w3, w4 := MulAddRow(&x.w, y.w[0], z.w[0], z.w[1], z.w[2], z.w[3])
	w1, w2, w3, w4, w5 := MulAddRow(&x.w, y.w[1], w1, w2, w3, w4)
	w2, w3, w4, w5, w6 := MulAddRow(&x.w, y.w[2], w2, w3, w4, w5)
	w3, w4, w5, w6, w7 := MulAddRow(&x.w, y.w[3], w3, w4, w5, w6)
	s.reduce(w0, w1, w2, w3, w4, w5, w6, w7)
	return s
}

// Invert sets s = 1/x, or 0 if x is 0, and returns s.
func (s *Scalar) Invert(x *Scalar) *Scalar {
	exponent := [4]uint64{order0 - 2, order1, 0, order3}
	r := *x
	for i := 251; i >= 0; i-- {
		r.Multiply(&r, &r)
		if exponent[i/64]>>(i%64)&1 == 1 {
			r.Multiply(&r, x)
		}
	}
	return s.Set(&r)
}

// difference sets s = x − y mod ℓ, given that −ℓ ≤ x − y < ℓ.
func (s *Scalar) difference(x0, x1, x2, x3, y0, y1, y2, y3 uint64) {
	x0, b := bits.Sub64(x0, y0, 0)
	x1, b = bits.Sub64(x1, y1, b)
	x2, b = bits.Sub64(x2, y2, b)
	x3, b = bits.Sub64(x3, y3, b)
	y0, y1, y3 = -b&order0, -b&order1, -b&order3
	x0, c := bits.Add64(x0, y0, 0)
	x1, c = bits.Add64(x1, y1, c)
	x2, c = bits.Add64(x2, 0, c)
	x3, _ = bits.Add64(x3, y3, c)
	s.w[0], s.w[1], s.w[2], s.w[3] = x0, x1, x2, x3
}

// reduce sets s = x mod ℓ for x below 2⁵⁰⁶, using 2²⁵² ≡ −c twice.
func (s *Scalar) reduce(x0, x1, x2, x3, x4, x5, x6, x7 uint64) {
	const low = order3 - 1
	// x = x' + 2²⁵²·h with h < 2²⁵⁴, so x ≡ x' − y with y = h·c < 2³⁷⁹.
	h := [4]uint64{x3>>60 | x4<<4, x4>>60 | x5<<4, x5>>60 | x6<<4, x6>>60 | x7<<4}
	y0, y1, y2, y3, y4 := MulAddRow(&h, order0, 0, 0, 0, 0)
	y1, y2, y3, y4, y5 := MulAddRow(&h, order1, y1, y2, y3, y4)

	// y = y' + 2²⁵²·g with g < 2¹²⁷, so x ≡ x' − y' + z with z = g·c < 2²⁵².
	g0, g1 := y3>>60|y4<<4, y4>>60|y5<<4
	z1, z0 := bits.Mul64(g0, order0)
	z3, z2 := bits.Mul64(g1, order1)
	a2, a1 := bits.Mul64(g0, order1)
	b2, b1 := bits.Mul64(g1, order0)
	a1, c := bits.Add64(a1, b1, 0)
	a2, _ = bits.Add64(a2, b2, c) // the cross terms sum to less than 2¹²⁷
	z1, c = bits.Add64(z1, a1, 0)
	z2, c = bits.Add64(z2, a2, c)
	z3, _ = bits.Add64(z3, 0, c)

	s.difference(x0, x1, x2, x3&low, y0, y1, y2, y3&low)
	s.Add(s, &Scalar{[4]uint64{z0, z1, z2, z3}})
}

// MulAddRow returns the five words of x·y + z.
func MulAddRow(x *[4]uint64, y, z0, z1, z2, z3 uint64) (w0, w1, w2, w3, w4 uint64) {
	h0, l0 := bits.Mul64(x[0], y)
	h1, l1 := bits.Mul64(x[1], y)
	h2, l2 := bits.Mul64(x[2], y)
	h3, l3 := bits.Mul64(x[3], y)
	l1, c := bits.Add64(l1, h0, 0)
	l2, c = bits.Add64(l2, h1, c)
	l3, c = bits.Add64(l3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	w0, c = bits.Add64(l0, z0, 0)
	w1, c = bits.Add64(l1, z1, c)
	w2, c = bits.Add64(l2, z2, c)
	w3, c = bits.Add64(l3, z3, c)
	w4, _ = bits.Add64(h3, 0, c)
	return w0, w1, w2, w3, w4
}
