package g1

import (
	"math/big"
	"math/bits"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// maxLanes is the most field elements in a vector.
const maxLanes = 8

// vector is a pointer to V, which holds some field elements, one in each lane.
// No method branches on, or indexes by, an element. Operands may be the receiver.
type vector[V any] interface {
	*V
	lanes() int
	// load and store convert up to lanes() elements.
	load(x []fp.Element)
	store(x []fp.Element)
	add(x, y *V)
	sub(x, y *V)
	mul(x, y *V)
	// assign copies those lanes of x whose bits are set.
	assign(x *V, lanes uint8)
}

// point is (x/z, y/z) in each lane. The identity is (0, 1, 0).
type point[V any] struct{ x, y, z V }

// calculator works on one vector of points at a time. It holds every temporary,
// since a generic function would put its own on the heap at each call. The
// numbers in comments bound the size of a value, in multiples of p, for vectors
// that reduce only products. A coordinate is below 4 and a product below 2.
type calculator[V any, F vector[V]] struct {
	zero, one, beta V

	table     [1 << (windowBits - 1)]point[V] // a point times 1, 2, and so on
	sum, term point[V]

	xx, yy, zz, xy, yz, xz, plus, minus, s, t V
}

func newCalculator[V any, F vector[V]]() *calculator[V, F] {
	c := new(calculator[V, F])
	F(&c.one).load(slices.Repeat([]fp.Element{fp.One()}, c.lanes()))
	F(&c.beta).load(slices.Repeat([]fp.Element{beta}, c.lanes()))
	return c
}

func (c *calculator[V, F]) lanes() int { return F(&c.one).lanes() }

// load sets the table's first entry, and returns it.
func (c *calculator[V, F]) load(points []bls.G1Affine) *point[V] {
	coordinates := make([]fp.Element, 3*len(points))
	x, y, z := coordinates[:len(points)], coordinates[len(points):2*len(points)], coordinates[2*len(points):]
	for i, p := range points {
		if y[i] = fp.One(); !p.IsInfinity() {
			x[i], y[i], z[i] = p.X, p.Y, fp.One()
		}
	}
	p := &c.table[0]
	F(&p.x).load(x)
	F(&p.y).load(y)
	F(&p.z).load(z)
	return p
}

func (c *calculator[V, F]) storeSum(x, y, z []fp.Element) {
	F(&c.sum.x).store(x)
	F(&c.sum.y).store(y)
	F(&c.sum.z).store(z)
}

// rootExponent is (p − 3)/4, in big-endian bytes.
var rootExponent = new(big.Int).Rsh(fp.Modulus(), 2).Bytes()

func (c *calculator[V, F]) power(x []fp.Element) {
	powers := &c.table // x¹ to x¹⁵, in the x coordinates
	F(&powers[1].x).load(x)
	for i := 2; i < 16; i++ {
		F(&powers[i].x).mul(&powers[i-1].x, &powers[1].x)
	}
	c.t = c.one
	for _, b := range rootExponent {
		for _, digit := range [2]byte{b >> 4, b & 15} {
			for range 4 {
				F(&c.t).mul(&c.t, &c.t)
			}
			if digit != 0 {
				F(&c.t).mul(&c.t, &powers[digit].x)
			}
		}
	}
	F(&c.t).store(x)
}

// mul sets the sum to k·p, as low·p + high·(λ·p), which halves the doublings.
func (c *calculator[V, F]) mul(points []bls.G1Affine, k [][32]byte) {
	p := c.load(points)
	for i := 1; i < len(c.table); i++ {
		if i%2 == 1 {
			c.double(&c.table[i], &c.table[i/2])
		} else {
			c.add(&c.table[i], &c.table[i-1], p)
		}
	}
	var low, high [maxLanes][windows]int64
	for lane := range k {
		remainder, quotient := split(&k[lane])
		low[lane], high[lane] = signedDigits(remainder), signedDigits(quotient)
	}
	c.sum = point[V]{y: c.one}
	for i := windows - 1; ; i-- {
		c.lookup(low[:len(k)], i)
		c.add(&c.sum, &c.sum, &c.term)
		c.lookup(high[:len(k)], i)
		F(&c.term.x).mul(&c.term.x, &c.beta)
		c.add(&c.sum, &c.sum, &c.term)
		if i == 0 {
			return
		}
		for range windowBits {
			c.double(&c.sum, &c.sum)
		}
	}
}

// lookup sets the term to the table's point times each lane's digit at place.
// It reads every entry.
func (c *calculator[V, F]) lookup(digits [][windows]int64, place int) {
	c.term.x, c.term.y, c.term.z = c.zero, c.one, c.zero
	var negative uint8
	var sizes [maxLanes]uint64
	for lane := range digits {
		sign := digits[lane][place] >> 63
		sizes[lane] = uint64((digits[lane][place] ^ sign) - sign)
		negative |= uint8(sign&1) << lane
	}
	for i := range c.table {
		var match uint8
		for lane := range digits {
			match |= uint8(((sizes[lane]^uint64(i+1))-1)>>63) << lane
		}
		F(&c.term.x).assign(&c.table[i].x, match)
		F(&c.term.y).assign(&c.table[i].y, match)
		F(&c.term.z).assign(&c.table[i].z, match)
	}
	F(&c.t).sub(&c.zero, &c.term.y)
	F(&c.term.y).assign(&c.t, negative)
}

// seed is the size of the curve's parameter u, which is negative.
const seed = 0xd201000000010000

// timesSeed multiplies the sum by seed.
func (c *calculator[V, F]) timesSeed() {
	c.term = c.sum
	for i := bits.Len64(seed) - 2; i >= 0; i-- {
		if c.double(&c.sum, &c.sum); uint64(seed)>>i&1 == 1 {
			c.add(&c.sum, &c.sum, &c.term)
		}
	}
}

// clearCofactor sets the sum to (1 − u)·p, as RFC 9380 does.
func (c *calculator[V, F]) clearCofactor(points []bls.G1Affine) {
	p := c.load(points)
	c.sum = *p
	c.timesSeed()
	c.add(&c.sum, &c.sum, p)
}

// membership sets the sum to u²·(β·x, y) + (x, y), which is the identity exactly
// for the points of G1. It is the library's test.
func (c *calculator[V, F]) membership(points []bls.G1Affine) {
	p := c.load(points)
	c.sum = *p
	F(&c.sum.x).mul(&p.x, &c.beta)
	c.timesSeed()
	c.timesSeed()
	c.add(&c.sum, &c.sum, p)
}

// add is algorithm 7 of Renes, Costello and Batina, "Complete addition formulas
// for prime order elliptic curves". It has no special cases on a curve of odd order.
func (c *calculator[V, F]) add(q, a, b *point[V]) {
	F(&c.xx).mul(&a.x, &b.x)
	F(&c.yy).mul(&a.y, &b.y)
	F(&c.zz).mul(&a.z, &b.z)
	c.crossTerms(&c.xy, &a.x, &a.y, &b.x, &b.y, &c.xx, &c.yy) // 6
	c.crossTerms(&c.yz, &a.y, &a.z, &b.y, &b.z, &c.yy, &c.zz) // 6
	c.crossTerms(&c.xz, &a.x, &a.z, &b.x, &b.z, &c.xx, &c.zz)
	c.triple(&c.xx, &c.xx)        // 6
	c.timesThreeB(&c.zz)          // 24
	c.timesThreeB(&c.xz)          // 72
	F(&c.plus).add(&c.yy, &c.zz)  // 26
	F(&c.minus).sub(&c.yy, &c.zz) // 26
	c.products(&c.xy, &c.minus, &c.yz, &c.xz)
	F(&q.x).sub(&c.s, &c.t)
	c.products(&c.plus, &c.minus, &c.xx, &c.xz) // 676 is the largest product of bounds
	F(&q.y).add(&c.s, &c.t)
	c.products(&c.yz, &c.plus, &c.xx, &c.xy)
	F(&q.z).add(&c.s, &c.t)
}

// double is algorithm 9 of the same paper.
func (c *calculator[V, F]) double(q, a *point[V]) {
	F(&c.yy).mul(&a.y, &a.y)
	F(&c.zz).mul(&a.z, &a.z)
	F(&c.xy).mul(&a.x, &a.y)
	F(&c.yz).mul(&a.y, &a.z)
	c.timesThreeB(&c.zz)         // 24
	F(&c.plus).add(&c.yy, &c.zz) // 26
	c.triple(&c.minus, &c.zz)
	F(&c.minus).sub(&c.yy, &c.minus) // 74
	for range 3 {
		F(&c.yy).add(&c.yy, &c.yy) // 16
	}
	F(&q.x).mul(&c.minus, &c.xy)
	F(&q.x).add(&q.x, &q.x)
	c.products(&c.plus, &c.minus, &c.zz, &c.yy) // 1924 is the largest product of bounds
	F(&q.y).add(&c.s, &c.t)
	F(&q.z).mul(&c.yz, &c.yy)
}

// products sets s = a·b and t = x·y.
func (c *calculator[V, F]) products(a, b, x, y *V) {
	F(&c.s).mul(a, b)
	F(&c.t).mul(x, y)
}

// crossTerms sets z = a₁b₂ + a₂b₁, given first = a₁b₁ and second = a₂b₂.
func (c *calculator[V, F]) crossTerms(z, a1, a2, b1, b2, first, second *V) {
	F(z).add(a1, a2)
	F(&c.t).add(b1, b2)
	F(z).mul(z, &c.t)
	F(z).sub(z, first)
	F(z).sub(z, second)
}

func (c *calculator[V, F]) triple(z, x *V) {
	F(&c.t).add(x, x)
	F(z).add(x, &c.t)
}

// timesThreeB multiplies z by 12, three times the curve's constant.
func (c *calculator[V, F]) timesThreeB(z *V) {
	c.triple(z, z)
	F(z).add(z, z)
	F(z).add(z, z)
}
