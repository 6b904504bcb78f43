package blindsig

import (
	"math/big"
	"slices"
	"sync"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"hustings/internal/crypto/blindsig/g1"
	"hustings/internal/crypto/dkg"
	"hustings/internal/util/parallel"
)

// hashTag is the domain separation tag of RFC 9380.
const hashTag = "HUSTINGS-V01-CS01-with-BLS12381G1_XMD:SHA-256_SSWU_RO_"

// BLS12381 returns the production suite.
func BLS12381() Suite { return scheme[bls.G1Affine, bls.GT]{blsCurve{}} }

// blsCurve is BLS12-381. Points have the compressed encoding of Zcash: x in
// big-endian, under three flag bits.
type blsCurve struct{ scalars }

const (
	flagCompressed = 0x80
	flagIdentity   = 0x40
	flagLargerY    = 0x20
)

var curveA, curveB = fp.NewElement(0), fp.NewElement(4)

func (blsCurve) Name() string { return "BLS12-381" }

func checkFlags(first byte) error {
	switch {
	case first&flagCompressed == 0:
		return ErrEncoding
	case first&flagIdentity != 0:
		return ErrIdentity
	}
	return nil
}

func (blsCurve) decode(encoded [][pointSize]byte, roots ...Root) ([]bls.G1Affine, []error) {
	points, errs := make([]bls.G1Affine, len(encoded)), make([]error, len(encoded))
	squares := make([]fp.Element, len(encoded))
	for i, x := range encoded {
		p, err := &points[i], checkFlags(x[0])
		x[0] &^= flagCompressed | flagLargerY
		if err == nil && p.X.SetBytesCanonical(x[:]) != nil {
			err = ErrEncoding
		}
		errs[i] = err
		squares[i].Cube(&p.X).Add(&squares[i], &curveB)
	}
	var powers []fp.Element
	if roots == nil {
		powers = slices.Clone(squares)
		g1.RootPower(powers)
	}
	for i := range points {
		// The curve has odd order, so y is not zero and the flag picks one of two.
		y, larger, good := &points[i].Y, encoded[i][0]&flagLargerY != 0, true
		if roots != nil {
			good = y.SetBytesCanonical(roots[i][:]) == nil && y.LexicographicallyLargest() == larger
		} else if y.Mul(&powers[i], &squares[i]).LexicographicallyLargest() != larger {
			y.Neg(y)
		}
		if errs[i] == nil && (!good || !new(fp.Element).Square(y).Equal(&squares[i])) {
			errs[i] = ErrEncoding
		}
	}
	return points, errs
}

func (blsCurve) root(p *bls.G1Affine) Root { return p.Y.Bytes() }

func (blsCurve) encode(p *bls.G1Affine) [pointSize]byte { return p.Bytes() }

func (blsCurve) hash(messages [][]byte) []bls.G1Affine { return hashToCurve(hashTag, messages) }

func (blsCurve) clear(points []bls.G1Affine) { g1.ClearCofactor(points) }

func (blsCurve) mulSecret(points []bls.G1Affine, k []scalar) {
	encoded := make([][32]byte, len(k))
	for i := range k {
		encoded[i] = encodeScalar(k[i])
	}
	g1.Mul(points, encoded)
}

func (blsCurve) combine(points []bls.G1Affine, k []*big.Int) (p bls.G1Affine) {
	var sum, term bls.G1Jac
	for i := range points {
		sum.AddAssign(term.ScalarMultiplication(term.FromAffine(&points[i]), k[i]))
	}
	return *p.FromJacobian(&sum)
}

func decodeKey(key *Key) (q bls.G2Affine, err error) {
	if err := checkFlags(key[0]); err != nil {
		return q, err
	}
	// The library checks the range of x, the curve and the subgroup.
	if _, err := q.SetBytes(key[:]); err != nil {
		return q, ErrEncoding
	}
	return q, nil
}

// Commit uses circl, whose multiplication takes constant time.
func (blsCurve) Commit(k dkg.Scalar) Key {
	var q circl.G2
	q.ScalarMult(new(decodeScalar(k)), circl.G2Generator())
	return Key(q.BytesCompressed())
}

// fewTerms are multiplied one by one. More share their doublings.
const fewTerms = 8

func (blsCurve) SumVarTime(k []dkg.Scalar, keys []Key) (Key, error) {
	terms, factors := make([]bls.G2Affine, len(keys)), make([]fr.Element, len(keys))
	for i := range keys {
		var err error
		if terms[i], err = decodeKey(&keys[i]); err != nil {
			return Key{}, err
		}
		factors[i].SetBytes(k[i][:])
	}
	var sum bls.G2Affine
	if len(terms) <= fewTerms {
		for i, term := range terms {
			if factors[i].LexicographicallyLargest() { // A small negative factor is then as quick as a positive one.
				factors[i].Neg(&factors[i])
				term.Neg(&term)
			}
			sum.Add(&sum, term.ScalarMultiplication(&term, factors[i].BigInt(new(big.Int))))
		}
	} else if _, err := sum.MultiExp(terms, factors, ecc.MultiExpConfig{NbTasks: 1}); err != nil {
		return Key{}, err
	}
	if sum.IsInfinity() {
		return Key{}, ErrIdentity
	}
	return sum.Bytes(), nil
}

// lines is the part of a Miller loop that depends on the point of G2 alone.
type lines = [2][len(bls.LoopCounter) - 1]bls.LineEvaluationAff

var minusGeneratorLines = sync.OnceValue(func() *lines {
	_, _, _, generator := bls.Generators()
	return new(bls.PrecomputeLines(*generator.Neg(&generator)))
})

func (blsCurve) prepare(key Key) (preparedKey, error) {
	q, err := decodeKey(&key)
	if err != nil {
		return nil, err
	}
	return &blsKey{sync.OnceValue(func() *lines { return new(bls.PrecomputeLines(q)) })}, nil
}

// A blsKey works out its lines when it is first used, since they take 24 KB and most parties use no key.
type blsKey struct{ lines func() *lines }

// loopsPerStep Miller loops make up for the squarings that each step repeats.
const loopsPerStep = 8

func (blsCurve) gap(sig *bls.G1Affine, bases []bls.G1Affine, keys []preparedKey) bls.GT {
	points := append([]bls.G1Affine{*sig}, bases...)
	keys = append([]preparedKey{&blsKey{minusGeneratorLines}}, keys...)
	step := min(parallel.Share(len(points), loopsPerStep), 8*loopsPerStep)
	loops := make([]*bls.GT, (len(points)-1)/step+1)
	parallel.Do(len(points), step, func(lo, hi int) {
		copies := make([]lines, hi-lo) // The library overwrites the lines.
		for i, key := range keys[lo:hi] {
			copies[i] = *key.(*blsKey).lines()
		}
		loop, err := bls.MillerLoopFixedQ(points[lo:hi], copies)
		if err != nil {
			panic("blindsig: " + err.Error()) // Only lists of unequal length fail.
		}
		loops[lo/step] = &loop
	})
	return bls.FinalExponentiation(loops[0], loops[1:]...)
}

func (blsCurve) isOne(t *bls.GT) bool { return t.IsOne() }

func (blsCurve) quotient(a, b *bls.GT) (q bls.GT) { return *q.Mul(a, q.InverseUnitary(b)) }
