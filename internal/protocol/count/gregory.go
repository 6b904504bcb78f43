package count

import (
	"cmp"
	"slices"
	"sync"

	"hustings/internal/util/parallel"
)

// gregory is a count in which each paper lies on one candidate's pile, with a value:
// Scottish STV or ERS97. Its slices are indexed by candidate, from 1.
type gregory struct {
	*stv
	quota  Votes
	votes  []Votes
	tables []table
	// past ranks the candidates by their totals at all the stages so far, in the order
	// in which the rule looks at those. It is equal for those level at every stage.
	past []int
}

// A table holds the state of one bundle during the count. Each paper of the bundle is
// on one candidate's pile, or has no preference left.
type table struct {
	marks []uint16
	piles [][]paper
}

type paper struct {
	next   uint32 // where its unread marks start
	value  uint32 // in units of Votes
	weight uint32
}

func (p paper) worth() Votes { return Votes(p.value) * Votes(p.weight) }

// newGregory gives each paper to its first choice.
func newGregory(s *stv, papers *Papers) *gregory {
	n := len(s.continuing)
	g := &gregory{stv: s, votes: make([]Votes, n), past: make([]int, n), tables: make([]table, len(papers.bundles))}
	g.atEachTable(g.votes, func(i int, gains []Votes) {
		b, t := papers.bundles[i], &g.tables[i]
		*t = table{marks: b.marks, piles: make([][]paper, n)}
		for start, weight := range b.rankings() {
			t.place(paper{next: start, value: uint32(OneVote), weight: weight}, g.continuing, gains)
		}
	})
	s.result.ValidVotes = int(g.total() / OneVote)
	return g
}

// total is all the votes that are still in the count.
func (g *gregory) total() (total Votes) {
	for _, v := range g.votes {
		total += v
	}
	return total
}

// atEachTable runs work for every table, on all cores, and adds what it gains to sums.
func (g *gregory) atEachTable(sums []Votes, work func(i int, gains []Votes)) {
	var mu sync.Mutex
	parallel.Do(len(g.tables), 2, func(lo, hi int) {
		gains := make([]Votes, len(sums))
		for i := lo; i < hi; i++ {
			work(i, gains)
		}
		mu.Lock()
		defer mu.Unlock()
		for c, gain := range gains {
			sums[c] += gain
		}
	})
}

// choice returns the paper's next continuing choice, or 0, and reads past it.
func (t *table) choice(p *paper, continuing []bool) uint16 {
	for c := t.marks[p.next]; c != 0; c = t.marks[p.next] {
		p.next++
		if continuing[c] {
			return c
		}
	}
	return 0
}

// place gives p to its next continuing choice, if it has one.
func (t *table) place(p paper, continuing []bool, gains []Votes) {
	c := t.choice(&p, continuing)
	if c != 0 {
		t.piles[c] = append(t.piles[c], p)
		gains[c] += p.worth()
	}
}

// withSurplus lists the elected candidates whose totals are above the quota.
func (g *gregory) withSurplus() []int {
	return g.those(func(c int) bool { return g.elected[c] && g.votes[c] > g.quota })
}

func (g *gregory) byVotes(a, b int) int { return cmp.Compare(g.votes[a], g.votes[b]) }
func (g *gregory) byPast(a, b int) int  { return cmp.Compare(g.past[a], g.past[b]) }

// byStanding orders candidates by their totals, and equal totals as the rule breaks a tie.
func (g *gregory) byStanding(a, b int) int { return cmp.Or(g.byVotes(a, b), g.byPast(a, b)) }

// looksForward reports whether a tie is broken at the earliest stage that can, and not the latest.
func (g *gregory) looksForward() bool { return g.q.Rule == ERS97 }

// extreme is slices.MinFunc or slices.MaxFunc.
type extreme func([]int, func(a, b int) int) int

// levelAt returns those of some candidates who have the extreme total.
func (g *gregory) levelAt(end extreme, among []int) []int {
	picked := end(among, g.byVotes)
	return filter(among, func(c int) bool { return g.byVotes(c, picked) == 0 })
}

// pickSurplus notes in stage whose surplus moves. It reports false if the count has stopped instead.
func (g *gregory) pickSurplus(stage *Stage) bool {
	level := g.levelAt(slices.MaxFunc, g.withSurplus())
	if len(level) > 1 {
		stage.Tied = level
		level = g.takeOne(stage, g.countBack(stage, level, slices.MaxFunc))
	}
	if level == nil {
		return false
	}
	stage.Surplus = level[0]
	return true
}

// pickLosers returns whom a stage excludes when no surplus waits, or nil if the count has ended instead.
func (g *gregory) pickLosers(stage *Stage) []int {
	lowest := g.levelAt(slices.MinFunc, g.unguarded())
	return g.chooseLosers(stage, tie{
		among:     lowest,
		voteless:  g.votes[lowest[0]] == 0,
		countBack: func(stage *Stage, among []int) []int { return g.countBack(stage, among, slices.MinFunc) },
	})
}

// countBack returns those of some tied candidates who have the extreme past. If that is one, it notes in stage where the tie was broken.
func (g *gregory) countBack(stage *Stage, tied []int, end extreme) []int {
	picked := end(tied, g.byPast)
	if level := filter(tied, func(c int) bool { return g.byPast(c, picked) == 0 }); len(level) > 1 {
		return level
	}
	stages := slices.Backward(g.result.Stages)
	if g.looksForward() {
		stages = slices.All(g.result.Stages)
	}
	for _, earlier := range stages {
		tied = filter(tied, func(c int) bool { return earlier.Votes[c-1] == earlier.Votes[picked-1] })
		if len(tied) == 1 {
			stage.TieBrokenAt = earlier.Stage
			break
		}
	}
	return []int{picked}
}

// recordTotals writes the totals into a stage, and adds them to the past.
func (g *gregory) recordTotals(stage *Stage) {
	stage.Votes = slices.Clone(g.votes[1:])
	stage.NonTransferable = Votes(g.result.ValidVotes)*OneVote - g.total()
	if g.looksForward() && g.isSurveyed() && g.course.forks > 0 { // Otherwise no two courses would meet again.
		return
	}

	compare := g.byStanding
	if g.looksForward() {
		compare = func(a, b int) int { return cmp.Or(g.byPast(a, b), g.byVotes(a, b)) }
	}
	order := g.those(func(int) bool { return true })
	slices.SortFunc(order, compare)
	past := make([]int, len(g.past))
	for i, c := range order {
		past[c] = i
		if i > 0 && compare(order[i-1], c) == 0 {
			past[c] = past[order[i-1]]
		}
	}
	g.past = past
}
