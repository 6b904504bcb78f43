//go:build go1.27 && goexperiment.simd && amd64

package g1

import (
	"math/big"
	"simd/archsimd"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	limbs    = 14
	limbBits = 28
	limbMask = 1<<limbBits - 1
	// minusInverse is −1/p modulo 2^limbBits.
	minusInverse = 0xffcfffd
)

// wide is a vector of eight elements in AVX-512 registers. Each is a signed
// number Σ limb[i]·2^(28i), congruent to the element times R = 2^392.
//
// Limbs. Every operation leaves the lower 13 limbs between −4 and 2^28 + 4. The
// top one is below 2^24 in size, since no value reaches 80p. A column of a product
// gathers 28 terms below 2^56.1 and a carry, so it stays below 2^61.
//
// Values. Sums are not reduced. A product of values below αp and βp in size is
// below (1 + αβ/2500)·p, because R > 2500p. The formulas in curve.go keep αβ
// below 2500, so every product is below 2p.
type wide [limbs]archsimd.Int64x8

// Constants, with the same value in every lane. They are set only if the processor has AVX-512.
var wideModulus, fromLibrary, toLibrary wide

func init() {
	if !archsimd.X86.AVX512() {
		return
	}
	set := func(z *wide, n *big.Int) {
		for i := range z {
			limb := new(big.Int).Rsh(n, uint(i*limbBits))
			z[i] = archsimd.BroadcastInt64x8(limb.And(limb, big.NewInt(limbMask)).Int64())
		}
	}
	power := func(e int64) *big.Int { return new(big.Int).Exp(big.NewInt(2), big.NewInt(e), fp.Modulus()) }
	set(&wideModulus, fp.Modulus())
	// The library's form is the element times 2^384.
	set(&fromLibrary, power(2*limbs*limbBits-384))
	set(&toLibrary, power(384))
	archsimd.ClearAVXUpperBits()
	tuned = newEngine[wide]()
}

func (*wide) lanes() int { return maxLanes }

func (z *wide) load(x []fp.Element) {
	for i := range z {
		word, shift := i*limbBits/64, i*limbBits%64
		var limb [maxLanes]int64
		for lane := range x {
			v := x[lane][word] >> shift
			if word+1 < fp.Limbs {
				v |= x[lane][word+1] << (64 - shift)
			}
			limb[lane] = int64(v & limbMask)
		}
		z[i] = archsimd.LoadInt64x8Array(&limb)
	}
	z.mul(z, &fromLibrary)
	archsimd.ClearAVXUpperBits()
}

func (z *wide) store(x []fp.Element) {
	// The product lies above −p/2 and below 3p/2, so adding p makes it positive.
	var t wide
	t.mul(z, &toLibrary)
	var plain [limbs][maxLanes]int64
	for i := range t {
		t[i].Add(wideModulus[i]).StoreArray(&plain[i])
	}
	archsimd.ClearAVXUpperBits()
	for lane := range x {
		var v single
		var carry int64
		for i := range plain {
			carry += plain[i][lane]
			limb, word, shift := uint64(carry&limbMask), i*limbBits/64, i*limbBits%64
			carry >>= limbBits
			v[word] |= limb << shift
			if word+1 < fp.Limbs {
				v[word+1] |= limb >> (64 - shift)
			}
		}
		// Each addition subtracts p if it can.
		v.add(&v, &single{})
		v.add(&v, &single{})
		x[lane] = fp.Element(v)
	}
}

// mul is Montgomery's multiplication, one limb of x at a time.
func (z *wide) mul(x, y *wide) {
	mask, inverse := archsimd.BroadcastInt64x8(limbMask), archsimd.BroadcastInt64x8(minusInverse)
	p := &wideModulus
	var t0, t1, t2, t3, t4, t5, t6, t7, t8, t9, t10, t11, t12 archsimd.Int64x8
	for i := range x {
		a := x[i]
		low := t0.Add(a.Mul(y[0]))
		m := low.Mul(inverse).And(mask)
		t0 = t1.Add(a.Mul(y[1])).Add(m.Mul(p[1])).Add(low.Add(m.Mul(p[0])).ShiftAllRight(limbBits))
		t1 = t2.Add(a.Mul(y[2])).Add(m.Mul(p[2]))
		t2 = t3.Add(a.Mul(y[3])).Add(m.Mul(p[3]))
		t3 = t4.Add(a.Mul(y[4])).Add(m.Mul(p[4]))
		t4 = t5.Add(a.Mul(y[5])).Add(m.Mul(p[5]))
		t5 = t6.Add(a.Mul(y[6])).Add(m.Mul(p[6]))
		t6 = t7.Add(a.Mul(y[7])).Add(m.Mul(p[7]))
		t7 = t8.Add(a.Mul(y[8])).Add(m.Mul(p[8]))
		t8 = t9.Add(a.Mul(y[9])).Add(m.Mul(p[9]))
		t9 = t10.Add(a.Mul(y[10])).Add(m.Mul(p[10]))
		t10 = t11.Add(a.Mul(y[11])).Add(m.Mul(p[11]))
		t11 = t12.Add(a.Mul(y[12])).Add(m.Mul(p[12]))
		t12 = a.Mul(y[13]).Add(m.Mul(p[13]))
	}
	carry := func(t, below archsimd.Int64x8) archsimd.Int64x8 { return t.Add(below.ShiftAllRight(limbBits)) }
	z[0], t1 = t0.And(mask), carry(t1, t0)
	z[1], t2 = t1.And(mask), carry(t2, t1)
	z[2], t3 = t2.And(mask), carry(t3, t2)
	z[3], t4 = t3.And(mask), carry(t4, t3)
	z[4], t5 = t4.And(mask), carry(t5, t4)
	z[5], t6 = t5.And(mask), carry(t6, t5)
	z[6], t7 = t6.And(mask), carry(t7, t6)
	z[7], t8 = t7.And(mask), carry(t8, t7)
	z[8], t9 = t8.And(mask), carry(t9, t8)
	z[9], t10 = t9.And(mask), carry(t10, t9)
	z[10], t11 = t10.And(mask), carry(t11, t10)
	z[11], t12 = t11.And(mask), carry(t12, t11)
	z[12], z[13] = t12.And(mask), t12.ShiftAllRight(limbBits)
}

func (z *wide) add(x, y *wide) {
	mask := archsimd.BroadcastInt64x8(limbMask)
	var carry archsimd.Int64x8
	for i := range limbs - 1 {
		sum := x[i].Add(y[i])
		z[i], carry = sum.And(mask).Add(carry), sum.ShiftAllRight(limbBits)
	}
	z[limbs-1] = x[limbs-1].Add(y[limbs-1]).Add(carry)
}

func (z *wide) sub(x, y *wide) {
	mask := archsimd.BroadcastInt64x8(limbMask)
	var carry archsimd.Int64x8
	for i := range limbs - 1 {
		difference := x[i].Sub(y[i])
		z[i], carry = difference.And(mask).Add(carry), difference.ShiftAllRight(limbBits)
	}
	z[limbs-1] = x[limbs-1].Sub(y[limbs-1]).Add(carry)
}

func (z *wide) assign(x *wide, lanes uint8) {
	mask := archsimd.Mask64x8FromBits(lanes).ToInt64x8()
	for i := range z {
		z[i] = z[i].Xor(z[i].Xor(x[i]).And(mask))
	}
}
