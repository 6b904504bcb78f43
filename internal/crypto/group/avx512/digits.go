//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"simd/archsimd"

	"hustings/internal/crypto/group/lanes"
)

var ones, twos, fours, wordBits = repeat[int64](1), repeat[int64](2), repeat[int64](4), repeat[int64](64)

// Cut shifts each word so that the digit's top bit lands on bit 63. Of a shift
// by n and one by −n, the one whose count is out of range gives 0.
func (*field) Cut(d *lanes.Digits, k *lanes.Scalars, first int, offsets *[lanes.Count]int64, width int) {
	one, word := archsimd.LoadInt64x8Array(&ones), archsimd.LoadInt64x8Array(&wordBits)
	widths := splat(int64(width))
	s0 := splat(int64(64 - (first+1)*width)).Sub(archsimd.LoadInt64x8Array(offsets).Mul(widths))
	s1 := s0.Add(word)
	s2 := s1.Add(word)
	s3 := s2.Add(word)
	w0, w1 := archsimd.LoadUint64x8Array(&k[0]), archsimd.LoadUint64x8Array(&k[1])
	w2, w3 := archsimd.LoadUint64x8Array(&k[2]), archsimd.LoadUint64x8Array(&k[3])
	top := w0.ShiftLeft(s0.ToBits()).Or(w1.ShiftLeft(s1.ToBits())).Or(w2.ShiftLeft(s2.ToBits())).Or(w3.ShiftLeft(s3.ToBits()))
	top = top.Or(w0.ShiftRight(s0.Neg().ToBits())).Or(w1.ShiftRight(s1.Neg().ToBits())).
		Or(w2.ShiftRight(s2.Neg().ToBits())).Or(w3.ShiftRight(s3.Neg().ToBits()))
	digit := top.BitsToInt64().ShiftRight(word.Sub(one).Sub(widths).ToBits()).Add(one).ShiftAllRight(1)
	digit.Abs().StoreArray(&d.Magnitude)
	d.Negative, d.Zero = digit.Less(vec{}).ToBits(), digit.Equal(vec{}).ToBits()
}

// Scan halves the entries three times, by the bits of an index. Written out, it has no addresses to compute.
func (*field) Scan(v *element, e *[lanes.ScanEntries]element, d *lanes.Digits, forZero *element) {
	magnitude, one := archsimd.LoadInt64x8Array(&d.Magnitude), archsimd.LoadInt64x8Array(&ones)
	index, zero := magnitude.Sub(one), magnitude.Equal(vec{})
	b0, b1 := index.And(one).Equal(vec{}), index.And(archsimd.LoadInt64x8Array(&twos)).Equal(vec{})
	b2 := index.Less(archsimd.LoadInt64x8Array(&fours))
	v[0] = forZero[0].IfElse(zero, e[0][0].IfElse(b0, e[1][0]).IfElse(b1, e[2][0].IfElse(b0, e[3][0])).
		IfElse(b2, e[4][0].IfElse(b0, e[5][0]).IfElse(b1, e[6][0].IfElse(b0, e[7][0]))))
	v[1] = forZero[1].IfElse(zero, e[0][1].IfElse(b0, e[1][1]).IfElse(b1, e[2][1].IfElse(b0, e[3][1])).
		IfElse(b2, e[4][1].IfElse(b0, e[5][1]).IfElse(b1, e[6][1].IfElse(b0, e[7][1]))))
	v[2] = forZero[2].IfElse(zero, e[0][2].IfElse(b0, e[1][2]).IfElse(b1, e[2][2].IfElse(b0, e[3][2])).
		IfElse(b2, e[4][2].IfElse(b0, e[5][2]).IfElse(b1, e[6][2].IfElse(b0, e[7][2]))))
	v[3] = forZero[3].IfElse(zero, e[0][3].IfElse(b0, e[1][3]).IfElse(b1, e[2][3].IfElse(b0, e[3][3])).
		IfElse(b2, e[4][3].IfElse(b0, e[5][3]).IfElse(b1, e[6][3].IfElse(b0, e[7][3]))))
	v[4] = forZero[4].IfElse(zero, e[0][4].IfElse(b0, e[1][4]).IfElse(b1, e[2][4].IfElse(b0, e[3][4])).
		IfElse(b2, e[4][4].IfElse(b0, e[5][4]).IfElse(b1, e[6][4].IfElse(b0, e[7][4]))))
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
