package lanes

import "hustings/internal/crypto/group/portable"

// Point is eight points (X : Y : Z : T), with x = X/Z, y = Y/Z and xy = T/Z.
// Every coordinate has size 1.
type Point[E any] struct{ X, Y, Z, T E }

// addend is eight points made ready for addition: Y+X and Y−X, of size 2,
// and 2dT. It is affine if Z = 1.
type addend[E any] struct{ sum, diff, t2d E }

// keep sets p to q in the given lanes, and to the identity in the others.
func (w *workspace[E]) keep(p *Point[E], in Set, q *Point[E]) {
	w.Choose(&p.X, in, &q.X, &w.zero)
	w.Choose(&p.Y, in, &q.Y, &w.one)
	w.Choose(&p.Z, in, &q.Z, &w.one)
	w.Choose(&p.T, in, &q.T, &w.zero)
}

func (w *workspace[E]) setIdentity(p *Point[E]) { w.keep(p, 0, p) }

// load sets p to the first eight of src.
func (w *workspace[E]) load(p *Point[E], src []portable.Point) {
	w.LoadPoints(&p.X, &p.Y, src)
	w.Set(&p.Z, &w.one)
	w.Mul(&p.T, &p.X, &p.Y)
}

// loadAddend sets the affine addend q to the first eight of src.
func (w *workspace[E]) loadAddend(q *addend[E], src []portable.Point) {
	x, y := &w.e, &w.f
	w.LoadPoints(x, y, src)
	w.Mul(&q.t2d, x, y)
	w.AddSub(&q.sum, &q.diff, y, x)
	w.Mul(&q.t2d, &q.t2d, &w.twoD)
}

// negateAddend negates q in the given lanes.
func (w *workspace[E]) negateAddend(q *addend[E], in Set) {
	w.Swap(in, &q.sum, &q.diff)
	w.Negate(&q.t2d, in, &q.t2d)
}

// addPoint adds q to p. It overwrites w.addend.
func (w *workspace[E]) addPoint(p, q *Point[E]) {
	w.addOrSubtract(p, q, false)
}

func (w *workspace[E]) addOrSubtract(p, q *Point[E], subtract bool) {
	w.Mul(&w.addend.t2d, &q.T, &w.twoD)
	w.AddSub(&w.addend.sum, &w.addend.diff, &q.Y, &q.X)
	if subtract {
		w.negateAddend(&w.addend, All)
	}
	w.Mul(&p.Z, &p.Z, &q.Z)
	w.addAffine(p, &w.addend)
}

// addAffine adds q to p. If q is not affine, p.Z must first be multiplied by its Z.
func (w *workspace[E]) addAffine(p *Point[E], q *addend[E]) {
	w.addAffineBeforeShift(p, q)
	w.Mul(&p.T, &w.e, &w.h)
}

// addAffineBeforeShift is the complete addition of Hisil, Wong, Carter and Dawson
// for a = −1. It does not compute T, which is w.e·w.h.
func (w *workspace[E]) addAffineBeforeShift(p *Point[E], q *addend[E]) {
	e, f, g, h := &w.e, &w.f, &w.g, &w.h
	w.AddSub(h, e, &p.Y, &p.X) // size 2
	w.Mul(f, &p.T, &q.t2d)
	w.Mul(h, h, &q.sum)
	w.Mul(e, e, &q.diff)
	w.TwiceAddSub(g, f, &p.Z, f) // size 3
	w.Mul(&p.Z, f, g)
	w.AddSub(h, e, h, e) // size 2
	w.Mul(&p.Y, g, h)
	w.Mul(&p.X, e, f)
}

// shift multiplies p by 2ⁿ, for n ≥ 1. A doubling does not read T, so only the last computes it.
func (w *workspace[E]) shift(p *Point[E], n int) {
	e, f, g, h := &w.e, &w.f, &w.g, &w.h
	for range n {
		w.Square(h, &p.Y)
		w.Square(g, &p.X)
		w.Add(e, &p.X, &p.Y) // size 2
		w.Square(f, &p.Z)
		w.AddSub(h, g, h, g) // size 2
		w.Square(e, e)
		w.TwiceAddSub(&p.T, f, f, g) // size 4; the sum is not used
		w.Mul(&p.Y, g, h)
		w.Sub(e, e, h) // size 3
		w.Mul(&p.X, e, f)
		w.Mul(&p.Z, f, g)
	}
	w.Mul(&p.T, e, h)
}

