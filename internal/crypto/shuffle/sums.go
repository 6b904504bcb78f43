package shuffle

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/group/scalar"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/parallel"
)

// Checking a weighted sum can be much cheaper than making it. Whoever weighs a list cuts each weight into
// digits, and on the way makes a window sum for each place: the list weighted by the digits in that place.
// Another checker who is given those sums draws a secret factor for each. It adds up each weight's digits
// under those factors, and weighs the list by the results, which have a third of the length. If that matches
// the same combination of the sums, they are all true, but for a chance of 2⁻⁶⁴. So it need not trust their maker.
// See "Window sums" in docs/specification/shuffle.md.

const (
	// shortWindows and fullWindows are the digits in a weight of 128 bits, and in any scalar.
	shortWindows = 128/scalar.SumWidth + 1
	fullWindows  = scalar.Bits/scalar.SumWidth + 1
	// So many windows of that width hold the digits of two scalars, each times a factor of 64 bits, added
	// up. Those are at most 48·2¹⁰·2⁶³, which is below 2⁷⁹.
	foldedWindows, foldedWidth = 8, 10
	// MaxQuestions is how many questions one pass can check.
	MaxQuestions = 2
)

// A Question is one or both of the obligations on a list, under weights that everyone can work out.
type Question struct {
	// Sides holds an output, an input, or both in that order.
	Sides []Side
	// Name must hash the statement and the whole proof of each side.
	Name []byte
}

// publicWeights is a question made ready. The list must have the weighted sum −rest.
type publicWeights struct {
	jointWeights
	count, windows int
	rest           vec.Terms
}

// publicWeights takes the secret factors out of the sides. It gives an output a factor that hashes both
// proofs instead, so that their errors cannot be made to cancel. It reports false for any other kind of question.
func (p *Params) publicWeights(q Question) (w publicWeights, ok bool) {
	t := p.NewTranscript("sums")
	t.Append("sides", q.Name)
	w.windows = shortWindows
	for _, s := range q.Sides {
		c := s.obligation.pending(s.side)
		if c == nil || !s.obligation.byValues || w.input != nil || s.side == outputSide && w.others != nil {
			return w, false
		}
		factor := *new(group.Scalar).Invert(&c.scale)
		if s.side == inputSide {
			w.input = c
		} else {
			factor = vec.Mul(factor, t.Challenge("gamma"))
			w.others = []*listObligation{c}
			w.inverse = factor
			w.windows = fullWindows
		}
		w.count = c.count
		w.rest.Plus(vector{factor}, c.rest)
	}
	return w, len(q.Sides) > 0
}

// WeighAloud is Weigh that also returns the window sums, for WeighBySums. It reports whether all the sides
// have passed. If not, it blames none of them, and Weigh must decide. The sums are nil if the list is malformed.
func (p *Params) WeighAloud(ctx context.Context, list lists.List, work lists.Work, q Question) (sums []byte, passed bool, err error) {
	w, ok := p.publicWeights(q)
	if !ok {
		return nil, false, nil
	}
	made, err := p.windowSums(work.Start(ctx), list, w.count, w.windows, scalar.SumWidth, w.of)
	if err != nil {
		return nil, false, unlessVerdict(err)
	}
	if !p.meets(w, made) {
		return group.Join(made), false, nil
	}
	return group.Join(made), true, p.passAll(q)
}

// MaxSumsSize bounds the sums that WeighBySums takes.
func (p *Params) MaxSumsSize() int { return MaxQuestions * fullWindows * p.RowSize() }

// WeighBySums is WeighAloud at a third of the cost, given what anyone says are the sums of each question
// in turn. False sums only keep it from passing.
func (p *Params) WeighBySums(ctx context.Context, list lists.List, work lists.Work, questions []Question, sums []byte) (passed bool, err error) {
	return p.weighBySums(ctx, list, work, questions, sums, 1)
}

// WeighByOtherSums is WeighBySums for a list of which some sums have failed. It checks twice,
// so that further tries add next to nothing to the chance of false sums.
func (p *Params) WeighByOtherSums(ctx context.Context, list lists.List, work lists.Work, questions []Question, sums []byte) (passed bool, err error) {
	return p.weighBySums(ctx, list, work, questions, sums, 2)
}

func (p *Params) weighBySums(ctx context.Context, list lists.List, work lists.Work, questions []Question, sums []byte, passes int) (passed bool, err error) {
	var folds []fold
	for _, q := range questions {
		w, ok := p.publicWeights(q)
		size := w.windows * p.RowSize()
		if !ok || len(sums) < size {
			return false, nil
		}
		claimed, valid := p.validElements(sums[:size])
		if !valid || !p.meets(w, claimed) {
			return false, nil
		}
		sums = sums[size:]
		folds = append(folds, fold{publicWeights: w, claimed: claimed})
	}
	if len(folds) == 0 || len(folds) > MaxQuestions || len(sums) > 0 {
		return false, nil
	}
	for range passes {
		passed, err = p.checkFolds(ctx, list, work, folds)
		if !passed {
			return false, err
		}
	}
	return true, p.passAll(questions...)
}

