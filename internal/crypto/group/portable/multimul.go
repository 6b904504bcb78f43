package portable

import (
	"filippo.io/edwards25519"

	"hustings/internal/crypto/group/scalar"
)

const (
	// bucketTerms bounds the terms that share buckets, and with it the memory of a call, to 32 MB.
	bucketTerms = 1 << 18
	// maxBucketWidth gives 1.3 MB of buckets.
	maxBucketWidth = 14
)

// MultiMulVarTime sets dst[0] to the sum of k[i]·p[i].
func (Arithmetic) MultiMulVarTime(dst []Point, k []scalar.Scalar, p []Point) {
	produce(dst, func(sum *extended, _ int) {
		*sum = identity
		for len(k) > 0 {
			n := min(len(k), bucketTerms)
			sum.add(multiMul(k[:n], p[:n]))
			k, p = k[n:], p[n:]
		}
	})
}

// multiMul picks the method and digit width that take the fewest affine additions.
func multiMul(k []scalar.Scalar, p []Point) *extended {
	length := scalar.MaxBitsVarTime(k)
	// The library doubles 256 times, and for each term builds a table and adds at every sixth bit.
	best, least := 0, 200+len(k)*(12+length/5)
	for width := 1; width <= maxBucketWidth; width++ {
		// A bucket takes two full additions to sum, but its first term is nearly free. Each bit takes a doubling.
		if cost := scalar.Windows(length, width) * (len(k) + 7<<width/8 + 5*width/4); cost < least {
			best, least = width, cost
		}
	}
	if best == 0 {
		return interleaved(k, p)
	}
	return bucketed(k, p, length, best)
}

// interleaved is Straus's method, from the library.
func interleaved(k []scalar.Scalar, p []Point) *extended {
	scalars, points := make([]*edwards25519.Scalar, len(k)), make([]*edwards25519.Point, len(k))
	for i := range k {
		scalars[i], points[i] = libraryScalar(&k[i]), libraryPoint(&p[i])
	}
	sum := new(extended)
	sum.setLibrary(edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars, points))
	return sum
}

// bucketed is Pippenger's method with signed digits, for scalars of at most length bits.
func bucketed(k []scalar.Scalar, p []Point, length, width int) *extended {
	addends := make([]addend, len(p))
	for i := range p {
		addends[i].load(&p[i])
	}
	buckets, used := make([]extended, 1<<(width-1)), make([]bool, 1<<(width-1))
	sum := identity
	for w := scalar.Windows(length, width) - 1; w >= 0; w-- {
		clear(used)
		window := scalar.NewWindow(w, width)
		for i := range k {
			switch d := window.Digit(&k[i]); {
			case d == 0:
			case used[max(d, -d)-1]:
				buckets[max(d, -d)-1].addAffine(&addends[i], d < 0)
			default:
				used[max(d, -d)-1] = true
				buckets[max(d, -d)-1].setAffine(&addends[i], d < 0)
			}
		}
		// Bucket j is in j+1 of the running sums.
		sum.shift(width)
		running := identity
		for j := len(buckets) - 1; j >= 0; j-- {
			if used[j] {
				running.add(&buckets[j])
			}
			sum.add(&running)
		}
	}
	return &sum
}
