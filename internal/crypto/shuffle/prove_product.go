package shuffle

import (
	"fmt"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/util/parallel"
)

// productState is the witness of the product argument (section 5 of the paper):
// the entries of d = y·a + b − z have the same product in any order.
type productState struct {
	d, f []opening // f[i] is the entrywise product of d[0] to d[i]

	// The single-value product argument, on the last row of f.
	prefixes, prefixMasks vector
	steps                 []opening // of V

	// The zero argument.
	left, right, diagonals []opening
}

// commitProducts begins the Hadamard argument, which ties f to d.
func (p *prover) commitProducts() error {
	p.d, p.a = p.a, nil // d takes over a's memory
	p.f = slices.Concat(p.d[:1], p.blinded("f", newMatrix(p.m-1, p.n)...))
	for i := range p.d {
		p.d[i].blind = add(mul(p.y, p.d[i].blind), p.b[i].blind)
	}
	p.f[0].blind = p.d[0].blind
	parallel.Do(p.n, cacheBlock, func(lo, hi int) {
		for i := range p.d {
			for j := lo; j < hi; j++ {
				d := &p.d[i].v[j]
				d.Subtract(d.MultiplyAdd(&p.y, d, &p.b[i].v[j]), &p.z)
				if i > 0 {
					p.f[i].v[j].Multiply(&p.f[i-1].v[j], d)
				}
			}
		}
	})
	p.prefixes = slices.Clone(p.f[p.m-1].v)
	for j := 1; j < p.n; j++ {
		p.prefixes[j].Multiply(&p.prefixes[j-1], &p.prefixes[j])
	}
	return p.commitAll("f", 1, p.proof.F, p.f[1:])
}

// commitSteps begins the single-value product argument: each prefix is the one
// before it times the next value.
func (p *prover) commitSteps() error {
	values, masks, delta := p.f[p.m-1].v, p.random("value masks", p.n), p.random("prefix masks", p.n)
	delta[0], delta[p.n-1] = masks[0], group.Scalar{}
	constant, linear := make(vector, p.n-1), make(vector, p.n-1)
	parallel.Do(p.n-1, scalarBlock, func(lo, hi int) {
		for j := lo; j < hi; j++ {
			constant[j] = neg(mul(delta[j], masks[j+1]))
			linear[j] = sub(delta[j+1], add(mul(values[j+1], delta[j]), mul(p.prefixes[j], masks[j+1])))
		}
	})
	p.prefixMasks, p.steps = delta, p.blinded("v", masks, constant, linear)
	return p.commitAll("v", 1, p.proof.V, p.steps)
}

func (p *prover) respondSteps() {
	line := vector{one, p.e}
	p.proof.stepBlinds[0] = mix(p.proof.values, line, p.steps[0], p.f[p.m-1])
	p.proof.stepBlinds[1] = mix(nil, line, p.steps[1], p.steps[2])
	combine(p.proof.prefixes, line, p.prefixMasks, p.prefixes)
}

// commitZero begins the zero argument that the Hadamard argument reduces to:
//
//	Σ d[i] ∗ αⁱ·f[i−1]  +  (−1, …, −1) ∗ Σ αⁱ·f[i]  =  0,   for i from 1 to m−1,
//
// where u ∗ v = Σ uⱼ·vⱼ·βʲ.
func (p *prover) commitZero() error {
	ends := p.blinded("ends", p.random("left", p.n), p.random("right", p.n))
	if err := p.commitAll("ends", 1, p.proof.ends, ends); err != nil {
		return err
	}
	last := opening{v: make(vector, p.n)}
	last.blind = mix(last.v, geometric(p.alpha, p.alpha, p.m-1), p.f[1:]...)
	minusOnes := opening{v: slices.Repeat(vector{neg(one)}, p.n)}
	p.left = slices.Concat(ends[:1], p.d[1:], []opening{minusOnes})
	p.right = slices.Concat(p.f[:p.m-1], []opening{last}, ends[1:])

	diagonals, err := p.sumDiagonals()
	if err != nil {
		return err
	}
	p.diagonals = p.blinded("z", slices.Collect(slices.Chunk(diagonals, 1))...)
	p.diagonals[p.m+1].blind = group.Scalar{}
	p.commitShort(p.proof.Z, p.diagonals, p.m+1)
	return nil
}

// rightScales are the powers of α that the rows of p.right still lack.
func (p *prover) rightScales() vector { return append(geometric(p.alpha, p.alpha, p.m-1), one, one) }

// sumDiagonals returns, for k from 0 to 2m, the sum of left[i] ∗ right[j] with i + m − j = k.
// These are the coefficients of a product of polynomials.
func (p *prover) sumDiagonals() (vector, error) {
	plan := planCoefficients(p.m+1, p.m+1)
	parts := newMatrix(blocks(p.n*p.m, 1<<17, 1), 2*p.m+1)
	err := p.job.each(p.share(float64(p.m-1)*diagonalCost), len(parts), func(block int) error {
		lo, hi := split(p.n, len(parts), block)
		encoded, err := p.job.step(p.nonces, fmt.Sprintf("proof-z-%d-%d", lo, hi), nil, func() ([]byte, error) {
			return appendScalars(nil, p.diagonalsOf(plan, lo, hi)), nil
		})
		if err != nil {
			return err
		}
		return decodeScalars(parts[block], encoded)
	})
	total := make(vector, 2*p.m+1)
	combine(total, powers(one, len(parts)), parts...)
	return total, err
}

// diagonalsOf is the part of sumDiagonals that columns lo to hi-1 make. The plan
// wants falling coefficients on its left, so the argument's sides swap places in it.
func (p *prover) diagonalsOf(plan plan, lo, hi int) vector {
	run := min(32, hi-lo) // so that all the slots stay in the cache
	falling, rising := newMatrix(plan.left.slots, run), newMatrix(plan.right.slots, run)
	products, scales, weight := make(vector, len(plan.products)), p.rightScales(), power(p.beta, lo)
	for at := lo; at < hi; at += run {
		n := min(run, hi-at)
		for c := range n {
			weight.Multiply(&weight, &p.beta)
			for i := range p.left {
				rising[i][c].Multiply(&weight, &p.left[i].v[at+c])
				falling[i][c].Multiply(&scales[i], &p.right[i].v[at+c])
			}
		}
		plan.left.run(falling, 0, n)
		plan.right.run(rising, 0, n)
		for i, product := range plan.products {
			products[i] = add(products[i], group.InnerProduct(falling[product.left][:n], rising[product.right][:n]))
		}
	}
	diagonals := make(vector, 2*p.m+1)
	for i, product := range plan.products {
		for k, weight := range product.weights {
			if weight != 0 {
				diagonals[k] = add(diagonals[k], mul(signed(weight), products[i]))
			}
		}
	}
	return diagonals
}

func (p *prover) respondZero() {
	e, falling := powers(p.e, 2*p.m+1), p.rightScales()
	for j := range falling {
		falling[j].Multiply(&falling[j], &e[p.m-j])
	}
	p.proof.zeroBlinds[0] = mix(p.proof.left, e, p.left...)
	p.proof.zeroBlinds[1] = mix(p.proof.right, falling, p.right...)
	p.proof.zeroBlinds[2] = mix(nil, e, p.diagonals...)
}
