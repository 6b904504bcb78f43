package count

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
)

// A position is the hash of all that the rest of a count depends on, at a fork.
type position [sha256.Size]byte

func (s *stv) position() position {
	h := sha256.New()
	fmt.Fprint(h, s.those(s.isContinuing), s.those(s.isElected), s.fork)
	s.method.describe(h)
	return position(h.Sum(nil))
}

// holders lists those whose papers may yet move.
func (g *gregory) holders() []int { return union(g.those(g.isContinuing), g.withSurplus()) }

// describePiles writes which papers some candidates hold, and at what values. It skips the bottom of each pile, up to start.
func (g *gregory) describePiles(h hash.Hash, holders []int, start func(c, table int) int) {
	for i, t := range g.tables {
		values := make([]byte, 4*len(t.marks))
		for _, c := range holders {
			for _, p := range t.piles[c][start(c, i):] {
				binary.BigEndian.PutUint32(values[4*p.next:], p.value)
			}
		}
		h.Write(values)
	}
}

func (g *gregory) describe(h hash.Hash) {
	fmt.Fprint(h, g.quota, g.votes)
	g.describePiles(h, g.holders(), func(int, int) int { return 0 })
}

// describe adds the order in which earlier stages would settle a tie.
func (s scottish) describe(h hash.Hash) {
	s.gregory.describe(h)
	holders := s.holders()
	for _, c := range holders {
		fmt.Fprintln(h, len(filter(holders, func(other int) bool { return s.byPast(other, c) < 0 })))
	}
}

// describe adds the last batch of each who has a surplus, or could get one from a falling quota alone.
func (e *ers97) describe(h hash.Hash) {
	e.gregory.describe(h)
	leaders := e.withSurplus()
	if !slices.Contains(e.elected, true) {
		leaders = filter(e.holders(), func(c int) bool {
			return len(e.those(func(other int) bool { return e.votes[other] > e.votes[c] })) < e.q.Seats
		})
	}
	e.describePiles(h, leaders, func(c, table int) int { return e.lastBatch[c].from[table] })
}

// describe adds nothing, since the keep factors converge to values that follow from who is elected and continuing.
func (*meek) describe(hash.Hash) {}

// resume counts on from a fork, by a course that has one more choice. It leaves s as it is.
func (s *stv) resume(c *course) *stv {
	race, next := *s.race, *s
	race.continuing = slices.Clone(s.continuing)
	race.elected = slices.Clone(s.elected)
	next.race = &race
	next.result.Stages = slices.Clone(s.result.Stages)
	next.lastStage().Elected = slices.Clone(s.lastStage().Elected)
	next.course = c
	next.course.forks = s.course.forks
	next.fork = nil
	next.over = false
	next.method = s.method.copyFor(&next)
	next.countOn()
	return &next
}

func (g *gregory) copy(s *stv) *gregory {
	next := &gregory{stv: s, quota: g.quota, votes: slices.Clone(g.votes), past: slices.Clone(g.past)}
	for _, t := range g.tables {
		piles := make([][]paper, len(t.piles))
		for c, pile := range t.piles {
			piles[c] = slices.Clone(pile)
		}
		next.tables = append(next.tables, table{marks: t.marks, piles: piles})
	}
	return next
}

func (s scottish) copyFor(other *stv) method { return scottish{s.copy(other)} }

func (e *ers97) copyFor(s *stv) method {
	return &ers97{gregory: e.copy(s), lastBatch: slices.Clone(e.lastBatch)}
}

func (m *meek) copyFor(s *stv) method {
	next := *m
	next.stv = s
	next.routes = newRoutes(m.papers, s.race)
	next.keep = slices.Clone(m.keep)
	return &next
}
