package shuffle

import (
	"context"
	"fmt"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
	"hustings/internal/util/parallel"
)

// Prove returns the proof that output, which Shuffle made from this seed, is a
// shuffle of the statement's input. It needs nothing else from Shuffle, so it
// may run after a restart. Never release two different results for one
// statement: a proof spoiled by a fault, together with the right one, would reveal
// the permutation.
func (s *Shuffler) Prove(ctx context.Context, st Statement, output List, work Work) ([]byte, error) {
	p, err := s.newProver(work.start(ctx), st, output)
	if err != nil {
		return nil, err
	}
	for round := range p.proof.rounds {
		if err := p.play(round); err != nil {
			return nil, err
		}
	}
	p.respond()
	p.job.finish()
	return p.proof.encode(), nil
}

// opening is a committed vector and its blinding scalar.
type opening struct {
	v     vector
	blind group.Scalar
}

// prover is one run of the proof. Its matrices have m rows and n columns.
type prover struct {
	*Shuffler
	shape
	challenges
	job        *job
	count      int
	plan       plan
	output     *reader
	transcript *transcript.Transcript
	nonces     *secret // of the round in play
	proof      *proof

	source []uint32  // the input position, from 0, of each output, padding included
	a, b   []opening // the source positions from 1, and their weights
	// weightedRandomness is Σ t_p·r_p over the input positions.
	weightedRandomness group.Scalar
	productState
	sumState
}

func (s *Shuffler) newProver(j *job, st Statement, output List) (*prover, error) {
	layout, err := s.shapeOf(st)
	if err != nil {
		return nil, err
	}
	out, err := s.ciphertexts(output, st.Count, "S4", "output list")
	if err != nil {
		return nil, err
	}
	if output.Size() < ChunkSize {
		j.Store = nil // Storing the steps would take longer than repeating them.
	}
	p := &prover{
		Shuffler: s, shape: layout, job: j, count: st.Count, plan: layout.plan(),
		output: out, transcript: s.transcript(st), proof: s.newProof(layout),
	}
	p.source = sources(s.places(st.Count), p.m*p.n)
	return p, nil
}

// play runs one round of the proof: it makes the round's commitments, and derives the
// challenges that follow.
func (p *prover) play(round int) error {
	p.nonces = newSecret(p.transcript, p.seed[:])
	moves := [][]func() error{
		{p.commitPermutation},
		{p.commitWeights},
		{p.commitProducts, p.commitSteps, p.commitSums},
		{p.commitZero},
	}
	for _, move := range moves[round] {
		if err := move(); err != nil {
			return err
		}
	}
	p.answer(p.transcript, p.proof, round)
	return nil
}

func (p *prover) respond() {
	p.respondZero()
	p.respondSteps()
	p.respondSums()
}

// These are the costs of committing to a vector of positions, a vector of weights and a
// row of the zero argument, relative to a vector of full scalars.
const positionCost, weightCost, diagonalCost = 0.12, 0.53, 0.4

// share is the part of the whole proof that work of the given cost makes up. The
// unit is a commitment to n full scalars.
func (p *prover) share(cost float64) float64 {
	total := float64(p.m)*(positionCost+weightCost+1) + float64(p.m-1)*diagonalCost + float64(p.bands()) + 4
	return cost / (total + p.productCost()*float64(p.width()+1))
}

func (p *prover) commitPermutation() error {
	p.a = p.layOut("a", func(position uint32) group.Scalar { return group.ScalarFromUint64(uint64(position)) })
	return p.commitAll("a", positionCost, p.proof.A, p.a)
}

func (p *prover) commitWeights() error {
	weights := shortWeights(&p.t, 0, len(p.source))
	p.weightedRandomness = sumBlocks(p.count, func(lo, hi int) group.Scalar {
		return group.InnerProduct(weights[lo:hi], p.randomness(lo, hi))
	})
	p.b = p.layOut("b", func(position uint32) group.Scalar { return weights[position-1] })
	return p.commitAll("b", weightCost, p.proof.B, p.b)
}

// layOut returns the matrix of a function of each output's source position, from 1.
func (p *prover) layOut(label string, value func(position uint32) group.Scalar) []opening {
	rows := p.blinded(label, newMatrix(p.m, p.n)...)
	parallel.Do(p.n, cacheBlock, func(lo, hi int) {
		for j := lo; j < hi; j++ {
			for i := range rows {
				rows[i].v[j] = value(p.source[j*p.m+i] + 1)
			}
		}
	})
	return rows
}

// random returns the n nonces that label names in this round.
func (p *prover) random(label string, n int) vector { return p.nonces.scalars(label, 0, n) }

// blinded gives each vector a fresh blinding scalar.
func (p *prover) blinded(label string, vectors ...vector) []opening {
	openings := make([]opening, len(vectors))
	for i, blind := range p.random("blinds of "+label, len(vectors)) {
		openings[i] = opening{vectors[i], blind}
	}
	return openings
}

// commitAll commits to long vectors, of the given relative cost each, in stored steps.
func (p *prover) commitAll(label string, cost float64, dst []group.Element, openings []opening) error {
	generators, blocks := p.generators(p.n), blocks(p.n, termBlock, len(openings))
	parts := make([]group.Element, len(openings)*blocks)
	err := p.job.each(p.share(cost*float64(len(openings))), len(parts), func(task int) (err error) {
		v := openings[task/blocks].v
		lo, hi := split(len(v), blocks, task%blocks)
		parts[task], err = p.elementStep(fmt.Sprintf("%s-%d-%d-%d", label, task/blocks, lo, hi), func() (group.Element, error) {
			return multiMul(p.g, v[lo:hi], generators.Slice(lo+1, hi+1)), nil
		})
		return err
	})
	if err != nil {
		return err
	}
	parallel.Do(len(openings), 1, func(i, _ int) {
		dst[i] = sum(p.g, p.commit(nil, openings[i].blind), sum(p.g, parts[i*blocks:][:blocks]...))
	})
	return nil
}

// elementStep is a stored step of this round whose result is one element.
func (p *prover) elementStep(name string, compute func() (group.Element, error)) (group.Element, error) {
	result, err := p.job.step(p.nonces, "proof-"+name, nil, func() ([]byte, error) {
		element, err := compute()
		return element[:], err
	})
	if err != nil {
		return group.Element{}, err
	}
	return group.Element(result), nil
}

// commitShort commits to short vectors, and leaves out the one at index skip.
func (p *prover) commitShort(dst []group.Element, openings []opening, skip int) {
	openings = without(openings, skip)
	parallel.Do(len(dst), 1, func(i, _ int) { dst[i] = p.commit(openings[i].v, openings[i].blind) })
}

// without returns a copy of list that lacks element i.
func without[T any](list []T, i int) []T { return append(list[:i:i], list[i+1:]...) }

// mix adds the sum of weights[i]·openings[i].v to dst, and returns the like sum of their blinds.
func mix(dst, weights vector, openings ...opening) group.Scalar {
	vectors, blinds := make([]vector, len(openings)), make(vector, len(openings))
	for i, o := range openings {
		vectors[i], blinds[i] = o.v, o.blind
	}
	combine(dst, weights, vectors...)
	return group.InnerProduct(weights[:len(blinds)], blinds)
}
