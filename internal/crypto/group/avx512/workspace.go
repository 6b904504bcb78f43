//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"simd/archsimd"
	"sync"

	"filippo.io/edwards25519/field"

	"hustings/internal/crypto/group/portable"
	"hustings/internal/crypto/group/scalar"
)

// Supported reports whether this processor can run Arithmetic.
func Supported() bool { return archsimd.X86.AVX512() }

// Arithmetic has the methods of portable.Arithmetic, and hands it the vectors
// that are too short to gain from SIMD.
type Arithmetic struct{ short portable.Arithmetic }

// batchVectors is the number of vectors of points that share an inversion.
const batchVectors = 128

// workspace holds the constants and all temporaries of one call. A goroutine's
// stack is not aligned, and a vector that straddles two cache lines is slow. A
// workspace is large enough that the allocator starts it on a page.
type workspace struct {
	zero, one, two, d, twoD, sqrtM1    element
	sqrtADMinusOne, invSqrtAMinusD     element
	oneMinusDSquared, dMinusOneSquared element

	e, f, g, h  element                  // for the point formulas
	powers      [4][blockVectors]element // for raise
	u, v, root  [blockVectors]element    // the arguments and result of sqrtRatio
	kept        [3][blockVectors]element // what an encoding needs again after sqrtRatio
	addend      addend
	scalars     [strausVectors]scalars
	spare       [3]point
	batch       [batchVectors]point
	multiples   [strausVectors]multiples
	nextPoints  [stagedTerms]portable.Point
	nextScalars [stagedTerms]scalar.Scalar
}

var workspaces = sync.Pool{New: func() any {
	w := new(workspace)
	w.one[0], w.two[0] = splat(1), splat(2)
	for dst, c := range map[*element]*field.Element{
		&w.d: portable.D, &w.twoD: portable.TwoD, &w.sqrtM1: portable.SqrtM1,
		&w.sqrtADMinusOne: portable.SqrtADMinusOne, &w.invSqrtAMinusD: portable.InvSqrtAMinusD,
		&w.oneMinusDSquared: portable.OneMinusDSquared, &w.dMinusOneSquared: portable.DMinusOneSquared,
	} {
		dst.setWords(new(rows).setBytes(c.Bytes(), 32).load())
	}
	return w
}}

func acquire() *workspace { return workspaces.Get().(*workspace) }

func (w *workspace) release() {
	archsimd.ClearAVXUpperBits() // or the SSE code that follows runs slowly on some processors
	workspaces.Put(w)
}

// vectors returns the number of vectors that n values fill.
func vectors(n int) int { return (n + lanes - 1) / lanes }
