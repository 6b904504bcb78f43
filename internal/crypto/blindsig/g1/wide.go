//go:build go1.27 && goexperiment.simd && amd64

package g1

import (
	"math/big"
	"simd/archsimd"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// The SIMD fields share one design, and generate_test.go writes its code for each
// width of vector. This file holds its constants and conversions.
//
// An element is the signed number Σ limb[k]·B^k, for B = 2⁴⁸ and eight whole
// floating-point limbs. Every operation ends by carrying, which leaves the lower
// seven limbs within B/2 + 2⁶ of zero. The size of the element then bounds the top limb.
// No value is subnormal, the one case in which these instructions vary in time.
//
// A column, which is a sum of products of limbs, is summed exactly as in package
// group/avx2: a running sum is rounded to a multiple of B, and each rounding error is
// recovered by a second fused multiply-add. That is exact while the column stays below 2⁹⁹,
// and the errors' sum below 2⁵³. A multiplication has three steps:
//
//  1. It sums the 15 columns of the product into limbs t₀ to t₁₅, and carries t₈ to t₁₅.
//  2. Replacing each B^j, for j ≥ 8, by its residue rⱼ nearest to zero gives a number n
//     congruent to the product. It estimates q = n/p in floating point, and rounds that.
//  3. It sums the eight columns of n − q·p. The rounding moved q by at most 1/2, and
//     the estimate was off by less than 1/2, so the result has size 1.
//
// TestProductsAreExactInTheWorstCase computes each of these bounds for the largest factors.

const (
	limbs    = 8
	limbBits = 48
	radix    = 1 << limbBits

	// Adding and then subtracting these rounds to a whole number, and to a multiple of the radix.
	toWhole = 0x1.8p52
	toRadix = toWhole * radix
)

func tunedPools() (supported []*workerPool) {
	if archsimd.X86.AVX512() {
		supported = append(supported, newWorkerPool(newAVX512Field))
	}
	if archsimd.X86.AVX2() && archsimd.X86.FMA() {
		supported = append(supported, newWorkerPool(newAVX2Field))
	}
	return supported
}

// limbTable holds limb k of each lane at index k.
type limbTable [limbs][maxLanes]float64

// constants holds a field's constants, each as a number or as a vector of copies of it.
type constants[T any] struct {
	// residues holds the limbs of r₈ to r₁₅, and then those of −p.
	residues [limbs + 1][limbs]T
	// ratios holds B⁷/p, and then r₈/p to r₁₅/p.
	ratios [limbs + 1]T
	// The library keeps an element times 2³⁸⁴. These are 2⁻³⁸⁴ and 2³⁸⁴.
	fromLibrary, toLibrary [limbs]T

	toWhole, toRadix, inverseRadix T
}

// newConstants returns the constants, each as splat converts it.
func newConstants[T any](splat func(float64) T) *constants[T] {
	p, c := fp.Modulus(), &constants[T]{toWhole: splat(toWhole), toRadix: splat(toRadix), inverseRadix: splat(1.0 / radix)}
	split := func(n *big.Int) (z [limbs]T) {
		for k := range z {
			limb := nearestResidue(n, big.NewInt(radix))
			z[k], n = splat(float64(limb.Int64())), new(big.Int).Rsh(new(big.Int).Sub(n, limb), limbBits)
		}
		return z
	}
	power := func(j int) *big.Int {
		return nearestResidue(new(big.Int).Exp(big.NewInt(radix), big.NewInt(int64(j)), p), p)
	}
	for j := range c.ratios {
		ratio, _ := new(big.Rat).SetFrac(power(limbs-1+j), p).Float64()
		c.ratios[j] = splat(ratio)
	}
	for j := range limbs {
		c.residues[j] = split(power(limbs + j))
	}
	c.residues[limbs] = split(new(big.Int).Neg(p))
	c.fromLibrary, c.toLibrary = split(power(-limbs)), split(power(limbs))
	return c
}

// nearestResidue returns the number nearest to zero that is congruent to n modulo m.
func nearestResidue(n, m *big.Int) *big.Int {
	half := new(big.Int).Rsh(m, 1)
	r := new(big.Int).Add(n, half)
	return r.Mod(r, m).Sub(r, half)
}

// set gives each lane the limbs of one of x, as the library keeps it. They are not yet carried.
func (t *limbTable) set(x []fp.Element) {
	for lane := range x {
		for k := 0; k < limbs; k += 4 { // Three words make four limbs.
			w := x[lane][k/4*3:]
			for i, limb := range [4]uint64{w[0], w[0]>>48 | w[1]<<16, w[1]>>32 | w[2]<<32, w[2] >> 16} {
				t[k+i][lane] = float64(int64(limb % radix))
			}
		}
	}
}

// get sets each of x to the least residue of a lane, which has size 1.
func (t *limbTable) get(x []fp.Element) {
	for lane := range x {
		var v single
		var carry int64
		for k := 0; k < limbs; k += 4 {
			var l [4]uint64
			for i := range l {
				carry += int64(t[k+i][lane])
				l[i], carry = uint64(carry)%radix, carry>>limbBits
			}
			w := v[k/4*3:]
			w[0], w[1], w[2] = l[0]|l[1]<<48, l[1]>>16|l[2]<<32, l[2]>>32|l[3]<<16
		}
		// v is now in two's complement. If it is negative, adding p wraps round to
		// the least residue. If not, the addition subtracts p again.
		new(singleField).add((*single)(&x[lane]), &v, &single{p0, p1, p2, p3, p4, p5})
	}
}

// laneBits holds the bit of each lane in a set of lanes.
var laneBits = [maxLanes]uint64{1, 2, 4, 8, 16, 32, 64, 128}
