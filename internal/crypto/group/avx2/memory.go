//go:build go1.27 && goexperiment.simd && amd64

package avx2

import (
	"simd/archsimd"

	"hustings/internal/crypto/group/lanes"
	"hustings/internal/crypto/group/portable"
)

// Memory holds one value after another, and a vector holds one word of four
// values. This file transposes between the two, 32 bytes of each value at a time.

// transpose transposes 4×4 words.
func transpose(a, b, c, d words) (w0, w1, w2, w3 words) {
	a, b = a.InterleaveLoGrouped(b), a.InterleaveHiGrouped(b)
	c, d = c.InterleaveLoGrouped(d), c.InterleaveHiGrouped(d)
	return a.ConcatPermute128Scalars(0, 2, c), b.ConcatPermute128Scalars(0, 2, d),
		a.ConcatPermute128Scalars(1, 3, c), b.ConcatPermute128Scalars(1, 3, d)
}

func loadRow(row *[32]byte) words { return archsimd.LoadUint8x32Array(row).ReshapeToUint64s() }

// load sets v to the low 255 bits of each row, with the low bit inverted if invert is 1.
func (f *field) load(v *element, rows *lanes.Rows, invert uint64) {
	for i := range v {
		r := rows[4*i:][:4]
		w0, w1, w2, w3 := transpose(loadRow(r[0]), loadRow(r[1]), loadRow(r[2]), loadRow(r[3]))
		long, short := splat(1<<43-1), splat(1<<42-1)
		f.setLimb(0, w0.Xor(splat(invert)).And(long))
		f.setLimb(1, w0.ShiftAllRight(43).Or(w1.ShiftAllLeft(21)).And(short))
		f.setLimb(2, w1.ShiftAllRight(21))
		f.setLimb(3, w2.And(short))
		f.setLimb(4, w2.ShiftAllRight(42).Or(w3.ShiftAllLeft(22)).And(long))
		f.setLimb(5, w3.ShiftAllRight(21).And(short))
		f.carry(&v[i])
	}
}

// setLimb sets f.t[k] = n·2^wₖ. The low 51 bits of f.unit[k] count multiples of 2^wₖ.
func (f *field) setLimb(k int, n words) {
	f.t[k] = f.unit[k].ToBits().Add(n).BitsToFloat64().Sub(f.unit[k])
}

// limb returns v[k]/2^wₖ + bias, as an integer.
func (f *field) limb(v *half, k int, bias uint64) words {
	return v[k].Add(f.unit[k]).ToBits().Sub(f.unit[k].ToBits()).Add(splat(bias))
}

// words returns the least residue of v, which has size at most 8, as four little-endian words.
func (f *field) words(v *half) (w0, w1, w2, w3 words) {
	// Adding 8p makes each limb positive and below 2⁴⁷. Limb 5 then holds less than 13·2²⁵⁵.
	// Once its excess has moved to limb 0, the value is below 2²⁵⁵ + 2²¹⁸, which is less than 2p.
	const longest, shortest = 1<<43 - 1, 1<<42 - 1
	l0, l1, l2 := f.limb(v, 0, 8*(longest-18)), f.limb(v, 1, 8*shortest), f.limb(v, 2, 8*longest)
	l3, l4, l5 := f.limb(v, 3, 8*shortest), f.limb(v, 4, 8*longest), f.limb(v, 5, 8*shortest)
	long, short, nineteen := splat(longest), splat(shortest), splat(19).ReshapeToUint32s()
	l0, l5 = l0.Add(l5.ShiftAllRight(42).ReshapeToUint32s().MulWidenEven(nineteen)), l5.And(short)

	// The value is at least p if adding 19 carries out of bit 255. If so, add 19 and drop that bit.
	over := l0.Add(splat(19)).ShiftAllRight(43).Add(l1).ShiftAllRight(42).Add(l2).ShiftAllRight(43).
		Add(l3).ShiftAllRight(42).Add(l4).ShiftAllRight(43).Add(l5).ShiftAllRight(42)
	l0 = l0.Add(over.ReshapeToUint32s().MulWidenEven(nineteen))
	l1, l0 = l1.Add(l0.ShiftAllRight(43)), l0.And(long)
	l2, l1 = l2.Add(l1.ShiftAllRight(42)), l1.And(short)
	l3, l2 = l3.Add(l2.ShiftAllRight(43)), l2.And(long)
	l4, l3 = l4.Add(l3.ShiftAllRight(42)), l3.And(short)
	l5, l4 = l5.Add(l4.ShiftAllRight(43)).And(short), l4.And(long)
	return l0.Or(l1.ShiftAllLeft(43)), l1.ShiftAllRight(21).Or(l2.ShiftAllLeft(21)),
		l3.Or(l4.ShiftAllLeft(42)), l4.ShiftAllRight(22).Or(l5.ShiftAllLeft(21))
}

// store writes the least residue of each lane, with the low bit inverted if invert is 1.
func (f *field) store(rows *lanes.Rows, v *element, invert uint64) {
	for i := len(v) - 1; i >= 0; i-- {
		r := rows[4*i:][:4]
		w0, w1, w2, w3 := f.words(&v[i])
		w0, w1, w2, w3 = transpose(w0.Xor(splat(invert)), w1, w2, w3)
		w3.ReshapeToUint8s().StoreArray(r[3])
		w2.ReshapeToUint8s().StoreArray(r[2])
		w1.ReshapeToUint8s().StoreArray(r[1])
		w0.ReshapeToUint8s().StoreArray(r[0])
	}
}

func (f *field) Load(v *element, src []byte, stride int) {
	f.load(v, new(lanes.Rows).SetBytes(src, stride), 0)
}

func (f *field) Store(dst []byte, v *element) { f.store(new(lanes.Rows).SetBytes(dst, 32), v, 0) }

func (f *field) LoadPoints(x, y *element, src []portable.Point) {
	var xRows, yRows lanes.Rows
	lanes.SetPointRows(&xRows, &yRows, src)
	f.load(x, &xRows, 0)
	f.load(y, &yRows, 1)
}

func (f *field) StorePoints(dst []portable.Point, x, y *element) {
	var xRows, yRows lanes.Rows
	lanes.SetPointRows(&xRows, &yRows, dst)
	f.store(&xRows, x, 0)
	f.store(&yRows, y, 1)
}
