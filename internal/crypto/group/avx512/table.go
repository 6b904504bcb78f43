//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"sync"

	"hustings/internal/crypto/group/portable"
	"hustings/internal/crypto/group/scalar"
)

const (
	// tableWidth is the digit width for a fixed base. A table takes 165 kB.
	tableWidth   = 6
	tableWindows = scalar.Bits/tableWidth + 1
	// tableVectors is the number of vectors that the 32 multiples of a window fill.
	tableVectors = 1 << (tableWidth - 1) / lanes
)

// tableWindow holds the affine addends of 1 to 32 times one power of the base,
// one multiple to a lane, so that a permutation of registers looks them up.
type tableWindow struct{ sum, diff, t2d [tableVectors]element }

// table is built when it is first used.
type table struct {
	windows func() *[tableWindows]tableWindow
}

// NewTable prepares base for multiplications. One size of table suits any number.
func (m Arithmetic) NewTable(base portable.Point, _ int) portable.Table {
	return &table{sync.OnceValue(func() *[tableWindows]tableWindow { return m.newWindows(&base) })}
}

func (m Arithmetic) newWindows(base *portable.Point) *[tableWindows]tableWindow {
	points := portable.Multiples(base, tableWidth, m.Add)
	w := acquire()
	defer w.release()
	windows := new([tableWindows]tableWindow)
	for i := range windows {
		for j := range tableVectors {
			var eight [lanes]portable.Point
			for l := range eight {
				eight[l] = points[(j*lanes+l)*tableWindows+i]
			}
			w.loadAddend(&w.addend, eight[:])
			windows[i].sum[j].set(&w.addend.sum)
			windows[i].diff[j].set(&w.addend.diff)
			windows[i].t2d[j].set(&w.addend.t2d)
		}
	}
	return windows
}

func (t *table) Mul(dst []portable.Point, k []scalar.Scalar) {
	windows := t.windows()
	w := acquire()
	defer w.release()
	w.produce(dst, func(p *point, i int) {
		w.scalars[0].load(k[i:])
		w.setIdentity(p)
		for j := range windows {
			size, negative := w.scalars[0].digits(splat(int64(j)), tableWidth)
			q, m := &w.addend, &windows[j]
			q.t2d.lookUp(&m.t2d, size, &w.zero)
			q.sum.lookUp(&m.sum, size, &w.one)
			q.diff.lookUp(&m.diff, size, &w.one)
			q.negate(negative)
			w.addAffine(p, q)
		}
	})
}

// MulVarTime is Mul, which is too quick for a wider table to be worth its memory.
func (t *table) MulVarTime(dst []portable.Point, k []scalar.Scalar) { t.Mul(dst, k) }

// lookUp sets each lane of v to entry size−1 of 32, or to forZero. It reads every entry.
func (v *element) lookUp(entries *[tableVectors]element, size vec, forZero *element) {
	index := size.Sub(splat(1)).ToBits()
	high, zero := size.Greater(splat(2*lanes)), size.Equal(vec{})
	a, b, c, d := &entries[0], &entries[1], &entries[2], &entries[3]
	v[0] = forZero[0].IfElse(zero, c[0].ConcatPermute(d[0], index).IfElse(high, a[0].ConcatPermute(b[0], index)))
	v[1] = forZero[1].IfElse(zero, c[1].ConcatPermute(d[1], index).IfElse(high, a[1].ConcatPermute(b[1], index)))
	v[2] = forZero[2].IfElse(zero, c[2].ConcatPermute(d[2], index).IfElse(high, a[2].ConcatPermute(b[2], index)))
	v[3] = forZero[3].IfElse(zero, c[3].ConcatPermute(d[3], index).IfElse(high, a[3].ConcatPermute(b[3], index)))
	v[4] = forZero[4].IfElse(zero, c[4].ConcatPermute(d[4], index).IfElse(high, a[4].ConcatPermute(b[4], index)))
}
