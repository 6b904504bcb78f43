package lanes

import (
	"math"
	"math/bits"

	"hustings/internal/crypto/group/portable"
	"hustings/internal/crypto/group/scalar"
)

// Pippenger's bucket method, arranged so that lanes never collide.
//
// There are eight sets of buckets, and at each step every lane adds to a different
// set. A pass over the terms serves eight windows, one for each set: it loads eight
// terms, one to a lane, and in eight steps turns the sets past the lanes. So a term is
// read once for eight additions, nothing is stored for it, and equal scalars
// cost no more than random ones. Windows left over take passes of four, two or
// one, in which each window has several sets.

// maxBucketWidth gives 1.3 MB of buckets, and three whole passes for a full scalar. Wider ones miss the cache too often.
const maxBucketWidth = 11

// stagedTerms is how many terms are copied into the workspace at a time. The
// intrinsics have no prefetch, and one copy waits for memory less than many loads.
const stagedTerms = 256

// MultiMulVarTime sets dst[0] to the sum of k[i]·p[i].
func (m *Arithmetic[E]) MultiMulVarTime(dst []portable.Point, k []scalar.Scalar, p []portable.Point) {
	// Package portable shares its doublings among the terms, so it wins for longer than in Mul.
	if len(k) < m.cost*m.cost {
		m.short.MultiMulVarTime(dst, k, p)
		return
	}
	w := m.acquire()
	defer m.release(w)
	w.produce(dst, func(sum *Point[E], _ int) {
		length := scalar.MaxBitsVarTime(k)
		if width := bucketWidth(vectors(len(k)), length); width > 0 {
			w.pippenger(sum, k, p, length, width)
		} else {
			w.straus(sum, k, p, length)
		}
		w.sumLanes(sum)
	})
}

// bucketWidth returns the cheapest digit width for n vectors of terms, or 0 if
// Straus's method is cheaper. Costs are in eighths of an addition to a bucket.
func bucketWidth(n, length int) int {
	best, least := 0, math.MaxInt
	if n <= strausVectors {
		least = n * (9*scalar.Windows(length, strausWidth) + 64)
	}
	for width := 2; width <= maxBucketWidth; width++ {
		windows := scalar.Windows(length, width)
		passes := windows/Count + bits.OnesCount(uint(windows%Count))
		if cost := 8*(n+1)*windows + passes*(3*n+18<<(width-1)); cost < least {
			best, least = width, cost
		}
	}
	return best
}

// pippenger leaves in the lanes of sum eight parts of the sum of k[i]·p[i].
func (w *workspace[E]) pippenger(sum *Point[E], k []scalar.Scalar, p []portable.Point, length, width int) {
	w.setIdentity(sum)
	w.sumWindows(k, p, scalar.Windows(length, width), width, func(_ int, parts *Point[E]) {
		w.shift(sum, width)
		w.addPoint(sum, parts)
	})
}

// WindowSumsVarTime sets each dst[window] to the sum of p[i] times that digit of k[i].
func (m *Arithmetic[E]) WindowSumsVarTime(dst []portable.Point, k []scalar.Scalar, p []portable.Point, width int) {
	w := m.acquire()
	defer m.release(w)
	batch := w.batch[:len(dst)]
	w.sumWindows(k, p, len(dst), width, func(window int, parts *Point[E]) { w.keep(&batch[window], All, parts) })
	for window := range batch {
		w.sumLanes(&batch[window])
	}
	w.invertEachZ(batch)
	for window := range batch {
		w.store(dst[window:window+1], &batch[window])
	}
}

// sumWindows gives take the sum for each of so many windows, from the highest down. The lanes hold eight parts of it.
func (w *workspace[E]) sumWindows(k []scalar.Scalar, p []portable.Point, windows, width int, take func(window int, parts *Point[E])) {
	// Each set has a bucket for each magnitude of a digit. That of magnitude 0 is never summed.
	largest := 1 << (width - 1)
	for left := windows; left > 0; {
		served := min(Count, left&-left)
		left -= served
		w.serve(served)
		w.buckets.Reset(largest + 1)
		for i := 0; i < len(k); i += stagedTerms {
			n := copy(w.nextScalars[:], k[i:])
			copy(w.nextPoints[:], p[i:])
			w.accumulate(w.nextScalars[:n], w.nextPoints[:n], left, served, width)
		}
		totals := w.reduce(largest)
		firstSets := All / Set(1<<served-1) // the sets of the pass's lowest window
		for i := served - 1; i >= 0; i-- {
			w.keep(&w.scratch[0], firstSets<<i, totals)
			take(left+i, &w.scratch[0])
		}
	}
}

// serve deals so many windows out to the sets of buckets.
func (w *workspace[E]) serve(windows int) {
	for rotation := range windows {
		for lane := range Count {
			w.windows[rotation][lane] = int64((lane ^ rotation) & (windows - 1))
		}
	}
}

// accumulate adds each term to one bucket for each of the served windows, from first up.
func (w *workspace[E]) accumulate(k []scalar.Scalar, p []portable.Point, first, served, width int) {
	sums, q := &w.scratch[0], &w.addend
	for i := 0; i < len(k); i += Count {
		w.scalars[0].load(k[i:])
		for rotation := range served {
			w.Cut(&w.digits[rotation], &w.scalars[0], first, &w.windows[rotation], width)
		}
		w.loadAddend(q, p[i:])
		for rotation := range served {
			d := &w.digits[rotation]
			if d.Zero == All {
				continue
			}
			// For a negative digit, this makes the bucket −(−bucket + term).
			w.buckets.Gather(sums, d, rotation)
			w.addAffine(sums, q)
			w.buckets.Scatter(sums, d, rotation)
		}
	}
}

// reduce returns, for each set, the sum of its buckets, each times its number.
func (w *workspace[E]) reduce(largest int) *Point[E] {
	next, running, total, d := &w.scratch[0], &w.scratch[1], &w.scratch[2], &w.digits[0]
	w.setIdentity(running)
	w.setIdentity(total)
	for n := largest; n > 0; n-- {
		w.buckets.Gather(next, d.setAll(n), 0)
		w.addPoint(running, next)
		w.addPoint(total, running)
	}
	return total
}

// sumLanes sets every lane of p to the sum of all its lanes. It moves points between lanes through the buckets.
func (w *workspace[E]) sumLanes(p *Point[E]) {
	q, first := &w.scratch[0], new(Digits)
	w.buckets.Reset(1)
	for distance := 1; distance < Count; distance *= 2 {
		w.buckets.Scatter(p, first, 0)
		w.buckets.Gather(q, first, distance)
		w.addPoint(p, q)
	}
}
