package shuffle

import (
	"context"
	"errors"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/pages"
)

// Witness is what only the maker of a shuffle knows.
type Witness interface {
	// Places returns the output position of each of count input rows.
	Places(count int) []uint32
	// Randomness returns the scalars that re-encrypt input rows lo to hi-1.
	Randomness(lo, hi int) []group.Scalar
}

// WeighBoth is Weigh for both lists of a shuffle, at the price of one. Its maker can write any weighted sum of the
// input as a sum of the output, under permuted weights, less an encryption of zero. So it reads only the output.
//
// That is right only if the witness truly takes the input to the output. ofInput must therefore hold a side
// of another prover's, which a fault in the shuffle would fail.
//
// It reports whether all the sides have passed. If not, it blames none of them, and Weigh must decide.
func (p *Params) WeighBoth(ctx context.Context, output lists.List, work lists.Work, witness Witness, ofInput, ofOutput []Side) (bool, error) {
	before := pendingOf(ofInput)
	if p.Form == lists.OneBand || len(before) < 2 {
		return false, nil
	}
	r, err := p.Ciphertexts(output, before[0].count, "S4", "output list")
	if err != nil {
		return false, unlessVerdict(err)
	}
	j := work.Start(ctx)
	residue, err := p.sumResidues(j, 1, r, append(pendingOf(ofOutput), p.carry(witness, before)))
	if err != nil || residue != (group.Element{}) {
		return false, unlessVerdict(err)
	}
	for _, s := range slices.Concat(ofInput, ofOutput) {
		err = errors.Join(err, s.obligation.settle(p.Group, s.side, residue))
	}
	j.Finish()
	return err == nil, err
}

func unlessVerdict(err error) error {
	if lists.IsVerdict(err) {
		return nil
	}
	return err
}

// carry returns the obligation on a shuffle's output that has the same residue as some on its input.
func (p *Params) carry(witness Witness, obligations []*listObligation) *listObligation {
	count, weights := obligations[0].count, newJointWeights(obligations)
	places, permuted := witness.Places(count), pages.Make[group.Scalar](count)
	randomness := vec.SumBlocks(count, func(lo, hi int) group.Scalar {
		k := weights.of(lo, hi)
		for i, place := range places[lo:hi] {
			permuted[place] = k[i]
		}
		return group.InnerProduct(k, witness.Randomness(lo, hi))
	})
	var rest vec.Terms
	for _, c := range obligations {
		rest.Plus(vector{vec.One}, c.rest)
	}
	noMessage := make(vector, p.Width())
	for c, component := range p.components {
		p.AddEncryption(&rest, vec.Neg(vec.Mul(weights.factor, component)), c, noMessage, randomness)
	}
	return &listObligation{count: count, rest: rest.Sum(p.Group), carried: permuted, scale: weights.factor}
}
