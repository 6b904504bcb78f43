//go:build go1.27 && goexperiment.simd && amd64

package avx2

import (
	"math"
	"math/big"
	"simd/archsimd"
	"testing"

	"hustings/internal/crypto/group/lanes"
	"hustings/internal/crypto/group/lanestest"
)

func needSupport(t testing.TB) {
	if !Supported() {
		t.Skip("this processor has no AVX2")
	}
}

// bound returns the largest limb k of size 1, in units of 2^wₖ.
func bound(k int) int64 {
	halfway := int64(1) << (place[k+1] - place[k] - 1)
	return halfway + halfway>>20
}

func FuzzLimbBounds(f *testing.F) {
	needSupport(f)
	lanestest.Subject[element]{Field: newField(), Place: place[:], Bound: bound, Pack: pack, Unpack: unpack}.Fuzz(f)
}

func pack(from lanestest.Limbs) *element {
	v := new(element)
	for k := range from {
		var x [lanes.Count]float64
		for lane, n := range from[k] {
			x[lane] = math.Ldexp(float64(n), place[k])
		}
		v[0][k], v[1][k] = archsimd.LoadFloat64x4(x[:]), archsimd.LoadFloat64x4(x[4:])
	}
	return v
}

func unpack(v *element) lanestest.Limbs {
	to := make(lanestest.Limbs, limbs)
	for k := range to {
		var x [lanes.Count]float64
		v[0][k].Store(x[:])
		v[1][k].Store(x[4:])
		for lane := range x {
			n, fraction := math.Modf(math.Ldexp(x[lane], -place[k]))
			if fraction != 0 {
				panic("a limb is not a multiple of its place")
			}
			to[k][lane] = int64(n)
		}
	}
	return to
}

// TestProductsAreExactInTheWorstCase follows the steps in the package comment, for the largest limbs.
func TestProductsAreExactInTheWorstCase(t *testing.T) {
	power := func(n int) *big.Int { return new(big.Int).Lsh(big.NewInt(1), uint(n)) }
	times := func(n int64, x *big.Int) *big.Int { return new(big.Int).Mul(big.NewInt(n), x) }
	wrap := func(x *big.Int) *big.Int { return times(19, new(big.Int).Add(new(big.Int).Rsh(x, 255), big.NewInt(1))) }
	largest := func(k int) *big.Int { return times(bound(k), power(place[k])) }
	below := func(what string, k int, x, limit *big.Int) {
		if x.Cmp(limit) >= 0 {
			t.Errorf("%s %d can reach %v, and must stay below %v", what, k, x, limit)
		}
	}
	var high, sum [limbs]*big.Int
	for k := range limbs {
		below("the wrapped factor", k, times(16*19, largest(k)), power(place[k]+53))
		low := times(limbs*2, power(place[k+1]))
		high[k], sum[k] = new(big.Int).Set(low), low
		for i := range limbs {
			j := (k - i + limbs) % limbs
			term, unit := times(16, new(big.Int).Mul(largest(i), largest(j))), place[i]+place[j]
			if i+j >= limbs {
				term, unit = wrap(term), unit-255
			}
			if unit < place[k] {
				t.Errorf("the product of limbs %d and %d is not a multiple of its column's place", i, j)
			}
			high[k].Add(high[k], term)
		}
		below("column", k, high[k], power(place[k+1]+2+51))
	}
	// moved returns what limb k receives, if limb k−1 gives up x[k−1].
	moved := func(x [limbs]*big.Int, k int) *big.Int {
		if k == 0 {
			return wrap(x[limbs-1])
		}
		return x[k-1]
	}
	var carry [limbs]*big.Int
	for k := range limbs {
		sum[k].Add(sum[k], moved(high, k))
		below("the uncarried limb", k, sum[k], power(place[k]+53))
		carry[k] = new(big.Int).Add(sum[k], power(place[k+1]-1))
	}
	for k := range limbs {
		below("the carried limb", k, new(big.Int).Add(power(place[k+1]-1), moved(carry, k)), largest(k))
	}
}

func BenchmarkField(b *testing.B) {
	needSupport(b)
	lanestest.Benchmark(b, newField())
}
