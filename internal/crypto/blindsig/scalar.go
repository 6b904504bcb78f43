package blindsig

import (
	"errors"
	"math/big"

	"github.com/cloudflare/circl/ecc/bls12381/ff"

	"hustings/internal/crypto/dkg"
)

// scalar is a number modulo the order r of G1 and G2, with arithmetic in
// constant time. It is encoded in 32 big-endian bytes.
type scalar = ff.Scalar

// scalars is the part of dkg.Group that both suites share.
type scalars struct{}

func (scalars) WideScalar(wide *[64]byte) dkg.Scalar { return encodeScalar(wideScalar(wide)) }

func (scalars) SmallScalar(n uint64) dkg.Scalar {
	var k scalar
	k.SetUint64(n)
	return encodeScalar(k)
}

func (scalars) CheckScalar(k dkg.Scalar) error {
	if new(scalar).UnmarshalBinary(k[:]) != nil {
		return errors.New("a scalar is not below the group's order")
	}
	return nil
}

func (scalars) MulAdd(a, b, c dkg.Scalar) dkg.Scalar {
	x, y, z := decodeScalar(a), decodeScalar(b), decodeScalar(c)
	x.Mul(&x, &y)
	x.Add(&x, &z)
	return encodeScalar(x)
}

func (scalars) Negate(k dkg.Scalar) dkg.Scalar {
	x := decodeScalar(k)
	x.Neg()
	return encodeScalar(x)
}

func encodeScalar(k scalar) dkg.Scalar {
	b, _ := k.MarshalBinary() // It never fails.
	return dkg.Scalar(b)
}

func decodeScalar(b dkg.Scalar) (k scalar) {
	if err := k.UnmarshalBinary(b[:]); err != nil {
		panic("blindsig: unchecked scalar: " + err.Error())
	}
	return k
}

// wideScalar reduces a big-endian number, 128 bits at a time. The library's own
// reduction does not take constant time.
func wideScalar(wide *[64]byte) (k scalar) {
	shift := decodeScalar(dkg.Scalar{15: 1})
	for i := 0; i < len(wide); i += 16 {
		var digit dkg.Scalar
		copy(digit[16:], wide[i:])
		k.Mul(&k, &shift)
		k.Add(&k, new(decodeScalar(digit)))
	}
	return k
}

// intScalar reduces a public integer.
func intScalar(n *big.Int) (k scalar) {
	k.SetBytes(n.Bytes())
	if n.Sign() < 0 {
		k.Neg()
	}
	return k
}

// invertAll replaces each scalar, none of which may be zero, by its inverse, at
// the cost of one inversion.
func invertAll(k []scalar) {
	before := make([]scalar, len(k))
	var product scalar
	product.SetOne()
	for i := range k {
		before[i] = product
		product.Mul(&product, &k[i])
	}
	product.Inv(&product)
	for i := len(k) - 1; i >= 0; i-- {
		before[i].Mul(&before[i], &product)
		product.Mul(&product, &k[i])
	}
	copy(k, before)
}
