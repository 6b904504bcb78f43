//go:build go1.27 && goexperiment.simd && amd64

package avx512

// blockVectors is the number of vectors that go through an exponentiation side
// by side. A lone chain of squarings would leave the processor waiting on itself.
const blockVectors = 4

func mulEach(dst, a, b []element) {
	for i := range dst {
		dst[i].mul(&a[i], &b[i])
	}
}

// shiftMul sets each dst[i] = a[i]^(2ⁿ)·b[i], for n ≥ 1. Only a may be dst.
func shiftMul(dst, a []element, n int, b []element) {
	for range n {
		for i := range dst {
			dst[i].square(&a[i])
		}
		a = dst
	}
	mulEach(dst, dst, b)
}

// raise sets each z[i], of size at most 4, to z[i]^((p−5)/8) = z[i]^(2²⁵² − 3).
func (w *workspace) raise(z []element) {
	n := len(z)
	a, b, c, d := w.powers[0][:n], w.powers[1][:n], w.powers[2][:n], w.powers[3][:n]
	// A comment k says that the exponent is 2ᵏ − 1.
	shiftMul(a, z, 1, z)   // 2
	shiftMul(b, a, 2, a)   // 4
	shiftMul(b, b, 1, z)   // 5
	shiftMul(a, b, 5, b)   // 10
	shiftMul(b, a, 10, a)  // 20
	shiftMul(c, b, 20, b)  // 40
	shiftMul(c, c, 10, a)  // 50
	shiftMul(b, c, 50, c)  // 100
	shiftMul(d, b, 100, b) // 200
	shiftMul(d, d, 50, c)  // 250
	shiftMul(d, d, 2, z)
	for i := range z {
		z[i].set(&d[i])
	}
}

// invert sets z to z^(p−2) = (z^((p−5)/8))⁸·z³. It overwrites w.root and w.u.
func (w *workspace) invert(z *element) {
	power, cube := w.root[:1], w.u[:1]
	power[0].set(z)
	shiftMul(cube, power, 1, power)
	w.raise(power)
	shiftMul(power, power, 3, cube)
	z.set(&power[0])
}

// sqrtRatio is SQRT_RATIO_M1 of RFC 9496, section 4.2, on the first n of w.u and
// w.v, which have size at most 4. It sets w.root.
func (w *workspace) sqrtRatio(n int) (wasSquare [blockVectors]laneSet) {
	// The candidate r = u·(uv)^((p−5)/8) is cheaper than the RFC's. As there, v·r² is
	// u times a fourth root of unity, so the same tests lead to the same root.
	root := w.root[:n]
	mulEach(root, w.u[:], w.v[:])
	w.raise(root)
	mulEach(root, root, w.u[:])
	for i := range root {
		r, u, check := &root[i], &w.u[i], &w.e
		check.square(r)
		check.mul(check, &w.v[i])
		addSub(&w.f, &w.g, check, u) // size 5
		correct, flipped := w.g.isZero(), w.f.isZero()
		w.f.mul(u, &w.sqrtM1)
		w.f.add(&w.f, check)
		w.g.mul(r, &w.sqrtM1)
		r.choose(flipped|w.f.isZero(), &w.g, r)
		r.absolute(r)
		wasSquare[i] = correct | flipped
	}
	return wasSquare
}
