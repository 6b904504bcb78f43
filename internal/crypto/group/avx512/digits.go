//go:build go1.27 && goexperiment.simd && amd64

package avx512

import (
	"simd/archsimd"

	"hustings/internal/crypto/group/scalar"
)

// scalars is eight scalars. Vector i holds word i of each.
type scalars [4]archsimd.Uint64x8

// load sets s to the first eight of k. A spare lane gets 0.
func (s *scalars) load(k []scalar.Scalar) {
	var words [len(s)][lanes]uint64
	for i := range k[:min(len(k), lanes)] {
		words[0][i], words[1][i], words[2][i], words[3][i] = k[i].Words()
	}
	for i := range s {
		s[i] = archsimd.LoadUint64x8Array(&words[i])
	}
}

// digits returns the magnitude and sign of each lane's digit in that lane's
// window. The digits are those of scalar.Window.
func (s *scalars) digits(window vec, width int) (size vec, negative laneSet) {
	// Each word is shifted so that the digit's top bit lands on bit 63. Of a shift
	// by n and one by −n, the one whose count is out of range gives 0.
	var top archsimd.Uint64x8
	one, word := splat(1), splat(64)
	left := word.Sub(window.Add(one).Mul(splat(int64(width))))
	for i := range s {
		top = top.Or(s[i].ShiftLeft(left.ToBits())).Or(s[i].ShiftRight(left.Neg().ToBits()))
		left = left.Add(word)
	}
	d := top.BitsToInt64().ShiftAllRight(uint64(63 - width)).Add(one).ShiftAllRight(1)
	return d.Abs(), d.Less(vec{}).ToBits()
}
