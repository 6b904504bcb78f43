// Package portable is ristretto255 over vectors, on filippo.io/edwards25519.
//
// The library supplies the field, variable-base multiplication and short
// multi-scalar multiplications. This package adds the encodings of RFC 9496,
// shared inversions, fixed-base tables and the bucket method. It also defines
// Point, the stored form that the tuned arithmetic shares.
//
// Callers pass vectors of matching lengths. Package group checks them.
package portable

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"hustings/internal/crypto/group/scalar"
)

// Point is a point of edwards25519 that stands for its ristretto255 element, in
// canonical little-endian affine coordinates: one cache line. The low bit of Y
// is flipped, so that zeroed memory is the identity (0, 1).
type Point struct{ X, Y [32]byte }

// Arithmetic has the operations of the group as methods.
type Arithmetic struct{}

// extended is (X : Y : Z : T), with x = X/Z, y = Y/Z and xy = T/Z.
type extended struct{ x, y, z, t field.Element }

// addend is an affine point made ready for addition: (y+x, y−x, 2dxy).
type addend struct{ sum, diff, t2d field.Element }

var identity = extended{y: *one, z: *one}

// setBytes reads 32 bytes into v and ignores their top bit.
func setBytes(v *field.Element, b []byte) *field.Element {
	if _, err := v.SetBytes(b); err != nil {
		panic(err)
	}
	return v
}

func (p *Point) coordinates(x, y *field.Element) {
	b := p.Y
	b[0] ^= 1
	setBytes(x, p.X[:])
	setBytes(y, b[:])
}

func (p *Point) setCoordinates(x, y *field.Element) {
	p.X, p.Y = [32]byte(x.Bytes()), [32]byte(y.Bytes())
	p.Y[0] ^= 1
}

func (p *extended) load(src *Point) *extended {
	src.coordinates(&p.x, &p.y)
	p.z.One()
	p.t.Multiply(&p.x, &p.y)
	return p
}

func (q *addend) load(src *Point) *addend {
	var x, y field.Element
	src.coordinates(&x, &y)
	q.sum.Add(&y, &x)
	q.diff.Subtract(&y, &x)
	q.t2d.Multiply(x.Multiply(&x, &y), TwoD)
	return q
}

// libraryPoint converts src for the library, which checks the curve equation.
func libraryPoint(src *Point) *edwards25519.Point {
	p := new(extended).load(src)
	q, err := new(edwards25519.Point).SetExtendedCoordinates(&p.x, &p.y, &p.z, &p.t)
	if err != nil {
		panic(err)
	}
	return q
}

func (p *extended) setLibrary(q *edwards25519.Point) {
	x, y, z, t := q.ExtendedCoordinates()
	*p = extended{*x, *y, *z, *t}
}

func libraryScalar(k *scalar.Scalar) *edwards25519.Scalar {
	s, err := edwards25519.NewScalar().SetCanonicalBytes(k.Bytes())
	if err != nil {
		panic(err)
	}
	return s
}

// setAffine sets p to q, or to −q if negative, as (2x : 2y : 2 : 2xy). It branches on negative.
func (p *extended) setAffine(q *addend, negative bool) {
	p.x.Subtract(&q.sum, &q.diff)
	p.y.Add(&q.sum, &q.diff)
	p.z.Add(one, one)
	p.t.Multiply(&q.t2d, inverseD)
	if negative {
		p.x.Negate(&p.x)
		p.t.Negate(&p.t)
	}
}

// addAffine adds q to p, or subtracts it if negative. It branches on negative.
// The formulas are the complete ones of Hisil, Wong, Carter and Dawson for a = −1.
func (p *extended) addAffine(q *addend, negative bool) {
	sum, diff := &q.sum, &q.diff
	if negative {
		sum, diff = diff, sum
	}
	var a, b, c, d field.Element
	a.Multiply(a.Subtract(&p.y, &p.x), diff)
	b.Multiply(b.Add(&p.y, &p.x), sum)
	c.Multiply(&p.t, &q.t2d)
	p.finishAddition(&a, &b, &c, d.Add(&p.z, &p.z), negative)
}

// add adds q, which may be p, to p.
func (p *extended) add(q *extended) {
	var a, b, c, d field.Element
	a.Multiply(a.Subtract(&p.y, &p.x), c.Subtract(&q.y, &q.x))
	b.Multiply(b.Add(&p.y, &p.x), c.Add(&q.y, &q.x))
	c.Multiply(c.Multiply(&p.t, &q.t), TwoD)
	d.Multiply(&p.z, &q.z)
	p.finishAddition(&a, &b, &c, d.Add(&d, &d), false)
}

func (p *extended) finishAddition(a, b, c, d *field.Element, negateC bool) {
	var e, h, below, above field.Element
	e.Subtract(b, a)
	h.Add(b, a)
	f, g := below.Subtract(d, c), above.Add(d, c)
	if negateC {
		f, g = g, f
	}
	p.x.Multiply(&e, f)
	p.y.Multiply(g, &h)
	p.z.Multiply(f, g)
	p.t.Multiply(&e, &h)
}

// shift multiplies p by 2ⁿ.
func (p *extended) shift(n int) {
	for range n {
		p.add(p)
	}
}

// produce sets each dst[i] to the point that compute leaves in its first
// argument. It calls compute in order, and before it writes dst[i]. A batch of
// points shares one inversion; Z is never zero, as the formulas are complete.
func produce(dst []Point, compute func(p *extended, i int)) {
	const batch = 256
	points := make([]extended, min(len(dst), batch))
	for start := 0; start < len(dst); start += batch {
		points = points[:min(len(dst)-start, batch)]
		product := *one
		for i := range points {
			p := &points[i]
			compute(p, start+i)
			p.t = product // T is no longer needed: it keeps the product of the earlier Z
			product.Multiply(&product, &p.z)
		}
		inverse := product.Invert(&product)
		for i := len(points) - 1; i >= 0; i-- {
			p := &points[i]
			p.t.Multiply(&p.t, inverse)
			inverse.Multiply(inverse, &p.z)
			dst[start+i].setCoordinates(p.x.Multiply(&p.x, &p.t), p.y.Multiply(&p.y, &p.t))
		}
	}
}

// Add sets dst[i] = a[i] + b[i], or a[i] − b[i] if subtract is set.
func (Arithmetic) Add(dst, a, b []Point, subtract bool) {
	produce(dst, func(p *extended, i int) {
		p.load(&a[i]).addAffine(new(addend).load(&b[i]), subtract)
	})
}

// Mul sets dst[i] = k·src[i] in constant time.
func (Arithmetic) Mul(dst []Point, k *scalar.Scalar, src []Point) {
	factor := libraryScalar(k)
	produce(dst, func(p *extended, i int) {
		q := libraryPoint(&src[i])
		p.setLibrary(q.ScalarMult(factor, q))
	})
}
