package scalar

import "math/bits"

// Bits is the length of the longest scalar.
const Bits = 253

// Words returns the little-endian words of s.
func (s *Scalar) Words() (w0, w1, w2, w3 uint64) { return s.w[0], s.w[1], s.w[2], s.w[3] }

// MaxBitsVarTime returns the length of the longest of k, or 0 if all are zero.
func MaxBitsVarTime(k []Scalar) int {
	var w0, w1, w2, w3 uint64
	for i := range k {
		w := &k[i].w
		w0, w1, w2, w3 = w0|w[0], w1|w[1], w2|w[2], w3|w[3]
	}
	length := 0
	for i, w := range [4]uint64{w0, w1, w2, w3} {
		if w != 0 {
			length = 64*i + bits.Len64(w)
		}
	}
	return length
}

// Windows returns the number of signed digits of the given width that a scalar
// of the given length in bits needs.
func Windows(length, width int) int { return length/width + 1 }

// A Window is the place of one digit in Booth's signed recoding, in which
// s = Σ dᵢ·2^(width·i) and |dᵢ| ≤ 2^(width−1). Digit i depends only on its own
// bits and the one below them, so digits can be read in any order.
type Window struct {
	low, high         uint8 // the words that hold the width+1 bits
	right, left       uint8 // the shifts that bring each word's part to the top
	drop              uint8 // 64 − (width+1)
	lowMask, highMask uint64
}

// NewWindow returns the place of digit i, for a width from 1 to 32 and i below Windows(Bits, width).
func NewWindow(i, width int) Window {
	end := (i + 1) * width // one past the digit's top bit
	high, left := (end-1)/64, -end&63
	w := Window{low: uint8(high - 1), high: uint8(high), right: uint8(64 - left), left: uint8(left), drop: uint8(63 - width)}
	if high > 0 && left > 0 {
		w.lowMask = ^uint64(0)
	}
	if high < len(Scalar{}.w) {
		w.highMask = ^uint64(0)
	}
	return w
}

// Digit returns the digit of s in the window, in time that does not depend on s.
func (w *Window) Digit(s *Scalar) int64 {
	top := s.w[w.high&3]&w.highMask<<(w.left&63) | s.w[w.low&3]&w.lowMask>>(w.right&63)
	return (int64(top)>>(w.drop&63) + 1) >> 1
}
