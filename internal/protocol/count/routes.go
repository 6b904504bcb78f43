package count

import (
	"math/big"
	"math/bits"

	"hustings/internal/util/parallel"
)

// routes groups the papers of a Meek count by the way that they go: through some elected
// candidates in order, and then to a continuing one or out of the count. Papers on one route
// have one value, so the hundreds of distributions in a count read routes, and no papers.
// A paper is read again only when the candidate at the end of its route is elected or excluded.
// See journal/counting/meek-by-routes.md.
type routes struct {
	race *race
	// trees has one for each core, which holds that core's share of the papers.
	trees []*routeTree
}

// A routeTree holds each route from its start, step 0, as a chain of steps.
type routeTree struct {
	// steps go through elected candidates. Each comes after the one that it starts from.
	steps []step
	// ends has, for each continuing candidate, the last steps that lead to them.
	ends [][]step
	// index gives, for each candidate, the place in steps or ends of the step that leads to them from another.
	index []map[uint32]uint32
	// left is the value that a paper still has after each of the steps.
	left   []uint32
	tables []routeTable
}

type step struct {
	from      uint32
	candidate uint32
	// weight is that of all the papers that take the step.
	weight uint64
}

// A routeTable holds one bundle's papers, on the piles of the candidates at whom their routes end.
type routeTable struct {
	marks []uint16
	piles [][]routedPaper
}

type routedPaper struct {
	mark   uint32 // where the candidate who holds it is marked
	from   uint32 // the step before that candidate
	weight uint32
}

func newRoutes(papers *Papers, r *race) *routes {
	n := len(r.continuing)
	trees := make([]*routeTree, max(1, min(parallel.Cores(), len(papers.bundles))))
	parallel.Do(len(trees), 1, func(core, _ int) {
		tree := &routeTree{steps: []step{{}}, ends: make([][]step, n), index: make([]map[uint32]uint32, n)}
		for i := core; i < len(papers.bundles); i += len(trees) {
			b := papers.bundles[i]
			t := routeTable{marks: b.marks, piles: make([][]routedPaper, n)}
			for start, weight := range b.rankings() {
				tree.route(&t, routedPaper{mark: start, weight: weight}, r)
			}
			tree.tables = append(tree.tables, t)
		}
		trees[core] = tree
	})
	return &routes{race: r, trees: trees}
}

// route takes a paper on, to its next continuing choice.
func (tree *routeTree) route(t *routeTable, p routedPaper, r *race) {
	for ; t.marks[p.mark] != 0; p.mark++ {
		c := t.marks[p.mark]
		if r.continuing[c] {
			tree.take(&tree.ends[c], c, p)
			t.piles[c] = append(t.piles[c], p)
			return
		}
		if r.elected[c] {
			p.from = tree.take(&tree.steps, c, p)
		}
	}
}

// take adds a paper to its step to a candidate, and returns that step's place in list.
func (tree *routeTree) take(list *[]step, c uint16, p routedPaper) uint32 {
	at, known := tree.index[c][p.from]
	if !known {
		if tree.index[c] == nil {
			tree.index[c] = map[uint32]uint32{}
		}
		at = uint32(len(*list))
		tree.index[c][p.from] = at
		*list = append(*list, step{from: p.from, candidate: uint32(c)})
	}
	(*list)[at].weight += uint64(p.weight)
	return at
}

// update moves on the papers of everyone who has ceased to be continuing.
func (rs *routes) update() {
	parallel.Do(len(rs.trees), 1, func(core, _ int) {
		tree := rs.trees[core]
		gone := rs.race.those(func(c int) bool { return !rs.race.continuing[c] && tree.ends[c] != nil })
		for _, c := range gone {
			tree.ends[c] = nil
			tree.index[c] = nil
		}
		for i := range tree.tables {
			t := &tree.tables[i]
			for _, c := range gone {
				for _, p := range t.piles[c] {
					tree.route(t, p, rs.race)
				}
				t.piles[c] = nil
			}
		}
	})
}

// totals distributes all the votes under the elected candidates' keep factors.
func (rs *routes) totals(keep []uint64) []*big.Int {
	parts := make([][]wideSum, len(rs.trees))
	parallel.Do(len(rs.trees), 1, func(core, _ int) { parts[core] = rs.trees[core].totals(keep) })
	totals := make([]*big.Int, len(keep))
	for c := range totals {
		var sum wideSum
		for _, part := range parts {
			sum = sum.plus(part[c].hi, part[c].lo)
		}
		totals[c] = new(big.Int).SetUint64(sum.hi)
		totals[c].Lsh(totals[c], 64).Add(totals[c], new(big.Int).SetUint64(sum.lo))
	}
	return totals
}

func (tree *routeTree) totals(keep []uint64) []wideSum {
	sums := make([]wideSum, len(keep))
	left := append(tree.left[:0], meekOne)
	for _, s := range tree.steps[1:] {
		value := uint64(left[s.from])
		kept := (value*keep[s.candidate] + meekOne - 1) / meekOne
		left = append(left, uint32(value-kept))
		sums[s.candidate] = sums[s.candidate].plus(bits.Mul64(kept, s.weight))
	}
	for c, ends := range tree.ends {
		sum := sums[c]
		for _, s := range ends {
			sum = sum.plus(bits.Mul64(uint64(left[s.from]), s.weight))
		}
		sums[c] = sum
	}
	tree.left = left
	return sums
}

// wideSum is a total of 128 bits.
type wideSum struct{ hi, lo uint64 }

func (s wideSum) plus(hi, lo uint64) wideSum {
	sum, carry := bits.Add64(s.lo, lo, 0)
	return wideSum{hi: s.hi + hi + carry, lo: sum}
}
