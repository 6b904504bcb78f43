//go:build go1.27 && goexperiment.simd && amd64

package avx2

import (
	"math"
	"simd/archsimd"

	"hustings/internal/crypto/group/lanes"
)

// Supported reports whether this processor can run the arithmetic.
func Supported() bool { return archsimd.X86.AVX2() && archsimd.X86.FMA() }

// New returns ristretto255 on this package's field.
func New() *lanes.Arithmetic[element] { return lanes.New(newField, 3) }

const limbs = 6

// place holds wₖ, the bit at which each limb starts.
var place = [limbs + 1]int{0, 43, 85, 128, 170, 213, 255}

type (
	vec   = archsimd.Float64x4
	words = archsimd.Uint64x4
)

// half is four integers modulo p = 2²⁵⁵ − 19. Vector i holds limb i of each.
type half [limbs]vec

// element is lanes 0 to 3, and then lanes 4 to 7.
type element [2]half

// field is a lanes.Field, whose comments say what each method does. It holds no
// pointer, so the allocator aligns its vectors.
type field struct {
	// Adding and then subtracting these rounds to a multiple of 2^wₖ, 2^wₖ₊₁ and 4·2^wₖ₊₁.
	unit, round, split half
	// t holds the limbs of a product before they are carried.
	t half
	// wrap is 19·2⁻²⁵⁵.
	wrap vec
}

func newField() lanes.Field[element] {
	f := &field{wrap: archsimd.BroadcastFloat64x4(19 * 0x1p-255)}
	for k := range limbs {
		f.unit[k] = archsimd.BroadcastFloat64x4(math.Ldexp(1.5, 52+place[k]))
		f.round[k] = archsimd.BroadcastFloat64x4(math.Ldexp(1.5, 52+place[k+1]))
		f.split[k] = archsimd.BroadcastFloat64x4(math.Ldexp(1.5, 54+place[k+1]))
	}
	return f
}

func (*field) Finish() { archsimd.ClearAVXUpperBits() }

func (f *field) Mul(v, a, b *element) {
	f.mul(&v[0], &a[0], &b[0])
	f.mul(&v[1], &a[1], &b[1])
}

func (f *field) Square(v, a *element) {
	f.square(&v[0], &a[0])
	f.square(&v[1], &a[1])
}

func splat(x uint64) words { return archsimd.BroadcastUint64x4(x) }

// laneBits holds the bit of each lane in a lanes.Set, for each half.
var laneBits = [2][4]uint64{{1, 2, 4, 8}, {16, 32, 64, 128}}

// maskOf returns words of ones for those lanes of half i that are in the set.
func maskOf(in lanes.Set, i int) words {
	bit := archsimd.LoadUint64x4Array(&laneBits[i])
	return equalMask(splat(uint64(in)).And(bit), bit)
}

// signBits is maskOf with only the sign bit of each word.
func signBits(in lanes.Set, i int) words { return maskOf(in, i).ShiftAllLeft(63) }

// equalMask returns words of ones in the lanes where a = b.
func equalMask(a, b words) words { return a.Equal(b).ToInt64x4().ToBits() }

// flip inverts the given bits of v.
func flip(v vec, bits words) vec { return v.ToBits().Xor(bits).BitsToFloat64() }

func (*field) Choose(v *element, in lanes.Set, a, b *element) {
	for i := range v {
		mask := maskOf(in, i)
		for k := range limbs {
			v[i][k] = flip(b[i][k], a[i][k].ToBits().Xor(b[i][k].ToBits()).And(mask))
		}
	}
}

func (f *field) IsZero(v *element) (in lanes.Set) {
	for i := range v {
		w0, w1, w2, w3 := f.words(&v[i])
		in |= w0.Or(w1).Or(w2).Or(w3).Equal(words{}).ToBits() << (4 * i)
	}
	return in
}

func (f *field) IsNegative(v *element) (in lanes.Set) {
	for i := range v {
		w0, _, _, _ := f.words(&v[i]) //nolint:dogsled // only the low word matters
		in |= w0.And(splat(1)).Equal(splat(1)).ToBits() << (4 * i)
	}
	return in
}
