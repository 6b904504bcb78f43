package lanes

import (
	"encoding/binary"
	"math/bits"

	"hustings/internal/crypto/group/portable"
)

// Decode and Encode follow RFC 9496, sections 4.3.1 and 4.3.2. Each is cut in
// two around its square root, which a block of vectors takes together.

const blockPoints = blockVectors * Count

// Decode reads 32 bytes for each of dst. It returns how many it read before the
// first that is not a canonical encoding. roots is nil, or holds a guess at each
// result of Roots.
func (m *Arithmetic[E]) Decode(dst []portable.Point, src, roots []byte) int {
	if len(dst) < max(2, m.cost) {
		return m.short.Decode(dst, src, roots)
	}
	w := m.acquire()
	defer m.release(w)
	for start := 0; start < len(dst); start += blockPoints {
		n := min(vectors(len(dst)-start), blockVectors)
		rooted := w.findRoots(n, src, roots, start)
		for j := range n {
			i, x, y := start+j*Count, &w.g, &w.h
			valid := rooted[j] & w.finishDecoding(j, x, y)
			good := min(bits.TrailingZeros8(^valid), len(dst)-i)
			if good > 0 {
				w.StorePoints(dst[i:i+good], x, y)
			}
			if valid != All {
				return i + good
			}
		}
	}
	return len(dst)
}

// findRoots starts to decode n vectors of src, from element start on, and sets w.root. It returns the
// lanes that are well formed and have a root.
func (w *workspace[E]) findRoots(n int, src, roots []byte, start int) (rooted [blockVectors]Set) {
	for j := range n {
		rooted[j] = w.startDecoding(j, src[32*(start+j*Count):])
	}
	if roots == nil || !w.guessRoots(n, roots[32*start:]) {
		for j, wasSquare := range w.sqrtRatio(n) {
			rooted[j] &= wasSquare
		}
	}
	return rooted
}

// Roots writes the inverse square root that decoding takes, for each 32 bytes of
// src. It reports false if one has none.
func (m *Arithmetic[E]) Roots(dst, src []byte) bool {
	w := m.acquire()
	defer m.release(w)
	for start := 0; start < len(src)/32; start += blockPoints {
		n := min(vectors(len(src)/32-start), blockVectors)
		rooted := w.findRoots(n, src, nil, start)
		for j := range n {
			if rooted[j] != All {
				return false
			}
			w.Store(dst[32*(start+j*Count):], &w.root[j])
		}
	}
	return true
}

// guessRoots loads the first n of w.root, and reports whether all are right. Either
// sign will do, as finishDecoding ignores it.
func (w *workspace[E]) guessRoots(n int, roots []byte) bool {
	for j := range n {
		w.Load(&w.root[j], roots[32*j*Count:], 32)
		w.Square(&w.e, &w.root[j])
		w.Mul(&w.e, &w.e, &w.v[j])
		w.Sub(&w.e, &w.e, &w.one) // size 2
		if w.IsZero(&w.e) != All {
			return false
		}
	}
	return true
}

// startDecoding returns the lanes whose s is canonical and not negative.
func (w *workspace[E]) startDecoding(j int, src []byte) Set {
	s, ss, v, u1, u2 := &w.kept[0][j], &w.kept[1][j], &w.kept[2][j], &w.e, &w.f
	w.Load(s, src, 32)
	w.Square(ss, s)
	w.AddSub(u2, u1, &w.one, ss) // size 2
	w.Square(u1, u1)
	w.Square(u2, u2)
	w.Mul(v, u1, &w.d)
	w.Add(v, v, u2) // size 2
	w.Negate(v, All, v)
	w.Set(&w.u[j], &w.one)
	w.Mul(&w.v[j], v, u2)
	return canonicalAndEven(src)
}

// canonicalAndEven returns the lanes whose 32 bytes spell an even number below p.
func canonicalAndEven(src []byte) (in Set) {
	for lane, b := range new(Rows).SetBytes(src, 32) {
		_, below := bits.Sub64(binary.LittleEndian.Uint64(b[0:]), 1<<64-19, 0)
		_, below = bits.Sub64(binary.LittleEndian.Uint64(b[8:]), 1<<64-1, below)
		_, below = bits.Sub64(binary.LittleEndian.Uint64(b[16:]), 1<<64-1, below)
		_, below = bits.Sub64(binary.LittleEndian.Uint64(b[24:]), 1<<63-1, below)
		in |= (Set(below) &^ b[0]) << lane
	}
	return in
}

// finishDecoding returns the lanes in which xy is not negative and y is not 0.
func (w *workspace[E]) finishDecoding(j int, x, y *E) Set {
	s, ss, v, u1, denX := &w.kept[0][j], &w.kept[1][j], &w.kept[2][j], &w.e, &w.f
	w.AddSub(denX, u1, &w.one, ss) // size 2
	w.Mul(denX, denX, &w.root[j])
	w.Mul(y, &w.root[j], v)
	w.Add(x, s, s) // size 2
	w.Mul(x, x, denX)
	w.Mul(y, y, denX)
	w.absolute(x, x)
	w.Mul(y, y, u1)
	t := &w.e
	w.Mul(t, x, y)
	return ^(w.IsNegative(t) | w.IsZero(y))
}

