//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"math/big"
	"math/rand/v2"
	"simd/archsimd"
	"testing"
)

// unit is the largest limb of size 1.
const unit = 1<<limbBits + 1<<17

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func needSupport(t testing.TB) {
	if !Supported() {
		t.Skip("this processor has no AVX-512")
	}
}

// edgyElement draws limbs at and near the bounds of a size, and near those of a limb.
func edgyElement(r *rand.Rand, size int64) *element {
	var limbs [5][lanes]int64
	for lane := range lanes {
		style, sign := r.IntN(4), 1-2*r.Int64N(2)
		for i := range limbs {
			x := &limbs[i][lane]
			switch style {
			case 0: // the largest columns
				*x = sign * (size*unit - r.Int64N(1<<r.IntN(40)))
			case 1: // near a multiple of p
				*x = sign * size * limbMask
				if i == 0 {
					*x += r.Int64N(41) - 20 - sign*size*18
				}
			case 2:
				*x = []int64{0, 1, -1, limbMask, limbMask + 1, size * unit, -size * unit}[r.IntN(7)]
			default:
				*x = r.Int64N(2*size*unit+1) - size*unit
			}
		}
	}
	v := new(element)
	for i := range v {
		v[i] = archsimd.LoadInt64x8Array(&limbs[i])
	}
	return v
}

// join returns the integer that one lane of digits spells.
func join(lane int, bitsEach uint, digits ...vec) *big.Int {
	n := new(big.Int)
	for i := len(digits) - 1; i >= 0; i-- {
		var d [lanes]int64
		digits[i].StoreArray(&d)
		digit := big.NewInt(d[lane])
		if bitsEach == 64 {
			digit.SetUint64(uint64(d[lane]))
		}
		n.Add(n.Lsh(n, bitsEach), digit)
	}
	return n
}

func (v *element) residue(lane int) *big.Int {
	n := join(lane, limbBits, v[:]...)
	return n.Mod(n, prime)
}

func checkProduct(t *testing.T, got, a, b *element) {
	for lane := range lanes {
		want := new(big.Int).Mul(a.residue(lane), b.residue(lane))
		if got.residue(lane).Cmp(want.Mod(want, prime)) != 0 {
			t.Fatalf("lane %d of %v times %v is %v", lane, *a, *b, *got)
		}
	}
	for _, limb := range got {
		if limb.Abs().Greater(splat(unit)).ToBits() != 0 {
			t.Fatalf("%v times %v is above size 1: %v", *a, *b, *got)
		}
	}
}

func checkResidue(t *testing.T, v *element) {
	w0, w1, w2, w3 := v.words()
	for lane := range lanes {
		want := v.residue(lane)
		if join(lane, 64, w0, w1, w2, w3).Cmp(want) != 0 ||
			(v.isZero()>>lane&1 == 1) != (want.Sign() == 0) || uint(v.isNegative()>>lane&1) != want.Bit(0) {
			t.Fatalf("lane %d of %v is reduced wrongly", lane, *v)
		}
	}
}

// FuzzLimbBounds checks the package's rules at their limits, against big integers.
func FuzzLimbBounds(f *testing.F) {
	needSupport(f)
	for seed := range uint64(100) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		for range 10 {
			for _, size := range []int64{1, 2, 3, 4, 8, 16} {
				var v element
				a, b := edgyElement(r, size), edgyElement(r, 16/size)
				v.mul(a, b)
				checkProduct(t, &v, a, b)
				if size <= 4 {
					v.square(a)
					checkProduct(t, &v, a, a)
				}
				if size <= 8 {
					checkResidue(t, a)
				}
			}
		}
	})
}

func BenchmarkField(b *testing.B) {
	needSupport(b)
	w := acquire()
	defer w.release()
	v := &w.root
	for i := range v {
		v[i].set(&w.d)
	}
	b.Run("mul", func(b *testing.B) {
		for i := range b.N {
			v[i%blockVectors].mul(&v[i%blockVectors], &w.d)
		}
	})
	b.Run("square", func(b *testing.B) {
		for i := range b.N {
			v[i%blockVectors].square(&v[i%blockVectors])
		}
	})
}
