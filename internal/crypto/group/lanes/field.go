package lanes

import (
	"slices"

	"hustings/internal/crypto/group/portable"
	"hustings/internal/crypto/group/scalar"
)

// Count is the number of lanes.
const Count = 8

// Set is a set of lanes. It has bit i set for lane i.
type Set = uint8

// All is the set of all lanes.
const All Set = 1<<Count - 1

// The sizes of the two kinds of table that a Field reads in constant time.
const (
	ScanEntries  = 1 << (strausWidth - 1)
	TableVectors = 1 << (tableWidth - 1) / Count
)

// Field computes with values of type E, each of which is eight independent
// integers modulo p = 2²⁵⁵ − 19. The zero value of E is 0 in every lane.
// Every method takes constant time, and a result may share its place with an
// operand. A Field serves one goroutine at a time.
type Field[E any] interface {
	Set(v, a *E)
	Add(v, a, b *E)
	Sub(v, a, b *E)
	// AddSub sets sum = a + b and diff = a − b.
	AddSub(sum, diff, a, b *E)
	// TwiceAddSub sets sum = 2a + b and diff = 2a − b.
	TwiceAddSub(sum, diff, a, b *E)
	Mul(v, a, b *E)
	Square(v, a *E)

	// Choose sets v to a in the given lanes, and to b in the others.
	Choose(v *E, in Set, a, b *E)
	// Swap exchanges a and b in the given lanes.
	Swap(in Set, a, b *E)
	// Negate sets v to −a in the given lanes, and to a in the others.
	Negate(v *E, in Set, a *E)
	// IsZero returns the lanes in which v is 0.
	IsZero(v *E) Set
	// IsNegative returns the lanes in which the least residue of v is odd.
	IsNegative(v *E) Set

	// Load reads the low 255 bits of the Rows that start at each stride of src.
	Load(v *E, src []byte, stride int)
	// Store writes 32 bytes for each lane, as far as dst reaches.
	Store(dst []byte, v *E)
	// LoadPoints reads the Rows of src.
	LoadPoints(x, y *E, src []portable.Point)
	// StorePoints writes a point for each lane, as far as dst reaches.
	StorePoints(dst []portable.Point, x, y *E)

	// Cut sets d to each lane's digit in window first+offsets[lane], as scalar.Window defines it.
	Cut(d *Digits, k *Scalars, first int, offsets *[Count]int64, width int)
	// Scan sets each lane of v from the same lane of entries[m−1], where m is the
	// magnitude of the lane's digit. If m is 0, it takes the lane of forZero.
	Scan(v *E, entries *[ScanEntries]E, d *Digits, forZero *E)
	// LookUp is Scan for a table that all lanes share. Its entry i is lane i%Count of entries[i/Count].
	LookUp(v *E, entries *[TableVectors]E, d *Digits, forZero *E)

	NewBuckets() Buckets[E]
	// Finish ends a run of vector instructions. Without it, the code that follows is slow on some processors.
	Finish()
}

// Buckets is Count sets of numbered points. Its time depends on the numbers.
type Buckets[E any] interface {
	// Reset gives each set n buckets that hold the identity.
	Reset(n int)
	// Gather reads into each lane of p a bucket of the set lane^rotation. The lane's digit gives
	// the bucket's number by its magnitude. Where it is negative, the point is negated.
	Gather(p *Point[E], d *Digits, rotation int)
	// Scatter is the reverse of Gather.
	Scatter(p *Point[E], d *Digits, rotation int)
}

// Scalars is a scalar for each lane. Row i holds word i of each.
type Scalars [4][Count]uint64

// load sets s to the first eight of k. A lane without a scalar gets 0.
func (s *Scalars) load(k []scalar.Scalar) {
	if len(k) < Count {
		*s = Scalars{}
	}
	for i := range k[:min(len(k), Count)] {
		s[0][i], s[1][i], s[2][i], s[3][i] = k[i].Words()
	}
}

// Digits is a signed digit for each lane.
type Digits struct {
	Magnitude      [Count]int64
	Negative, Zero Set
	_              [62]byte // keeps the next Digits on its own cache line
}

// setAll gives every lane the digit n, which is positive, and returns d.
func (d *Digits) setAll(n int) *Digits {
	m := int64(n)
	*d = Digits{Magnitude: [Count]int64{m, m, m, m, m, m, m, m}}
	return d
}

// Bucket returns the index of a lane's bucket in a rotation, where bucket n of set s has index n·Count + s.
func (d *Digits) Bucket(lane, rotation int) int {
	return int(d.Magnitude[lane])*Count + (lane ^ rotation)
}

// sameWindow is the offsets that give every lane the same window.
var sameWindow [Count]int64

// Rows names 32 bytes of memory for each lane. When fewer than eight values
// remain, the other lanes name the last one again. So a Field writes the lanes
// from the last to the first.
type Rows [Count]*[32]byte

// SetBytes points r at the start of each stride of b, and returns r.
func (r *Rows) SetBytes(b []byte, stride int) *Rows {
	for i := range r {
		r[i] = (*[32]byte)(b)
		if len(b) > stride {
			b = b[stride:]
		}
	}
	return r
}

// SetPointRows points x and y at the coordinates of p.
func SetPointRows(x, y *Rows, p []portable.Point) {
	for i := range Count {
		q := &p[min(i, len(p)-1)]
		x[i], y[i] = &q.X, &q.Y
	}
}

// Refill returns n copies of value, in the memory of s if they fit there.
func Refill[T any](s []T, n int, value T) []T {
	s = slices.Grow(s[:0], n)[:n]
	s[0] = value
	for done := 1; done < n; done *= 2 {
		copy(s[done:], s[:done])
	}
	return s
}
