package dkg

import (
	"errors"
	"math/big"
	"slices"

	"hustings/internal/crypto/group"
)

// Scalar is a number modulo a group's order, in that group's encoding.
type Scalar [32]byte

// Group is a group of prime order whose encoded elements have the type E, an
// array of bytes. Arithmetic on scalars, and Commit, take constant time. A
// scalar that CheckScalar would refuse is a bug anywhere else, and panics.
type Group[E comparable] interface {
	// WideScalar reduces 64 uniform bytes to a scalar.
	WideScalar(wide *[64]byte) Scalar
	// SmallScalar returns n as a scalar.
	SmallScalar(n uint64) Scalar
	// CheckScalar refuses an encoding that is not reduced.
	CheckScalar(k Scalar) error
	// MulAdd returns a·b + c.
	MulAdd(a, b, c Scalar) Scalar
	// Negate returns −k.
	Negate(k Scalar) Scalar
	// Commit returns k times the group's generator.
	Commit(k Scalar) E
	// SumVarTime returns the sum of k[i]·elements[i]. It refuses an element that
	// is not the one encoding of a member of the group, and refuses the identity
	// as a term or as the sum.
	SumVarTime(k []Scalar, elements []E) (E, error)
}

var errIdentity = errors.New("the identity element is not allowed")

// BallotGroup presents the group of ballots for sharing a mixer's keys. Its
// scalars are those of group.DecodeScalar.
func BallotGroup(g group.Group) Group[group.Element] { return ballotGroup{g} }

type ballotGroup struct{ g group.Group }

func fromBallotScalar(k *group.Scalar) Scalar { return Scalar(k.Bytes()) }

func toBallotScalar(k Scalar) group.Scalar {
	s, err := group.DecodeScalar(k[:])
	if err != nil {
		panic("dkg: unchecked scalar: " + err.Error())
	}
	return s
}

func (ballotGroup) WideScalar(wide *[64]byte) Scalar {
	return fromBallotScalar(new(group.ScalarFromWide(wide)))
}

func (ballotGroup) SmallScalar(n uint64) Scalar {
	return fromBallotScalar(new(group.ScalarFromUint64(n)))
}

func (ballotGroup) CheckScalar(k Scalar) error {
	_, err := group.DecodeScalar(k[:])
	return err
}

func (ballotGroup) MulAdd(a, b, c Scalar) Scalar {
	x, y, z := toBallotScalar(a), toBallotScalar(b), toBallotScalar(c)
	return fromBallotScalar(x.MultiplyAdd(&x, &y, &z))
}

func (ballotGroup) Negate(k Scalar) Scalar {
	x := toBallotScalar(k)
	return fromBallotScalar(x.Negate(&x))
}

func (b ballotGroup) Commit(k Scalar) (e group.Element) {
	point := b.g.NewPoints(1)
	b.g.Base().Mul(point, []group.Scalar{toBallotScalar(k)})
	b.g.Encode(e[:], point)
	return e
}

func (b ballotGroup) SumVarTime(k []Scalar, elements []group.Element) (e group.Element, err error) {
	if slices.Contains(elements, group.Element{}) {
		return e, errIdentity
	}
	points, scalars := b.g.NewPoints(len(elements)), make([]group.Scalar, len(k))
	for i := range elements {
		if err := b.g.Decode(points.Slice(i, i+1), elements[i][:]); err != nil {
			return e, err
		}
		scalars[i] = toBallotScalar(k[i])
	}
	sum := b.g.NewPoints(1)
	b.g.MultiMulVarTime(sum, scalars, points)
	b.g.Encode(e[:], sum)
	if e == (group.Element{}) {
		return e, errIdentity
	}
	return e, nil
}

// Lagrange returns the weights that take the shares of the given holders, who
// must be distinct and positive, to the secret: holder i's weight is
// numerators[i] / denominator. They are small integers, so that a caller can
// leave the one costly multiplication, by the denominator's inverse, to the end.
func Lagrange(holders []int) (numerators []*big.Int, denominator *big.Int) {
	weights := make([]*big.Rat, len(holders))
	denominator = big.NewInt(1)
	for i, self := range holders {
		above, below := big.NewInt(1), big.NewInt(1)
		for j, other := range holders {
			if j != i {
				above.Mul(above, big.NewInt(int64(other)))
				below.Mul(below, big.NewInt(int64(other-self)))
			}
		}
		weights[i] = new(big.Rat).SetFrac(above, below)
		common := new(big.Int).GCD(nil, nil, denominator, weights[i].Denom())
		denominator.Mul(denominator.Div(denominator, common), weights[i].Denom())
	}
	for _, w := range weights {
		n := new(big.Int).Div(denominator, w.Denom())
		numerators = append(numerators, n.Mul(n, w.Num()))
	}
	return numerators, denominator
}
