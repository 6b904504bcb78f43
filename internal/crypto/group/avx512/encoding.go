//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"math/bits"

	"hustings/internal/crypto/group/portable"
)

// Decode and Encode follow RFC 9496, sections 4.3.1 and 4.3.2. Each is cut in
// two around its square root, which a block of vectors takes together.

const blockPoints = blockVectors * lanes

// Decode reads 32 bytes for each of dst. It returns how many it read before the
// first that is not a canonical encoding. roots is nil, or holds a guess at each
// result of Roots.
func (m Arithmetic) Decode(dst []portable.Point, src, roots []byte) int {
	if len(dst) < 2 {
		return m.short.Decode(dst, src, roots)
	}
	w := acquire()
	defer w.release()
	for start := 0; start < len(dst); start += blockPoints {
		n := min(vectors(len(dst)-start), blockVectors)
		var wellFormed [blockVectors]laneSet
		for j := range n {
			wellFormed[j] = w.startDecoding(j, src[32*(start+j*lanes):])
		}
		wasSquare := [blockVectors]laneSet{allLanes, allLanes, allLanes, allLanes}
		if roots == nil || !w.guessRoots(n, roots[32*start:]) {
			wasSquare = w.sqrtRatio(n)
		}
		for j := range n {
			i, x, y := start+j*lanes, &w.g, &w.h
			valid := wellFormed[j] & wasSquare[j] & w.finishDecoding(j, x, y)
			good := min(bits.TrailingZeros8(^valid), len(dst)-i)
			if good > 0 {
				storeAffine(dst[i:i+good], x, y)
			}
			if valid != allLanes {
				return i + good
			}
		}
	}
	return len(dst)
}

// Roots writes the inverse square root that decoding takes, for each 32 bytes of
// src. It reports false if one has none.
func (Arithmetic) Roots(dst, src []byte) bool {
	w := acquire()
	defer w.release()
	for start := 0; start < len(src)/32; start += blockPoints {
		n, good := min(vectors(len(src)/32-start), blockVectors), allLanes
		for j := range n {
			good &= w.startDecoding(j, src[32*(start+j*lanes):])
		}
		wasSquare := w.sqrtRatio(n)
		for j := range n {
			good &= wasSquare[j]
			new(rows).setBytes(dst[32*(start+j*lanes):], 32).store(w.root[j].words())
		}
		if good != allLanes {
			return false
		}
	}
	return true
}

// guessRoots loads the first n of w.root, and reports whether all are right. Either
// sign will do, as finishDecoding ignores it.
func (w *workspace) guessRoots(n int, roots []byte) bool {
	for j := range n {
		w.root[j].setWords(new(rows).setBytes(roots[32*j*lanes:], 32).load())
		w.e.square(&w.root[j])
		w.e.mul(&w.e, &w.v[j])
		w.e.sub(&w.e, &w.one) // size 2
		if w.e.isZero() != allLanes {
			return false
		}
	}
	return true
}

// startDecoding returns the lanes whose s is canonical and not negative.
func (w *workspace) startDecoding(j int, src []byte) laneSet {
	s, ss, v, u1, u2 := &w.kept[0][j], &w.kept[1][j], &w.kept[2][j], &w.e, &w.f
	b0, b1, b2, b3 := new(rows).setBytes(src, 32).load()
	s.setWords(b0, b1, b2, b3)
	c0, c1, c2, c3 := s.words()
	wellFormed := c0.Xor(b0).Or(c1.Xor(b1)).Or(c2.Xor(b2)).Or(c3.Xor(b3)).Or(b0.ShiftAllLeft(63)).Equal(vec{}).ToBits()

	ss.square(s)
	addSub(u2, u1, &w.one, ss) // size 2
	u1.square(u1)
	u2.square(u2)
	v.mul(u1, &w.d)
	v.add(v, u2) // size 2
	v.negate(allLanes, v)
	w.u[j].set(&w.one)
	w.v[j].mul(v, u2)
	return wellFormed
}

// finishDecoding returns the lanes in which xy is not negative and y is not 0.
func (w *workspace) finishDecoding(j int, x, y *element) laneSet {
	s, ss, v, u1, denX := &w.kept[0][j], &w.kept[1][j], &w.kept[2][j], &w.e, &w.f
	addSub(denX, u1, &w.one, ss) // size 2
	denX.mul(denX, &w.root[j])
	y.mul(&w.root[j], v)
	x.add(s, s) // size 2
	x.mul(x, denX)
	y.mul(y, denX)
	x.absolute(x)
	y.mul(y, u1)
	t := &w.e
	t.mul(x, y)
	return ^(t.isNegative() | y.isZero())
}

