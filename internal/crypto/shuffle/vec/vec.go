// Package vec is arithmetic on long vectors of scalars and short sums of elements, on every core.
package vec

import (
	"math/bits"

	"hustings/internal/crypto/group"
	"hustings/internal/util/parallel"
)

// Sizes of the pieces of work that go to one core.
const (
	ScalarBlock = 1 << 13 // scalar operations
	CacheBlock  = 1 << 9  // scalars of each of many vectors, which stay in the cache together
	PointBlock  = 1 << 11 // point operations
	TermBlock   = 1 << 16 // terms of a multi-scalar multiplication, which get cheaper in bulk
)

// Blocks returns the number of parts to cut n terms into, none longer than most.
// It makes more, if they stay long enough to be cheap, so that every core has work
// when each part makes the given number of tasks.
func Blocks(n, most, tasks int) int {
	const least = 1 << 14
	return max(CeilDiv(n, most), min(n/least, CeilDiv(parallel.Cores(), max(1, tasks))))
}

// CommitmentBlocks is Blocks for so many commitments of n terms. They are a small part of a proof, and all
// the rest waits for them, so it allows shorter parts.
func CommitmentBlocks(n, commitments int) int {
	const unit = 1 << 12
	return CeilDiv(n, min(TermBlock, parallel.Share(n*commitments, unit)))
}

type vector = []group.Scalar

// One is the scalar 1.
var One = group.ScalarFromUint64(1)

// Mul returns a·b.
func Mul(a, b group.Scalar) group.Scalar { return *a.Multiply(&a, &b) }

// Add returns a + b.
func Add(a, b group.Scalar) group.Scalar { return *a.Add(&a, &b) }

// Sub returns a − b.
func Sub(a, b group.Scalar) group.Scalar { return *a.Subtract(&a, &b) }

// Neg returns −a.
func Neg(a group.Scalar) group.Scalar { return *a.Negate(&a) }

// Signed returns v as a scalar.
func Signed(v int) group.Scalar {
	if v < 0 {
		return Neg(Signed(-v))
	}
	return group.ScalarFromUint64(uint64(v))
}

// Scaled returns v times factor.
func Scaled(factor group.Scalar, v vector) vector {
	products := make(vector, len(v))
	Combine(products, vector{factor}, v)
	return products
}

// Power returns x to a power of 0 or more.
func Power(x group.Scalar, exponent int) group.Scalar {
	result := One
	for bit := bits.Len(uint(exponent)) - 1; bit >= 0; bit-- {
		result.Multiply(&result, &result)
		if exponent>>bit&1 == 1 {
			result.Multiply(&result, &x)
		}
	}
	return result
}

// Geometric returns the n values first, first·x, first·x², …
func Geometric(first, x group.Scalar, n int) vector {
	values := make(vector, n)
	for i := range values {
		values[i] = first
		first.Multiply(&first, &x)
	}
	return values
}

// Powers returns x⁰ to xⁿ⁻¹.
func Powers(x group.Scalar, n int) vector { return Geometric(One, x, n) }

// Interpolate returns the factors that take a polynomial's values at distinct
// points to its value at x.
func Interpolate(points []int, x group.Scalar) vector {
	factors, divisors := make(vector, len(points)), make(vector, len(points))
	for i, point := range points {
		factors[i] = One
		divisors[i] = One
		for _, other := range Without(points, i) {
			factors[i] = Mul(factors[i], Sub(x, Signed(other)))
			divisors[i] = Mul(divisors[i], Signed(point-other))
		}
	}
	divide(factors, divisors)
	return factors
}

// divide divides each of v by its divisor, with one inversion for them all. No divisor may be 0.
func divide(v, divisors vector) {
	product := One
	for i := range v {
		v[i] = Mul(v[i], product)
		product = Mul(product, divisors[i])
	}
	product.Invert(&product)
	for i := len(v) - 1; i >= 0; i-- {
		v[i] = Mul(v[i], product)
		product = Mul(product, divisors[i])
	}
}

