package lanes

import (
	"sync"

	"hustings/internal/crypto/group/portable"
	"hustings/internal/crypto/group/scalar"
)

const (
	// tableWidth is the digit width for a fixed base. A table takes 165 to 200 kB.
	tableWidth   = 6
	tableWindows = scalar.Bits/tableWidth + 1
	// tableSharers is the number of vectors that go through a table together.
	tableSharers = 8
)

// tableWindow holds the affine addends of 1 to 32 times one power of the base,
// one multiple to a lane, so that a permutation of registers looks them up.
type tableWindow[E any] struct{ sum, diff, t2d [TableVectors]E }

// table is built when it is first used.
type table[E any] struct {
	arithmetic *Arithmetic[E]
	windows    func() *[tableWindows]tableWindow[E]
	indexed    func() *indexedTable // nil for a base with few uses
}

// NewTable prepares base for about uses multiplications.
func (m *Arithmetic[E]) NewTable(base portable.Point, uses int) portable.Table {
	t := &table[E]{arithmetic: m, windows: sync.OnceValue(func() *[tableWindows]tableWindow[E] { return m.newWindows(&base) })}
	if uses >= indexedUses {
		t.indexed = sync.OnceValue(func() *indexedTable { return m.newIndexed(&base, indexedWidth(uses)) })
	}
	return t
}

func (m *Arithmetic[E]) newWindows(base *portable.Point) *[tableWindows]tableWindow[E] {
	points := portable.Multiples(base, tableWidth, m.Add)
	w := m.acquire()
	defer m.release(w)
	windows := new([tableWindows]tableWindow[E])
	for i := range windows {
		for j := range TableVectors {
			var eight [Count]portable.Point
			for l := range eight {
				eight[l] = points[(j*Count+l+1)*tableWindows+i]
			}
			w.loadAddend(&w.addend, eight[:])
			w.Set(&windows[i].sum[j], &w.addend.sum)
			w.Set(&windows[i].diff[j], &w.addend.diff)
			w.Set(&windows[i].t2d[j], &w.addend.t2d)
		}
	}
	return windows
}

// A multiplier sets a batch of points to the first of k times a table's base.
type multiplier[E any] func(w *workspace[E], batch []Point[E], k []scalar.Scalar)

func (t *table[E]) Mul(dst []portable.Point, k []scalar.Scalar) { t.mulBy(t.constantTime(), dst, k) }

func (t *table[E]) mulBy(multiply multiplier[E], dst []portable.Point, k []scalar.Scalar) {
	w := t.arithmetic.acquire()
	defer t.arithmetic.release(w)
	w.produceBatches(dst, func(batch []Point[E], start int) { multiply(w, batch, k[start:]) })
}

func (t *table[E]) constantTime() multiplier[E] {
	windows := t.windows()
	return func(w *workspace[E], batch []Point[E], k []scalar.Scalar) {
		for j := 0; j < len(batch); j += tableSharers {
			w.mulTable(batch[j:min(j+tableSharers, len(batch))], windows, k[j*Count:])
		}
	}
}

// mulTable takes all of p through one window before the next, while that window is in the nearest cache.
func (w *workspace[E]) mulTable(p []Point[E], windows *[tableWindows]tableWindow[E], k []scalar.Scalar) {
	for j := range p {
		w.scalars[j].load(k[j*Count:])
		w.setIdentity(&p[j])
	}
	for i := range windows {
		q, window := &w.addend, &windows[i]
		for j := range p {
			w.Cut(&w.digits[j], &w.scalars[j], i, &sameWindow, tableWidth)
		}
		for j := range p {
			d := &w.digits[j]
			w.LookUp(&q.t2d, &window.t2d, d, &w.zero)
			w.LookUp(&q.sum, &window.sum, d, &w.one)
			w.LookUp(&q.diff, &window.diff, d, &w.one)
			w.negateAddend(q, d.Negative)
			w.addAffine(&p[j], q)
		}
	}
}
