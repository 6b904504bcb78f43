package shuffle

import (
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/util/parallel"
)

// equation says that a sum of the proof's commitments, plus
// everywhere·(G₁ + … + G_n), equals com(v; blind).
type equation struct {
	check, reason string
	terms
	everywhere group.Scalar
	opening
}

// verifier holds one proof and its challenges.
type verifier struct {
	*Params
	*proof
	challenges
	basis basis
}

func (p *Params) newVerifier(s Statement, pr *proof) *verifier {
	v := &verifier{Params: p, proof: pr}
	t := p.transcript(s)
	for round := range pr.rounds {
		v.answer(t, pr, round)
	}
	v.basis = v.basisAt(v.e)
	return v
}

// checkCommitments makes every check that does not involve the lists. The
// equations are summed under random weights, and tried singly only if that fails.
func (v *verifier) checkCommitments() error {
	equations := slices.Concat(v.zeroEquations(), v.stepEquations(), v.sumEquations())
	if !v.hold(equations...) {
		for _, eq := range equations {
			if !v.hold(eq) {
				return failf(eq.check, "%s", eq.reason)
			}
		}
		return errUnrepeatable
	}
	if v.prefixes[0] != v.values[0] {
		return failf("S12", "the running product does not start at the first value")
	}
	if v.prefixes[v.n-1] != mul(v.e, v.targetProduct()) {
		return failf("S13", "the committed positions and weights are not a permutation")
	}
	return nil
}

// hold reports whether all the equations hold.
func (v *verifier) hold(equations ...*equation) bool {
	var left terms
	var everywhere group.Scalar
	weights, openings := make(vector, len(equations)), make([]opening, len(equations))
	for i, eq := range equations {
		weights[i], openings[i] = group.RandomScalar(), eq.opening
		left.plus(scaled(weights[i], eq.k), eq.elements...)
		everywhere.MultiplyAdd(&weights[i], &eq.everywhere, &everywhere)
	}
	right := make(vector, max(v.n, v.width()))
	everywhere.Negate(&everywhere)
	for j := range v.n {
		right[j] = everywhere
	}
	blind := mix(right, weights, openings...)
	return left.sum(v.g) == v.commit(right, blind)
}

// addD adds to eq the commitment to row i, from 0, of y·a + b − z, times weight.
func (v *verifier) addD(eq *equation, weight group.Scalar, i int) {
	eq.plus(vector{mul(weight, v.y), weight}, v.A[i], v.B[i])
	eq.everywhere = sub(eq.everywhere, mul(weight, v.z))
}

// addF adds to eq the commitment to the product of rows 0 to i, times weight.
func (v *verifier) addF(eq *equation, weight group.Scalar, i int) {
	if i == 0 {
		v.addD(eq, weight, 0)
		return
	}
	eq.plus(vector{weight}, v.F[i-1])
}

// zeroEquations are the checks of the zero argument, and so of the Hadamard argument.
func (v *verifier) zeroEquations() []*equation {
	e, alpha := powers(v.e, 2*v.m+1), powers(v.alpha, v.m)
	left := &equation{check: "S5", reason: "the zero argument's left side does not open", opening: opening{v.left, v.zeroBlinds[0]}}
	right := &equation{check: "S6", reason: "the zero argument's right side does not open", opening: opening{v.right, v.zeroBlinds[1]}}
	left.plus(e, v.ends[0])
	right.plus(e, v.ends[1])
	left.everywhere = neg(e[v.m])
	for i := 1; i < v.m; i++ {
		v.addD(left, e[i], i)
		v.addF(right, mul(e[v.m-i+1], alpha[i]), i-1)
		v.addF(right, mul(v.e, alpha[i]), i)
	}
	star := vector{v.star(v.left, v.right)}
	zero := &equation{check: "S7", reason: "the running products of the rows are wrong", opening: opening{star, v.zeroBlinds[2]}}
	zero.plus(without(e, v.m+1), v.Z...)
	return []*equation{left, right, zero}
}

// star returns Σ aⱼ·bⱼ·βʲ, with j from 1.
func (v *verifier) star(a, b vector) group.Scalar {
	return sumBlocks(v.n, func(lo, hi int) group.Scalar {
		weighted := geometric(power(v.beta, lo+1), v.beta, hi-lo)
		for j := range weighted {
			weighted[j].Multiply(&weighted[j], &a[lo+j])
		}
		return group.InnerProduct(weighted, b[lo:hi])
	})
}

// stepEquations are the checks of the single-value product argument.
func (v *verifier) stepEquations() []*equation {
	values := &equation{check: "S8", reason: "the products of the columns do not open", opening: opening{v.values, v.stepBlinds[0]}}
	values.plus(vector{one}, v.V[0])
	v.addF(values, v.e, v.m-1)

	gaps := make(vector, v.n-1)
	parallel.Do(len(gaps), scalarBlock, func(lo, hi int) {
		for j := lo; j < hi; j++ {
			gaps[j] = sub(mul(v.e, v.prefixes[j+1]), mul(v.prefixes[j], v.values[j+1]))
		}
	})
	steps := &equation{check: "S9", reason: "the running product of the columns is wrong", opening: opening{gaps, v.stepBlinds[1]}}
	steps.plus(vector{one, v.e}, v.V[1], v.V[2])
	return []*equation{values, steps}
}

// sumEquations are the multi-exponentiation argument's checks on commitments.
func (v *verifier) sumEquations() []*equation {
	var equations []*equation
	for g := range v.bands() {
		eq := &equation{check: "S10", reason: "the exponents do not open", opening: opening{v.exponents[g*v.n:][:v.n], v.bandBlinds[g]}}
		eq.plus(v.basis.exponents, band(v.shape, v.B0, v.B, g)...)
		equations = append(equations, eq)
	}
	masks := &equation{check: "S11", reason: "the masks do not open", opening: opening{v.masks, v.sumBlinds[0]}}
	masks.plus(without(v.basis.sums, v.h), v.K...)
	return append(equations, masks)
}

// targetProduct returns the product of y·p + t_p − z over every position p, padding included.
func (v *verifier) targetProduct() group.Scalar {
	parts := make(vector, ceilDiv(v.m*v.n, scalarBlock))
	parallel.Do(v.m*v.n, scalarBlock, func(lo, hi int) {
		product, line := one, sub(mul(v.y, signed(lo)), v.z)
		for _, factor := range shortWeights(&v.t, lo, hi) {
			product.Multiply(&product, factor.Add(&factor, line.Add(&line, &v.y)))
		}
		parts[lo/scalarBlock] = product
	})
	product := one
	for _, part := range parts {
		product = mul(product, part)
	}
	return product
}
