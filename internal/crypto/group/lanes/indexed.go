package lanes

import (
	"hustings/internal/crypto/group/portable"
	"hustings/internal/crypto/group/scalar"
)

const (
	// indexedUses is the number of multiplications from which a table that is read by address repays its building.
	indexedUses = 1 << 15
	// indexedLeast is the number of multiplications in one call for which that table is built and used.
	indexedLeast = 512
	// maxIndexedWidth gives 15 additions where the constant-time table has 43, and takes 63 MB.
	maxIndexedWidth = 17
)

// indexedTable is a table of wide digits, which is too large for the cache. Entry m·windows + i
// is m·2^(width·i) times the base.
type indexedTable struct {
	width, windows int
	entries        []portable.Point
}

// indexedWidth returns the widest digits whose table has two uses for each entry.
func indexedWidth(uses int) int {
	width := maxIndexedWidth
	for 2*scalar.Windows(scalar.Bits, width)<<(width-1) > uses {
		width--
	}
	return width
}

func (m *Arithmetic[E]) newIndexed(base *portable.Point, width int) *indexedTable {
	return &indexedTable{width, scalar.Windows(scalar.Bits, width), portable.Multiples(base, width, m.Add)}
}

// MulVarTime reads the table at addresses that depend on k.
func (t *table[E]) MulVarTime(dst []portable.Point, k []scalar.Scalar) {
	t.mulBy(t.quickest(len(k)), dst, k)
}

// quickest returns the best way to take n multiples in variable time.
func (t *table[E]) quickest(n int) multiplier[E] {
	if t.indexed == nil || n < indexedLeast {
		return t.constantTime()
	}
	indexed := t.indexed()
	return func(w *workspace[E], batch []Point[E], k []scalar.Scalar) {
		for j := 0; j < len(batch); j += len(w.scalars) {
			w.mulIndexed(batch[j:min(j+len(w.scalars), len(batch))], indexed, k[j*Count:])
		}
	}
}

// mulIndexed takes all of p through one window before the next.
func (w *workspace[E]) mulIndexed(p []Point[E], t *indexedTable, k []scalar.Scalar) {
	for j := range p {
		w.scalars[j].load(k[j*Count:])
	}
	var negative [strausVectors]Set
	var places [strausVectors * Count]int
	for window := range t.windows {
		for j := range p {
			d := &w.digits[0]
			w.Cut(d, &w.scalars[j], window, &sameWindow, t.width)
			negative[j] = d.Negative
			for lane := range Count {
				places[j*Count+lane] = int(d.Magnitude[lane])*t.windows + window
			}
		}
		t.fetch(w.nextPoints[:], places[:len(p)*Count])
		for j := range p {
			if window == 0 {
				w.load(&p[j], w.nextPoints[j*Count:])
				w.Negate(&p[j].X, negative[j], &p[j].X)
				w.Negate(&p[j].T, negative[j], &p[j].T)
				continue
			}
			w.loadAddend(&w.addend, w.nextPoints[j*Count:])
			w.negateAddend(&w.addend, negative[j])
			w.addAffine(&p[j], &w.addend)
		}
	}
}

// fetch copies entries to dst. The intrinsics have no prefetch, so it first reads one byte
// of each: in so short a loop, many misses in the cache overlap.
func (t *indexedTable) fetch(dst []portable.Point, places []int) {
	entries := t.entries
	dst = dst[:len(places)]
	var touched byte
	for _, place := range places {
		touched |= entries[place].X[0]
	}
	dst[0].X[0] = touched // Otherwise the compiler would drop that loop.
	for i, place := range places {
		dst[i] = entries[place]
	}
}
