package count

import (
	"cmp"
	"hash"
	"slices"
	"sync"
)

// stv is what the three STV rules share: the end of a stage, and how a count stops.
// docs/specification/stv.md gives the rules.
type stv struct {
	*race
	result ContestResult
	// doomed lists those who await their exclusion.
	doomed  []int
	guarded []int
	over    bool
	// wanted marks the candidates whom some paper prefers to "Re-open nominations".
	wanted func() []bool
	// course is nil if ties go to a lot. Otherwise fork lists the level candidates at whom it ran out, if it did.
	course *course
	fork   []int
	method method
}

// A method is what is particular to one STV rule.
type method interface {
	// next counts one more stage, or ends the count.
	next()
	// describe writes what a position holds besides who is elected, continuing and tied.
	describe(h hash.Hash)
	// copyFor returns a copy that goes on with another count.
	copyFor(s *stv) method
}

// countSTV counts the papers of a valid contest. Papers pass over the withdrawn
// candidates. The protected ones, who sit already, are never excluded and keep their seats.
func countSTV(q Question, papers *Papers, protected []int, seed Seed) ContestResult {
	options := q.Candidates
	if q.Reopen {
		options += q.Seats
		papers = papers.withCopies(q.Candidates+1, q.Seats)
	}
	wanted := sync.OnceValue(func() []bool { return papers.preferredTo(q.Candidates + 1) })
	valid := papers.ranking(newRace(q, options, protected, seed).continuing)
	run := func(c *course) *stv {
		s := &stv{race: newRace(q, options, protected, seed), result: newContestResult(q, seed), wanted: wanted, course: c}
		switch q.Rule {
		case Meek:
			startMeek(s, papers)
		case ERS97:
			startERS97(newGregory(s, papers))
		default:
			startScottish(newGregory(s, papers))
		}
		s.countOn()
		return s
	}
	var s *stv
	if q.DeclareTies && !q.Older.DrawsTies {
		s = countEveryCourse(run, papers, cmp.Or(q.effort, effortFor(valid, q.Options())))
	} else {
		s = run(nil)
	}
	s.result.protected = s.those(func(c int) bool { return s.protected[c] })
	s.result.Valid = valid
	s.result.passedOver = papers.Len() - valid
	s.conclude(&s.result)
	return s.result
}

func (s *stv) countOn() {
	for !s.over {
		s.method.next()
	}
}

// nextStage is the number of the stage that is being counted.
func (s *stv) nextStage() int { return len(s.result.Stages) + 1 }

func (s *stv) lastStage() *Stage { return &s.result.Stages[len(s.result.Stages)-1] }

// unguarded lists those who may be excluded.
func (s *stv) unguarded() []int { return without(s.contenders(), s.guarded) }

// field counts some contenders, with "Re-open nominations" once for each open seat.
func (s *stv) field(contenders []int) int {
	if slices.ContainsFunc(contenders, s.isReopening) {
		return len(contenders) - 1 + s.open
	}
	return len(contenders)
}

func (s *stv) isUnopposed() bool { return s.field(s.contenders()) <= s.open }

// endStage records a stage that has its totals, and elects those who meet the standard.
func (s *stv) endStage(stage Stage, by standard) {
	stage.Stage = s.nextStage()
	by.noLot = by.noLot || s.course != nil
	e := s.electBy(by, stage.Stage)
	stage.Elected = e.elected
	stage.SeatLot = e.lot
	for _, c := range e.elected {
		if s.isReopening(c) && c+1 < len(s.continuing) {
			s.continuing[c+1] = true
		}
	}
	if s.open > 0 {
		stage.Doomed = s.findDoomed()
	}
	for _, c := range stage.Doomed {
		s.continuing[c] = false
	}
	s.doomed = union(s.doomed, stage.Doomed)
	s.result.Stages = append(s.result.Stages, stage)
	switch {
	case s.open == 0:
		s.stop(nil)
	case s.course != nil && e.level != nil:
		s.declare(e.level, nil)
	case s.isUnopposed():
		s.stop(s.contenders())
	default:
		guarded := s.findGuarded(s.guarded)
		s.lastStage().Guarded = without(guarded, s.guarded)
		s.guarded = guarded
	}
}

// stop ends the count at the last stage, and elects some contenders and everyone who is protected.
func (s *stv) stop(contenders []int) {
	last := s.lastStage()
	for _, c := range union(contenders, s.those(func(c int) bool { return s.protected[c] && !s.elected[c] })) {
		s.elect(c)
		last.Elected = append(last.Elected, c)
	}
	if i := slices.IndexFunc(contenders, s.isReopening); i >= 0 {
		for c := contenders[i] + 1; s.open > 0; c++ {
			s.elect(c)
			last.Elected = append(last.Elected, c)
		}
	}
	slices.Sort(last.Elected)
	s.over = true
}

// exclude takes some candidates out of the count at a stage, before their papers move.
func (s *stv) exclude(stage *Stage, candidates []int) {
	for _, c := range candidates {
		s.continuing[c] = false
	}
	s.doomed = without(s.doomed, candidates)
	if len(candidates) == 1 {
		stage.Excluded = candidates[0]
	} else {
		stage.ExcludedTogether = union(candidates)
	}
}

// stopAtExclusion ends the count with a stage in which no paper moves.
func (s *stv) stopAtExclusion(stage Stage) {
	last := s.lastStage()
	stage.Stage = s.nextStage()
	stage.Votes = last.Votes
	stage.NonTransferable = last.NonTransferable
	stage.Exact = last.Exact
	stage.Quota = last.Quota
	s.result.Stages = append(s.result.Stages, stage)
	s.stop(s.contenders())
}
