package count

import (
	"cmp"
	"slices"
	"sync"

	"hustings/internal/util/parallel"
)

// stv is a count by the Weighted Inclusive Gregory method, as in rules 45 to 52
// of the Scottish Local Government Elections Order 2007. Its slices are indexed
// by candidate, from 1.
type stv struct {
	seed       Seed
	quota      Votes
	vacancies  int
	continuing []bool
	votes      []Votes
	// standing ranks the candidates by their totals at the latest stage, then at
	// the one before, and so on. It is equal for those level at every stage.
	standing []int
	tables   []table
	result   ContestResult
}

// table is where one bundle is counted: each of its papers lies on the pile of
// one candidate, or has left the count.
type table struct {
	marks []uint16
	piles [][]paper
}

type paper struct {
	next   uint32 // where its unread marks start
	value  uint32 // in units of Votes
	weight uint32
}

// countSTV counts the papers of a valid contest. The withdrawn candidates are
// on no paper, and take no part.
func countSTV(c Contest, papers *Papers, withdrawn []int, seed Seed) ContestResult {
	quota := papers.Len()/(c.Seats+1) + 1
	s := &stv{
		seed: seed, quota: Votes(quota) * OneVote, vacancies: c.Seats,
		continuing: make([]bool, c.Candidates+1),
		votes:      make([]Votes, c.Candidates+1),
		standing:   make([]int, c.Candidates+1),
		tables:     make([]table, len(papers.bundles)),
		result:     ContestResult{ID: c.ID, Rule: c.Rule, Valid: papers.Len(), Quota: quota, Seed: seed},
	}
	for candidate := 1; candidate <= c.Candidates; candidate++ {
		s.continuing[candidate] = !slices.Contains(withdrawn, candidate)
	}
	s.firstPreferences(papers)
	s.endStage(Stage{})
	for s.vacancies > 0 {
		s.endStage(s.nextStage())
	}
	slices.Sort(s.result.Winners)
	return s.result
}

func (s *stv) firstPreferences(papers *Papers) {
	s.atEachTable(func(i int, gains []Votes) {
		b, t := papers.bundles[i], &s.tables[i]
		*t = table{marks: b.marks, piles: make([][]paper, len(s.votes))}
		start := 0
		for _, weight := range b.weights {
			t.place(paper{next: uint32(start), value: uint32(OneVote), weight: weight}, s.continuing, gains)
			start += slices.Index(b.marks[start:], 0) + 1
		}
	})
}

// nextStage moves the largest surplus, or else excludes the lowest candidate.
func (s *stv) nextStage() Stage {
	var stage Stage
	if waiting := s.candidates(func(c int) bool { return s.votes[c] > s.quota }); len(waiting) > 0 {
		stage.Surplus, stage.Lot = s.pick(waiting, slices.MaxFunc)
		total := uint64(s.votes[stage.Surplus])
		s.transfer(stage.Surplus, total-uint64(s.quota), total)
		s.votes[stage.Surplus] = s.quota
		return stage
	}
	stage.Excluded, stage.Lot = s.pick(s.candidates(s.isContinuing), slices.MinFunc)
	s.continuing[stage.Excluded] = false
	s.transfer(stage.Excluded, 1, 1)
	s.votes[stage.Excluded] = 0
	return stage
}

// pick returns the candidate with the extreme standing, and those in the lot if
// it took one.
func (s *stv) pick(among []int, extreme func([]int, func(a, b int) int) int) (picked int, lot []int) {
	picked = extreme(among, func(a, b int) int { return cmp.Compare(s.standing[a], s.standing[b]) })
	tied := slices.DeleteFunc(among, func(c int) bool { return s.standing[c] != s.standing[picked] })
	if len(tied) == 1 {
		return picked, nil
	}
	return s.seed.draw(len(s.result.Stages)+1, tied)[0], tied
}

// transfer passes on all of a candidate's papers, each at its value times the
// given fraction, cut to five decimal places.
func (s *stv) transfer(from int, numerator, denominator uint64) {
	s.atEachTable(func(i int, gains []Votes) {
		t := &s.tables[i]
		for _, p := range t.piles[from] {
			p.value = uint32(numerator * uint64(p.value) / denominator)
			t.place(p, s.continuing, gains)
		}
		t.piles[from] = nil
	})
}

// atEachTable runs work for every table, on all cores, and credits the gains.
func (s *stv) atEachTable(work func(i int, gains []Votes)) {
	var mu sync.Mutex
	parallel.Do(len(s.tables), 2, func(lo, hi int) {
		gains := make([]Votes, len(s.votes))
		for i := lo; i < hi; i++ {
			work(i, gains)
		}
		mu.Lock()
		defer mu.Unlock()
		for c, gain := range gains {
			s.votes[c] += gain
		}
	})
}

// place gives p to its next continuing choice, if it has one.
func (t *table) place(p paper, continuing []bool, gains []Votes) {
	for c := t.marks[p.next]; c != 0; c = t.marks[p.next] {
		p.next++
		if continuing[c] {
			t.piles[c] = append(t.piles[c], p)
			gains[c] += Votes(p.value) * Votes(p.weight)
			return
		}
	}
}

// endStage elects those who have reached the quota, fills the last vacancies if
// only as many candidates continue, and records the stage.
func (s *stv) endStage(stage Stage) {
	lastVacancies := len(s.candidates(s.isContinuing)) == s.vacancies
	stage.Elected = s.candidates(func(c int) bool {
		return s.continuing[c] && (lastVacancies || s.votes[c] >= s.quota)
	})
	for _, c := range stage.Elected {
		s.continuing[c] = false
	}
	s.vacancies -= len(stage.Elected)
	s.result.Winners = append(s.result.Winners, stage.Elected...)

	stage.Stage = len(s.result.Stages) + 1
	stage.Votes = slices.Clone(s.votes[1:])
	stage.NonTransferable = Votes(s.result.Valid) * OneVote
	for _, v := range stage.Votes {
		stage.NonTransferable -= v
	}
	s.result.Stages = append(s.result.Stages, stage)
	s.updateStanding()
}

func (s *stv) updateStanding() {
	before := slices.Clone(s.standing)
	compare := func(a, b int) int {
		return cmp.Or(cmp.Compare(s.votes[a], s.votes[b]), cmp.Compare(before[a], before[b]))
	}
	order := s.candidates(func(int) bool { return true })
	slices.SortFunc(order, compare)
	for i, c := range order {
		s.standing[c] = i
		if i > 0 && compare(order[i-1], c) == 0 {
			s.standing[c] = s.standing[order[i-1]]
		}
	}
}

func (s *stv) isContinuing(c int) bool { return s.continuing[c] }

// candidates lists, in rising order, those for whom keep holds.
func (s *stv) candidates(keep func(c int) bool) []int {
	var list []int
	for c := 1; c < len(s.votes); c++ {
		if keep(c) {
			list = append(list, c)
		}
	}
	return list
}
