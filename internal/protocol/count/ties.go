package count

import (
	"slices"
)

// This file settles every tie for an exclusion or a surplus. docs/specification/seats.md gives the rules.

// A course says how one count with DeclareTies goes on at each fork, where a lot would be drawn.
type course struct {
	// choices says whom it takes at the first forks. Only a survey takes several at once.
	choices [][]int
	// goesOn takes the lowest number at every later fork. Without it, the count stops at the first of them.
	goesOn bool
	// isSurvey forks wherever the order of earlier choices could settle a tie.
	isSurvey bool
	// forks is the number of choices that have been used.
	forks int
}

// A tie is the unguarded candidates who have the lowest total, in rising order. It may hold only one.
type tie struct {
	among []int
	// voteless says that none of them has a vote.
	voteless bool
	// countBack returns those whom the earlier stages leave tied, and notes in stage where it left only one.
	countBack func(stage *Stage, among []int) []int
}

// chooseLosers returns whom a stage excludes, and notes in it how a tie was settled.
// It returns nil if the tie has ended the count instead.
func (s *stv) chooseLosers(stage *Stage, t tie) []int {
	unwanted := s.unwanted(t.among)
	if len(unwanted) > 0 {
		t.among = unwanted
	}
	if len(t.among) == 1 {
		return t.among
	}
	if s.course != nil {
		switch {
		case len(unwanted) > 0, t.voteless && s.canSpare(t.among):
			return t.among
		case t.voteless, s.isForLastSeats(t.among):
			s.declare(t.among, without(s.contenders(), t.among))
			return nil
		}
	}
	stage.Tied = t.among
	level := t.countBack(stage, t.among)
	if s.q.DeclareTies && len(level) > 1 && s.isForLastSeats(level) { // only under Older.DrawsTies
		s.declare(level, without(s.contenders(), level))
		return nil
	}
	return s.takeOne(stage, level)
}

// takeOne chooses among some candidates whom no vote tells apart. It returns nil if the count has stopped at a fork.
func (s *stv) takeOne(stage *Stage, level []int) []int {
	switch {
	case len(level) == 1:
		return level
	case s.course == nil:
		stage.Lot = level
		return s.seed.draw(s.stageOfLot(level), level)[:1]
	case s.course.forks < len(s.course.choices):
		s.course.forks++
		return s.course.choices[s.course.forks-1]
	case s.course.goesOn:
		return level[:1]
	}
	s.fork = level
	s.over = true
	return nil
}

// stageOfLot returns the stage whose tickets a lot among some candidates takes. The count without
// limits repeats the real count's nearest lot, so that the limits get no credit for chance.
func (s *stv) stageOfLot(level []int) int {
	stage, most := s.nextStage(), 2
	for _, drawn := range s.q.realStages {
		if shared := len(level) - len(without(level, drawn.Lot)); shared >= most {
			stage = drawn.Stage
			most = shared
		}
	}
	return stage
}

// unwanted returns those in a tie with "Re-open nominations" whom no paper prefers to it.
func (s *stv) unwanted(tied []int) []int {
	if s.q.Older.DrawsTies || !slices.ContainsFunc(tied, s.isReopening) {
		return nil
	}
	return filter(tied, func(c int) bool { return !s.isReopening(c) && !s.wanted()[c] })
}

// isForLastSeats reports whether whoever survives an exclusion among some candidates is elected, or is still level with all the rest.
func (s *stv) isForLastSeats(tied []int) bool {
	contenders := s.contenders()
	return len(tied) == len(contenders) || s.field(contenders) == s.open+1
}

// canSpare reports whether the open seats can be filled without some contenders.
func (s *stv) canSpare(some []int) bool { return s.field(without(s.contenders(), some)) >= s.open }

// declare ends the count with some contenders elected, and others tied for the seats that remain.
func (s *stv) declare(tied, elected []int) {
	s.stop(elected)
	s.result.Undecided = s.open
	s.result.Tied = tied
}
