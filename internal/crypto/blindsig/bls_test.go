package blindsig

import (
	"errors"
	"fmt"
	"math/big"
	"strings"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"
)

// The vectors of RFC 9380, appendix J.9.1.
func TestHashMatchesRFC9380(t *testing.T) {
	const tag = "QUUX-V01-CS02-with-BLS12381G1_XMD:SHA-256_SSWU_RO_"
	vectors := []struct{ message, x, y string }{
		{
			"",
			"052926add2207b76ca4fa57a8734416c8dc95e24501772c814278700eed6d1e4e8cf62d9c09db0fac349612b759e79a1",
			"08ba738453bfed09cb546dbb0783dbb3a5f1f566ed67bb6be0e8c67e2e81a4cc68ee29813bb7994998f3eae0c9c6a265",
		},
		{
			"abc",
			"03567bc5ef9c690c2ab2ecdf6a96ef1c139cc0b2f284dca0a9a7943388a49a3aee664ba5379a7655d3c68900be2f6903",
			"0b9c15f3fe6e5cf4211f346271d7b01c8f3b28be689c8429c85b67af215533311f0b8dfaaa154fa6b88176c229f2885d",
		},
		{
			"abcdef0123456789",
			"11e0b079dea29a68f0383ee94fed1b940995272407e3bb916bbf268c263ddd57a6a27200a784cbc248e84f357ce82d98",
			"03a87ae2caf14e8ee52e51fa2ed8eefe80f02457004ba4d486d6aa1f517c0889501dc7413753f9599b099ebcbbd2d709",
		},
		{
			"q128_" + strings.Repeat("q", 128),
			"15f68eaa693b95ccb85215dc65fa81038d69629f70aeee0d0f677cf22285e7bf58d7cb86eefe8f2e9bc3f8cb84fac488",
			"1807a1d50c29f430b8cafc4f8638dfeeadf51211e1602a5f184443076715f91bb90a48ba1e370edce6ae1062f5e6dd38",
		},
		{
			"a512_" + strings.Repeat("a", 512),
			"082aabae8b7dedb0e78aeb619ad3bfd9277a2f77ba7fad20ef6aabdc6c31d19ba5a6d12283553294c1825c4b3ca2dcfe",
			"05b84ae5a942248eea39e1d91030458c40153f3b654ab7872d779ad1e942856a20c438e8d99bc8abfbf74729ce1f7ac8",
		},
	}
	var messages [][]byte
	for _, v := range vectors {
		messages = append(messages, []byte(v.message))
	}
	points := blsCurve{}.land(hashToCurve(tag, messages))
	blsCurve{}.clear(points)
	for i, p := range points {
		if x, y := fmt.Sprintf("%x", p.X.Bytes()), fmt.Sprintf("%x", p.Y.Bytes()); x != vectors[i].x || y != vectors[i].y {
			t.Errorf("message %d hashes to (%s, %s)", i, x, y)
		}
	}
}

func TestSimplifiedSWUMatchesLibrary(t *testing.T) {
	// Zero and the root of −1/Z are the map's exceptional cases.
	var exceptional fp.Element
	exceptional.Inverse(&rootOfMinusZ)
	inputs := []fp.Element{{}, exceptional}
	for i := range uint64(50) {
		inputs = append(inputs, fp.NewElement(i+1))
	}
	for i, got := range simplifiedSWU(inputs) {
		u := inputs[i]
		if want := bls.MapToCurve1(&u); !got.Equal(&want) {
			t.Errorf("u = %v maps to %v, want %v", &u, &got, &want)
		}
	}
}

// somePoints returns n points of G1.
func somePoints(n int) []bls.G1Affine {
	points := make([]bls.G1Affine, n)
	_, _, generator, _ := bls.Generators()
	var p bls.G1Affine
	p.ScalarMultiplicationBase(big.NewInt(987654321))
	for i := range points {
		points[i] = *p.Add(p.Double(&p), &generator)
	}
	return points
}

// torsion returns a point of the given order, which is 3 or 11.
func torsion(t testing.TB, order int64) bls.G1Affine {
	t.Helper()
	if order == 3 {
		return bls.G1Affine{Y: fp.NewElement(2)}
	}
	exponent, _ := new(big.Int).SetString("d201000000010001", 16) // of the curve's quotient by G1
	k := new(big.Int).Mul(fr.Modulus(), exponent.Div(exponent, big.NewInt(order)))
	p := plainMul(blsCurve{}.land(hashToCurve(hashTag, [][]byte{[]byte("torsion")}))[0], k)
	if check := plainMul(p, big.NewInt(order)); p.IsInfinity() || !check.IsInfinity() {
		t.Fatalf("found no point of order %d", order)
	}
	return p
}

