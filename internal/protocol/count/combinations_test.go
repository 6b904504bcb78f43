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
	randomPolls = flag.Int("polls", 1000, "how many random polls to count at least")
	pollsTo     = flag.String("polls-to", "", "a file for those polls and their results, which web/checker/combinations.test.ts counts again")
)

// A drawnPoll is three contests, each with any rule and any of its own rules, and with ballots online and on paper.
type drawnPoll struct {
	Poll
	piles [][]pile // by contest
	// online holds each box's marks.
	online [][]Marks
	// recounts and surveySteps are for the second checker.
	recounts    []any
	surveySteps *int
}

func randomPoll(random *rand.Rand) *drawnPoll {
	p := &drawnPoll{Poll: Poll{Form: 3}}
	isOld, takesPaper := random.IntN(5) == 0, random.IntN(2) == 0
	for i := range 3 {
		q, piles := randomContest(random, []Rule{ScottishSTV, Meek, ERS97, Approval}[random.IntN(4)])
		q.ID = fmt.Sprint("c", i)
		q.Older = Older{DrawsTies: isOld, SurplusFirst: isOld, FreshLots: isOld, ReopenExcuses: isOld, DrawsUnvoted: isOld}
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
	p := &drawnPoll{Poll: Poll{Form: 3, Questions: []Question{q}, Boxes: pollOf(q, piles...).Boxes}, piles: [][]pile{piles}}
	for _, pile := range piles {
		p.online = append(p.online, slices.Repeat([]Marks{{pile.marks}}, pile.copies))
	}
	return p
}

// sparsePolls have so few ballots for each candidate that their ties are surveyed.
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
			"id": q.ID, "rule": q.Rule, "options": q.Options(), "seats": q.Seats, "candidates": candidates, "reopen": q.Reopen, "surveySteps": p.surveySteps,
			"least_marks": q.LeastMarks, "declare_ties": q.DeclareTies, "limits": q.Limits, "without_winners_of": q.WithoutWinnersOf,
			"older": object{"drawsTies": q.Older.DrawsTies, "surplusFirst": q.Older.SurplusFirst, "freshLots": q.Older.FreshLots, "reopenExcuses": q.Older.ReopenExcuses, "drawsUnvoted": q.Older.DrawsUnvoted},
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
	return object{"shapes": shapes, "boxes": boxes, "turnout": []int{}, "withdrawn": withdrawn, "seed": seed, "result": result, "recounts": p.recounts}
}

// elsewhere lists the winners of the contests that the one at an index names, and in a recount of those that name it.
// A candidate has the same number in every contest.
func (p *drawnPoll) elsewhere(index int, winners [][]int, inRecount bool) (all []int) {
	q := p.Questions[index]
	for i, other := range p.Questions {
		if slices.Contains(q.WithoutWinnersOf, other.ID) || inRecount && slices.Contains(other.WithoutWinnersOf, q.ID) {
			all = append(all, winners[i]...)
		}
	}
	return pick(all, func(c int) bool { return c <= q.Candidates })
}