// NewMatrix returns a matrix of zeros.
func NewMatrix(rows, columns int) []vector {
	matrix := make([]vector, rows)
	// Clearing memory takes long enough to be worth sharing out.
	parallel.Do(rows, CeilDiv(ScalarBlock, max(1, columns)), func(lo, hi int) {
		for i := lo; i < hi; i++ {
			matrix[i] = make(vector, columns)
		}
	})
	return matrix
}

// Combine adds the sum of weights[i]·vectors[i] to dst. A short vector ends in zeros.
func Combine(dst, weights vector, vectors ...vector) {
	parallel.Do(len(dst), CacheBlock, func(lo, hi int) {
		for i, v := range vectors {
			for j := lo; j < min(hi, len(v)); j++ {
				dst[j].MultiplyAdd(&weights[i], &v[j], &dst[j])
			}
		}
	})
}

// SumBlocks adds up a function of the blocks of 0 to n-1, on every core.
func SumBlocks(n int, f func(lo, hi int) group.Scalar) group.Scalar {
	parts := make(vector, CeilDiv(n, ScalarBlock))
	parallel.Do(n, ScalarBlock, func(lo, hi int) { parts[lo/ScalarBlock] = f(lo, hi) })
	return group.InnerProduct(parts, Powers(One, len(parts)))
}

// Outer returns a[i]·b[j] for each i and, within it, each j. b[0] must be 1.
func Outer(a, b vector) vector {
	if len(b) == 1 {
		return a
	}
	products := make(vector, len(a)*len(b))
	for i := range a {
		row := products[i*len(b):][:len(b)]
		row[0] = a[i]
		for j := 1; j < len(b); j++ {
			row[j].Multiply(&a[i], &b[j])
		}
	}
	return products
}

// MultiMul returns the sum of k[i]·points[i], on the calling goroutine.
func MultiMul(g group.Group, k vector, points group.Points) group.Element {
	result := g.NewPoints(1)
	g.MultiMulVarTime(result, k, points)
	return group.Elements(g, result)[0]
}

// Terms is a short sum of multiples of elements that are known to be valid.
type Terms struct {
	K        vector
	Elements []group.Element
}

// Plus adds k[i]·elements[i] for each element.
func (t *Terms) Plus(k vector, elements ...group.Element) {
	t.K = append(t.K, k[:len(elements)]...)
	t.Elements = append(t.Elements, elements...)
}

// Sum works the sum out.
func (t *Terms) Sum(g group.Group) group.Element { return Weighted(g, t.K, t.Elements...) }

// Weighted returns the sum of k[i]·elements[i]. The elements must be valid.
func Weighted(g group.Group, k vector, elements ...group.Element) group.Element {
	points := g.NewPoints(len(elements))
	if err := g.Decode(points, group.Join(elements)); err != nil {
		panic("shuffle: an element was not checked: " + err.Error())
	}
	return MultiMul(g, k, points)
}

// Sum adds up valid elements.
func Sum(g group.Group, elements ...group.Element) group.Element {
	if len(elements) == 1 {
		return elements[0]
	}
	return Weighted(g, Powers(One, len(elements)), elements...)
}

// Split returns the bounds of part i of n things cut into nearly equal parts.
func Split(n, parts, i int) (lo, hi int) { return n * i / parts, n * (i + 1) / parts }

// Without returns a copy of list that lacks element i.
func Without[T any](list []T, i int) []T { return append(list[:i:i], list[i+1:]...) }

// Sequence returns n successive integers.
func Sequence(first, n int) []int {
	values := make([]int, n)
	for i := range values {
		values[i] = first + i
	}
	return values
}

// CeilDiv returns a/b, rounded up.
func CeilDiv(a, b int) int { return (a + b - 1) / b }

// AppendScalars appends their encodings.
func AppendScalars(encoded []byte, scalars vector) []byte {
	for i := range scalars {
		encoded = scalars[i].Append(encoded)
	}
	return encoded
}

// DecodeScalars fills dst from canonical encodings.
func DecodeScalars(dst vector, encoded []byte) (err error) {
	for i := range dst {
		if dst[i], err = group.DecodeScalar(encoded[i*group.ScalarSize:][:group.ScalarSize]); err != nil {
			return err
		}
	}
	return nil
}
