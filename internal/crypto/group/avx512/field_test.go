//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"simd/archsimd"
	"testing"

	"hustings/internal/crypto/group/lanestest"
)

// largestLimb is the bound for size 1.
const largestLimb = 1<<limbBits + 1<<17

func needSupport(t testing.TB) {
	if !Supported() {
		t.Skip("this processor has no AVX-512")
	}
}

func FuzzLimbBounds(f *testing.F) {
	needSupport(f)
	lanestest.Subject[element]{
		Field: newField(),
		Place: []int{0, 51, 102, 153, 204, 255},
		Bound: func(int) int64 { return largestLimb },
		Pack: func(limbs lanestest.Limbs) *element {
			v := new(element)
			for k := range v {
				v[k] = archsimd.LoadInt64x8Array(&limbs[k])
			}
			return v
		},
		Unpack: func(v *element) lanestest.Limbs {
			limbs := make(lanestest.Limbs, len(v))
			for k := range v {
				v[k].StoreArray(&limbs[k])
			}
			return limbs
		},
	}.Fuzz(f)
}

// TestProductsFitInTheWorstCase follows the proof at Mul, for the largest limbs.
func TestProductsFitInTheWorstCase(t *testing.T) {
	const product, roundings = 16 * largestLimb * largestLimb, 8.01 * 0x1p-53
	var remainder, quotient [5]float64
	for k := range quotient {
		column := float64(k+1+19*(4-k)) * product
		remainder[k], quotient[k] = column*roundings+0x1p51, column*(1+roundings)/0x1p51
	}
	for k, moved := range [5]float64{19 * quotient[4], quotient[0], quotient[1], quotient[2], quotient[3]} {
		if limb := remainder[k] + moved; quotient[k] >= 0x1p62 || limb >= 0x1p63 {
			t.Errorf("column %d can have the quotient %g, and its limb can reach %g", k, quotient[k], limb)
		}
	}
	if carried := limbMask + 19<<(63-limbBits); carried > largestLimb {
		t.Errorf("a carried limb can reach %d", carried)
	}
}

func BenchmarkField(b *testing.B) {
	needSupport(b)
	lanestest.Benchmark(b, newField())
}
