package shuffle

import "slices"

// product is one multiplication of a plan for multiplying two polynomials: the
// sum of some coefficients of the first times the sum of some of the second.
// It counts weights[k] times in coefficient k of the result.
type product struct {
	first, second []int
	weights       []int
}

// karatsuba plans the product of polynomials with m and m+1 coefficients. For
// m = 7 it takes 26 multiplications rather than 56, and for m = 15, 80 rather than 240.
func karatsuba(m int) []product {
	singles := make([][]int, m+1)
	for i := range singles {
		singles[i] = []int{i}
	}
	weights := make([]int, 2*m)
	weights[0] = 1
	return planProduct(singles[:m], singles, weights)
}

// planProduct plans a·b·weights, where each coefficient of a and b is a sum of
// original ones.
func planProduct(a, b [][]int, weights []int) []product {
	if len(a) == 1 && len(b) == 1 {
		return []product{{a[0], b[0], weights}}
	}
	h := ceilDiv(max(len(a), len(b)), 2)
	if len(a) <= h {
		return append(planProduct(a, b[:h], weights), planProduct(a, b[h:], shifted(weights, h, -1))...)
	}
	if len(b) <= h {
		return append(planProduct(a[:h], b, weights), planProduct(a[h:], b, shifted(weights, h, -1))...)
	}
	// With Y = Xʰ, (a₀+a₁Y)(b₀+b₁Y) = a₀b₀(1−Y) + a₁b₁(Y²−Y) + (a₀+a₁)(b₀+b₁)Y.
	return slices.Concat(
		planProduct(a[:h], b[:h], shifted(weights, 0, h)),
		planProduct(a[h:], b[h:], shifted(weights, 2*h, h)),
		planProduct(folded(a, h), folded(b, h), shifted(weights, h, -1)),
	)
}

// shifted returns weights·(X^plus − X^minus), with no second term if minus is
// negative. Coefficients past the end cancel in the whole plan, and are dropped.
func shifted(weights []int, plus, minus int) []int {
	result := make([]int, len(weights))
	for k := range result {
		if k >= plus {
			result[k] += weights[k-plus]
		}
		if minus >= 0 && k >= minus {
			result[k] -= weights[k-minus]
		}
	}
	return result
}

// folded adds the coefficients from h on to the first h.
func folded(sums [][]int, h int) [][]int {
	result := slices.Clone(sums[:h])
	for i, high := range sums[h:] {
		result[i] = slices.Concat(result[i], high)
	}
	return result
}