// Encode writes 32 bytes for each of src.
func (m Arithmetic) Encode(dst []byte, src []portable.Point) {
	if len(src) < 2 {
		m.short.Encode(dst, src)
		return
	}
	w := acquire()
	defer w.release()
	for start := 0; start < len(src); start += blockPoints {
		n := min(vectors(len(src)-start), blockVectors)
		for j := range n {
			w.startEncoding(j, src[start+j*lanes:])
		}
		w.sqrtRatio(n)
		for j := range n {
			new(rows).setBytes(dst[32*(start+j*lanes):], 32).store(w.finishEncoding(j).words())
		}
	}
}

// startEncoding keeps the point in w.batch[j]. As Z is 1, the RFC's u2 is T.
func (w *workspace) startEncoding(j int, src []portable.Point) {
	p, u1 := &w.batch[j], &w.kept[0][j]
	w.load(p, src)
	u1.square(&p.y)
	u1.sub(&w.one, u1) // size 2
	w.v[j].square(&p.t)
	w.v[j].mul(&w.v[j], u1)
	w.u[j].set(&w.one)
}

// finishEncoding returns s.
func (w *workspace) finishEncoding(j int) *element {
	p, den1, den2, zInv, s, rotated := &w.batch[j], &w.e, &w.f, &w.g, &w.h, &w.spare[0]
	den1.mul(&w.root[j], &w.kept[0][j])
	den2.mul(&w.root[j], &p.t)
	rotated.x.mul(&p.y, &w.sqrtM1)
	zInv.mul(den1, den2)
	rotated.y.mul(&p.x, &w.sqrtM1)
	zInv.mul(zInv, &p.t)
	den1.mul(den1, &w.invSqrtAMinusD)
	s.mul(&p.t, zInv)
	rotate := s.isNegative()
	p.x.choose(rotate, &rotated.x, &p.x)
	p.y.choose(rotate, &rotated.y, &p.y)
	den2.choose(rotate, den1, den2)
	s.mul(&p.x, zInv)
	p.y.negate(s.isNegative(), &p.y)
	s.sub(&w.one, &p.y) // size 2
	s.mul(s, den2)
	s.absolute(s)
	return s
}

// FromUniform derives each of dst from 64 bytes, by RFC 9496, section 4.3.4.
func (m Arithmetic) FromUniform(dst []portable.Point, src []byte) {
	if len(dst) < 2 {
		m.short.FromUniform(dst, src)
		return
	}
	w := acquire()
	defer w.release()
	w.produce(dst, func(p *point, i int) {
		w.startElligator(0, src[64*i:])
		w.startElligator(1, src[64*i+32:])
		wasSquare := w.sqrtRatio(2)
		w.finishElligator(0, p, wasSquare[0])
		w.finishElligator(1, &w.spare[0], wasSquare[1])
		w.addPoint(p, &w.spare[0])
	})
}

// startElligator and finishElligator are the RFC's function MAP.
func (w *workspace) startElligator(j int, src []byte) {
	t, r, u, v := &w.kept[0][j], &w.kept[1][j], &w.u[j], &w.v[j]
	t.setWords(new(rows).setBytes(src, 64).load())
	r.square(t)
	r.mul(r, &w.sqrtM1)
	u.add(r, &w.one) // size 2
	u.mul(u, &w.oneMinusDSquared)
	v.mul(r, &w.d)
	v.add(v, &w.one) // size 2
	v.negate(allLanes, v)
	w.e.add(r, &w.d) // size 2
	v.mul(v, &w.e)
}

func (w *workspace) finishElligator(j int, p *point, wasSquare laneSet) {
	t, r, s, v := &w.kept[0][j], &w.kept[1][j], &w.root[j], &w.v[j]
	w0, w1, w2, w3 := &w.e, &w.f, &w.g, &w.h
	t.mul(s, t)
	t.negate(^t.isNegative(), t)
	s.choose(wasSquare, s, t)
	c := t
	c.sub(&w.zero, &w.one)
	c.choose(wasSquare, c, r)
	w1.sub(r, &w.one) // size 2
	w1.mul(w1, c)
	w1.mul(w1, &w.dMinusOneSquared)
	w1.sub(w1, v) // size 2
	w1.mul(w1, &w.sqrtADMinusOne)
	w0.add(s, s) // size 2
	w0.mul(w0, v)
	s.square(s)
	addSub(w3, w2, &w.one, s) // size 2
	p.x.mul(w0, w3)
	p.y.mul(w2, w1)
	p.z.mul(w1, w3)
	p.t.mul(w0, w2)
}
