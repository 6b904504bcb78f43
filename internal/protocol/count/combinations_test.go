package count_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	. "hustings/internal/protocol/count"
)

var (
	randomPolls = flag.Int("polls", 1000, "how many random polls to count")
	pollsTo     = flag.String("polls-to", "", "a file for those polls and their results, which web/checker/combinations.test.ts counts again")
)

// A drawnPoll is three contests, each with any rule and any of its own rules, and with ballots online and on paper.
type drawnPoll struct {
	Poll
	piles [][]pile // by contest
	// online holds each box's marks.
	online [][]Marks
}

func randomPoll(random *rand.Rand) *drawnPoll {
	p := &drawnPoll{Poll: Poll{Form: 3}}
	isOld, takesPaper := random.IntN(5) == 0, random.IntN(2) == 0
	for i := range 3 {
		q, piles := randomContest(random, []Rule{ScottishSTV, Meek, ERS97, Approval}[random.IntN(4)])
		q.ID = fmt.Sprint("c", i)
		q.Older = Older{DrawsTies: isOld, SurplusFirst: isOld, FreshLots: isOld, ReopenExcuses: isOld}
		for _, earlier := range p.Questions {
			if !earlier.DeclareTies && random.IntN(4) == 0 {
				q.WithoutWinnersOf = append(q.WithoutWinnersOf, earlier.ID)
			}
		}
		for _, pile := range piles {
			layout := must(NewLayout([]Contest{q.Contest}))
			box, online := Box{Questions: []int{i}, Weight: pile.weight, Tally: NewTally(layout)}, []Marks{}
			if takesPaper && random.IntN(3) == 0 {
				box.Piles = []Pile{{Question: i, Options: pile.marks, Copies: pile.copies}}
			} else {
				box.Tally.Add(slices.Repeat(must(layout.Pack(Marks{pile.marks})), pile.copies))
				online = slices.Repeat([]Marks{{pile.marks}}, pile.copies)
			}
			p.Boxes = append(p.Boxes, box)
			p.online = append(p.online, online)
		}
		p.Questions = append(p.Questions, q)
		p.piles = append(p.piles, piles)
	}
	return p
}

func drawnPollOf(q Question, piles []pile) *drawnPoll {
	p := &drawnPoll{Poll: Poll{Form: 3, Questions: []Question{q}, Boxes: pollOf(q, piles...).Boxes}}
	for _, pile := range piles {
		p.online = append(p.online, slices.Repeat([]Marks{{pile.marks}}, pile.copies))
	}
	return p
}

// sparsePolls have so few ballots for each candidate that their ties are sampled.
func sparsePolls() (polls []*drawnPoll) {
	random := rand.New(rand.NewPCG(1, 3))
	for i := range 6 {
		q := withTies(stvRules[i%3], 200, 4, i%2 == 0)
		var piles []pile
		for range 24 {
			order := random.Perm(20)
			piles = append(piles, by(1, q.Options()-order[0], q.Options()-order[1], q.Options()-order[2]))
		}
		polls = append(polls, drawnPollOf(q, piles))
	}
	return polls
}

// forSecondChecker gives the poll in the form of web/checker/count.ts.
func (p *drawnPoll) forSecondChecker(seed Seed, result *Result) any {
	type object = map[string]any
	var shapes, boxes []object
	var withdrawn [][]int
	for _, q := range p.Questions {
		var candidates []object
		for i, name := range q.Names {
			candidates = append(candidates, object{"name": name, "tags": q.Tags[i]})
		}
		shapes = append(shapes, object{
			"id": q.ID, "rule": q.Rule, "options": q.Options(), "seats": q.Seats, "candidates": candidates, "reopen": q.Reopen,
			"least_marks": q.LeastMarks, "declare_ties": q.DeclareTies, "limits": q.Limits, "without_winners_of": q.WithoutWinnersOf,
			"older": object{"drawsTies": q.Older.DrawsTies, "surplusFirst": q.Older.SurplusFirst, "freshLots": q.Older.FreshLots, "reopenExcuses": q.Older.ReopenExcuses},
		})
		withdrawn = append(withdrawn, append([]int{}, q.Withdrawn...))
	}
	for i, b := range p.Boxes {
		var piles []object
		for _, pile := range b.Piles {
			piles = append(piles, object{"contest": pile.Question, "marks": pile.Options, "copies": pile.Copies})
		}
		boxes = append(boxes, object{"classes": []int{}, "weight": b.Weight, "contests": b.Questions, "papers": p.online[i], "piles": piles})
	}
	return object{"shapes": shapes, "boxes": boxes, "turnout": []int{}, "withdrawn": withdrawn, "seed": seed, "result": result}
}

