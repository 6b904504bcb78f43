package count_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	. "hustings/internal/protocol/count"
)

// skewedPiles draws ballots of up to some marks, on which the first options are the most popular.
func skewedPiles(random *rand.Rand, options, ballots, marks int, skew float64) (piles []pile) {
	for range ballots {
		var ranking []int
		for range 1 + random.IntN(marks) {
			if c := 1 + int(float64(options)*math.Pow(random.Float64(), skew)); !slices.Contains(ranking, c) {
				ranking = append(ranking, c)
			}
		}
		piles = append(piles, by(1, ranking...))
	}
	return piles
}

// tiedContest draws a small contest in which most options have one vote, and a few have more.
func tiedContest(random *rand.Rand) (Question, []pile) {
	q := withTies(stvRules[random.IntN(3)], 4+random.IntN(6), 1+random.IntN(4), random.IntN(3) == 0)
	var piles []pile
	strong, marks := 1+random.IntN(5), 1+random.IntN(q.Options())
	for i, first := range random.Perm(q.Options()) {
		papers := 1
		if i < strong {
			papers += random.IntN(12)
		}
		for range papers {
			ranking := []int{first + 1}
			for _, c := range pick(random.Perm(q.Options())[:random.IntN(marks)], func(c int) bool { return c != first }) {
				ranking = append(ranking, c+1)
			}
			piles = append(piles, by(1, ranking...))
		}
	}
	return q, piles
}

// covers reports whether a result declares nothing that the exact one does not.
func covers(r, exact ContestResult, candidates int) bool {
	isMissing := func(c int) bool {
		return c <= candidates && !slices.Contains(r.Winners, c) && !slices.Contains(r.Tied, c)
	}
	mayReopen := func(r ContestResult) int {
		if r.Undecided > 0 && slices.Max(r.Tied) > candidates {
			return r.Reopened + r.Undecided
		}
		return r.Reopened
	}
	return !slices.ContainsFunc(r.Winners, func(c int) bool { return !slices.Contains(exact.Winners, c) }) &&
		!slices.ContainsFunc(slices.Concat(exact.Winners, exact.Tied), isMissing) &&
		r.Unfilled <= exact.Unfilled && r.Unfilled >= 0 && mayReopen(r) >= mayReopen(exact) && (len(r.Tied) > r.Undecided) == (r.Undecided > 0)
}

func TestASurveyDeclaresOnlyWhatEveryCourseGives(t *testing.T) {
	t.Parallel()
	for i := range *randomPolls / 2 {
		q, piles := tiedContest(rand.New(rand.NewPCG(uint64(i), 4)))
		p := pollOf(q, piles...)
		for _, seated := range [][]int{nil, {1, q.Options()}}[:1+min(1, q.Seats/3)] {
			exact := p.Recount(q, seated)
			for _, steps := range []int{0, 6, 500} {
				if r := p.Recount(q.Surveyed(steps), seated); !exact.TooManyTies && !covers(r, exact, q.Candidates) {
					t.Fatalf("poll %d, %+v, %v, seated %v: %d steps give %v and a tie of %v, but all give %v and %v", i, q.Contest, piles, seated, steps, r.Winners, r.Tied, exact.Winners, exact.Tied)
				}
			}
		}
	}
}

// Candidates whom nobody ranks change no outcome, but make the bound on the exploration as low as it can be.
func TestNoRareWinnerIsMissedBeyondTheBound(t *testing.T) {
	t.Parallel()
	for i := 300; i < 350; i++ { // A sample of 32 courses misses a winner of poll 318.
		q, piles := tiedContest(rand.New(rand.NewPCG(uint64(i), 5)))
		q.Candidates = q.Options()
		q.Reopen = false
		exact := countOf(q, piles...)
		q.Candidates = 180
		if r := countOf(q, piles...); !covers(r, exact, q.Candidates) {
			t.Errorf("poll %d: %v win and %v are tied, but all the courses give %v and %v", i, r.Winners, r.Tied, exact.Winners, exact.Tied)
		}
	}
}

func TestHarmlessTiesCostNoWinner(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 6))
	large := skewedPiles(random, 12, 11_000, 6, 2)
	for c := 13; c <= 60; c++ {
		large = append(large, by(1+c%3, c, 1+random.IntN(12)))
	}
	for name, piles := range map[string][]pile{"48 hopeless": large, "a long tail": skewedPiles(random, 60, 400, 8, 3)} {
		for _, rule := range stvRules {
			q := withTies(rule, 60, 5, false)
			layout := must(NewLayout([]Contest{q.Contest}))
			p := &Poll{Form: 3, Questions: []Question{q}, Boxes: []Box{{Questions: []int{0}, Weight: 1, Tally: NewTally(layout)}}}
			for _, pile := range piles {
				p.Boxes[0].Tally.Add(slices.Repeat(must(layout.Pack(Marks{pile.marks})), pile.copies))
			}
			r := p.Recount(q, nil)
			q.DeclareTies = false
			if drawn := p.Recount(q, nil); !slices.Equal(r.Winners, drawn.Winners) || r.TooManyTies {
				t.Errorf("%s, by %s: %v win and %v are tied, where a lot elects %v", name, rule, r.Winners, r.Tied, drawn.Winners)
			}
		}
	}
}
