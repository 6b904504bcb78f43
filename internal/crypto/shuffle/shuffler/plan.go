package shuffler

import (
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/vec"
)

// A plan is a recipe for multiplying two polynomials whose coefficients are vectors,
// with as few inner products as possible. Inner products of ciphertexts are the
// prover's main cost, while additions are cheap.
//
// Each polynomial has a program of additions and subtractions over numbered slots, the
// first of which hold its inputs. The plan then lists which pairs of slots to multiply,
// and how to combine the products. For example, (a₀ + a₁X)(b₀ + b₁X) needs only a₀b₀,
// a₁b₁ and (a₀+a₁)(b₀+b₁): one new slot on each side, and three products in place of
// four.
//
// For a band, the left inputs are its rows of ciphertexts. The right inputs are its
// mask, and then its rows of weights.
type plan struct {
	left, right program
	products    []product
}

// product is the inner product of one slot of each side. It counts weights[k] times in result k.
type product struct {
	left, right int
	weights     []int
}

// program is a list of additions and subtractions among numbered slots.
type program struct {
	slots int
	steps []group.Step
}

// derive puts a + b or a − b in a new slot, and returns that slot.
func (p *program) derive(a, b int, subtract bool) int {
	p.steps = append(p.steps, group.Step{Dst: p.slots, A: a, B: b, Subtract: subtract})
	p.slots++
	return p.slots - 1
}

// reduce subtracts slot b from slot a, in place.
func (p *program) reduce(a, b int) {
	p.steps = append(p.steps, group.Step{Dst: a, A: a, B: b, Subtract: true})
}

// run works out entries lo to hi-1 of every slot of scalars.
func (p *program) run(slots []vector, lo, hi int) {
	for _, op := range p.steps {
		dst, a, b := slots[op.Dst][lo:hi], slots[op.A][lo:hi], slots[op.B][lo:hi]
		for j := range dst {
			if op.Subtract {
				dst[j].Subtract(&a[j], &b[j])
			} else {
				dst[j].Add(&a[j], &b[j])
			}
		}
	}
}

// planValues plans the product's values at 0 to 2h−1, for a band of h rows that
// are the values at h to 2h−1. So only h of its 2h products involve the mask, and
// the others have short scalars.
func planValues(h int) plan {
	p := plan{left: program{slots: h}, right: program{slots: h + 1}}
	points := p.left.extend(vec.Sequence(0, h), h)
	scalars := p.right.extend(vec.Sequence(0, h+1), h-1)
	for x := range 2 * h {
		weights := make([]int, 2*h)
		weights[x], weights[min(x, h)] = 1, 1
		p.products = append(p.products, product{points[x], scalars[x], weights})
	}
	return p
}

// extend takes the slots of a polynomial's values at successive integers, and
// returns them after those of its values at the n integers below. It uses finite differences.
func (p *program) extend(values []int, n int) []int {
	var differences []int
	for i := 1; i < len(values); i++ {
		differences = append(differences, p.derive(values[i], values[i-1], true))
	}
	for order := 1; order < len(differences); order++ {
		for i := len(differences) - 1; i >= order; i-- {
			p.reduce(differences[i], differences[i-1])
		}
	}
	for range n {
		for i := len(differences) - 2; i >= 0; i-- {
			p.reduce(differences[i], differences[i+1])
		}
		values = append([]int{p.derive(values[0], differences[0], true)}, values...)
	}
	return values
}

// planCoefficients plans the product's coefficients by Karatsuba's method. The left
// polynomial's coefficients are given in falling order. For 7 and 8 coefficients it
// takes 26 products rather than 56, and for 15 and 16, 80 rather than 240.
func planCoefficients(left, right int) plan {
	p := plan{left: program{slots: left}, right: program{slots: right}}
	falling, weights := vec.Sequence(0, left), make([]int, left+right-1)
	slices.Reverse(falling)
	weights[0] = 1
	p.karatsuba(falling, vec.Sequence(0, right), weights)
	return p
}

// karatsuba adds to the plan a·b·weights, where a and b list their coefficients' slots.
func (p *plan) karatsuba(a, b, weights []int) {
	half := vec.CeilDiv(max(len(a), len(b)), 2)
	switch {
	case len(a) == 1 && len(b) == 1:
		p.products = append(p.products, product{a[0], b[0], weights})
	case len(a) <= half:
		p.karatsuba(a, b[:half], weights)
		p.karatsuba(a, b[half:], shifted(weights, half, -1))
	case len(b) <= half:
		p.karatsuba(a[:half], b, weights)
		p.karatsuba(a[half:], b, shifted(weights, half, -1))
	default:
		// With Y = X^half, (a₀+a₁Y)(b₀+b₁Y) = a₀b₀(1−Y) + a₁b₁(Y²−Y) + (a₀+a₁)(b₀+b₁)Y.
		p.karatsuba(a[:half], b[:half], shifted(weights, 0, half))
		p.karatsuba(a[half:], b[half:], shifted(weights, 2*half, half))
		p.karatsuba(p.left.fold(a, half), p.right.fold(b, half), shifted(weights, half, -1))
	}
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

// fold adds the coefficients from half on to the first ones.
func (p *program) fold(coefficients []int, half int) []int {
	folded := slices.Clone(coefficients[:half])
	for i, high := range coefficients[half:] {
		folded[i] = p.derive(folded[i], high, false)
	}
	return folded
}

func planOf(s shuffle.Shape) plan {
	if s.ByValues {
		return planValues(s.H)
	}
	return planCoefficients(s.H, s.H+1)
}