// elsewhere lists the winners of the contests that the one at an index names, and in a recount of those that name it.
// A candidate has the same number in every contest.
func (p *drawnPoll) elsewhere(index int, result *Result, inRecount bool) (winners []int) {
	q := p.Questions[index]
	for i, other := range p.Questions {
		if slices.Contains(q.WithoutWinnersOf, other.ID) || inRecount && slices.Contains(other.WithoutWinnersOf, q.ID) {
			winners = append(winners, result.Contests[i].Winners...)
		}
	}
	return pick(winners, func(c int) bool { return c <= q.Candidates })
}

// compare checks a count against the naive one, and that "Re-open nominations" lost to nobody whom no paper prefers to it.
func compare(t *testing.T, r ContestResult, start naiveStart) {
	got, want := summarise(r), start.count()
	if start.followsCourses() {
		got = fmt.Sprintln(r.Winners, pick(r.Tied, func(c int) bool { return c <= start.Candidates }), slices.Max(append([]int{0}, r.Tied...)) > start.Candidates, r.Undecided)
	}
	if want != tooManyCourses && got != want {
		t.Fatalf("%+v\ngot\n%swant\n%s", start, got, want)
	}
	for _, c := range r.Winners {
		isPreferred := func(p pile) bool {
			at := slices.Index(p.marks, c)
			return at >= 0 && (start.Rule == Approval || !slices.Contains(p.marks[:at], start.Candidates+1))
		}
		if start.Reopen && !start.Older.DrawsTies && !slices.Contains(start.seated, c) && !slices.ContainsFunc(start.piles, isPreferred) {
			t.Fatalf("%+v: %d wins, whom nobody wanted", start, c)
		}
	}
}

// compareRecounts takes tied candidates and winners out of a contest, until nobody is left.
func (p *drawnPoll) compareRecounts(t *testing.T, index int, seed Seed, result *Result) {
	last := result.Contests[index]
	start := naiveStart{Question: p.Questions[index], seed: last.Seed, piles: p.piles[index], absent: p.elsewhere(index, result, true)}
	start.Older.DrawsTies = false
	var departed, copies []int
	for leavers := slices.Concat(last.Tied, last.Winners); len(leavers) > 0; leavers = slices.Concat(last.Tied, last.Winners) {
		departed = append(departed, leavers[0])
		for _, stage := range last.Stages {
			copies = append(copies, pick(stage.Elected, func(c int) bool { return c > start.Candidates && !slices.Contains(copies, c) })...)
		}
		start.absent = append(start.absent, leavers[0])
		start.seated = append(pick(last.Winners, func(c int) bool { return c != leavers[0] }), copies...)
		start.vacant = max(1, last.Undecided)
		vacancies, _, err := p.FillVacancies(index, seed, departed, nil)
		if err != nil {
			t.Fatal(err)
		}
		last = *vacancies[len(vacancies)-1].Recount
		compare(t, last, start)
	}
}

func TestEveryCombinationOfRulesMatchesANaiveCounter(t *testing.T) {
	var counted []any
	for i := range *randomPolls {
		p, seed := randomPoll(rand.New(rand.NewPCG(uint64(i), 1))), Seed{byte(i)}
		result := p.Count(seed)
		for index, r := range result.Contests {
			compare(t, r, naiveStart{Question: p.Questions[index], seed: r.Seed, piles: p.piles[index], absent: p.elsewhere(index, result, false)})
			if len(r.Winners)+r.Unfilled+r.Undecided != r.Seats || r.Unfilled < r.Reopened || r.Unfilled < 0 {
				t.Fatalf("the seats do not add up: %+v", r)
			}
			p.compareRecounts(t, index, seed, result)
		}
		counted = append(counted, p.forSecondChecker(seed, result))
	}
	for _, p := range append(crowdedPolls(), sparsePolls()...) {
		counted = append(counted, p.forSecondChecker(Seed{}, p.Count(Seed{})))
	}
	if *pollsTo != "" {
		if err := os.WriteFile(*pollsTo, must(json.Marshal(counted)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
