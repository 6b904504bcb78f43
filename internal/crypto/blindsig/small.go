package blindsig

import (
	"bytes"
	"crypto/sha512"
	"math/big"
	"slices"

	"hustings/internal/crypto/dkg"
)

// TestSmall returns a suite that is INSECURE: a public key is its own secret.
// It runs the same protocol with the same sizes at almost no cost, for tests
// and simulations.
func TestSmall() Suite { return scheme[scalar, scalar]{smallCurve{}} }

// smallCurve takes the integers modulo r under addition for all three groups,
// and their product for the pairing. An element is encoded as zeros, then the number.
type smallCurve struct{ scalars }

func (smallCurve) Name() string { return "insecure test pairing" }

func decodeSmall(encoded []byte) (p scalar, err error) {
	cut := len(encoded) - len(dkg.Scalar{})
	padding, number := encoded[:cut], encoded[cut:]
	if len(bytes.Trim(padding, "\x00")) > 0 || p.UnmarshalBinary(number) != nil {
		return p, ErrEncoding
	}
	if p.IsZero() == 1 {
		return p, ErrIdentity
	}
	return p, nil
}

func (smallCurve) Commit(k dkg.Scalar) (key Key) {
	copy(key[len(key)-len(k):], k[:])
	return key
}

func (c smallCurve) SumVarTime(k []dkg.Scalar, keys []Key) (Key, error) {
	var sum scalar
	for i := range keys {
		term, err := decodeSmall(keys[i][:])
		if err != nil {
			return Key{}, err
		}
		term.Mul(&term, new(decodeScalar(k[i])))
		sum.Add(&sum, &term)
	}
	if sum.IsZero() == 1 {
		return Key{}, ErrIdentity
	}
	return c.Commit(encodeScalar(sum)), nil
}

func (smallCurve) decode(encoded [][pointSize]byte, roots ...Root) ([]scalar, []error) {
	points, errs := make([]scalar, len(encoded)), make([]error, len(encoded))
	for i := range encoded {
		points[i], errs[i] = decodeSmall(encoded[i][:])
		if roots != nil && roots[i] != (Root{}) {
			errs[i] = ErrEncoding
		}
	}
	return points, errs
}

func (smallCurve) encode(p *scalar) (encoded [pointSize]byte) {
	number := encodeScalar(*p)
	copy(encoded[pointSize-len(number):], number[:])
	return encoded
}

func (smallCurve) hash(messages [][]byte) []scalar {
	points := make([]scalar, len(messages))
	for i, m := range messages {
		points[i] = wideScalar(new(sha512.Sum512(m)))
	}
	return points
}

func (smallCurve) root(*scalar) Root { return Root{} }

func (smallCurve) land(hashed []scalar) []scalar { return slices.Clone(hashed) }

func (c smallCurve) weighHashed(hashed []scalar, w []weight) scalar { return c.weigh(hashed, w) }

func (smallCurve) clear([]scalar) {}

func (smallCurve) allInGroup([]scalar) bool { return true }

func (smallCurve) mulSecret(points, k []scalar) {
	for i := range points {
		points[i].Mul(&points[i], &k[i])
	}
}

func (smallCurve) combine(points []scalar, k []*big.Int) (sum scalar) {
	for i := range points {
		term := intScalar(k[i])
		term.Mul(&term, &points[i])
		sum.Add(&sum, &term)
	}
	return sum
}

func (smallCurve) weigh(points []scalar, w []weight) (sum scalar) {
	for i := range points {
		var term scalar
		term.SetUint64(uint64(w[i])) // Any one-to-one map of the weights serves.
		term.Mul(&term, &points[i])
		sum.Add(&sum, &term)
	}
	return sum
}

// digitSums takes a whole weight for one digit, since no point lies outside the group.
func (c smallCurve) digitSums(points []scalar, w []weight) []scalar {
	return []scalar{c.weigh(points, w)}
}

func (smallCurve) fromDigitSums(sums []scalar) scalar { return sums[0] }

func (smallCurve) addEach(sums, terms []scalar) {
	for i := range sums {
		sums[i].Add(&sums[i], &terms[i])
	}
}

func (smallCurve) prepare(key Key) (preparedKey, error) {
	x, err := decodeSmall(key[:])
	return &x, err
}

func (smallCurve) gap(sig *scalar, bases []scalar, keys []preparedKey) (gap scalar) {
	for i, key := range keys {
		var term scalar
		term.Mul(&bases[i], key.(*scalar))
		gap.Add(&gap, &term)
	}
	gap.Sub(&gap, sig)
	return gap
}

func (smallCurve) isOne(t *scalar) bool { return t.IsZero() == 1 }

func (smallCurve) quotient(a, b *scalar) (q scalar) {
	q.Sub(a, b)
	return q
}
