package lanes

import (
	"slices"

	"hustings/internal/crypto/group/scalar"
)

// A shuffle decodes a point, adds a multiple of a base, and encodes the sum. Decoding takes a square
// root, and encoding usually takes another. This file does without the second.
//
// With c² = −1 − d, every point (x, y) that stands for an element has an n with c²n² = −1 − dy².
// Then a = xn has c²a² = 1 − y², which is the root that encoding needs. Decoding finds n, and for a
// doubled point it is a rational function of the half. The triples (a, y, n) are Jacobi's elliptic
// functions sd, cd and nd, so they add by rational formulas too:
//
//	D  = 1 − d(1+d)·a₁²a₂²
//	a₃ = (a₁·y₂n₂ + a₂·y₁n₁) / D
//	y₃ = (y₁y₂ + (1+d)·a₁a₂·n₁n₂) / D
//	n₃ = (n₁n₂ + d·a₁a₂·y₁y₂) / D
//
// These are not complete. If any divisor is zero, the caller takes the long way.

// TranslateVarTime writes to dst the encoding of each element of src plus k[i]·base, and to dstRoots
// the roots that decode those. srcRoots is nil, or a guess at the roots of src. It reports false if src is
// too short to gain, holds an invalid encoding, or meets a special case. dst and dstRoots are then undefined.
func (t *table[E]) TranslateVarTime(dst, dstRoots, src, srcRoots []byte, k []scalar.Scalar) bool {
	m := t.arithmetic
	if len(k) < Count {
		return false
	}
	multiply := t.quickest(len(k))
	w := m.acquire()
	defer m.release(w)
	for start := 0; start < len(k); start += batchVectors * Count {
		batch := w.batch[:min(vectors(len(k)-start), batchVectors)]
		w.mulHalves(batch, multiply, k[start:])
		if !w.startTranslating(batch, src, srcRoots, start) {
			return false
		}
		w.invertEachZ(batch)
		if w.IsZero(&batch[0].T) != 0 { // One zero makes every inverse in its lane zero.
			return false
		}
		for j := range batch {
			at := 32 * (start + j*Count)
			w.encodeWithRoots(dst[at:], dstRoots[at:], &batch[j], &w.doubles[j])
		}
	}
	return true
}

// mulHalves sets batch to k/2 times the base.
func (w *workspace[E]) mulHalves(batch []Point[E], multiply multiplier[E], k []scalar.Scalar) {
	for part := range slices.Chunk(batch, len(w.nextScalars)/Count) {
		halves := w.nextScalars[:min(len(k), len(part)*Count)]
		for i := range halves {
			halves[i].Halve(&k[i])
		}
		multiply(w, part, halves)
		k = k[len(halves):]
	}
}

// startTranslating adds twice each point of batch to an element of src, from element start on.
// It reports whether all those are valid.
func (w *workspace[E]) startTranslating(batch []Point[E], src, roots []byte, start int) bool {
	x, y, n := &w.scratch[1].X, &w.scratch[1].Y, &w.scratch[1].Z
	valid := All
	for first := 0; first < len(batch); first += blockVectors {
		count := min(len(batch)-first, blockVectors)
		rooted := w.findRoots(count, src, roots, start+first*Count)
		for j := range count {
			valid &= rooted[j] & w.finishDecoding(j, x, y)
			w.Mul(n, &w.root[j], &w.kept[2][j])
			w.Mul(n, n, &w.invSqrtAMinusD)
			w.addToDouble(&batch[first+j], &w.doubles[first+j], x, y, n)
		}
	}
	return valid == All
}

// addToDouble adds (x, y), whose n is given, to 2p. It leaves the numerators of the sum's a, y and n in
// sum.e, sum.g and sum.f, and their divisor in sum.h. It sets p to (eg, fh, efgh), and overwrites x, y and n.
func (w *workspace[E]) addToDouble(p *Point[E], sum *doubled[E], x, y, n *E) {
	w.double(sum, p) // Now a₂ = e/h, y₂ = g/h and n₂ = f/h.
	a, aa, yy, nn, term := x, &w.e, &w.f, &w.g, &w.h
	w.Mul(a, x, n)
	w.Mul(aa, a, &sum.e)
	w.Mul(yy, y, &sum.g)
	w.Mul(nn, n, &sum.f)

	w.Mul(a, a, &sum.g)
	w.Mul(y, y, n)
	w.Mul(term, &sum.e, &sum.h)
	w.Mul(a, a, &sum.f)
	w.Mul(term, term, y)
	w.Add(&sum.e, a, term) // size 2

	daa := n
	w.Mul(daa, aa, &w.d)
	w.Add(aa, aa, daa) // size 2
	w.Mul(&sum.g, yy, &sum.h)
	w.Mul(term, aa, nn)
	w.Add(&sum.g, &sum.g, term) // size 2

	w.Mul(&sum.f, nn, &sum.h)
	w.Mul(term, daa, yy)
	w.Add(&sum.f, &sum.f, term) // size 2

	w.Square(&sum.h, &sum.h)
	w.Mul(term, daa, aa)
	w.Sub(&sum.h, &sum.h, term) // size 2

	w.Mul(&p.X, &sum.e, &sum.g)
	w.Mul(&p.Y, &sum.f, &sum.h)
	w.Mul(&p.Z, &p.X, &p.Y)
}
