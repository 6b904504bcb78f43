//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"simd/archsimd"
	"testing"

	"hustings/internal/crypto/group/lanestest"
)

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
		Bound: func(int) int64 { return 1<<limbBits + 1<<17 },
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

func BenchmarkField(b *testing.B) {
	needSupport(b)
	lanestest.Benchmark(b, newField())
}
