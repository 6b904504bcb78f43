//go:build go1.27 && goexperiment.simd && amd64

package avx512

import "hustings/internal/crypto/group/portable"

// point is eight points (X : Y : Z : T), with x = X/Z, y = Y/Z and xy = T/Z.
// Every coordinate has size 1.
type point struct{ x, y, z, t element }

// addend is eight points made ready for addition: Y+X, Y−X and 2Z, of size 2,
// and 2dT. An affine addend has Z = 1, and leaves z2 unset.
type addend struct{ sum, diff, t2d, z2 element }

// keep sets p to q in the given lanes, and to the identity in the others.
func (w *workspace) keep(p *point, in laneSet, q *point) {
	p.x.choose(in, &q.x, &w.zero)
	p.y.choose(in, &q.y, &w.one)
	p.z.choose(in, &q.z, &w.one)
	p.t.choose(in, &q.t, &w.zero)
}

func (w *workspace) setIdentity(p *point) { w.keep(p, 0, p) }

// load sets p to the first eight of src.
func (w *workspace) load(p *point, src []portable.Point) {
	loadAffine(&p.x, &p.y, src)
	p.z.set(&w.one)
	p.t.mul(&p.x, &p.y)
}

// loadAddend sets the affine addend q to the first eight of src.
func (w *workspace) loadAddend(q *addend, src []portable.Point) {
	x, y := &w.e, &w.f
	loadAffine(x, y, src)
	q.t2d.mul(x, y)
	addSub(&q.sum, &q.diff, y, x)
	q.t2d.mul(&q.t2d, &w.twoD)
}

func (w *workspace) setAddend(q *addend, p *point) {
	q.t2d.mul(&p.t, &w.twoD)
	addSub(&q.sum, &q.diff, &p.y, &p.x)
	q.z2.add(&p.z, &p.z)
}

// negate negates q in the given lanes.
func (q *addend) negate(in laneSet) {
	swap(in, &q.sum, &q.diff)
	q.t2d.negate(in, &q.t2d)
}

// addPoint adds q to p. It overwrites w.addend.
func (w *workspace) addPoint(p, q *point) {
	w.setAddend(&w.addend, q)
	w.add(p, &w.addend)
}

// add adds q to p.
func (w *workspace) add(p *point, q *addend) {
	w.g.mul(&p.z, &q.z2)
	w.finishAddition(p, q)
}

// addAffine adds the affine addend q to p.
func (w *workspace) addAffine(p *point, q *addend) {
	w.g.add(&p.z, &p.z)
	w.finishAddition(p, q)
}

// finishAddition is the complete addition of Hisil, Wong, Carter and Dawson for
// a = −1, given 2·Z₁·Z₂, of size at most 2, in w.g.
func (w *workspace) finishAddition(p *point, q *addend) {
	e, f, g, h := &w.e, &w.f, &w.g, &w.h
	addSub(h, e, &p.y, &p.x) // size 2
	f.mul(&p.t, &q.t2d)
	h.mul(h, &q.sum)
	e.mul(e, &q.diff)
	addSub(g, f, g, f) // size 3
	p.z.mul(f, g)
	addSub(h, e, h, e) // size 2
	p.y.mul(g, h)
	p.x.mul(e, f)
	p.t.mul(e, h)
}

// shift multiplies p by 2ⁿ, for n ≥ 1. A doubling does not read T, so only the last computes it.
func (w *workspace) shift(p *point, n int) {
	e, f, g, h := &w.e, &w.f, &w.g, &w.h
	for range n {
		h.square(&p.y)
		g.square(&p.x)
		e.add(&p.x, &p.y) // size 2
		f.square(&p.z)
		e.square(e)
		addSub(h, g, h, g) // size 2
		p.y.mul(g, h)
		f.add(f, f)
		f.sub(f, g) // size 4
		e.sub(e, h) // size 3
		p.x.mul(e, f)
		p.z.mul(f, g)
	}
	p.t.mul(e, h)
}

// produce sets dst[i:i+8], for each multiple i of 8, to the points that compute
// leaves in its first argument. It calls compute before it writes those points.
// A batch shares one inversion; Z is never zero, as the formulas are complete.
func (w *workspace) produce(dst []portable.Point, compute func(p *point, i int)) {
	for start := 0; start < len(dst); start += batchVectors * lanes {
		batch := w.batch[:min(vectors(len(dst)-start), batchVectors)]
		for j := range batch {
			compute(&batch[j], start+j*lanes)
		}
		// T is no longer needed: it keeps the product of the earlier Z.
		product := &w.spare[0].z
		product.set(&w.one)
		for j := range batch {
			batch[j].t.set(product)
			product.mul(product, &batch[j].z)
		}
		w.invert(product)
		for j := len(batch) - 1; j >= 0; j-- {
			p := &batch[j]
			p.t.mul(&p.t, product)
			product.mul(product, &p.z)
			p.x.mul(&p.x, &p.t)
			p.y.mul(&p.y, &p.t)
			storeAffine(dst[start+j*lanes:], &p.x, &p.y)
		}
	}
}

// Add sets dst[i] = a[i] + b[i], or a[i] − b[i] if subtract is set.
func (m Arithmetic) Add(dst, a, b []portable.Point, subtract bool) {
	if len(dst) < lanes {
		m.short.Add(dst, a, b, subtract)
		return
	}
	w := acquire()
	defer w.release()
	w.produce(dst, func(p *point, i int) {
		w.load(p, a[i:])
		w.loadAddend(&w.addend, b[i:])
		if subtract {
			w.addend.negate(allLanes)
		}
		w.addAffine(p, &w.addend)
	})
}
