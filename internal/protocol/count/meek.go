package count

import (
	"fmt"
	"math/big"
	"slices"
)

// In a Meek count, numbers are in units of 10⁻⁹. Totals then pass 64 bits.
const (
	meekOne = 1_000_000_000
	// meekOmega is the surplus below which a round has converged.
	meekOmega = 1000
)

// meek is a count by the Proportional Representation Foundation's reference Meek rule.
// The letters in its comments are that rule's. Its slices are indexed by candidate, from 1.
type meek struct {
	*stv
	papers *Papers
	routes *routes
	// keep holds the keep factors of the elected candidates.
	keep           []uint64
	votes          []*big.Int
	quota, surplus *big.Int
}

func startMeek(s *stv, papers *Papers) {
	m := &meek{stv: s, papers: papers, routes: newRoutes(papers, s.race), keep: slices.Repeat([]uint64{meekOne}, len(s.continuing))}
	m.distribute()
	s.result.ValidVotes = int(new(big.Int).Quo(m.total(), big.NewInt(meekOne)).Int64())
	m.method = m
	m.round(Stage{})
}

func (m *meek) next() {
	switch {
	case len(m.doomed) > 0:
		m.moveExcluded(Stage{}, m.doomed)
	case len(m.lastStage().Elected) > 0:
		m.round(Stage{})
	default:
		m.excludeLowest()
	}
}

// round passes on surpluses until somebody has the quota, or they no longer shrink (B.2).
func (m *meek) round(stage Stage) {
	m.routes.update()
	m.distribute()
	var before *big.Int
	for !slices.ContainsFunc(m.those(m.isContinuing), m.hasQuota) {
		if m.surplus.Cmp(big.NewInt(meekOmega)) < 0 || before != nil && m.surplus.Cmp(before) >= 0 {
			break
		}
		before = m.surplus
		m.lowerKeepFactors()
		m.distribute()
	}
	m.recordTotals(&stage)
	m.endStage(stage, standard{compare: m.byVotes, qualifies: m.hasQuota})
}

func (m *meek) hasQuota(c int) bool  { return m.votes[c].Cmp(m.quota) >= 0 }
func (m *meek) byVotes(a, b int) int { return m.votes[a].Cmp(m.votes[b]) }

func (m *meek) total() *big.Int {
	total := new(big.Int)
	for _, v := range m.votes {
		total.Add(total, v)
	}
	return total
}

// distribute works out the totals, the quota and the surplus (B.2.a, b and d).
func (m *meek) distribute() {
	m.votes = m.routes.totals(m.keep)
	m.quota = m.total()
	m.quota.Quo(m.quota, big.NewInt(int64(m.q.Seats+1))).Add(m.quota, one)
	m.surplus = new(big.Int)
	for _, c := range m.those(m.isElected) {
		m.surplus.Add(m.surplus, m.votes[c]).Sub(m.surplus, m.quota)
	}
	if m.surplus.Sign() < 0 {
		m.surplus.SetInt64(0)
	}
}

// lowerKeepFactors aims each elected candidate's total at the quota (B.2.f).
func (m *meek) lowerKeepFactors() {
	unit := big.NewInt(meekOne)
	for _, c := range m.those(m.isElected) {
		kept := new(big.Int).SetUint64(m.keep[c])
		kept = divideUp(kept.Mul(kept, m.quota), unit)
		if kept.Cmp(m.votes[c]) >= 0 { // Only rounding can leave an elected candidate so far below the quota.
			m.keep[c] = meekOne
		} else {
			m.keep[c] = divideUp(kept.Mul(kept, unit), m.votes[c]).Uint64()
		}
	}
}

func divideUp(a, b *big.Int) *big.Int {
	sum := new(big.Int).Add(a, b)
	return sum.Sub(sum, one).Quo(sum, b)
}

// excludeLowest takes those within the surplus of the lowest total to be tied (B.3).
func (m *meek) excludeLowest() {
	unguarded := m.unguarded()
	reach := new(big.Int).Add(m.votes[slices.MinFunc(unguarded, m.byVotes)], m.surplus)
	reach.Add(reach, big.NewInt(int64(m.slack()*(meekOne/OneVote))))
	lowest := filter(unguarded, func(c int) bool { return m.votes[c].Cmp(reach) <= 0 })
	var stage Stage
	losers := m.chooseLosers(&stage, tie{
		among:     lowest,
		voteless:  m.votes[slices.MaxFunc(lowest, m.byVotes)].Sign() == 0,
		countBack: func(_ *Stage, among []int) []int { return among },
	})
	if losers != nil {
		m.moveExcluded(stage, losers)
	}
}

func (m *meek) moveExcluded(stage Stage, candidates []int) {
	m.exclude(&stage, candidates)
	if m.isUnopposed() { // B.1
		m.stopAtExclusion(stage)
	} else {
		m.round(stage)
	}
}

func (m *meek) recordTotals(stage *Stage) {
	lost := big.NewInt(int64(m.result.ValidVotes))
	lost.Mul(lost, big.NewInt(meekOne)).Sub(lost, m.total())
	exact := &ExactTotals{NonTransferable: meekDecimal(lost)}
	for _, v := range m.votes[1:] {
		exact.Votes = append(exact.Votes, meekDecimal(v))
	}
	stage.setExact(exact)
	stage.Quota = meekDecimal(m.quota)
}

func meekDecimal(units *big.Int) Decimal {
	whole, part := new(big.Int).QuoRem(units, big.NewInt(meekOne), new(big.Int))
	return Decimal(fmt.Sprintf("%d.%09d", whole, part))
}
