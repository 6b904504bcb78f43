package g1

import (
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// sizes is a field whose vector is only its size. It notes the largest sizes that it meets.
type sizes struct{ largest, largestSmaller int }

func (*sizes) lanes() int                  { return 1 }
func (*sizes) load(z *int, _ []fp.Element) { *z = 1 }
func (*sizes) store(*int, []fp.Element)    {}
func (s *sizes) add(z, x, y *int)          { *z, s.largest = *x+*y, max(s.largest, *x+*y) }
func (s *sizes) sub(z, x, y *int)          { s.add(z, x, y) }
func (s *sizes) mul(z, x, y *int)          { *z, s.largestSmaller = 1, max(s.largestSmaller, min(*x, *y)) }
func (s *sizes) square(z, x *int)          { s.mul(z, x, x) }
func (*sizes) assign(z, x *int, _ uint8)   { *z = max(*z, *x) }

func TestFormulasKeepToTheSizes(t *testing.T) {
	var seen sizes
	c, points := newCalculator[int](&seen), make([]bls.G1Affine, 1)
	c.power(make([]fp.Element, 1))
	c.multiply(points, make([][32]byte, 1))
	c.clearCofactor(points)
	c.membership(points)
	if want := (sizes{maxSize, maxSmallerSize}); seen != want {
		t.Errorf("the formulas reach the sizes %+v, and the fields are proved for %+v", seen, want)
	}
}
