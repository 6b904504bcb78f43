//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"simd/archsimd"

	"hustings/internal/crypto/group/lanes"
)

// Supported reports whether this processor can run the arithmetic.
func Supported() bool { return archsimd.X86.AVX512() }

// New returns ristretto255 on this package's field.
func New() *lanes.Arithmetic[element] { return lanes.New(newField, 1) }

// field is a lanes.Field, whose comments say what each method does.
type field struct{}

func newField() lanes.Field[element] { return new(field) }

func (*field) Finish() { archsimd.ClearAVXUpperBits() }

const (
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

type vec = archsimd.Int64x8

// element is eight independent integers modulo p = 2²⁵⁵ − 19. Vector i holds
// limb i of each.
type element [5]vec

func splat(x int64) vec { return archsimd.BroadcastInt64x8(x) }

// The compiler keeps to source order, except that it moves inlined calls last,
// which makes it spill registers. So Mul and Square call intrinsics only: they
// repeat their last lines, and load their constants instead of broadcasting them.
var (
	nineteens       = repeat[int64](19)
	limbMasks       = repeat[int64](limbMask)
	scales          = repeat(0x1p-51)
	floatNineteens  = repeat(19.0)
	scaledNineteens = repeat(19 * 0x1p-51)
)

func repeat[T any](x T) [lanes.Count]T { return [lanes.Count]T{x, x, x, x, x, x, x, x} }

// Mul sets v = a·b. The sizes of a and b must multiply to at most 16.
//
// The intrinsics have no high half of a 64-bit product. So each column S, a sum
// of five products, is computed twice: exactly modulo 2⁶⁴ in integers, and
// roughly in floating point, which gives an estimate q of S/2⁵¹. The remainder
// r = S − 2⁵¹·q is small, so its value modulo 2⁶⁴ is its true value.
//
// Proof that nothing overflows. A product of two limbs is at most M = 16.01·2¹⁰².
// With the factor 19 for wrapping, |Sₖ| ≤ wₖ·M for w = 77, 59, 41, 23, 5. A term
// meets at most 8 roundings (two conversions, the factor 19, five in its sum)
// of relative size 2⁻⁵³, and q is then truncated, so
//
//	|rₖ| ≤ 8.01·wₖ·M/2⁵³ + 2⁵¹  and  |qₖ| ≤ 1.01·wₖ·M/2⁵¹ < 2⁶².
//
// Limb k is tₖ = rₖ + qₖ₋₁, and t₀ = r₀ + 19·q₄ has the largest bound:
// (8.01·77 + 4.04·95)·16.01·2⁴⁹ + 2⁵¹ < 16,030·2⁴⁹ < 2⁶³. Carrying each tₖ once
// moves at most 2¹², or 19·2¹² < 2¹⁷ into limb 0, so the result has size 1.
func (*field) Mul(v, a, b *element) {
	i19 := archsimd.LoadInt64x8Array(&nineteens)
	a0, a1, a2, a3, a4 := a[0], a[1], a[2], a[3], a[4]
	b0, b1, b2, b3, b4 := b[0], b[1], b[2], b[3], b[4]
	scale, f19 := archsimd.LoadFloat64x8Array(&scales), archsimd.LoadFloat64x8Array(&floatNineteens)
	x0, x1, x2 := a0.ConvertToFloat64().Mul(scale), a1.ConvertToFloat64().Mul(scale), a2.ConvertToFloat64().Mul(scale)
	x3, x4 := a3.ConvertToFloat64().Mul(scale), a4.ConvertToFloat64().Mul(scale)
	y0, y1, y2, y3, y4 := b0.ConvertToFloat64(), b1.ConvertToFloat64(), b2.ConvertToFloat64(), b3.ConvertToFloat64(), b4.ConvertToFloat64()
	z1, z2, z3, z4 := y1.Mul(f19), y2.Mul(f19), y3.Mul(f19), y4.Mul(f19)
	// An FMA overwrites its first factor, so each is that factor's last use.
	s4, s3 := x1.Mul(y3).Add(x2.Mul(y2)).Add(x3.Mul(y1)), x1.Mul(y2).Add(x2.Mul(y1))
	s2, s1 := x1.Mul(y1).Add(x3.Mul(z4)), x2.Mul(z4).Add(x3.Mul(z3))
	s0 := x1.Mul(z4).Add(x2.Mul(z3)).Add(x3.Mul(z2))
	q3 := z4.MulAdd(x4, y3.MulAdd(x0, x3.MulAdd(y0, s3))).ConvertToInt64()
	q2 := z3.MulAdd(x4, y2.MulAdd(x0, x2.MulAdd(y0, s2))).ConvertToInt64()
	q1 := z2.MulAdd(x4, y1.MulAdd(x0, x1.MulAdd(y0, s1))).ConvertToInt64()
	s4, s0 = y4.MulAdd(x0, s4), z1.MulAdd(x4, s0)
	q4, q0 := x4.MulAdd(y0, s4).ConvertToInt64(), x0.MulAdd(y0, s0).ConvertToInt64()

	c1, c2, c3, c4 := b1.Mul(i19), b2.Mul(i19), b3.Mul(i19), b4.Mul(i19)
	t4 := a0.Mul(b4).Add(a1.Mul(b3)).Add(a2.Mul(b2)).Add(a3.Mul(b1)).Add(a4.Mul(b0))
	t3 := a0.Mul(b3).Add(a1.Mul(b2)).Add(a2.Mul(b1)).Add(a3.Mul(b0)).Add(a4.Mul(c4))
	t2 := a0.Mul(b2).Add(a1.Mul(b1)).Add(a2.Mul(b0)).Add(a3.Mul(c4)).Add(a4.Mul(c3))
	t1 := a0.Mul(b1).Add(a1.Mul(b0)).Add(a2.Mul(c4)).Add(a3.Mul(c3)).Add(a4.Mul(c2))
	t0 := a0.Mul(b0).Add(a1.Mul(c4)).Add(a2.Mul(c3)).Add(a3.Mul(c2)).Add(a4.Mul(c1))

	t4, t3 = t4.Add(q3).Sub(q4.ShiftAllLeft(limbBits)), t3.Add(q2).Sub(q3.ShiftAllLeft(limbBits))
	t2, t1 = t2.Add(q1).Sub(q2.ShiftAllLeft(limbBits)), t1.Add(q0).Sub(q1.ShiftAllLeft(limbBits))
	t0 = t0.Add(q4.Mul(i19)).Sub(q0.ShiftAllLeft(limbBits))
	mask := archsimd.LoadInt64x8Array(&limbMasks)
	v[0] = t0.And(mask).Add(t4.ShiftAllRight(limbBits).Mul(i19))
	v[1], v[2] = t1.And(mask).Add(t0.ShiftAllRight(limbBits)), t2.And(mask).Add(t1.ShiftAllRight(limbBits))
	v[3], v[4] = t3.And(mask).Add(t2.ShiftAllRight(limbBits)), t4.And(mask).Add(t3.ShiftAllRight(limbBits))
}

// Square sets v = a², for a of size at most 4. It is Mul with equal terms
// merged, so the same proof holds.
func (*field) Square(v, a *element) {
	i19 := archsimd.LoadInt64x8Array(&nineteens)
	a0, a1, a2, a3, a4 := a[0], a[1], a[2], a[3], a[4]
	scale, f19 := archsimd.LoadFloat64x8Array(&scales), archsimd.LoadFloat64x8Array(&scaledNineteens)
	x0, x1, x2, x3, x4 := a0.ConvertToFloat64(), a1.ConvertToFloat64(), a2.ConvertToFloat64(), a3.ConvertToFloat64(), a4.ConvertToFloat64()
	y0, y1, y2, z3, z4 := x0.Mul(scale), x1.Mul(scale), x2.Mul(scale), x3.Mul(f19), x4.Mul(f19)
	w0, w1, w2, w4 := y0.Add(y0), y1.Add(y1), x2.Add(x2), z4.Add(z4)
	q4 := w1.Mul(x3).Add(y2.MulAdd(x2, w0.Mul(x4))).ConvertToInt64()
	q3 := w1.MulAdd(x2, x4.MulAdd(z4, w0.Mul(x3))).ConvertToInt64()
	q2 := x2.MulAdd(w0, y1.MulAdd(x1, w4.Mul(x3))).ConvertToInt64()
	q1 := w0.MulAdd(x1, z4.MulAdd(w2, z3.Mul(x3))).ConvertToInt64()
	q0 := w4.MulAdd(x1, z3.MulAdd(w2, y0.Mul(x0))).ConvertToInt64()

	c3, c4 := a3.Mul(i19), a4.Mul(i19)
	d0, d1, d2, d3 := a0.Add(a0), a1.Add(a1), a2.Add(a2), a3.Add(a3)
	t4 := a2.Mul(a2).Add(d0.Mul(a4)).Add(d1.Mul(a3))
	t3 := d0.Mul(a3).Add(d1.Mul(a2)).Add(a4.Mul(c4))
	t2 := a1.Mul(a1).Add(d0.Mul(a2)).Add(d3.Mul(c4))
	t1 := d0.Mul(a1).Add(d2.Mul(c4)).Add(a3.Mul(c3))
	t0 := a0.Mul(a0).Add(d1.Mul(c4)).Add(d2.Mul(c3))

	t4, t3 = t4.Add(q3).Sub(q4.ShiftAllLeft(limbBits)), t3.Add(q2).Sub(q3.ShiftAllLeft(limbBits))
	t2, t1 = t2.Add(q1).Sub(q2.ShiftAllLeft(limbBits)), t1.Add(q0).Sub(q1.ShiftAllLeft(limbBits))
	t0 = t0.Add(q4.Mul(i19)).Sub(q0.ShiftAllLeft(limbBits))
	mask := archsimd.LoadInt64x8Array(&limbMasks)
	v[0] = t0.And(mask).Add(t4.ShiftAllRight(limbBits).Mul(i19))
	v[1], v[2] = t1.And(mask).Add(t0.ShiftAllRight(limbBits)), t2.And(mask).Add(t1.ShiftAllRight(limbBits))
	v[3], v[4] = t3.And(mask).Add(t2.ShiftAllRight(limbBits)), t4.And(mask).Add(t3.ShiftAllRight(limbBits))
}

func carry(t, below, mask vec) vec { return t.And(mask).Add(below.ShiftAllRight(limbBits)) }

// Set avoids an assignment, which would copy 16 bytes at a time.
func (*field) Set(v, a *element) {
	v[0], v[1], v[2], v[3], v[4] = a[0], a[1], a[2], a[3], a[4]
}

func (*field) Add(v, a, b *element) {
	v[0], v[1], v[2], v[3], v[4] = a[0].Add(b[0]), a[1].Add(b[1]), a[2].Add(b[2]), a[3].Add(b[3]), a[4].Add(b[4])
}

func (*field) Sub(v, a, b *element) {
	v[0], v[1], v[2], v[3], v[4] = a[0].Sub(b[0]), a[1].Sub(b[1]), a[2].Sub(b[2]), a[3].Sub(b[3]), a[4].Sub(b[4])
}

func (*field) AddSub(sum, diff, a, b *element) {
	sum[0], diff[0] = a[0].Add(b[0]), a[0].Sub(b[0])
	sum[1], diff[1] = a[1].Add(b[1]), a[1].Sub(b[1])
	sum[2], diff[2] = a[2].Add(b[2]), a[2].Sub(b[2])
	sum[3], diff[3] = a[3].Add(b[3]), a[3].Sub(b[3])
	sum[4], diff[4] = a[4].Add(b[4]), a[4].Sub(b[4])
}

func (*field) TwiceAddSub(sum, diff, a, b *element) {
	sum[0], diff[0] = a[0].Add(a[0]).Add(b[0]), a[0].Add(a[0]).Sub(b[0])
	sum[1], diff[1] = a[1].Add(a[1]).Add(b[1]), a[1].Add(a[1]).Sub(b[1])
	sum[2], diff[2] = a[2].Add(a[2]).Add(b[2]), a[2].Add(a[2]).Sub(b[2])
	sum[3], diff[3] = a[3].Add(a[3]).Add(b[3]), a[3].Add(a[3]).Sub(b[3])
	sum[4], diff[4] = a[4].Add(a[4]).Add(b[4]), a[4].Add(a[4]).Sub(b[4])
}

func (*field) Choose(v *element, in lanes.Set, a, b *element) {
	m := archsimd.Mask64x8FromBits(in)
	v[0], v[1], v[2] = a[0].IfElse(m, b[0]), a[1].IfElse(m, b[1]), a[2].IfElse(m, b[2])
	v[3], v[4] = a[3].IfElse(m, b[3]), a[4].IfElse(m, b[4])
}

func (*field) Swap(in lanes.Set, a, b *element) {
	m := archsimd.Mask64x8FromBits(in)
	a[0], b[0] = b[0].IfElse(m, a[0]), a[0].IfElse(m, b[0])
	a[1], b[1] = b[1].IfElse(m, a[1]), a[1].IfElse(m, b[1])
	a[2], b[2] = b[2].IfElse(m, a[2]), a[2].IfElse(m, b[2])
	a[3], b[3] = b[3].IfElse(m, a[3]), a[3].IfElse(m, b[3])
	a[4], b[4] = b[4].IfElse(m, a[4]), a[4].IfElse(m, b[4])
}

func (*field) Negate(v *element, in lanes.Set, a *element) {
	m := archsimd.Mask64x8FromBits(in)
	v[0], v[1], v[2] = a[0].Neg().IfElse(m, a[0]), a[1].Neg().IfElse(m, a[1]), a[2].Neg().IfElse(m, a[2])
	v[3], v[4] = a[3].Neg().IfElse(m, a[3]), a[4].Neg().IfElse(m, a[4])
}

// canonical returns the limbs of the least residue of v, which has size at most 8.
func (v *element) canonical() (l0, l1, l2, l3, l4 vec) {
	// Adding 16p makes each limb positive and below 2⁵⁶. One carry then leaves
	// each below 2⁵¹ + 19·2⁵, so the value is below 2p.
	mask, i19, bias := splat(limbMask), splat(19), splat(16*limbMask)
	l0, l1, l2, l3, l4 = v[0].Add(splat(16*(limbMask-18))), v[1].Add(bias), v[2].Add(bias), v[3].Add(bias), v[4].Add(bias)
	l0, l1, l2, l3, l4 = l0.And(mask).Add(l4.ShiftAllRight(limbBits).Mul(i19)),
		carry(l1, l0, mask), carry(l2, l1, mask), carry(l3, l2, mask), carry(l4, l3, mask)

	// The value is at least p if adding 19 carries out of bit 255. If so, add 19 and drop that bit.
	over := l0.Add(i19).ShiftAllRight(limbBits).Add(l1).ShiftAllRight(limbBits).Add(l2).
		ShiftAllRight(limbBits).Add(l3).ShiftAllRight(limbBits).Add(l4).ShiftAllRight(limbBits)
	l0 = l0.Add(over.Mul(i19))
	l1 = l1.Add(l0.ShiftAllRight(limbBits))
	l2 = l2.Add(l1.ShiftAllRight(limbBits))
	l3 = l3.Add(l2.ShiftAllRight(limbBits))
	l4 = l4.Add(l3.ShiftAllRight(limbBits))
	return l0.And(mask), l1.And(mask), l2.And(mask), l3.And(mask), l4.And(mask)
}

func (*field) IsZero(v *element) lanes.Set {
	l0, l1, l2, l3, l4 := v.canonical()
	return l0.Or(l1).Or(l2).Or(l3).Or(l4).Equal(vec{}).ToBits()
}

func (*field) IsNegative(v *element) lanes.Set {
	l0, _, _, _, _ := v.canonical() //nolint:dogsled // only the low limb matters
	return l0.ShiftAllLeft(63).Less(vec{}).ToBits()
}
