//go:build go1.27 && goexperiment.simd && amd64

package avx2

import (
	"simd/archsimd"

	"hustings/internal/crypto/group/lanes"
)

// Cut shifts each word so that the digit's top bit lands on bit 63. Of a shift
// by n and one by −n, the one whose count is out of range gives 0.
func (*field) Cut(d *lanes.Digits, k *lanes.Scalars, first int, offsets *[lanes.Count]int64, width int) {
	var zero words
	d.Negative, d.Zero = 0, 0
	for i := range 2 {
		offset := archsimd.LoadInt64x4(offsets[4*i:]).ToBits().ReshapeToUint32s()
		left := splat(uint64(64 - (first+1)*width)).Sub(offset.MulWidenEven(splat(uint64(width)).ReshapeToUint32s()))
		top, word := zero, splat(64)
		for j := range k {
			w := archsimd.LoadUint64x4(k[j][4*i:])
			top = top.Or(w.ShiftLeft(left)).Or(w.ShiftRight(zero.Sub(left)))
			left = left.Add(word)
		}
		// Inverting the bits of a negative digit gives those of its magnitude.
		negative := zero.BitsToInt64().Greater(top.BitsToInt64())
		bits := top.Xor(negative.ToInt64x4().ToBits()).ShiftRight(splat(uint64(63 - width)))
		magnitude := bits.Add(splat(1)).ShiftAllRight(1)
		magnitude.BitsToInt64().Store(d.Magnitude[4*i:])
		d.Negative |= negative.ToBits() << (4 * i)
		d.Zero |= magnitude.Equal(zero).ToBits() << (4 * i)
	}
}

func magnitudes(d *lanes.Digits, i int) words {
	return archsimd.LoadInt64x4(d.Magnitude[4*i:]).ToBits()
}

// masked returns the limbs of v, or zeros in the lanes where the mask is 0.
func (v *half) masked(m words) (l0, l1, l2, l3, l4, l5 words) {
	return v[0].ToBits().And(m), v[1].ToBits().And(m), v[2].ToBits().And(m), v[3].ToBits().And(m), v[4].ToBits().And(m), v[5].ToBits().And(m)
}

func (v *half) setBits(l0, l1, l2, l3, l4, l5 words) {
	v[0], v[1], v[2] = l0.BitsToFloat64(), l1.BitsToFloat64(), l2.BitsToFloat64()
	v[3], v[4], v[5] = l3.BitsToFloat64(), l4.BitsToFloat64(), l5.BitsToFloat64()
}

func (*field) Scan(v *element, entries *[lanes.ScanEntries]element, d *lanes.Digits, forZero *element) {
	for i := range v {
		left, one := magnitudes(d, i), splat(1)
		l0, l1, l2, l3, l4, l5 := forZero[i].masked(equalMask(left, words{}))
		for j := range entries {
			e0, e1, e2, e3, e4, e5 := entries[j][i].masked(equalMask(left, one))
			l0, l1, l2, l3, l4, l5 = l0.Or(e0), l1.Or(e1), l2.Or(e2), l3.Or(e3), l4.Or(e4), l5.Or(e5)
			left = left.Sub(one)
		}
		v[i].setBits(l0, l1, l2, l3, l4, l5)
	}
}

// LookUp picks from four entries at a time, with a permutation of the 32-bit parts of a register.
func (*field) LookUp(v *element, entries *[lanes.TableVectors]element, d *lanes.Digits, forZero *element) {
	for i := range v {
		magnitude, one := magnitudes(d, i), splat(1)
		l0, l1, l2, l3, l4, l5 := forZero[i].masked(equalMask(magnitude, words{}))
		index := magnitude.Sub(one)
		lowPart := index.And(splat(3)).ShiftAllLeft(1)
		parts := lowPart.Or(lowPart.Add(one).ShiftAllLeft(32)).ReshapeToUint32s()
		left := index.ShiftAllRight(2)
		for j := range 2 * len(entries) {
			e, found := &entries[j/2][j%2], equalMask(left, words{})
			l0 = l0.Or(e[0].ToBits().ReshapeToUint32s().Permute(parts).ReshapeToUint64s().And(found))
			l1 = l1.Or(e[1].ToBits().ReshapeToUint32s().Permute(parts).ReshapeToUint64s().And(found))
			l2 = l2.Or(e[2].ToBits().ReshapeToUint32s().Permute(parts).ReshapeToUint64s().And(found))
			l3 = l3.Or(e[3].ToBits().ReshapeToUint32s().Permute(parts).ReshapeToUint64s().And(found))
			l4 = l4.Or(e[4].ToBits().ReshapeToUint32s().Permute(parts).ReshapeToUint64s().And(found))
			l5 = l5.Or(e[5].ToBits().ReshapeToUint32s().Permute(parts).ReshapeToUint64s().And(found))
			left = left.Sub(one)
		}
		v[i].setBits(l0, l1, l2, l3, l4, l5)
	}
}
