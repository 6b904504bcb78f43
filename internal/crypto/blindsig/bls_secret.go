package blindsig

// This file multiplies points of G1 by secret scalars. No branch and no address
// in it depends on a secret. The library's own multiplication, and its field
// addition, subtraction and inversion, do not have that property. Its field
// multiplication, which is used here, has it on amd64 with ADX and on arm64.

import (
	"encoding/binary"
	"math/bits"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// The field's modulus, in words from the lowest.
const (
	p0 = 0xb9feffffffffaaab
	p1 = 0x1eabfffeb153ffff
	p2 = 0x6730d2a0f6b0f624
	p3 = 0x64774b84f38512bf
	p4 = 0x4b1ba7b6434bacd7
	p5 = 0x1a0111ea397fe69a
)

// On G1, λ·(x, y) = (β·x, y). The group's order is λ² + λ + 1, and λ has 128 bits.
const lambdaHigh, lambdaLow = 0xac45a4010001a402, 0x00000000ffffffff

var beta = fp.Element{
	0xcd03c9e48671f071, 0x5dab22461fcda5d2, 0x587042afd3851b95,
	0x8eb60ebe01bacb9e, 0x03f97d6e83d050d2, 0x18f0206554638741,
} // in Montgomery form

const (
	windowBits = 5
	windows    = 128/windowBits + 1
)

// projective is the point (x/z, y/z). The identity is (0, 1, 0).
type projective struct{ x, y, z fp.Element }

// multiples holds a point times 1, 2, and so on.
type multiples [1 << (windowBits - 1)]projective

func (blsCurve) mulSecret(points []bls.G1Affine, k []scalar) {
	products := make([]projective, len(points))
	before := make([]fp.Element, len(points))
	all := fp.One()
	for i := range points {
		products[i] = mulOne(&points[i], &k[i])
		before[i] = all
		if !products[i].z.IsZero() { // Whether a product is the identity is public.
			all.Mul(&all, &products[i].z)
		}
	}
	// A z tells something of its scalar, so invert by Fermat: p − 2 = 4·(p − 3)/4 + 1.
	var inverse fp.Element
	inverse.ExpBySqrtPm3o4(all).Square(&inverse).Square(&inverse).Mul(&inverse, &all)
	for i := len(points) - 1; i >= 0; i-- {
		q := &products[i]
		if q.z.IsZero() {
			points[i].SetInfinity()
			continue
		}
		before[i].Mul(&before[i], &inverse)
		inverse.Mul(&inverse, &q.z)
		points[i].X.Mul(&q.x, &before[i])
		points[i].Y.Mul(&q.y, &before[i])
	}
}

// mulOne computes k·p as low·p + high·(λ·p), which halves the doublings.
func mulOne(p *bls.G1Affine, k *scalar) projective {
	sum := projective{y: fp.One()}
	if p.IsInfinity() {
		return sum
	}
	var table multiples
	table[0] = projective{p.X, p.Y, fp.One()}
	for i := 1; i < len(table); i++ {
		if i%2 == 1 {
			table[i].double(&table[i/2])
		} else {
			table[i].add(&table[i-1], &table[0])
		}
	}
	low, high := split(k)
	lowDigits, highDigits := signedDigits(low), signedDigits(high)
	var term projective
	for i := windows - 1; ; i-- {
		table.lookup(&term, lowDigits[i])
		sum.add(&sum, &term)
		table.lookup(&term, highDigits[i])
		term.x.Mul(&term.x, &beta)
		sum.add(&sum, &term)
		if i == 0 {
			return sum
		}
		for range windowBits {
			sum.double(&sum)
		}
	}
}

// split divides k by λ, a bit at a time. The quotient is at most λ + 1, so it
// fits in 128 bits, as the remainder does.
func split(k *scalar) (remainder, quotient [2]uint64) {
	encoded := encodeScalar(*k)
	// The top 128 bits are below λ, since k has 255 bits.
	r1, r0 := binary.BigEndian.Uint64(encoded[0:]), binary.BigEndian.Uint64(encoded[8:])
	q1, q0 := binary.BigEndian.Uint64(encoded[16:]), binary.BigEndian.Uint64(encoded[24:])
	for range 128 {
		top := r1 >> 63
		r1, r0, q1, q0 = r1<<1|r0>>63, r0<<1|q1>>63, q1<<1|q0>>63, q0<<1
		d0, borrow := bits.Sub64(r0, lambdaLow, 0)
		d1, borrow := bits.Sub64(r1, lambdaHigh, borrow)
		fits := top | (borrow ^ 1)
		r0 ^= -fits & (r0 ^ d0)
		r1 ^= -fits & (r1 ^ d1)
		q0 |= fits
	}
	return [2]uint64{r0, r1}, [2]uint64{q0, q1}
}

// signedDigits writes k in base 32 with digits from −16 to 15, lowest first.
func signedDigits(k [2]uint64) (digits [windows]int64) {
	var carry int64
	for i := range digits {
		d := int64(k[0]&(1<<windowBits-1)) + carry
		k[0], k[1] = k[0]>>windowBits|k[1]<<(64-windowBits), k[1]>>windowBits
		carry = (d + 1<<(windowBits-1)) >> windowBits
		digits[i] = d - carry<<windowBits
	}
	return digits
}

// lookup sets q to digit times the table's point, reading every entry.
func (t *multiples) lookup(q *projective, digit int64) {
	sign := digit >> 63
	size := uint64((digit ^ sign) - sign)
	*q = projective{y: fp.One()}
	for i := range t {
		match := -((size ^ uint64(i+1) - 1) >> 63)
		assign(&q.x, &t[i].x, match)
		assign(&q.y, &t[i].y, match)
		assign(&q.z, &t[i].z, match)
	}
	var negative fp.Element
	sub(&negative, &negative, &q.y)
	assign(&q.y, &negative, uint64(sign))
}

// add is algorithm 7 of Renes, Costello and Batina, "Complete addition formulas
// for prime order elliptic curves". It has no special cases on a curve of odd order.
func (q *projective) add(a, b *projective) {
	var xx, yy, zz, xy, yz, xz, s, t fp.Element
	xx.Mul(&a.x, &b.x)
	yy.Mul(&a.y, &b.y)
	zz.Mul(&a.z, &b.z)
	crossTerms(&xy, &a.x, &a.y, &b.x, &b.y, &xx, &yy)
	crossTerms(&yz, &a.y, &a.z, &b.y, &b.z, &yy, &zz)
	crossTerms(&xz, &a.x, &a.z, &b.x, &b.z, &xx, &zz)
	add(&t, &xx, &xx)
	add(&xx, &xx, &t)
	timesThreeB(&zz)
	timesThreeB(&xz)
	var plus, minus fp.Element
	add(&plus, &yy, &zz)
	sub(&minus, &yy, &zz)
	sub(&q.x, s.Mul(&xy, &minus), t.Mul(&yz, &xz))
	add(&q.y, s.Mul(&plus, &minus), t.Mul(&xx, &xz))
	add(&q.z, s.Mul(&yz, &plus), t.Mul(&xx, &xy))
}

// double is algorithm 9 of the same paper.
func (q *projective) double(a *projective) {
	var yy, zz, xy, yz, eightYY, plus, minus, t fp.Element
	yy.Square(&a.y)
	zz.Square(&a.z)
	xy.Mul(&a.x, &a.y)
	yz.Mul(&a.y, &a.z)
	timesThreeB(&zz)
	add(&eightYY, &yy, &yy)
	add(&eightYY, &eightYY, &eightYY)
	add(&eightYY, &eightYY, &eightYY)
	add(&plus, &yy, &zz)
	add(&t, &zz, &zz)
	add(&t, &t, &zz)
	sub(&minus, &yy, &t)
	q.x.Mul(&minus, &xy)
	add(&q.x, &q.x, &q.x)
	add(&q.y, plus.Mul(&plus, &minus), t.Mul(&zz, &eightYY))
	q.z.Mul(&yz, &eightYY)
}

// crossTerms sets z = a₁b₂ + a₂b₁, given first = a₁b₁ and second = a₂b₂.
func crossTerms(z, a1, a2, b1, b2, first, second *fp.Element) {
	var t fp.Element
	add(z, a1, a2)
	add(&t, b1, b2)
	z.Mul(z, &t)
	sub(z, z, first)
	sub(z, z, second)
}

// timesThreeB multiplies z by 12, three times the curve's constant.
func timesThreeB(z *fp.Element) {
	var t fp.Element
	add(&t, z, z)
	add(z, z, &t)
	add(z, z, z)
	add(z, z, z)
}

// assign sets z = x if mask is all ones, and leaves z if mask is zero.
func assign(z, x *fp.Element, mask uint64) {
	z[0] ^= mask & (z[0] ^ x[0])
	z[1] ^= mask & (z[1] ^ x[1])
	z[2] ^= mask & (z[2] ^ x[2])
	z[3] ^= mask & (z[3] ^ x[3])
	z[4] ^= mask & (z[4] ^ x[4])
	z[5] ^= mask & (z[5] ^ x[5])
}

// add sets z = x + y. The modulus has 381 bits, so the sum does not overflow.
func add(z, x, y *fp.Element) {
	s0, c := bits.Add64(x[0], y[0], 0)
	s1, c := bits.Add64(x[1], y[1], c)
	s2, c := bits.Add64(x[2], y[2], c)
	s3, c := bits.Add64(x[3], y[3], c)
	s4, c := bits.Add64(x[4], y[4], c)
	s5, _ := bits.Add64(x[5], y[5], c)
	d0, b := bits.Sub64(s0, p0, 0)
	d1, b := bits.Sub64(s1, p1, b)
	d2, b := bits.Sub64(s2, p2, b)
	d3, b := bits.Sub64(s3, p3, b)
	d4, b := bits.Sub64(s4, p4, b)
	d5, b := bits.Sub64(s5, p5, b)
	z[0], z[1], z[2] = d0^(-b&(d0^s0)), d1^(-b&(d1^s1)), d2^(-b&(d2^s2))
	z[3], z[4], z[5] = d3^(-b&(d3^s3)), d4^(-b&(d4^s4)), d5^(-b&(d5^s5))
}

// sub sets z = x − y.
func sub(z, x, y *fp.Element) {
	d0, b := bits.Sub64(x[0], y[0], 0)
	d1, b := bits.Sub64(x[1], y[1], b)
	d2, b := bits.Sub64(x[2], y[2], b)
	d3, b := bits.Sub64(x[3], y[3], b)
	d4, b := bits.Sub64(x[4], y[4], b)
	d5, b := bits.Sub64(x[5], y[5], b)
	m0, m1, m2, m3, m4, m5 := -b&p0, -b&p1, -b&p2, -b&p3, -b&p4, -b&p5
	d0, c := bits.Add64(d0, m0, 0)
	d1, c = bits.Add64(d1, m1, c)
	d2, c = bits.Add64(d2, m2, c)
	d3, c = bits.Add64(d3, m3, c)
	d4, c = bits.Add64(d4, m4, c)
	d5, _ = bits.Add64(d5, m5, c)
	z[0], z[1], z[2], z[3], z[4], z[5] = d0, d1, d2, d3, d4, d5
}