// checkFolds compares the claimed sums with the list in one pass, under new factors.
func (p *Params) checkFolds(ctx context.Context, list lists.List, work lists.Work, folds []fold) (bool, error) {
	for i := range folds {
		folds[i].factors = randomFactors(folds[i].windows)
	}
	made, err := p.windowSums(work.Start(ctx), list, folds[0].count, foldedWindows, foldedWidth, func(lo, hi int) vector {
		folded := scalar.NewFolds(hi - lo)
		for _, f := range folds {
			scalar.FoldDigitsVarTime(folded, f.of(lo, hi), f.factors)
		}
		return folded
	})
	if err != nil {
		return false, unlessVerdict(err)
	}
	for c := range p.components {
		if p.joinWindows(made, c, foldedWidth) != p.foldSums(folds, c) {
			return false, nil
		}
	}
	return true, nil
}

// A fold is the sums that are claimed for a question, and a secret factor for each window.
type fold struct {
	publicWeights
	claimed []group.Element
	factors []int64
}

func randomFactors(n int) []int64 {
	factors := make([]int64, n)
	for i := range factors {
		var random [8]byte
		rand.Read(random[:])
		factors[i] = int64(binary.LittleEndian.Uint64(random[:]))
	}
	return factors
}

// foldSums adds up the claimed sums of component c, each times its factor.
func (p *Params) foldSums(folds []fold, c int) group.Element {
	var t vec.Terms
	for _, f := range folds {
		for window, factor := range f.factors {
			t.Plus(vector{scalar.FromInt64(factor)}, f.claimed[c*f.windows+window])
		}
	}
	return t.Sum(p.Group)
}

func (p *Params) validElements(encoded []byte) (elements []group.Element, valid bool) {
	for element := range slices.Chunk(encoded, group.ElementSize) {
		elements = append(elements, group.Element(element))
	}
	return elements, p.Group.Decode(p.Group.NewPoints(len(elements)), encoded) == nil
}

// meets reports whether a list with these window sums answers a question.
func (p *Params) meets(w publicWeights, sums []group.Element) bool {
	var residue vec.Terms
	residue.Plus(w.rest.K, w.rest.Elements...)
	for c, component := range p.components {
		residue.Plus(vector{component}, p.joinWindows(sums, c, scalar.SumWidth))
	}
	return residue.Sum(p.Group) == group.Element{}
}

// joinWindows returns the weighted sum of component c, from the window sums of every component in turn.
func (p *Params) joinWindows(sums []group.Element, c, width int) group.Element {
	windows := len(sums) / len(p.components)
	return vec.Weighted(p.Group, vec.Powers(vec.Signed(1<<width), windows), sums[c*windows:][:windows]...)
}

// windowSums returns so many window sums of each component of a list in turn. weights gives those of rows lo to hi-1.
func (p *Params) windowSums(j *lists.Job, list lists.List, count, windows, width int, weights func(lo, hi int) vector) ([]group.Element, error) {
	r, err := p.Ciphertexts(list, count, "S4", "list")
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	total, per := p.Group.NewPoints(len(p.components)*windows), r.SharedRows(len(p.components))
	err = j.Each(1, vec.CeilDiv(count, per), func(block int) error {
		lo, hi := block*per, min((block+1)*per, count)
		k, rows := weights(lo, hi), r.Spans(j.Ctx, lo, hi)
		return parallel.Ranges(len(p.components), 1, func(c, _ int) error {
			points, giveBack := p.Borrow(hi - lo)
			defer giveBack()
			err := rows.Component(p.Group, points, c)
			if err != nil {
				return err
			}
			part, sums := p.Group.NewPoints(windows), total.Slice(c*windows, (c+1)*windows)
			p.Group.WindowSumsVarTime(part, k, points, width)
			mu.Lock()
			defer mu.Unlock()
			p.Group.Add(sums, sums, part)
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	j.Finish()
	return group.Elements(p.Group, total), nil
}

func (p *Params) passAll(questions ...Question) (err error) {
	for _, q := range questions {
		for _, s := range q.Sides {
			err = errors.Join(err, s.obligation.settle(p.Group, s.side, group.Element{}))
		}
	}
	return err
}

func unlessVerdict(err error) error {
	if lists.IsVerdict(err) {
		return nil
	}
	return err
}
