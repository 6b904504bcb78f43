package count

import (
	"slices"
)

// hundredth is the unit of an ERS97 count.
const hundredth = OneVote / 100

// ers97 is a count by the third edition of the Electoral Reform Society's rules.
// The numbers in its comments are theirs.
type ers97 struct {
	*gregory
	// lastBatch gives the papers that each candidate last received. They lie at the top of the piles.
	lastBatch []batch
}

type batch struct {
	value Votes
	// from gives, for each table, where the batch starts in the candidate's pile.
	from []int
}

func startERS97(g *gregory) {
	e := &ers97{gregory: g, lastBatch: make([]batch, len(g.votes))}
	for c := range e.lastBatch {
		e.lastBatch[c] = batch{value: OneVote, from: make([]int, len(g.tables))}
	}
	e.method = e
	e.end(Stage{})
}

// end elects by the quota or by the active vote (5.1.7, 5.3.13 and 5.4.9).
func (e *ers97) end(stage Stage) {
	if !slices.Contains(e.elected, true) { // 5.1.6 and 5.4.8
		e.quota = shareOf(e.total(), e.q.Seats+1)
	}
	stage.Quota = e.quota.Decimal()
	e.recordTotals(&stage)
	compare := e.byStanding
	if e.course != nil { // No earlier stage settles a tie for the last seats.
		compare = e.byVotes
	}
	e.endStage(stage, standard{compare: compare, qualifies: e.qualifies, noLot: true})
}

// shareOf divides votes into parts, rounding up to a hundredth.
func shareOf(votes Votes, parts int) Votes {
	return (votes/hundredth + Votes(parts) - 1) / Votes(parts) * hundredth
}

func (e *ers97) qualifies(candidate int) bool {
	active, elected := e.total(), e.those(e.isElected)
	for _, c := range elected {
		active -= min(e.votes[c], e.quota)
	}
	required := min(e.quota, shareOf(active, e.q.Seats-len(elected)+1))
	return e.votes[candidate] >= max(required, hundredth)
}

// next moves a surplus or excludes (5.2).
func (e *ers97) next() {
	var stage Stage
	trailing := e.trailing()
	switch {
	case len(e.doomed) > 0:
		e.moveExcluded(stage, e.doomed)
	case len(trailing) > 0:
		e.moveExcluded(stage, trailing)
	case len(e.withSurplus()) > 0:
		if e.pickSurplus(&stage) {
			e.moveSurplus(stage.Surplus)
			e.end(stage)
		}
	default:
		if losers := e.pickLosers(&stage); losers != nil {
			e.moveExcluded(stage, losers)
		}
	}
}

// trailing returns the most candidates who, even with every surplus, are not ahead of the next one (5.2.5).
// If there are any, the surpluses wait (5.2.2).
func (e *ers97) trailing() []int {
	order := e.unguarded()
	slices.SortStableFunc(order, e.byVotes)
	var behind Votes
	for _, c := range e.withSurplus() {
		behind += e.votes[c] - e.quota
	}
	if e.q.Older.SurplusFirst && len(order) > 1 && behind > e.votes[order[1]]-e.votes[order[0]] {
		return nil
	}
	var sizes []int
	for k := 1; k < len(order); k++ {
		highest, next := e.votes[order[k-1]], e.votes[order[k]]
		behind += highest
		if behind <= next && highest < next {
			sizes = append(sizes, k)
		}
	}
	for _, k := range slices.Backward(sizes) {
		if k == 1 || e.field(without(e.contenders(), order[:k])) >= e.open && e.allows(nil, order[:k]) {
			return order[:k]
		}
	}
	return nil
}

// moveSurplus passes on the last batch that a candidate received (5.3).
func (e *ers97) moveSurplus(from int) {
	last := e.lastBatch[from]
	transferable := make([]Votes, 1) // in papers, after weighting
	e.atEachTable(transferable, func(i int, papers []Votes) {
		t := &e.tables[i]
		for _, p := range t.piles[from][last.from[i]:] {
			if t.choice(&p, e.continuing) != 0 {
				papers[0] += Votes(p.weight)
			}
		}
	})
	value, surplus := last.value, e.votes[from]-e.quota
	if transferable[0]*value > surplus {
		value = surplus / transferable[0] / hundredth * hundredth
	}
	e.votes[from] = e.quota
	if value == 0 {
		return
	}
	e.moveBatch(value, func(i int, gains []Votes) {
		t := &e.tables[i]
		for _, p := range t.piles[from][last.from[i]:] {
			p.value = uint32(value)
			t.place(p, e.continuing, gains)
		}
		t.piles[from] = nil
	})
}

// moveExcluded passes on the papers of some candidates, in a stage for each value (5.4).
func (e *ers97) moveExcluded(stage Stage, candidates []int) {
	e.exclude(&stage, candidates)
	if e.isUnopposed() { // 5.5.1
		e.stopAtExclusion(stage)
		return
	}
	for _, value := range e.valuesHeld(candidates) {
		e.moveBatch(value, func(i int, gains []Votes) {
			t := &e.tables[i]
			for _, c := range candidates {
				t.piles[c] = slices.DeleteFunc(t.piles[c], func(p paper) bool {
					if Votes(p.value) != value {
						return false
					}
					gains[c] -= p.worth()
					t.place(p, e.continuing, gains)
					return true
				})
			}
		})
		e.end(stage)
		if e.over { // 5.5.2
			return
		}
		stage = Stage{Excluded: stage.Excluded, ExcludedTogether: stage.ExcludedTogether}
	}
}

// valuesHeld lists the values of some candidates' papers, highest first. It is one whole vote if they have none.
func (e *ers97) valuesHeld(candidates []int) (values []Votes) {
	papers := make([]Votes, OneVote/hundredth+1) // by value
	e.atEachTable(papers, func(i int, papers []Votes) {
		for _, c := range candidates {
			for _, p := range e.tables[i].piles[c] {
				papers[Votes(p.value)/hundredth]++
			}
		}
	})
	for value, n := range slices.Backward(papers) {
		if n > 0 {
			values = append(values, Votes(value)*hundredth)
		}
	}
	if values == nil {
		return []Votes{OneVote}
	}
	return values
}

// moveBatch has move pass on papers of one value at each table. They become the last batch of whoever gets any.
func (e *ers97) moveBatch(value Votes, move func(i int, gains []Votes)) {
	before := slices.Clone(e.votes)
	tops := make([][]int, len(e.votes))
	for _, c := range e.those(e.isContinuing) {
		tops[c] = make([]int, len(e.tables))
		for i := range e.tables {
			tops[c][i] = len(e.tables[i].piles[c])
		}
	}
	e.atEachTable(e.votes, move)
	for c, total := range e.votes {
		if total > before[c] {
			e.lastBatch[c] = batch{value: value, from: tops[c]}
		}
	}
}
