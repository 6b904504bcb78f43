package shuffle

import (
	"fmt"
	"slices"
	"sync"

	"hustings/internal/crypto/group"
	"hustings/internal/util/parallel"
)

// maxBlockElements bounds the part of the output that the prover holds decoded.
const maxBlockElements = 1 << 22

// sumState is the witness of the multi-exponentiation argument (section 4 of the
// paper): the output weighted by b re-encrypts the input weighted by t.
//
// With C'(X) = Σ C'ᵢ·X^(m−i) over the output's rows and b(X) = Σ bⱼ·Xʲ, the
// ciphertext E_k hides coefficient k of their inner product.
type sumState struct {
	products  []product
	exponents []opening // b₀ to b_m
	masks     []opening // the logarithms of the messages that hide each E_k
	tau       vector    // the randomness that hides each E_k
}

func (p *prover) commitSums() error {
	m, w := p.m, p.width()
	p.exponents = append(p.blinded("b0", p.random("b0", p.n)), p.b...)
	if err := p.commitAll("b0", 1, p.proof.B0, p.exponents[:1]); err != nil {
		return err
	}
	p.masks = p.blinded("k", slices.Collect(slices.Chunk(p.random("masks", 2*m*w), w))...)
	p.tau = p.random("tau", 2*m)
	p.masks[m], p.tau[m] = opening{}, neg(p.weightedRandomness())
	p.commitShort(p.proof.K, p.masks, m)

	sums, err := p.multiplyOutput()
	if err != nil {
		return err
	}
	return p.job.each(0, len(p.proof.E), func(task int) error {
		k, c := task/(w+1), task%(w+1)
		if k >= m {
			k++
		}
		var t terms
		p.addEncryption(&t, one, c, p.masks[k].v, p.tau[k])
		for i, product := range p.products {
			if weight := product.weights[k]; weight != 0 {
				t.plus(vector{signed(weight)}, sums[c*len(p.products)+i])
			}
		}
		p.proof.E[task] = t.sum(p.g)
		return nil
	})
}

func signed(v int) group.Scalar {
	if v < 0 {
		return neg(signed(-v))
	}
	return group.ScalarFromUint64(uint64(v))
}

// weightedRandomness returns Σ t_p·r_p over the input positions.
func (p *prover) weightedRandomness() group.Scalar {
	return sumBlocks(p.count, func(lo, hi int) group.Scalar {
		return group.InnerProduct(shortWeights(&p.t, lo, hi), p.randomness(lo, hi))
	})
}

// productCost is what one component's products cost. Only b₀ holds full scalars.
func (p *prover) productCost() (cost float64) {
	for _, product := range p.products {
		if slices.Contains(product.second, 0) {
			cost++
		} else {
			cost += weightCost
		}
	}
	return cost
}

// multiplyOutput returns each product of the plan, for each component in turn.
// It goes through the output once, in blocks of columns.
func (p *prover) multiplyOutput() ([]group.Element, error) {
	components := p.width() + 1
	blocks := ceilDiv(p.n, min(termBlock, maxBlockElements/(p.m*components)))
	parts := make([][]group.Element, components*len(p.products))
	for block := range blocks {
		lo, hi := split(p.n, blocks, block)
		// A block whose steps are all stored is never read.
		decoded := sync.OnceValues(func() ([]group.Points, error) { return p.decodeColumns(lo, hi) })
		shared := make([]sync.Map, components)
		err := p.job.each(p.share(p.productCost()*float64(components))/float64(blocks), len(parts), func(task int) error {
			part, err := p.elementStep(fmt.Sprintf("e-%d-%d-%d", task, lo, hi), func() (group.Element, error) {
				rows, err := decoded()
				if err != nil {
					return group.Element{}, err
				}
				c, i := task/len(p.products), task%len(p.products)
				points := p.addUp(&shared[c], rows[c*p.m:][:p.m], p.products[i].first)
				return p.multiply(p.products[i], points, lo, hi), nil
			})
			parts[task] = append(parts[task], part)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	sums := make([]group.Element, len(parts))
	parallel.Do(len(sums), 1, func(i, _ int) { sums[i] = sum(p.g, parts[i]...) })
	return sums, nil
}

// decodeColumns returns columns lo to hi-1 of the padded output: for each
// component, the m coefficients of C'(X).
func (p *prover) decodeColumns(lo, hi int) ([]group.Points, error) {
	rows, err := p.output.span(p.job.ctx, lo*p.m, min(hi*p.m, p.count))
	if err != nil {
		return nil, err
	}
	decoded := make([]group.Points, (p.width()+1)*p.m)
	return decoded, parallel.Ranges(len(decoded), 1, func(task, _ int) error {
		c, i := task/p.m, p.m-1-task%p.m
		decoded[task] = p.g.NewPoints(hi - lo)
		return rows.part(i, (hi-lo)*p.m).decode(p.g, decoded[task], p.m, c, 1)
	})
}

// addUp returns the sum of the chosen coefficients. Karatsuba's method makes each
// sum from two earlier ones, which are the halves of chosen, so shared keeps them all.
func (p *prover) addUp(shared *sync.Map, coefficients []group.Points, chosen []int) group.Points {
	if len(chosen) == 1 {
		return coefficients[chosen[0]]
	}
	once, _ := shared.LoadOrStore(fmt.Sprint(chosen), sync.OnceValue(func() group.Points {
		half, total := ceilDiv(len(chosen), 2), p.g.NewPoints(coefficients[0].Len())
		p.g.Add(total, p.addUp(shared, coefficients, chosen[:half]), p.addUp(shared, coefficients, chosen[half:]))
		return total
	}))
	return once.(func() group.Points)()
}

// multiply computes one product over columns lo to hi-1, given its sum of points.
func (p *prover) multiply(plan product, points group.Points, lo, hi int) group.Element {
	k := slices.Clone(p.exponents[plan.second[0]].v[lo:hi])
	for _, i := range plan.second[1:] {
		v := p.exponents[i].v[lo:hi]
		for j := range k {
			k[j].Add(&k[j], &v[j])
		}
	}
	return multiMul(p.g, k, points)
}

func (p *prover) respondSums() {
	e := powers(p.e, 2*p.m)
	p.proof.sumBlinds[0] = mix(p.proof.exponents, e, p.exponents...)
	p.proof.sumBlinds[1] = mix(p.proof.masks, e, p.masks...)
	p.proof.sumBlinds[2] = group.InnerProduct(e, p.tau)
}
