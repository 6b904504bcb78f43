package scalar

import "math/bits"

// InnerProduct returns the sum of a[i]·b[i]. It panics if b is shorter than a.
func InnerProduct(a, b []Scalar) Scalar {
	// A product is below 2⁵⁰⁵, so 128 of them fit in eight words unreduced.
	const run = 128
	var sum Scalar
	for len(a) > 0 {
		n := min(len(a), run)
		var x [8]uint64
		for i := range a[:n] {
			p, q := &a[i].w, &b[i].w
			w0, w1, w2, w3, w4 := MulAddRow(p, q[0], x[0], x[1], x[2], x[3])
			w1, w2, w3, w4, w5 := MulAddRow(p, q[1], w1, w2, w3, w4)
			w2, w3, w4, w5, w6 := MulAddRow(p, q[2], w2, w3, w4, w5)
			w3, w4, w5, w6, w7 := MulAddRow(p, q[3], w3, w4, w5, w6)
			w4, c := bits.Add64(x[4], w4, 0)
			w5, c = bits.Add64(x[5], w5, c)
			w6, c = bits.Add64(x[6], w6, c)
			w7, _ = bits.Add64(x[7], w7, c)
			x[0], x[1], x[2], x[3], x[4], x[5], x[6], x[7] = w0, w1, w2, w3, w4, w5, w6, w7
		}
		part := fromWords(&x)
		sum.Add(&sum, &part)
		a, b = a[n:], b[n:]
	}
	return sum
}