// compare checks a count against the naive one, and that "Re-open nominations" lost to nobody whom no paper prefers to it.
func compare(t *testing.T, r ContestResult, start naiveStart) {
	if !start.Older.DrawsUnvoted && !start.Reopen && slices.Max(r.Stages[0].Votes) == 0 && !start.DeclareTies && r.Undecided > 0 {
		out := slices.Compact(slices.Sorted(slices.Values(slices.Concat(start.Withdrawn, start.absent, start.seated))))
		if len(r.Tied) != start.Candidates-len(out) || !slices.Equal(r.Winners, slices.Sorted(slices.Values(start.seated))) {
			t.Fatalf("%+v: nobody has a vote, and the result is %+v", start, r)
		}
		return
	}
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

// A check is given each count or recount of the contest at an index, with what it should have started from.
type check func(index int, r ContestResult, start naiveStart)

// countAndRecount counts the poll. Then, in a random order over all its contests, it settles ties and takes winners and tied candidates out, until nobody is left.
func (p *drawnPoll) countAndRecount(t *testing.T, random *rand.Rand, seed Seed, check check) *Result {
	result := p.Count(seed)
	var (
		events []Event
		served [][]int
	)
	for i, r := range result.Contests {
		check(i, r, naiveStart{Question: p.Questions[i], seed: r.Seed, piles: p.piles[i], absent: p.elsewhere(i, served, false)})
		served = append(served, r.Winners)
		events = append(events, Event{Contest: i, Kind: Unchanged})
	}
	latest, departed := slices.Clone(result.Contests), make([][]int, len(served))
	for i, r := range latest { // Those who are tied for lack of votes may have won a later contest.
		latest[i].Tied = pick(r.Tied, func(c int) bool { return !slices.Contains(p.elsewhere(i, served, true), c) })
	}
	for slices.ContainsFunc(latest, func(r ContestResult) bool { return len(r.Winners)+len(r.Tied) > 0 }) {
		i := random.IntN(len(latest))
		last := latest[i]
		if last.Undecided == 1 && len(last.Tied) > 0 && random.IntN(2) == 0 && !slices.Contains(p.elsewhere(i, served, true), last.Tied[0]) {
			events = append(events, Event{Contest: i, Kind: WonTie, Option: last.Tied[0]})
			last.Winners = slices.Concat(last.Winners, last.Tied[:1])
			last.Tied = nil
			served[i] = slices.Concat(served[i], last.Winners)
		}
		leavers := slices.Concat(last.Tied, last.Winners)
		if len(leavers) == 0 {
			continue
		}
		events = append(events, Event{Contest: i, Kind: Left, Option: leavers[0]})
		departed[i] = append(departed[i], leavers[0])
		start := naiveStart{Question: p.Questions[i], seed: last.Seed, piles: p.piles[i], vacant: max(1, last.Undecided)}
		start.Older.DrawsTies = false
		start.Older.DrawsUnvoted = start.Older.DrawsUnvoted || slices.Max(result.Contests[i].Stages[0].Votes) > 0
		start.absent = slices.Concat(departed[i], p.elsewhere(i, served, true))
		start.seated = pick(last.Winners, func(c int) bool { return c != leavers[0] })
		for seat := 1; seat <= last.Reopened && start.Rule.Ranked(); seat++ {
			start.seated = append(start.seated, start.Candidates+seat)
		}
		vacancies, _, err := p.FillVacancies(i, seed, events)
		if err != nil {
			t.Fatal(err)
		}
		latest[i] = *vacancies[len(vacancies)-1].Recount
		served[i] = slices.Concat(served[i], latest[i].Winners)
		check(i, latest[i], start)
		vacancy := map[string]any{"seated": start.seated, "seats": start.vacant}
		p.recounts = append(p.recounts, map[string]any{"index": i, "absent": slices.Concat(start.absent, start.Withdrawn), "vacancy": vacancy, "drawsUnvoted": start.Older.DrawsUnvoted, "result": latest[i]})
	}
	return result
}

// A combination is the rules and facts that meet in one count.
type combination struct {
	rule                                                             Rule
	reopen, declaresTies, limits, links, withdrawals, paper, recount bool
}

// combinations is how many there are, since limits go with neither reopen nor declared ties.
const combinations = 4 * 5 * 2 * 2 * 2 * 2

func (p *drawnPoll) combination(index int, r ContestResult, start naiveStart) combination {
	paper := slices.ContainsFunc(p.Boxes, func(b Box) bool { return b.Questions[0] == index && b.Piles != nil })
	return combination{start.Rule, start.Reopen, start.DeclareTies, start.Limits != nil, len(r.ElectedElsewhere) > 0, start.Withdrawn != nil, paper, start.vacant > 0}
}

func TestEveryCombinationOfRulesMatchesANaiveCounter(t *testing.T) {
	var counted []any
	met := map[combination]bool{}
	for i := 0; i < *randomPolls || len(met) < combinations && i < 10_000; i++ {
		random := rand.New(rand.NewPCG(uint64(i), 1))
		p, seed := randomPoll(random), Seed{byte(i)}
		result := p.countAndRecount(t, random, seed, func(index int, r ContestResult, start naiveStart) {
			compare(t, r, start)
			if len(r.Winners)+r.Unfilled+r.Undecided != r.Seats || r.Unfilled < r.Reopened || r.Unfilled < 0 {
				t.Fatalf("the seats do not add up: %+v", r)
			}
			met[p.combination(index, r, start)] = true
		})
		counted = append(counted, p.forSecondChecker(seed, result))
	}
	if len(met) != combinations {
		t.Errorf("the polls have only %d of the %d combinations", len(met), combinations)
	}
	if *pollsTo == "" {
		return
	}
	for i := range *randomPolls / 4 { // TestASurveyDeclaresOnlyWhatEveryCourseGives checks the outcomes of such polls.
		random := rand.New(rand.NewPCG(uint64(i), 4))
		q, piles := tiedContest(random)
		steps := []int{0, 6, 20, 500}[i%4]
		p := drawnPollOf(q.Surveyed(steps), piles)
		p.surveySteps = &steps
		counted = append(counted, p.forSecondChecker(Seed{}, p.countAndRecount(t, random, Seed{}, func(int, ContestResult, naiveStart) {})))
	}
	for _, p := range append(crowdedPolls(), sparsePolls()...) {
		counted = append(counted, p.forSecondChecker(Seed{}, p.Count(Seed{})))
	}
	if err := os.WriteFile(*pollsTo, must(json.Marshal(counted)), 0o600); err != nil {
		t.Fatal(err)
	}
}
