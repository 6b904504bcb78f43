package shuffle

import (
	"crypto/sha512"
	"encoding/binary"
	"math/bits"
	"runtime"

	"hustings/internal/crypto/group"
	"hustings/internal/util/parallel"
)

// Sizes of the pieces of work that go to one core.
const (
	scalarBlock = 1 << 13 // scalar operations
	cacheBlock  = 1 << 9  // scalars of each of many vectors, which stay in the cache together
	pointBlock  = 1 << 11 // point operations
	termBlock   = 1 << 16 // terms of a multi-scalar multiplication, which get cheaper in bulk
)

// blocks returns the number of parts to cut n terms into, none longer than most.
// It makes more, if they stay long enough to be cheap, so that every core has work
// when each part makes the given number of tasks.
func blocks(n, most, tasks int) int {
	const least = 1 << 14
	return max(ceilDiv(n, most), min(n/least, ceilDiv(runtime.GOMAXPROCS(0), max(1, tasks))))
}

// vector is a list of scalars.
type vector = []group.Scalar

var one = group.ScalarFromUint64(1)

func mul(a, b group.Scalar) group.Scalar { return *a.Multiply(&a, &b) }
func add(a, b group.Scalar) group.Scalar { return *a.Add(&a, &b) }
func sub(a, b group.Scalar) group.Scalar { return *a.Subtract(&a, &b) }
func neg(a group.Scalar) group.Scalar    { return *a.Negate(&a) }

func signed(v int) group.Scalar {
	if v < 0 {
		return neg(signed(-v))
	}
	return group.ScalarFromUint64(uint64(v))
}

func scaled(factor group.Scalar, v vector) vector {
	products := make(vector, len(v))
	combine(products, vector{factor}, v)
	return products
}

func power(x group.Scalar, exponent int) group.Scalar {
	result := one
	for bit := bits.Len(uint(exponent)) - 1; bit >= 0; bit-- {
		result.Multiply(&result, &result)
		if exponent>>bit&1 == 1 {
			result.Multiply(&result, &x)
		}
	}
	return result
}

// geometric returns the n values first, first·x, first·x², …
func geometric(first, x group.Scalar, n int) vector {
	values := make(vector, n)
	for i := range values {
		values[i] = first
		first.Multiply(&first, &x)
	}
	return values
}

// powers returns x⁰ to xⁿ⁻¹.
func powers(x group.Scalar, n int) vector { return geometric(one, x, n) }

func newMatrix(rows, columns int) []vector {
	matrix := make([]vector, rows)
	// Clearing memory takes long enough to be worth sharing out.
	parallel.Do(rows, ceilDiv(scalarBlock, max(1, columns)), func(lo, hi int) {
		for i := lo; i < hi; i++ {
			matrix[i] = make(vector, columns)
		}
	})
	return matrix
}

// combine adds the sum of weights[i]·vectors[i] to dst. A short vector ends in zeros.
func combine(dst, weights vector, vectors ...vector) {
	parallel.Do(len(dst), cacheBlock, func(lo, hi int) {
		for i, v := range vectors {
			for j := lo; j < min(hi, len(v)); j++ {
				dst[j].MultiplyAdd(&weights[i], &v[j], &dst[j])
			}
		}
	})
}

// sumBlocks adds up a function of the blocks of 0 to n-1, on every core.
func sumBlocks(n int, f func(lo, hi int) group.Scalar) group.Scalar {
	parts := make(vector, ceilDiv(n, scalarBlock))
	parallel.Do(n, scalarBlock, func(lo, hi int) { parts[lo/scalarBlock] = f(lo, hi) })
	return group.InnerProduct(parts, powers(one, len(parts)))
}

// outer returns a[i]·b[j] for each i and, within it, each j. b[0] must be 1.
func outer(a, b vector) vector {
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

// expand returns block i of the public bytes that seed stands for.
func expand(seed *[64]byte, i int) [64]byte {
	var input [72]byte
	copy(input[:], seed[:])
	binary.BigEndian.PutUint64(input[64:], uint64(i))
	return sha512.Sum512(input[:])
}

// shortWeights returns values lo to hi-1 of the public 128-bit weights that seed
// stands for. They cost half as much as full scalars to multiply by.
func shortWeights(seed *[64]byte, lo, hi int) vector {
	weights := make(vector, hi-lo)
	parallel.Do(len(weights), scalarBlock, func(from, to int) { fillWeights(weights[from:to], seed, lo+from) })
	return weights
}

// fillWeights sets weights to the values from lo on.
func fillWeights(weights vector, seed *[64]byte, lo int) {
	const size, perBlock = 16, 4
	var block [size * perBlock]byte
	var padded [group.ScalarSize]byte
	for i := lo; i < lo+len(weights); i++ {
		if i == lo || i%perBlock == 0 {
			block = expand(seed, i/perBlock)
		}
		copy(padded[:size], block[i%perBlock*size:])
		weights[i-lo], _ = group.DecodeScalar(padded[:]) // below 2¹²⁸, so reduced
	}
}

// multiMul returns the sum of k[i]·points[i], on the calling goroutine.
func multiMul(g group.Group, k vector, points group.Points) group.Element {
	result := g.NewPoints(1)
	g.MultiMulVarTime(result, k, points)
	return group.Elements(g, result)[0]
}

// terms is a short sum of multiples of elements that are known to be valid.
type terms struct {
	k        vector
	elements []group.Element
}

// plus adds k[i]·elements[i] for each element.
func (t *terms) plus(k vector, elements ...group.Element) {
	t.k = append(t.k, k[:len(elements)]...)
	t.elements = append(t.elements, elements...)
}

func (t *terms) sum(g group.Group) group.Element { return weighted(g, t.k, t.elements...) }

// weighted returns the sum of k[i]·elements[i]. The elements must be valid.
func weighted(g group.Group, k vector, elements ...group.Element) group.Element {
	points := g.NewPoints(len(elements))
	if err := g.Decode(points, group.Join(elements)); err != nil {
		panic("shuffle: an element was not checked: " + err.Error())
	}
	return multiMul(g, k, points)
}

// sum adds up valid elements.
func sum(g group.Group, elements ...group.Element) group.Element {
	return weighted(g, powers(one, len(elements)), elements...)
}

// split returns the bounds of part i of n things cut into nearly equal parts.
func split(n, parts, i int) (lo, hi int) { return n * i / parts, n * (i + 1) / parts }
