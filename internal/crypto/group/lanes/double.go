package lanes

import (
	"hustings/internal/crypto/group/portable"
	"hustings/internal/crypto/group/scalar"
)

// Encoding takes a square root, but for twice a known point that root is a
// rational function of the point. So EncodeMul multiplies by k/2, and encodes the
// doubles with one inversion for a whole batch.

// doubled is the point 2P, with x = e/f and y = g/h.
type doubled[E any] struct{ e, f, g, h E }

// oneHalf is 1/2 modulo the group's order.
var oneHalf = *new(scalar.Scalar).Invert(new(scalar.FromUint64(2)))

// EncodeMul writes to each dst[c] 32 bytes for each k[c]·src[i], and their roots to roots[c], in constant time.
func (m *Arithmetic[E]) EncodeMul(dst, roots [][]byte, k []scalar.Scalar, src []portable.Point) {
	if len(src) < m.cost {
		m.short.EncodeMul(dst, roots, k, src)
		return
	}
	w := m.acquire()
	defer m.release(w)
	halves := make([][Count]scalar.Scalar, len(k))
	for c := range k {
		halves[c] = inEveryLane(new(scalar.Scalar).Multiply(&k[c], &oneHalf))
	}
	// Product number n is that of scalar n mod len(k) and vector ⌊n/len(k)⌋.
	products := vectors(len(src)) * len(k)
	for first := 0; first < products; first += batchVectors {
		batch := w.batch[:min(products-first, batchVectors)]
		for j := range batch {
			c, i := (first+j)%len(k), (first+j)/len(k)*Count
			switch {
			case len(k) == 1:
				w.straus(&batch[j], halves[c][:], src[i:], scalar.Bits)
			case c == 0:
				w.fillPieces(src[i:])
				fallthrough
			default:
				w.mulPieces(&batch[j], halves[c][:])
			}
			w.startEncodingDouble(&batch[j], &w.doubles[j])
		}
		w.invertEachZ(batch)
		for j := range batch {
			c, i := (first+j)%len(k), (first+j)/len(k)*Count
			w.encodeWithRoots(dst[c][32*i:], roots[c][32*i:], &batch[j], &w.doubles[j])
		}
	}
}

// double sets d to 2p, and overwrites p.
func (w *workspace[E]) double(d *doubled[E], p *Point[E]) {
	w.Mul(&d.e, &p.X, &p.Y)
	w.Add(&d.e, &d.e, &d.e) // size 2
	w.Square(&p.X, &p.X)
	w.Square(&p.Y, &p.Y)
	w.Square(&p.Z, &p.Z)
	w.AddSub(&d.g, &d.f, &p.Y, &p.X)      // size 2
	w.TwiceAddSub(&p.T, &d.h, &p.Z, &d.f) // size 4; the sum is not used
}

// startEncodingDouble sets d to 2p, and then p to (eg, fh, efgh). Since e is 0 if 2p
// stands for the identity, those lanes get (0, 0, 1) instead, which leads to s = 0.
func (w *workspace[E]) startEncodingDouble(p *Point[E], d *doubled[E]) {
	w.double(d, p)
	w.Mul(&p.X, &d.e, &d.g)
	w.Mul(&p.Y, &d.f, &d.h)
	w.Mul(&p.Z, &p.X, &p.Y)
	identity := w.IsZero(&p.Z)
	w.Choose(&p.Y, identity, &w.zero, &p.Y)
	w.Choose(&p.Z, identity, &w.one, &p.Z)
}

// encodeWithRoots writes the encodings of some points and their roots, given 1/efgh in p.T.
func (w *workspace[E]) encodeWithRoots(dst, roots []byte, p *Point[E], d *doubled[E]) {
	affine, root, overEG, overFH := &w.scratch[1], &w.root[0], &w.e, &w.f
	w.Mul(overEG, &p.Y, &p.T)
	w.Mul(overFH, &p.X, &p.T)
	w.Mul(&affine.X, &d.e, &d.h)
	w.Mul(&affine.Y, &d.g, &d.f)
	w.Mul(root, &p.Y, &d.h)
	w.Mul(&affine.X, &affine.X, overFH)
	w.Mul(&affine.Y, &affine.Y, overFH)
	w.Mul(&affine.T, &p.X, overFH)

	// The root is 1/(c·a·xy) = fh·h·g/(c·(eg)²).
	w.Mul(root, root, &d.g)
	w.Square(overEG, overEG)
	w.Mul(root, root, &w.invSqrtAMinusD)
	w.Mul(root, root, overEG)
	u1 := &w.u[0]
	w.Square(u1, &affine.Y)
	w.Sub(u1, &w.one, u1) // size 2
	s, factor := w.finishEncoding(affine, u1, root)
	w.Store(dst, s)

	// Decoding s needs x/(2s·(1+s²)). That is x·factor·((1+y)/2)², as s = (1−y)·factor.
	w.Add(root, &w.one, &affine.Y) // size 2
	w.Mul(factor, factor, &affine.X)
	w.Square(root, root)
	w.Mul(factor, factor, &w.oneQuarter)
	w.Mul(root, root, factor)
	// Its sign depends on the input element, and would show one bit of where a shuffled row came from.
	w.absolute(root, root)
	w.Store(roots, root)
}
