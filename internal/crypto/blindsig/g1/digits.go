package g1

import (
	"encoding/binary"
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// On G1, λ·(x, y) = (β·x, y). The group's order is λ² + λ + 1, and λ has 128 bits.
const lambdaHigh, lambdaLow = 0xac45a4010001a402, 0x00000000ffffffff

var beta = fp.Element{
	0xcd03c9e48671f071, 0x5dab22461fcda5d2, 0x587042afd3851b95,
	0x8eb60ebe01bacb9e, 0x03f97d6e83d050d2, 0x18f0206554638741,
} // in Montgomery form

const (
	windowBits = 5
	windows    = 128/windowBits + 1
)

// split divides k by λ, a bit at a time. The quotient is at most λ + 1, so it
// fits in 128 bits, as the remainder does.
func split(k *[32]byte) (remainder, quotient [2]uint64) {
	// The top 128 bits are below λ, since k has 255 bits.
	r1, r0 := binary.BigEndian.Uint64(k[0:]), binary.BigEndian.Uint64(k[8:])
	q1, q0 := binary.BigEndian.Uint64(k[16:]), binary.BigEndian.Uint64(k[24:])
	for range 128 {
		top := r1 >> 63
		r1, r0, q1, q0 = r1<<1|r0>>63, r0<<1|q1>>63, q1<<1|q0>>63, q0<<1
		d0, borrow := bits.Sub64(r0, lambdaLow, 0)
		d1, borrow := bits.Sub64(r1, lambdaHigh, borrow)
		fits := top | (borrow ^ 1)
		r0 ^= -fits & (r0 ^ d0)
		r1 ^= -fits & (r1 ^ d1)
		q0 |= fits
	}
	return [2]uint64{r0, r1}, [2]uint64{q0, q1}
}

// signedDigits writes k in base 32 with digits from −16 to 15, lowest first.
func signedDigits(k [2]uint64) (digits [windows]int64) {
	var carry int64
	for i := range digits {
		d := int64(k[0]&(1<<windowBits-1)) + carry
		k[0], k[1] = k[0]>>windowBits|k[1]<<(64-windowBits), k[1]>>windowBits
		carry = (d + 1<<(windowBits-1)) >> windowBits
		digits[i] = d - carry<<windowBits
	}
	return digits
}
