package avx2

import (
	"fmt"
	"testing"

	"hustings/internal/crypto/unrolltest"
)

func TestProductsAreAsGenerated(t *testing.T) {
	var f unrolltest.File
	f.Line("// mul sets f.t by steps 1 to 4 of the package comment. Each wⱼ is bⱼ·19·2⁻²⁵⁵.")
	f.Line("func (f *field) mul(a, b *half) {")
	writeProduct(&f, func(i, _ int) string { return fmt.Sprintf("a[%d]", i) })
	f.Line("\n// square is mul with equal terms merged, so the same proof holds.")
	f.Line("func (f *field) square(b *half) {")
	writeProduct(&f, unrolltest.SquareFactor)
	f.Check(t, "avx2", "products.go")
}

// writeProduct multiplies each limb j of b by factor(i, j), unless that is empty.
// It goes from the highest column down, so that each wⱼ can take the register of bⱼ.
func writeProduct(f *unrolltest.File, factor func(i, j int) string) {
	const n = 6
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
		if k == n-1 {
			f.Line("f.t[0] = h.Sub(f.split[%d])", k)
		} else {
			f.Line("f.t[%d] = low%[1]d.Add(h.Sub(f.split[%d]))", k+1, k)
		}
		f.Line("low%d := low", k)
	}
	f.Line("f.t[0] = f.t[0].MulAdd(f.wrap, low0)\n}")
}
