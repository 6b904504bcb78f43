package lanes

import (
	"sync"

	"filippo.io/edwards25519/field"

	"hustings/internal/crypto/group/portable"
	"hustings/internal/crypto/group/scalar"
)

// Arithmetic has the methods of portable.Arithmetic, and hands it the vectors
// that are too short to gain from SIMD.
type Arithmetic[E any] struct {
	short      portable.Arithmetic
	cost       int
	workspaces sync.Pool
}

// New returns the arithmetic on the fields that newField makes. Multiplying
// a whole vector of points takes about as long there as cost points take in package portable.
func New[E any](newField func() Field[E], cost int) *Arithmetic[E] {
	return &Arithmetic[E]{cost: cost, workspaces: sync.Pool{New: func() any { return newWorkspace(newField()) }}}
}

// batchVectors is the number of vectors of points that share an inversion.
const batchVectors = 128

// workspace holds the constants and all temporaries of one call. A goroutine's
// stack is not aligned, and a vector that straddles two cache lines is slow. A
// workspace is large enough that the allocator starts it on a page.
type workspace[E any] struct {
	Field[E]
	buckets Buckets[E]
	_       [32]byte // fills the first cache line

	zero, one, d, twoD, sqrtM1         E
	sqrtADMinusOne, invSqrtAMinusD     E
	oneMinusDSquared, dMinusOneSquared E
	oneQuarter                         E

	e, f, g, h  E                  // for the point formulas
	powers      [4][blockVectors]E // for raise
	u, v, root  [blockVectors]E    // the arguments and result of sqrtRatio
	kept        [3][blockVectors]E // what an encoding needs again after sqrtRatio
	addend      addend[E]
	digits      [Count]Digits       // for each rotation of the sets of buckets
	windows     [Count][Count]int64 // the window that each lane serves in each rotation
	scalars     [strausVectors]Scalars
	scratch     [3]Point[E]
	batch       [batchVectors]Point[E]
	doubles     [batchVectors]doubled[E]
	multiples   [strausVectors]multiples[E]
	nextPoints  [stagedTerms]portable.Point
	nextScalars [stagedTerms]scalar.Scalar
}

var oneQuarter = new(field.Element).Invert(new(field.Element).Mult32(new(field.Element).One(), 4))

func newWorkspace[E any](f Field[E]) *workspace[E] {
	w := &workspace[E]{Field: f, buckets: f.NewBuckets()}
	for dst, c := range map[*E]*field.Element{
		&w.one: new(field.Element).One(), &w.d: portable.D, &w.twoD: portable.TwoD, &w.sqrtM1: portable.SqrtM1,
		&w.sqrtADMinusOne: portable.SqrtADMinusOne, &w.invSqrtAMinusD: portable.InvSqrtAMinusD,
		&w.oneMinusDSquared: portable.OneMinusDSquared, &w.dMinusOneSquared: portable.DMinusOneSquared,
		&w.oneQuarter: oneQuarter,
	} {
		w.Load(dst, c.Bytes(), 32)
	}
	return w
}

func (m *Arithmetic[E]) acquire() *workspace[E] { return m.workspaces.Get().(*workspace[E]) }

func (m *Arithmetic[E]) release(w *workspace[E]) {
	w.Finish()
	m.workspaces.Put(w)
}

// vectors returns the number of vectors that n values fill.
func vectors(n int) int { return (n + Count - 1) / Count }
