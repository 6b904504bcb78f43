package avx2

import (
	"fmt"
	"testing"

	"hustings/internal/crypto/unrolltest"
)

// n is the number of limbs, which a build without SIMD does not define.
const n = 6

func TestProductsAreAsGenerated(t *testing.T) {
	var f unrolltest.File
	f.Line("// mul follows the steps in the package comment. Each wⱼ is bⱼ·19·2⁻²⁵⁵.")
	f.Line("func (f *field) mul(v, a, b *half) {")
	writeProduct(&f, func(i, _ int) string { return fmt.Sprintf("a[%d]", i) })
	f.Line("\n// square is mul with equal terms merged, so the same proof holds.")
	f.Line("func (f *field) square(v, b *half) {")
	writeProduct(&f, unrolltest.SquareFactor)
	f.Line("\n// carry sets v to f.t, with the excess of each limb moved to the next.")
	f.Line("func (f *field) carry(v *half) {\nt0, t1 := f.t[0], f.t[1]")
	writeCarry(&f)
	f.Check(t, "avx2", "products.go")
}

// writeProduct multiplies each limb j of b by factor(i, j), unless that is empty.
// It goes from the highest column down, so that each wⱼ can take the register of bⱼ.
func writeProduct(f *unrolltest.File, factor func(i, j int) string) {
	f.Line("var h, next, low vec\nb0, b1, b2, b3, b4, b5 := b[0], b[1], b[2], b[3], b[4], b[5]")
	var wrapped [n]bool
	for k := n - 1; k >= 0; k-- {
		f.Line("\n// Column %d.", k)
		var terms []unrolltest.Term
		for i := range n {
			j := (k - i + n) % n
			term := unrolltest.Term{X: factor(i, j), Y: fmt.Sprintf("b%d", j)}
			if term.X == "" {
				continue
			}
			if i+j >= n {
				if term.Y = fmt.Sprintf("w%d", j); !wrapped[j] {
					f.Line("w%d := b%[1]d.Mul(f.wrap)", j)
					wrapped[j] = true
				}
			}
			terms = append(terms, term)
		}
		f.Sum(fmt.Sprintf("f.split[%d]", k), "", terms)
		switch k {
		case n - 1:
			f.Line("f.t[0] = h.Sub(f.split[%d])", k)
		case 0:
			f.Line("t1 := low1.Add(h.Sub(f.split[0]))")
		default:
			f.Line("f.t[%d] = low%[1]d.Add(h.Sub(f.split[%d]))", k+1, k)
		}
		f.Line("low%d := low", k)
	}
	f.Line("\nt0 := f.t[0].MulAdd(f.wrap, low0)")
	writeCarry(f)
}

// writeCarry writes step 5, given t0 and t1, and ends the function.
func writeCarry(f *unrolltest.File) {
	f.Line("t2, t3, t4, t5 := f.t[2], f.t[3], f.t[4], f.t[5]")
	for k := n - 1; k >= 0; k-- {
		f.Line("c%d := t%[1]d.Add(f.round[%[1]d]).Sub(f.round[%[1]d])\nt%[1]d = t%[1]d.Sub(c%[1]d)", k)
	}
	for k := n - 1; k > 0; k-- {
		f.Line("v[%d] = t%[1]d.Add(c%d)", k, k-1)
	}
	f.Line("v[0] = c5.MulAdd(f.wrap, t0)\n}")
}