// plainMul doubles and adds, which is right outside G1 too.
func plainMul(p bls.G1Affine, k *big.Int) (product bls.G1Affine) {
	if k.Sign() < 0 {
		return plainMul(*p.Neg(&p), new(big.Int).Neg(k))
	}
	var sum bls.G1Jac
	for i := k.BitLen() - 1; i >= 0; i-- {
		sum.DoubleAssign()
		if k.Bit(i) == 1 {
			sum.AddMixed(&p)
		}
	}
	return *product.FromJacobian(&sum)
}

func TestWeighMatchesPlain(t *testing.T) {
	for _, n := range []int{0, 1, 2, 7, 8, 41, 80, 900} {
		points, weights := somePoints(n), randomWeights(n)
		copy(weights, []weight{weightCount / 2, -(weightCount / 2), 0, 1, -1, 121, -122})
		if n > 10 {
			points[9], weights[9] = points[8], weights[8]    // A bucket must double.
			points[10], weights[10] = points[7], -weights[7] // Two terms must cancel.
		}
		var want bls.G1Affine
		for i := range points {
			want.Add(&want, new(plainMul(points[i], big.NewInt(weights[i]))))
		}
		got, ok := blsCurve{}.weigh(points, weights), blsCurve{}.allInGroup(points)
		if !ok || !got.Equal(&want) {
			t.Errorf("%d points: wrong sum, or in group = %v", n, ok)
		}
	}
}

// The isogeny carries sums on the isogenous curve to the one that the library can add on.
func TestAddAllInEverySpecialCase(t *testing.T) {
	points := simplifiedSWU([]fp.Element{fp.NewElement(1), fp.NewElement(2)})
	points = append(points, *new(bls.G1Affine).Neg(&points[0]), bls.G1Affine{})
	var additions []addition
	var want []bls.G1Jac
	for _, p := range points {
		for _, q := range points {
			additions = append(additions, addition{new(p), q})
			want = append(want, *new(isogeny(&p)).AddAssign(new(isogeny(&q))))
		}
	}
	addAll(additions, &sswuA)
	for i := range additions {
		if got := isogeny(additions[i].sum); !got.Equal(&want[i]) {
			t.Errorf("the sum of points %d and %d is wrong", i/len(points), i%len(points))
		}
	}
}

// A message that comes twice makes the sums double a point, and only a doubling depends on the curve's coefficient.
func TestWeighingBeforeTheIsogenyGivesTheSameSum(t *testing.T) {
	var c blsCurve
	for _, n := range []int{weightDigits, weightDigits + 1, 200} {
		messages := make([][]byte, n)
		for i := range messages {
			messages[i] = []byte{byte(i % 3)}
		}
		hashed, w := c.hash(messages), randomWeights(n)
		if got, want := c.weighHashed(hashed, w), c.weigh(c.land(hashed), w); got != want {
			t.Errorf("the sums of %d points differ", n)
		}
	}
}

// The formulas that add points never use b, so they would work on another curve without complaint.
func TestARootMustPutItsPointOnTheCurve(t *testing.T) {
	p := somePoints(1)[0]
	for _, want := range []error{nil, ErrEncoding} {
		if _, errs := (blsCurve{}).decode([][pointSize]byte{p.Bytes()}, p.Y.Bytes()); !errors.Is(errs[0], want) {
			t.Errorf("got %v, want %v", errs[0], want)
		}
		p.Y.Double(&p.Y)
	}
}

// With one sum for the whole batch, a point of order 3 would pass one time in three.
func TestTorsionNeverPassesABatch(t *testing.T) {
	var c blsCurve
	for _, order := range []int64{3, 11} {
		small := torsion(t, order)
		points := somePoints(90)
		points[17].Add(&points[17], &small)
		points[44].Sub(&points[44], &small)
		for range 40 {
			if c.allInGroup(c.digitSums(points, randomWeights(len(points)))) || c.allInGroup(points) {
				t.Fatalf("points with torsion of order %d passed", order)
			}
		}
	}
}

func TestWideScalarMatchesBigInt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		wide := rapid.SliceOfN(rapid.Byte(), 64, 64).Draw(t, "wide")
		if got, want := wideScalar((*[64]byte)(wide)), intScalar(new(big.Int).SetBytes(wide)); got != want {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
