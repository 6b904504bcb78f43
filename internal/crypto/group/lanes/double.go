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

// EncodeMul writes to each dst[c] 32 bytes for each k[c]·src[i], in constant time.
func (m *Arithmetic[E]) EncodeMul(dst [][]byte, k []scalar.Scalar, src []portable.Point) {
	if len(src) < m.cost {
		m.short.EncodeMul(dst, k, src)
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
			w.Store(dst[c][32*i:], w.finishEncodingDouble(&batch[j], &w.doubles[j]))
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

// finishEncodingDouble returns s, given 1/efgh in p.T. It makes the same two
// choices of sign as finishEncoding.
func (w *workspace[E]) finishEncodingDouble(p *Point[E], d *doubled[E]) *E {
	zInv, tInv, factor, s := &p.X, &p.Y, &w.e, &w.f
	w.Mul(s, &p.X, &p.X)
	w.Mul(zInv, &p.X, &p.T) // 1/fh
	w.Mul(tInv, &p.Y, &p.T) // 1/eg
	w.Mul(s, s, &p.T)
	rotate := w.IsNegative(s)
	w.Swap(rotate, &d.e, &d.g)
	w.Negate(&d.g, rotate, &d.g)
	w.Mul(&d.f, &d.f, &w.sqrtM1)
	w.Choose(&d.h, rotate, &d.f, &d.h)
	w.Choose(factor, rotate, &w.sqrtM1, &w.invSqrtAMinusD)
	w.Mul(s, &d.h, &d.e)
	w.Mul(s, s, zInv)
	w.Negate(&d.g, w.IsNegative(s), &d.g)
	w.Mul(factor, factor, &d.g)
	w.Mul(factor, factor, tInv)
	w.Sub(s, &d.h, &d.g) // size 6
	w.Mul(s, s, factor)
	w.absolute(s, s)
	return s
}
