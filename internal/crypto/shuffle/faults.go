package shuffle

import (
	"context"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/util/parallel"
)

// FindFault is a prover's check of its own proof. It makes checks S1 to S15, but adds up the elements of each
// row under the factors 1, 2, 4 and so on, and weighs that one column.
//
// An accident does not pass, but errors that are chosen to cancel under those factors do. So it says nothing
// about anyone else's proof, and gives out no Obligation that could be taken for proven.
func (p *Params) FindFault(ctx context.Context, s Statement, proof, input, output lists.List, work lists.Work) error {
	joined := &Params{Box: p.Box, components: vec.Powers(vec.Signed(2), len(p.components)), joinsColumns: true, shared: p.shared}
	obligation, err := joined.ReadObligation(ctx, s, proof)
	if err != nil {
		return err
	}
	if err := joined.Weigh(ctx, input, work, obligation.Input()); err != nil {
		return err
	}
	return joined.Weigh(ctx, output, work, obligation.Output())
}

// doubleAndAdd sets slot 2 to twice slot 0 plus slot 1.
var doubleAndAdd = []group.Step{{Dst: 2, A: 0, B: 1}, {Dst: 2, A: 2, B: 0}}

// weighJoined returns the one sum of k[i]·2ᶜ·(element c of row first+i), over each c below components.
func (p *Params) weighJoined(ctx context.Context, list *lists.Reader, first int, k vector, components int) ([]group.Element, error) {
	sum, giveBack := p.Borrow(len(k))
	defer giveBack()
	next, giveBackNext := p.Borrow(len(k))
	defer giveBackNext()
	rows := list.Spans(ctx, first, first+len(k))
	if err := rows.Component(p.Group, sum, components-1); err != nil {
		return nil, err
	}
	for c := components - 2; c >= 0; c-- {
		span, err := rows(c)
		if err != nil {
			return nil, err
		}
		err = parallel.Ranges(len(k), vec.PointBlock, func(lo, hi int) error {
			column := p.Group.NewPoints(hi - lo)
			if err := span.Part(lo, hi).Component(p.Group, column, c); err != nil {
				return err
			}
			p.Group.Run([]group.Points{sum.Slice(lo, hi), column, next.Slice(lo, hi)}, 2, doubleAndAdd)
			return nil
		})
		if err != nil {
			return nil, err
		}
		sum, next = next, sum
	}
	return []group.Element{vec.MultiMul(p.Group, k, sum)}, nil
}