// Encode writes 32 bytes for each of src.
func (m *Arithmetic[E]) Encode(dst []byte, src []portable.Point) {
	if len(src) < max(2, m.cost) {
		m.short.Encode(dst, src)
		return
	}
	w := m.acquire()
	defer m.release(w)
	for start := 0; start < len(src); start += blockPoints {
		n := min(vectors(len(src)-start), blockVectors)
		for j := range n {
			w.startEncoding(j, src[start+j*Count:])
		}
		w.sqrtRatio(n)
		for j := range n {
			s, _ := w.finishEncoding(&w.batch[j], &w.kept[0][j], &w.root[j])
			w.Store(dst[32*(start+j*Count):], s)
		}
	}
}

// startEncoding keeps the point in w.batch[j]. As Z is 1, the RFC's u2 is T.
func (w *workspace[E]) startEncoding(j int, src []portable.Point) {
	p, u1 := &w.batch[j], &w.kept[0][j]
	w.load(p, src)
	w.Square(u1, &p.Y)
	w.Sub(u1, &w.one, u1) // size 2
	w.Square(&w.v[j], &p.T)
	w.Mul(&w.v[j], &w.v[j], u1)
	w.Set(&w.u[j], &w.one)
}

// finishEncoding takes an affine point, 1 − y² and the root. It moves p to the point that s decodes
// to, up to the sign of x. It returns s, and the factor that makes s from 1 − y.
func (w *workspace[E]) finishEncoding(p *Point[E], u1, root *E) (s, factor *E) {
	den1, den2, zInv, s, rotated := &w.e, &w.f, &w.g, &w.h, &w.scratch[0]
	w.Mul(den1, root, u1)
	w.Mul(den2, root, &p.T)
	w.Mul(&rotated.X, &p.Y, &w.sqrtM1)
	w.Mul(zInv, den1, den2)
	w.Mul(&rotated.Y, &p.X, &w.sqrtM1)
	w.Mul(zInv, zInv, &p.T)
	w.Mul(den1, den1, &w.invSqrtAMinusD)
	w.Mul(s, &p.T, zInv)
	rotate := w.IsNegative(s)
	w.Choose(&p.X, rotate, &rotated.X, &p.X)
	w.Choose(&p.Y, rotate, &rotated.Y, &p.Y)
	w.Choose(den2, rotate, den1, den2)
	w.Mul(s, &p.X, zInv)
	w.Negate(&p.Y, w.IsNegative(s), &p.Y)
	w.Sub(s, &w.one, &p.Y) // size 2
	w.Mul(s, s, den2)
	w.absolute(s, s)
	return s, den2
}

// FromUniform derives each of dst from 64 bytes, by RFC 9496, section 4.3.4.
func (m *Arithmetic[E]) FromUniform(dst []portable.Point, src []byte) {
	if len(dst) < max(2, m.cost) {
		m.short.FromUniform(dst, src)
		return
	}
	w := m.acquire()
	defer m.release(w)
	w.produce(dst, func(p *Point[E], i int) {
		w.startElligator(0, src[64*i:])
		w.startElligator(1, src[64*i+32:])
		wasSquare := w.sqrtRatio(2)
		w.finishElligator(0, p, wasSquare[0])
		w.finishElligator(1, &w.scratch[0], wasSquare[1])
		w.addPoint(p, &w.scratch[0])
	})
}

// startElligator and finishElligator are the RFC's function MAP.
func (w *workspace[E]) startElligator(j int, src []byte) {
	t, r, u, v := &w.kept[0][j], &w.kept[1][j], &w.u[j], &w.v[j]
	w.Load(t, src, 64)
	w.Square(r, t)
	w.Mul(r, r, &w.sqrtM1)
	w.Add(u, r, &w.one) // size 2
	w.Mul(u, u, &w.oneMinusDSquared)
	w.Mul(v, r, &w.d)
	w.Add(v, v, &w.one) // size 2
	w.Negate(v, All, v)
	w.Add(&w.e, r, &w.d) // size 2
	w.Mul(v, v, &w.e)
}

func (w *workspace[E]) finishElligator(j int, p *Point[E], wasSquare Set) {
	t, r, s, v := &w.kept[0][j], &w.kept[1][j], &w.root[j], &w.v[j]
	w0, w1, w2, w3 := &w.e, &w.f, &w.g, &w.h
	w.Mul(t, s, t)
	w.Negate(t, ^w.IsNegative(t), t)
	w.Choose(s, wasSquare, s, t)
	c := t
	w.Sub(c, &w.zero, &w.one)
	w.Choose(c, wasSquare, c, r)
	w.Sub(w1, r, &w.one) // size 2
	w.Mul(w1, w1, c)
	w.Mul(w1, w1, &w.dMinusOneSquared)
	w.Sub(w1, w1, v) // size 2
	w.Mul(w1, w1, &w.sqrtADMinusOne)
	w.Add(w0, s, s) // size 2
	w.Mul(w0, w0, v)
	w.Square(s, s)
	w.AddSub(w3, w2, &w.one, s) // size 2
	w.Mul(&p.X, w0, w3)
	w.Mul(&p.Y, w2, w1)
	w.Mul(&p.Z, w1, w3)
	w.Mul(&p.T, w0, w2)
}
