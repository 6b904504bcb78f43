package g1

import (
	"math/bits"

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

// single is a vector of one reduced element, for every processor. The library's
// addition and subtraction branch on their operands, so they are replaced. Its
// multiplication does not on amd64 with ADX or on arm64.
type single fp.Element

type singleField struct{}

func (*singleField) lanes() int { return 1 }

func (*singleField) load(z *single, x []fp.Element) { *z = single(x[0]) }

func (*singleField) store(z *single, x []fp.Element) { x[0] = fp.Element(*z) }

func (*singleField) mul(z, x, y *single) { (*fp.Element)(z).Mul((*fp.Element)(x), (*fp.Element)(y)) }

func (f *singleField) square(z, x *single) { f.mul(z, x, x) }

func (*singleField) assign(z, x *single, lanes uint8) {
	mask := -uint64(lanes & 1)
	z[0] ^= mask & (z[0] ^ x[0])
	z[1] ^= mask & (z[1] ^ x[1])
	z[2] ^= mask & (z[2] ^ x[2])
	z[3] ^= mask & (z[3] ^ x[3])
	z[4] ^= mask & (z[4] ^ x[4])
	z[5] ^= mask & (z[5] ^ x[5])
}

// add needs no seventh word: the modulus has 381 bits.
func (*singleField) add(z, x, y *single) {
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

func (*singleField) sub(z, x, y *single) {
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
