//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"simd/archsimd"

	"hustings/internal/crypto/group/lanes"
)

// Cut shifts each word so that the digit's top bit lands on bit 63. Of a shift
// by n and one by −n, the one whose count is out of range gives 0.
func (*field) Cut(d *lanes.Digits, k *lanes.Scalars, first int, offsets *[lanes.Count]int64, width int) {
	var top archsimd.Uint64x8
	one, word := splat(1), splat(64)
	left := splat(int64(64 - (first+1)*width)).Sub(archsimd.LoadInt64x8Array(offsets).Mul(splat(int64(width))))
	for i := range k {
		w := archsimd.LoadUint64x8Array(&k[i])
		top = top.Or(w.ShiftLeft(left.ToBits())).Or(w.ShiftRight(left.Neg().ToBits()))
		left = left.Add(word)
	}
	digit := top.BitsToInt64().ShiftRight(splat(int64(63 - width)).ToBits()).Add(one).ShiftAllRight(1)
	digit.Abs().StoreArray(&d.Magnitude)
	d.Negative, d.Zero = digit.Less(vec{}).ToBits(), digit.Equal(vec{}).ToBits()
}

func (*field) Scan(v *element, entries *[lanes.ScanEntries]element, d *lanes.Digits, forZero *element) {
	l0, l1, l2, l3, l4 := forZero[0], forZero[1], forZero[2], forZero[3], forZero[4]
	left, one := archsimd.LoadInt64x8Array(&d.Magnitude), splat(1)
	for j := range entries {
		e, found := &entries[j], left.Equal(one)
		l0, l1, l2 = e[0].IfElse(found, l0), e[1].IfElse(found, l1), e[2].IfElse(found, l2)
		l3, l4 = e[3].IfElse(found, l3), e[4].IfElse(found, l4)
		left = left.Sub(one)
	}
	v[0], v[1], v[2], v[3], v[4] = l0, l1, l2, l3, l4
}

// LookUp picks from 16 entries at a time with a permutation of two registers.
func (*field) LookUp(v *element, entries *[lanes.TableVectors]element, digits *lanes.Digits, forZero *element) {
	magnitude := archsimd.LoadInt64x8Array(&digits.Magnitude)
	index := magnitude.Sub(splat(1)).ToBits()
	high, zero := magnitude.Greater(splat(2*lanes.Count)), magnitude.Equal(vec{})
	a, b, c, d := &entries[0], &entries[1], &entries[2], &entries[3]
	v[0] = forZero[0].IfElse(zero, c[0].ConcatPermute(d[0], index).IfElse(high, a[0].ConcatPermute(b[0], index)))
	v[1] = forZero[1].IfElse(zero, c[1].ConcatPermute(d[1], index).IfElse(high, a[1].ConcatPermute(b[1], index)))
	v[2] = forZero[2].IfElse(zero, c[2].ConcatPermute(d[2], index).IfElse(high, a[2].ConcatPermute(b[2], index)))
	v[3] = forZero[3].IfElse(zero, c[3].ConcatPermute(d[3], index).IfElse(high, a[3].ConcatPermute(b[3], index)))
	v[4] = forZero[4].IfElse(zero, c[4].ConcatPermute(d[4], index).IfElse(high, a[4].ConcatPermute(b[4], index)))
}
