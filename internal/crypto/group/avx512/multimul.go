//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"math"
	"math/bits"
	"simd/archsimd"
	"sync"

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

// maxBucketWidth gives 660 kB of buckets. Wider ones leave the core's own cache, and are slower.
const maxBucketWidth = 10

// stagedTerms is how many terms are copied into the workspace at a time. The
// intrinsics have no prefetch, and one copy waits for memory less than many loads.
const stagedTerms = 256

// bucket is one point: limbs 0 to 3 of each coordinate, then the four top limbs.
// Y and Z are stored less one, so that zeroed memory is the identity.
type bucket [5][32]byte

var (
	bucketPool  = sync.Pool{New: func() any { return new([]bucket) }}
	laneNumbers = [lanes]int64{0, 1, 2, 3, 4, 5, 6, 7}
)

// MultiMulVarTime sets dst[0] to the sum of k[i]·p[i].
func (Arithmetic) MultiMulVarTime(dst []portable.Point, k []scalar.Scalar, p []portable.Point) {
	w := acquire()
	defer w.release()
	w.produce(dst, func(sum *point, _ int) {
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
		passes := windows/lanes + bits.OnesCount(uint(windows%lanes))
		if cost := 8*(n+1)*windows + passes*(3*n+18<<(width-1)); cost < least {
			best, least = width, cost
		}
	}
	return best
}

// pippenger leaves in the lanes of sum eight parts of the sum of k[i]·p[i].
func (w *workspace) pippenger(sum *point, k []scalar.Scalar, p []portable.Point, length, width int) {
	pooled := bucketPool.Get().(*[]bucket)
	defer bucketPool.Put(pooled)
	// Bucket 8·size + set takes the digits of that size. Those of size 0 are never summed.
	n := lanes * (1<<(width-1) + 1)
	if len(*pooled) < n {
		*pooled = make([]bucket, n)
	}
	buckets := (*pooled)[:n]

	w.setIdentity(sum)
	for left := scalar.Windows(length, width); left > 0; {
		served := min(lanes, left&-left)
		left -= served
		clear(buckets)
		for i := 0; i < len(k); i += stagedTerms {
			n := copy(w.nextScalars[:], k[i:])
			copy(w.nextPoints[:], p[i:])
			w.accumulate(buckets, w.nextScalars[:n], w.nextPoints[:n], left, served, width)
		}
		totals := w.reduce(buckets)
		firstSets := allLanes / laneSet(1<<served-1) // the sets of the pass's lowest window
		for i := served - 1; i >= 0; i-- {
			w.shift(sum, width)
			w.keep(&w.spare[0], firstSets<<i, totals)
			w.addPoint(sum, &w.spare[0])
		}
	}
}

// accumulate adds each term to one bucket for each of the served windows, from first up.
func (w *workspace) accumulate(buckets []bucket, k []scalar.Scalar, p []portable.Point, first, served, width int) {
	sums, q := &w.spare[0], &w.addend
	var (
		index    [lanes][lanes]int64 // by turn and lane
		negative [lanes]laneSet
		needed   [lanes]bool
		chosen   [lanes]*bucket
	)
	for i := 0; i < len(k); i += lanes {
		w.scalars[0].load(k[i:])
		for turn := range served {
			var size vec
			set := archsimd.LoadInt64x8Array(&laneNumbers).Xor(splat(int64(turn)))
			size, negative[turn] = w.scalars[0].digits(set.And(splat(int64(served-1))).Add(splat(int64(first))), width)
			size.ShiftAllLeft(3).Add(set).StoreArray(&index[turn])
			needed[turn] = size.Equal(vec{}).ToBits() != allLanes
		}
		w.loadAddend(q, p[i:])
		var negated laneSet
		for turn := range served {
			if !needed[turn] {
				continue
			}
			for lane, j := range &index[turn] {
				chosen[lane] = &buckets[j]
			}
			w.gather(sums, &chosen)
			q.negate(negated ^ negative[turn])
			negated = negative[turn]
			w.addAffine(sums, q)
			w.scatter(&chosen, sums)
		}
	}
}

// reduce returns, for each set, the sum of its buckets weighted by their digit sizes.
func (w *workspace) reduce(buckets []bucket) *point {
	next, running, total := &w.spare[0], &w.spare[1], &w.spare[2]
	w.setIdentity(running)
	w.setIdentity(total)
	for i := len(buckets) - lanes; i > 0; i -= lanes {
		b := (*[lanes]bucket)(buckets[i:])
		w.gather(next, &[lanes]*bucket{&b[0], &b[1], &b[2], &b[3], &b[4], &b[5], &b[6], &b[7]})
		w.addPoint(running, next)
		w.addPoint(total, running)
	}
	return total
}

// sumLanes sets every lane of p to the sum of all its lanes.
func (w *workspace) sumLanes(p *point) {
	q, lane := &w.spare[0], archsimd.LoadInt64x8Array(&laneNumbers).ToBits()
	for distance := uint64(1); distance < lanes; distance *= 2 {
		partner := lane.Xor(archsimd.BroadcastUint64x8(distance))
		for i := range p.x {
			q.x[i], q.y[i] = p.x[i].Permute(partner), p.y[i].Permute(partner)
			q.z[i], q.t[i] = p.z[i].Permute(partner), p.t[i].Permute(partner)
		}
		w.addPoint(p, q)
	}
}

func (w *workspace) gather(p *point, b *[lanes]*bucket) {
	p.x[4], p.y[4], p.z[4], p.t[4] = loadPart(b, 4)
	p.x[0], p.x[1], p.x[2], p.x[3] = loadPart(b, 0)
	p.y[0], p.y[1], p.y[2], p.y[3] = loadPart(b, 1)
	p.z[0], p.z[1], p.z[2], p.z[3] = loadPart(b, 2)
	p.t[0], p.t[1], p.t[2], p.t[3] = loadPart(b, 3)
	p.y[0], p.z[0] = p.y[0].Add(w.one[0]), p.z[0].Add(w.one[0])
}

func (w *workspace) scatter(b *[lanes]*bucket, p *point) {
	storePart(b, 2, p.z[0].Sub(w.one[0]), p.z[1], p.z[2], p.z[3])
	storePart(b, 1, p.y[0].Sub(w.one[0]), p.y[1], p.y[2], p.y[3])
	storePart(b, 0, p.x[0], p.x[1], p.x[2], p.x[3])
	storePart(b, 3, p.t[0], p.t[1], p.t[2], p.t[3])
	storePart(b, 4, p.x[4], p.y[4], p.z[4], p.t[4])
}

func loadPart(b *[lanes]*bucket, i int) (w0, w1, w2, w3 vec) {
	return transpose(loadPair(&b[0][i], &b[4][i]), loadPair(&b[1][i], &b[5][i]), loadPair(&b[2][i], &b[6][i]), loadPair(&b[3][i], &b[7][i]))
}

func storePart(b *[lanes]*bucket, i int, w0, w1, w2, w3 vec) {
	w0, w1, w2, w3 = transpose(w0, w1, w2, w3)
	storeLows(&b[0][i], &b[1][i], &b[2][i], &b[3][i], w0, w1, w2, w3)
	storeHighs(&b[4][i], &b[5][i], &b[6][i], &b[7][i], w0, w1, w2, w3)
}
