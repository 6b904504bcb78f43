//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"simd/archsimd"

	"hustings/internal/crypto/group/lanes"
	"hustings/internal/crypto/group/portable"
)

// Memory holds one value after another, and a vector holds one word of eight
// values. This file transposes between the two, 32 bytes of each value at a time.

var (
	evenPairs = [lanes.Count]uint64{0, 1, 8, 9, 4, 5, 12, 13}
	oddPairs  = [lanes.Count]uint64{2, 3, 10, 11, 6, 7, 14, 15}
)

// transpose transposes the 4×4 words in the low halves of its arguments, and those in the high halves.
func transpose(a, b, c, d vec) (w0, w1, w2, w3 vec) {
	even, odd := archsimd.LoadUint64x8Array(&evenPairs), archsimd.LoadUint64x8Array(&oddPairs)
	a, b = a.InterleaveLoGrouped(b), a.InterleaveHiGrouped(b)
	c, d = c.InterleaveLoGrouped(d), c.InterleaveHiGrouped(d)
	return a.ConcatPermute(c, even), b.ConcatPermute(d, even), a.ConcatPermute(c, odd), b.ConcatPermute(d, odd)
}

func loadPair(low, high *[32]byte) vec {
	var v archsimd.Uint8x64
	return v.SetLo(archsimd.LoadUint8x32Array(low)).SetHi(archsimd.LoadUint8x32Array(high)).ReshapeToUint64s().BitsToInt64()
}

func bytesOf(v vec) archsimd.Uint8x64 { return v.ToBits().ReshapeToUint8s() }

func loadRows(r *lanes.Rows) (w0, w1, w2, w3 vec) {
	return transpose(loadPair(r[0], r[4]), loadPair(r[1], r[5]), loadPair(r[2], r[6]), loadPair(r[3], r[7]))
}

func storeRows(r *lanes.Rows, w0, w1, w2, w3 vec) {
	w0, w1, w2, w3 = transpose(w0, w1, w2, w3)
	storeHighs(r[4], r[5], r[6], r[7], w0, w1, w2, w3)
	storeLows(r[0], r[1], r[2], r[3], w0, w1, w2, w3)
}

func storeHighs(r0, r1, r2, r3 *[32]byte, a, b, c, d vec) {
	bytesOf(d).GetHi().StoreArray(r3)
	bytesOf(c).GetHi().StoreArray(r2)
	bytesOf(b).GetHi().StoreArray(r1)
	bytesOf(a).GetHi().StoreArray(r0)
}

func storeLows(r0, r1, r2, r3 *[32]byte, a, b, c, d vec) {
	bytesOf(d).GetLo().StoreArray(r3)
	bytesOf(c).GetLo().StoreArray(r2)
	bytesOf(b).GetLo().StoreArray(r1)
	bytesOf(a).GetLo().StoreArray(r0)
}

// setWords sets v to the low 255 bits of four little-endian words.
func (v *element) setWords(w0, w1, w2, w3 vec) {
	mask := splat(limbMask)
	v[0] = w0.And(mask)
	v[1] = shiftRight(w0, 51).Or(w1.ShiftAllLeft(13)).And(mask)
	v[2] = shiftRight(w1, 38).Or(w2.ShiftAllLeft(26)).And(mask)
	v[3] = shiftRight(w2, 25).Or(w3.ShiftAllLeft(39)).And(mask)
	v[4] = shiftRight(w3, 12).And(mask)
}

// words returns the least residue of v as four little-endian words.
func (v *element) words() (w0, w1, w2, w3 vec) {
	l0, l1, l2, l3, l4 := v.canonical()
	return l0.Or(l1.ShiftAllLeft(51)), shiftRight(l1, 13).Or(l2.ShiftAllLeft(38)),
		shiftRight(l2, 26).Or(l3.ShiftAllLeft(25)), shiftRight(l3, 39).Or(l4.ShiftAllLeft(12))
}

// shiftRight shifts in zeros, where ShiftAllRight would copy the sign.
func shiftRight(v vec, n uint64) vec { return v.ToBits().ShiftAllRight(n).BitsToInt64() }

func (*field) Load(v *element, src []byte, stride int) {
	v.setWords(loadRows(new(lanes.Rows).SetBytes(src, stride)))
}

func (*field) Store(dst []byte, v *element) {
	r := new(lanes.Rows).SetBytes(dst, 32)
	w0, w1, w2, w3 := v.words()
	storeRows(r, w0, w1, w2, w3)
}

func (*field) LoadPoints(x, y *element, src []portable.Point) {
	var xRows, yRows lanes.Rows
	lanes.SetPointRows(&xRows, &yRows, src)
	x.setWords(loadRows(&xRows))
	y.setWords(loadRows(&yRows))
	y[0] = y[0].Xor(splat(1))
}

func (*field) StorePoints(dst []portable.Point, x, y *element) {
	var xRows, yRows lanes.Rows
	lanes.SetPointRows(&xRows, &yRows, dst)
	w0, w1, w2, w3 := x.words()
	storeRows(&xRows, w0, w1, w2, w3)
	w0, w1, w2, w3 = y.words()
	storeRows(&yRows, w0.Xor(splat(1)), w1, w2, w3)
}
