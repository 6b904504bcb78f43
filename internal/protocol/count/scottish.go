package count

import (
	"math/bits"
)

// scottish is a count by the Weighted Inclusive Gregory method, as in rules 45 to 52
// of the Scottish Local Government Elections Order 2007.
type scottish struct{ *gregory }

func startScottish(g *gregory) {
	s := scottish{g}
	s.result.Quota = s.result.ValidVotes/(s.q.Seats+1) + 1
	s.quota = Votes(s.result.Quota) * OneVote
	s.method = s
	s.end(Stage{})
}

func (s scottish) next() {
	switch {
	case len(s.doomed) > 0:
		s.moveExcluded(Stage{}, s.doomed)
	case len(s.withSurplus()) > 0:
		s.moveSurplus()
	default:
		s.excludeLowest()
	}
}

func (s scottish) end(stage Stage) {
	s.recordTotals(&stage)
	s.endStage(stage, standard{compare: s.byVotes, qualifies: func(c int) bool { return s.votes[c] >= s.quota }})
}

func (s scottish) moveSurplus() {
	var stage Stage
	if !s.pickSurplus(&stage) {
		return
	}
	total := uint64(s.votes[stage.Surplus])
	s.transfer(stage.Surplus, total-uint64(s.quota), total)
	s.votes[stage.Surplus] = s.quota
	s.end(stage)
}

func (s scottish) excludeLowest() {
	var stage Stage
	losers := s.pickLosers(&stage)
	if stage.Tied != nil && len(losers) > 1 { // A survey has leapt over stages that could settle a later tie.
		clear(s.past)
	}
	if losers != nil {
		s.moveExcluded(stage, losers)
	}
}

func (s scottish) moveExcluded(stage Stage, candidates []int) {
	s.exclude(&stage, candidates)
	for _, c := range candidates {
		s.transfer(c, 1, 1)
		s.votes[c] = 0
	}
	s.end(stage)
}

// transfer passes on all of a candidate's papers, each at its value times the
// given fraction, cut to five decimal places.
func (s scottish) transfer(from int, numerator, denominator uint64) {
	s.atEachTable(s.votes, func(i int, gains []Votes) {
		t := &s.tables[i]
		for _, p := range t.piles[from] {
			hi, lo := bits.Mul64(numerator, uint64(p.value))
			value, _ := bits.Div64(hi, lo, denominator)
			p.value = uint32(value)
			t.place(p, s.continuing, gains)
		}
		t.piles[from] = nil
	})
}
