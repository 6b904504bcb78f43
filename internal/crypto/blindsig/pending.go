package blindsig

import (
	"slices"

	"hustings/internal/util/parallel"
)

// testsPerStep tests for membership of G1 fill whole vectors, and take about as long as a pairing check.
const testsPerStep = 16

// A pending is a batch whose points have been weighed and summed, and not yet tested.
//
// Every member of every batch has a random weight of its own. So the sums of several batches add
// up to those of one batch that holds them all, and testing those is the check of that one batch.
type pending[P, T any] struct {
	scheme[P, T]
	*batch[P]
	// inputs and signers have an item for each member, if the members are signatures.
	inputs  [][]byte
	signers []preparedKey

	// These three have an item for each of the batch's points, the last two only if those are signatures.
	weights []weight
	hashed  []P
	keys    []preparedKey

	sums  []P // by digit, or nil until they are needed
	bases keyedPoints[P]
}

func (p *pending[P, T]) verdicts() []error { return p.errs }

func (s scheme[P, T]) BeginBlinded(blinded []Blinded, roots ...Root) Pending {
	p := &pending[P, T]{scheme: s, batch: decodeBatch(s, blinded, roots...)}
	p.drawWeights()
	return p
}

func (s scheme[P, T]) BeginSigned(verifiers []Verifier, messages [][32]byte, sigs []Signature, roots ...Root) Pending {
	if len(messages) != len(sigs) || len(verifiers) != len(sigs) {
		panic("blindsig: verifiers, messages and signatures differ in number")
	}
	p := &pending[P, T]{scheme: s, batch: decodeBatch(s, sigs, roots...)}
	for i := range sigs {
		v, ok := verifiers[i].(*verifier[P, T])
		if !ok {
			panic("blindsig: the verifier is from another suite")
		}
		p.inputs = append(p.inputs, hashInput(&v.election, &messages[i]))
		p.signers = append(p.signers, v.joint)
	}
	p.drawWeights()
	return p
}

// drawWeights gives the points fresh weights, and does the work that grows with their number.
func (p *pending[P, T]) drawWeights() {
	p.weights = randomWeights(len(p.points))
	p.sums = nil
	if p.signers != nil || len(p.points) > weightDigits {
		p.sum()
	}
	if p.signers == nil {
		return
	}
	inputs := make([][]byte, len(p.places))
	p.keys = make([]preparedKey, len(p.places))
	for i, place := range p.places {
		inputs[i] = p.inputs[place]
		p.keys[i] = p.signers[place]
	}
	p.hashed = p.hash(inputs)
	p.bases = p.basesOf(p.hashed, p.keys, p.weights)
}

// sum returns the digit sums of the points.
func (p *pending[P, T]) sum() []P {
	if p.sums == nil {
		p.sums = p.digitSums(p.points, p.weights)
	}
	return p.sums
}

func (s scheme[P, T]) Finish(batches ...Pending) [][]error {
	return s.finish(s.markEachForged, batches)
}

func (s scheme[P, T]) FinishTogether(batches ...Pending) [][]error {
	return s.finish(markAllForged, batches)
}

// finish refuses the points outside G1. If a signature among the rest is false, it calls mark.
func (s scheme[P, T]) finish(mark func(signed []*pending[P, T], gap *T), batches []Pending) [][]error {
	parts := make([]*pending[P, T], len(batches))
	verdicts := make([][]error, len(batches))
	for i, b := range batches {
		part, ok := b.(*pending[P, T])
		if !ok {
			panic("blindsig: the batch is from another suite")
		}
		parts[i] = part
		verdicts[i] = b.verdicts()
	}

	// The pairing runs beside the tests, and counts only if they all pass.
	var gap *T
	steps := slices.Collect(slices.Chunk(s.pointsToTest(parts), testsPerStep))
	inGroup := make([]bool, len(steps))
	pairings := min(len(signedOf(parts)), 1)
	parallel.Do(len(steps)+pairings, 1, func(i, _ int) {
		if i < pairings {
			gap = s.jointGap(signedOf(parts))
		} else {
			inGroup[i-pairings] = s.allInGroup(steps[i-pairings])
		}
	})
	if slices.Contains(inGroup, false) {
		parallel.Do(len(parts), 1, func(i, _ int) { parts[i].keepMembers() })
		gap = s.jointGap(signedOf(parts))
	}
	if gap != nil && !s.isOne(gap) {
		mark(signedOf(parts), gap)
	}
	return verdicts
}

// keepMembers refuses the points outside G1.
func (p *pending[P, T]) keepMembers() {
	before := len(p.points)
	p.dropOutsiders(p.batch)
	if len(p.points) < before {
		p.drawWeights()
	}
}

// signedOf returns the batches that have signatures left.
func signedOf[P, T any](parts []*pending[P, T]) []*pending[P, T] {
	return slices.DeleteFunc(slices.Clone(parts), func(p *pending[P, T]) bool { return len(p.keys) == 0 })
}

// pointsToTest returns the digit sums of all the batches' points, or those points themselves if they are fewer.
func (s scheme[P, T]) pointsToTest(parts []*pending[P, T]) []P {
	var points []P
	for _, p := range parts {
		if len(points)+len(p.points) > weightDigits {
			return s.jointSums(parts)
		}
		points = append(points, p.points...)
	}
	return points
}

// jointSums adds up the digit sums of one or more batches.
func (s scheme[P, T]) jointSums(parts []*pending[P, T]) []P {
	sums := slices.Clone(parts[0].sum())
	for _, p := range parts[1:] {
		s.addEach(sums, p.sum())
	}
	return sums
}

// jointGap returns the gap of all the signatures in some batches, or nil if there is no batch.
func (s scheme[P, T]) jointGap(signed []*pending[P, T]) *T {
	if len(signed) == 0 {
		return nil
	}
	var bases keyedPoints[P]
	for _, p := range signed {
		for i, key := range p.bases.keys {
			last := len(bases.keys) - 1
			if last >= 0 && bases.keys[last] == key {
				s.addEach(bases.points[last:], p.bases.points[i:i+1])
			} else {
				bases.add(p.bases.points[i], key)
			}
		}
	}
	return s.gapOf(s.fromDigitSums(s.jointSums(signed)), bases)
}

// markEachForged searches each batch for its forgeries. The first one's gap is what the others leave of the joint gap.
func (s scheme[P, T]) markEachForged(signed []*pending[P, T], joint *T) {
	gaps := make([]*T, len(signed))
	parallel.Do(len(signed)-1, 1, func(i, _ int) { gaps[i+1] = s.jointGap(signed[i+1 : i+2]) })
	gaps[0] = joint
	for _, other := range gaps[1:] {
		gaps[0] = new(s.quotient(gaps[0], other))
	}
	parallel.Do(len(signed), 1, func(i, _ int) {
		p := signed[i]
		s.markForged(p.batch, p.hashed, p.keys, p.weights, gaps[i])
	})
}

func markAllForged[P, T any](signed []*pending[P, T], _ *T) {
	for _, p := range signed {
		for _, place := range p.places {
			p.errs[place] = ErrSignature
		}
	}
}
