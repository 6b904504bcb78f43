package shuffle

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/crypto/group"
	"hustings/internal/util/parallel"
)

// Link is a shuffle as a mixer published it. The rows of Proof are single bytes.
type Link struct {
	Statement     Statement
	Output, Proof List
}

// Verify checks that link is a shuffle of input. It streams the lists.
func (p *Params) Verify(ctx context.Context, input List, link Link, work Work) error {
	return p.VerifyChain(ctx, input, []Link{link}, work)
}

// VerifyChain checks successive shuffles, the first of input. It decodes and
// multiplies each list once, so a long chain costs about two thirds as much as its
// links would singly. A *CheckError names the first wrong link.
func (p *Params) VerifyChain(ctx context.Context, input List, links []Link, work Work) error {
	if len(links) == 0 {
		return errors.New("a chain needs at least one link")
	}
	lists := []List{input}
	for i, link := range links {
		if i > 0 && link.Statement.Input != links[i-1].Statement.Output {
			return fmt.Errorf("link %d does not start from the output of link %d", i+1, i)
		}
		lists = append(lists, link.Output)
	}
	return firstWrong(p.verifyTogether(work.start(ctx), lists, links), len(links), func(i int) error {
		return p.verifyTogether(Work{}.start(ctx), lists[i:i+2], links[i:i+1])
	})
}

// verifyTogether checks that each links[i] leads from lists[i] to lists[i+1].
// Check S14 is an equation for each link and component; they are summed under a
// random weight for the link times one for the component.
func (p *Params) verifyTogether(j *job, lists []List, links []Link) error {
	components := vector{one}
	for range p.width() {
		components = append(components, group.RandomScalar())
	}
	const proofShare = 0.05
	claims, readers := make([]*listClaim, len(links)), make([]*reader, len(lists))
	for i, link := range links {
		s := link.Statement
		if err := s.check(); err != nil {
			return err
		}
		var err error
		if readers[i], err = newReader(lists[i], s.Count, p.RowSize(), "S3", "input list"); err != nil {
			return err
		}
		if readers[i+1], err = newReader(lists[i+1], s.Count, p.RowSize(), "S4", "output list"); err != nil {
			return err
		}
		pr, err := p.readProof(j, s, link.Proof)
		if err != nil {
			return err
		}
		v := p.newVerifier(s, pr)
		if err := v.checkCommitments(); err != nil {
			return err
		}
		claims[i] = v.listClaim(components)
		j.advance(proofShare / float64(len(links)))
	}

	per := readers[0].blockRows()
	blocks := ceilDiv(readers[0].count, per)
	parts := make([]group.Element, len(lists)*blocks)
	err := j.each(1-proofShare, len(parts), func(task int) (err error) {
		i, lo := task/blocks, task%blocks*per
		k, scale := listWeights(claims, i, lo, min(lo+per, readers[i].count))
		parts[task], err = p.weighRows(j.ctx, readers[i], lo, k, components)
		if err == nil {
			parts[task] = weighted(p.g, vector{scale}, parts[task])
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, claim := range claims {
		parts = append(parts, claim.rest)
	}
	if sum(p.g, parts...) != (group.Element{}) {
		return failf("S14", "the output is not a re-encryption of the permuted input")
	}
	j.finish()
	return nil
}

// weighRows returns the sum of k[i]·components[c]·(element c of row first+i). It
// leaves out the elements past the end of components.
func (p *Params) weighRows(ctx context.Context, list *reader, first int, k, components vector) (group.Element, error) {
	rows, err := list.span(ctx, first, first+len(k))
	if err != nil {
		return group.Element{}, err
	}
	sums := make([]group.Element, len(components))
	err = parallel.Ranges(len(sums), 1, func(c, _ int) error {
		points := p.g.NewPoints(len(k))
		if err := rows.component(p.g, points, c); err != nil {
			return err
		}
		sums[c] = multiMul(p.g, k, points)
		return nil
	})
	return weighted(p.g, components, sums...), err
}

// listClaim is what is left of a proof after its commitments are checked: that
// a weighted sum of both lists, plus rest, is the identity.
type listClaim struct {
	t             [64]byte
	inputScale    group.Scalar
	rows, columns vector // an output's weight is its row's times its column's
	rest          group.Element
}

// listClaim returns check S14, times a fresh random weight.
func (v *verifier) listClaim(components vector) *listClaim {
	weight := group.RandomScalar()
	e := geometric(weight, v.e, 2*v.m)
	claim := &listClaim{t: v.t, inputScale: e[v.m], columns: slices.Clone(v.exponents)}
	for i := range v.m {
		claim.rows = append(claim.rows, neg(e[v.m-1-i]))
	}
	var rest terms
	rest.plus(outer(without(e, v.m), components), v.E...)
	for c := range components {
		v.addEncryption(&rest, neg(mul(weight, components[c])), c, v.masks, v.sumBlinds[2])
	}
	claim.rest = rest.sum(v.g)
	return claim
}

// listWeights returns the weights of rows lo to hi-1 of list i, which is the
// input of claims[i] and the output of the claim before. A common scale is kept
// apart where that leaves the weights short.
func listWeights(claims []*listClaim, i, lo, hi int) (k vector, scale group.Scalar) {
	if i == 0 {
		return shortWeights(&claims[0].t, lo, hi), claims[0].inputScale
	}
	k = make(vector, hi-lo)
	if i < len(claims) {
		combine(k, vector{claims[i].inputScale}, shortWeights(&claims[i].t, lo, hi))
	}
	c := claims[i-1]
	row, column := lo%len(c.rows), lo/len(c.rows)
	for at := range k {
		k[at].MultiplyAdd(&c.rows[row], &c.columns[column], &k[at])
		if row++; row == len(c.rows) {
			row, column = 0, column+1
		}
	}
	return k, one
}