// produce sets dst[i:i+8], for each multiple i of 8, to the points that compute
// leaves in its first argument. It calls compute before it writes those points.
func (w *workspace[E]) produce(dst []portable.Point, compute func(p *Point[E], i int)) {
	w.produceBatches(dst, func(batch []Point[E], start int) {
		for j := range batch {
			compute(&batch[j], start+j*Count)
		}
	})
}

// produceBatches is produce for a function that computes many vectors at a time.
// Z is never zero, as the formulas are complete.
func (w *workspace[E]) produceBatches(dst []portable.Point, compute func(batch []Point[E], start int)) {
	for start := 0; start < len(dst); start += batchVectors * Count {
		batch := w.batch[:min(vectors(len(dst)-start), batchVectors)]
		compute(batch, start)
		w.invertEachZ(batch)
		for j := range batch {
			w.store(dst[start+j*Count:], &batch[j])
		}
	}
}

// store writes points whose T is 1/Z.
func (w *workspace[E]) store(dst []portable.Point, p *Point[E]) {
	w.Mul(&p.X, &p.X, &p.T)
	w.Mul(&p.Y, &p.Y, &p.T)
	w.StorePoints(dst, &p.X, &p.Y)
}

// invertEachZ sets each T to 1/Z, with one inversion for them all. No Z may be zero.
func (w *workspace[E]) invertEachZ(batch []Point[E]) {
	product := &w.scratch[0].Z
	w.Set(product, &w.one)
	for j := range batch {
		w.Set(&batch[j].T, product) // the product of the earlier Z
		w.Mul(product, product, &batch[j].Z)
	}
	w.invert(product)
	for j := len(batch) - 1; j >= 0; j-- {
		w.Mul(&batch[j].T, &batch[j].T, product)
		w.Mul(product, product, &batch[j].Z)
	}
}

// Add sets dst[i] = a[i] + b[i], or a[i] − b[i] if subtract is set.
func (m *Arithmetic[E]) Add(dst, a, b []portable.Point, subtract bool) {
	if len(dst) < Count*m.cost {
		m.short.Add(dst, a, b, subtract)
		return
	}
	w := m.acquire()
	defer m.release(w)
	w.produce(dst, func(p *Point[E], i int) {
		w.load(p, a[i:])
		w.loadAddend(&w.addend, b[i:])
		if subtract {
			w.negateAddend(&w.addend, All)
		}
		w.addAffine(p, &w.addend)
	})
}

// Run takes many steps of addition, and makes only their last results affine. It does nothing,
// and reports false, if the vectors are too short or too many for that.
func (m *Arithmetic[E]) Run(slots [][]portable.Point, inputs int, steps []portable.Step) bool {
	n, derived := len(slots[0]), len(slots)-inputs
	if n < Count*m.cost || derived == 0 || len(slots) > batchVectors/2 {
		return false
	}
	w := m.acquire()
	defer m.release(w)
	given, most := w.batch[:inputs], (batchVectors-inputs)/derived
	for start := 0; start < n; start += most * Count {
		batch := w.batch[inputs:][:derived*min(most, vectors(n-start))]
		for j := 0; j < len(batch); j += derived {
			for i := range given {
				w.load(&given[i], slots[i][start+j/derived*Count:])
			}
			slot := func(i int) *Point[E] {
				if i < inputs {
					return &given[i]
				}
				return &batch[j+i-inputs]
			}
			for _, step := range steps {
				if step.Dst != step.A {
					w.keep(slot(step.Dst), All, slot(step.A))
				}
				w.addOrSubtract(slot(step.Dst), slot(step.B), step.Subtract)
			}
		}
		w.invertEachZ(batch)
		for j := range batch {
			w.store(slots[inputs+j%derived][start+j/derived*Count:], &batch[j])
		}
	}
	return true
}
