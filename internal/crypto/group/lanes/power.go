package lanes

// blockVectors is the number of vectors that go through an exponentiation side
// by side. A lone chain of squarings would leave the processor waiting on itself.
const blockVectors = 4

func (w *workspace[E]) mulEach(dst, a, b []E) {
	for i := range dst {
		w.Mul(&dst[i], &a[i], &b[i])
	}
}

// shiftMul sets each dst[i] = a[i]^(2ⁿ)·b[i], for n ≥ 1. Only a may be dst.
func (w *workspace[E]) shiftMul(dst, a []E, n int, b []E) {
	for range n {
		for i := range dst {
			w.Square(&dst[i], &a[i])
		}
		a = dst
	}
	w.mulEach(dst, dst, b)
}

// raise sets each z[i], of size at most 4, to z[i]^((p−5)/8) = z[i]^(2²⁵² − 3).
func (w *workspace[E]) raise(z []E) {
	n := len(z)
	a, b, c, d := w.powers[0][:n], w.powers[1][:n], w.powers[2][:n], w.powers[3][:n]
	// A comment k says that the exponent is 2ᵏ − 1.
	w.shiftMul(a, z, 1, z)   // 2
	w.shiftMul(b, a, 2, a)   // 4
	w.shiftMul(b, b, 1, z)   // 5
	w.shiftMul(a, b, 5, b)   // 10
	w.shiftMul(b, a, 10, a)  // 20
	w.shiftMul(c, b, 20, b)  // 40
	w.shiftMul(c, c, 10, a)  // 50
	w.shiftMul(b, c, 50, c)  // 100
	w.shiftMul(d, b, 100, b) // 200
	w.shiftMul(d, d, 50, c)  // 250
	w.shiftMul(d, d, 2, z)
	for i := range z {
		w.Set(&z[i], &d[i])
	}
}

// invert sets z to z^(p−2) = (z^((p−5)/8))⁸·z³. It overwrites w.root and w.u.
func (w *workspace[E]) invert(z *E) {
	power, cube := w.root[:1], w.u[:1]
	w.Set(&power[0], z)
	w.shiftMul(cube, power, 1, power)
	w.raise(power)
	w.shiftMul(power, power, 3, cube)
	w.Set(z, &power[0])
}

// sqrtRatio is SQRT_RATIO_M1 of RFC 9496, section 4.2, on the first n of w.u and
// w.v, which have size at most 4. It sets w.root.
func (w *workspace[E]) sqrtRatio(n int) (wasSquare [blockVectors]Set) {
	// The candidate r = u·(uv)^((p−5)/8) is cheaper than the RFC's. As there, v·r² is
	// u times a fourth root of unity, so the same tests lead to the same root.
	root := w.root[:n]
	w.mulEach(root, w.u[:], w.v[:])
	w.raise(root)
	w.mulEach(root, root, w.u[:])
	for i := range root {
		r, u, check := &root[i], &w.u[i], &w.e
		w.Square(check, r)
		w.Mul(check, check, &w.v[i])
		w.AddSub(&w.f, &w.g, check, u) // size 5
		correct, flipped := w.IsZero(&w.g), w.IsZero(&w.f)
		w.Mul(&w.f, u, &w.sqrtM1)
		w.Add(&w.f, &w.f, check)
		w.Mul(&w.g, r, &w.sqrtM1)
		w.Choose(r, flipped|w.IsZero(&w.f), &w.g, r)
		w.absolute(r, r)
		wasSquare[i] = correct | flipped
	}
	return wasSquare
}

// absolute sets v to whichever of a and −a is not negative.
func (w *workspace[E]) absolute(v, a *E) { w.Negate(v, w.IsNegative(a), a) }
