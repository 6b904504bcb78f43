// Package group is the prime-order group that ballots, codes and the mix use.
//
// The protocols are written once against Group, whose operations take whole
// vectors so that an implementation can fill SIMD lanes and share inversions.
// Every implementation has the order of ristretto255, so all share one Scalar.
//
// An operation runs on the calling goroutine alone, once its table is built: callers spread slices of a
// vector over cores. An operation takes constant time in its scalars unless its
// name ends in VarTime. Vectors of unequal length are a bug, and panic.
//
// Ristretto255 runs on package lanes where the processor has AVX-512 or AVX2, and on
// package portable elsewhere. Both keep points affine, so a call that computes points
// pays for one inversion: pass whole vectors, not one element at a time.
package group

import (
	"slices"

	"hustings/internal/crypto/group/portable"
	"hustings/internal/crypto/group/scalar"
)

const (
	// ElementSize is the length of an encoded group element.
	ElementSize = 32
	// PayloadSize is the number of message bytes that one element carries.
	PayloadSize = 30
	// BaseUses is the number of multiplications for which Group.Base is prepared.
	BaseUses = 1 << 16
)

// Element is an encoded group element. Only Decode shows that it is valid.
// The zero value encodes the identity.
type Element [ElementSize]byte

// Points is a vector of decoded elements, in the layout of the Group that made
// it. Goroutines may write to disjoint slices of one vector.
type Points interface {
	Len() int
	// Slice returns elements i to j-1, which share storage with the receiver.
	Slice(i, j int) Points
}

// Table multiplies one fixed base by many scalars. It is safe for concurrent use.
type Table interface {
	// Mul sets dst[i] = k[i]·base.
	Mul(dst Points, k []Scalar)
	// MulVarTime is Mul for scalars whose timing may leak.
	MulVarTime(dst Points, k []Scalar)
}

// Group is a group of prime order, written additively. It is safe for
// concurrent use, and a destination may be the same vector as a source.
type Group interface {
	// Name is the name of the group, as the checker reports it.
	Name() string
	// Generator is the standard base G.
	Generator() Element
	// Base is the table for G.
	Base() Table
	// NewTable prepares the one element of base for about uses multiplications.
	NewTable(base Points, uses int) Table

	// NewPoints returns n identity elements.
	NewPoints(n int) Points
	// Decode reads dst.Len() elements. It accepts canonical encodings only, the
	// identity's included, and returns a *DecodeError for the first other one.
	// The elements before that one are then decoded, and the rest are unchanged.
	Decode(dst Points, src []byte) error
	// Roots returns the costly part of decoding src: a square root for each element,
	// as long as its encoding. It may return nil, as it does if one has no root.
	Roots(src []byte) []byte
	// DecodeWithRoots is Decode, about ten times as fast if roots is Roots(src). It
	// checks each root, and gives the same result whatever roots holds. Its time
	// depends on which of them are right.
	DecodeWithRoots(dst Points, src, roots []byte) error
	// Encode writes src.Len() canonical encodings.
	Encode(dst []byte, src Points)
	// FromUniform maps each 64 uniform bytes to an element of unknown logarithm.
	FromUniform(dst Points, src []byte)
	// Gather sets dst[i] = src[index[i]]. The vectors must not overlap.
	Gather(dst, src Points, index []uint32)

	// Add sets dst[i] = a[i] + b[i].
	Add(dst, a, b Points)
	// Sub sets dst[i] = a[i] − b[i].
	Sub(dst, a, b Points)
	// Run takes each step in turn, on vectors of one length. Only the first inputs slots are read
	// before they are set, and the steps set all the others and none of those. It is faster than a call for each step.
	Run(slots []Points, inputs int, steps []Step)
	// Mul sets dst[i] = k·src[i].
	Mul(dst Points, k *Scalar, src Points)
	// EncodeMul writes to each dst[c] the encoding of each k[c]·src[i]. It is faster than Mul and
	// then Encode, and several scalars together are faster than each alone. If it comes by the roots that
	// decode dst[c] at no cost, it writes them to roots[c].
	EncodeMul(dst, roots [][]byte, k []Scalar, src Points)
	// TranslateVarTime writes to dst the encoding of each element of src plus k[i] times the table's base. It
	// takes roots and fails as DecodeWithRoots does. If it comes by the roots that decode dst at no cost, it
	// writes them to dstRoots, and says so. They equal Roots(dst), so they show nothing of src or k.
	TranslateVarTime(dst, dstRoots, src, roots []byte, table Table, k []Scalar) (rooted bool, err error)
	// MultiMulVarTime sets the one element of dst to the sum of k[i]·p[i]. Its
	// cost is in proportion to the length of the longest scalar.
	MultiMulVarTime(dst Points, k []Scalar, p Points)
	// WindowSumsVarTime sets each dst[w] to the sum of p[i] times digit w of k[i]. The digits are those of
	// scalar.Window. For long vectors, all the windows cost as much as MultiMulVarTime.
	WindowSumsVarTime(dst Points, k []Scalar, p Points, width int)

	// Embed returns the first element that carries payload. It is never the
	// identity. The number of candidates that it tries depends on payload.
	Embed(payload *[PayloadSize]byte) Element
}

// A Step sets slot Dst to the sum or the difference of slots A and B. Dst may be A, but not B.
type Step = portable.Step

func runSingly(g Group, slots []Points, steps []Step) {
	for _, step := range steps {
		apply := g.Add
		if step.Subtract {
			apply = g.Sub
		}
		apply(slots[step.Dst], slots[step.A], slots[step.B])
	}
}

// translateSingly is TranslateVarTime, one operation after another.
func translateSingly(g Group, dst, src, roots []byte, table Table, k []Scalar) error {
	points, multiples := g.NewPoints(len(k)), g.NewPoints(len(k))
	err := g.DecodeWithRoots(points, src, roots)
	if err != nil {
		return err
	}
	table.MulVarTime(multiples, k)
	g.Add(points, points, multiples)
	g.Encode(dst, points)
	return nil
}

// sumWindowsSingly is WindowSumsVarTime, by one short sum for each window.
func sumWindowsSingly(g Group, dst Points, k []Scalar, p Points, width int) {
	// Every digit is raised, since a negative one would be a long scalar.
	raise := int64(1) << (width - 1)
	digits, excess := slices.Repeat([]Scalar{scalar.FromInt64(raise)}, len(k)), g.NewPoints(1)
	g.MultiMulVarTime(excess, digits, p)
	for w := range dst.Len() {
		window, sum := scalar.NewWindow(w, width), dst.Slice(w, w+1)
		for i := range k {
			digits[i] = ScalarFromUint64(uint64(window.Digit(&k[i]) + raise))
		}
		g.MultiMulVarTime(sum, digits, p)
		g.Sub(sum, sum, excess)
	}
}
