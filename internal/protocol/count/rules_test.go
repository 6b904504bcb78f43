package count_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	. "hustings/internal/protocol/count"

	"pgregory.net/rapid"
)

const sharedSTV = "../../../../shared/stv/"

// randomContest draws a small contest with any of its own rules, and papers among which ties are common.
func randomContest(random *rand.Rand, rule Rule) (Question, []pile) {
	n := 1 + random.IntN(7)
	q := Question{Contest: Contest{ID: "c", Rule: rule, Seats: 1 + random.IntN(4), Candidates: n}, Names: strings.Split("ABCDEFG"[:n], ""), Tags: make([][]string, n)}
	for c := 1; c <= n; c++ {
		if random.IntN(10) == 0 {
			q.Withdrawn = append(q.Withdrawn, c)
		}
		q.Tags[c-1] = pick([]string{"x", "y", "z"}, func(string) bool { return random.IntN(2) == 0 })
	}
	for _, tag := range []string{"x", "y", "z"}[:max(0, random.IntN(7)-3)] {
		l := Limit{Tag: tag, Least: random.IntN(q.Seats + 1), Most: random.IntN(q.Seats + 1)}
		if l.Check(q.Seats) == nil {
			q.Limits = append(q.Limits, l)
		}
	}
	q.Reopen = q.Limits == nil && random.IntN(2) == 0
	q.DeclareTies = q.Limits == nil && random.IntN(2) == 0
	if random.IntN(4) == 0 {
		q.MostMarks = 1 + random.IntN(q.Options())
	}
	if q.MaxMarks() > 1 && random.IntN(4) == 0 {
		q.LeastMarks = 2 + random.IntN(q.MaxMarks()-1)
	}
	piles := make([]pile, 1+random.IntN(14))
	copies := 1 + 4*random.IntN(2)
	for i := range piles {
		marks := random.Perm(q.Options())[:random.IntN(q.MaxMarks()+1)]
		for j := range marks {
			marks[j]++
		}
		piles[i] = pile{1 + random.IntN(copies), []int{1, 1, 1, 3}[random.IntN(4)], marks}
	}
	return q, piles
}

func eachRandomContest(t *testing.T, check func(t *testing.T, q Question, piles []pile)) {
	for _, rule := range []Rule{ScottishSTV, Meek, ERS97, Approval} {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(1500) {
				q, piles := randomContest(rand.New(rand.NewPCG(seed, 0)), rule)
				check(t, q, piles)
				if t.Failed() {
					t.Fatalf("seed %d: %+v with %v", seed, q, piles)
				}
			}
		})
	}
}

func TestTheResultGivesTheWinnersWithoutTheLimits(t *testing.T) {
	eachRandomContest(t, func(t *testing.T, q Question, piles []pile) {
		q.Older.DrawsUnvoted = true // as in the count without limits
		r := countOf(q, piles...)
		if slices.ContainsFunc(r.Stages, func(s Stage) bool { return s.Lot != nil }) {
			q.Older.FreshLots = true // as the count below draws them
			r = countOf(q, piles...)
		}
		q.Limits = nil
		if free := countOf(q, piles...).Winners; slices.Equal(free, r.Winners) != (r.WithoutLimits == nil) {
			t.Errorf("%v win without the limits, and the result says %v", free, r.WithoutLimits)
		}
	})
}

func TestABLTFileRepeatsEveryRankedContest(t *testing.T) {
	eachRandomContest(t, func(t *testing.T, q Question, piles []pile) {
		if !q.Rule.Ranked() {
			return
		}
		isOld := len(piles)%2 == 0
		q.Older = Older{DrawsTies: isOld, SurplusFirst: isOld, FreshLots: isOld, ReopenExcuses: isOld}
		p := pollOf(q, piles...)
		file := BLT{Title: "T", Seats: q.Seats, Names: append(q.Names, ReopenName)[:q.Options()], Withdrawn: q.Withdrawn, Rules: q.BLTRules()}
		file.Papers, file.Blank = p.Papers(0)
		var text strings.Builder
		if err := file.Write(&text); err != nil {
			t.Fatal(err)
		}
		r := p.Count(Seed{}).Contests[0]
		if again := mustReadBLT(t, text.String()).Count(q.Rule, r.Seed); summarise(again) != summarise(r) || !slices.Equal(again.WithoutLimits, r.WithoutLimits) {
			t.Errorf("got\n%swant\n%s", summarise(again), summarise(r))
		}
	})
}

// Every result can be put into words, has a margin or none, and keeps its digest when it is read back.
func TestEveryResultCanBeReported(t *testing.T) {
	eachRandomContest(t, func(t *testing.T, q Question, piles []pile) {
		result := pollOf(q, piles...).Count(Seed{})
		r, names := result.Contests[0], append(q.Names, ReopenName)[:q.Options()]
		if err := r.WriteReport(io.Discard, names, true); err != nil {
			t.Error(err)
		}
		if m := r.Margin([]Voters{{Weight: 3, Turnout: Turnout{Members: 1000}}}); m != nil && m.Ballots < 1 {
			t.Errorf("margin %+v", m)
		}
		read := new(Result)
		if err := json.Unmarshal(must(result.MarshalJSON()), read); err != nil || read.Digest() != result.Digest() {
			t.Errorf("it reads back differently: %v", err)
		}
	})
}

// A recount keeps everyone who still sits, adds at most one, and keeps to every most.
func TestARecountKeepsToTheContestsRules(t *testing.T) {
	eachRandomContest(t, func(t *testing.T, q Question, piles []pile) {
		p := pollOf(q, piles...)
		r := p.Count(Seed{}).Contests[0]
		if len(r.Winners) == 0 {
			return
		}
		vacancies, sitting, err := p.FillVacancies(0, Seed{}, Departures(0, r.Winners[:1]...))
		if (err != nil) != (r.Undecided > 0) {
			t.Errorf("%d seats are undecided, and the recount gives %v", r.Undecided, err)
		}
		if err != nil {
			return
		}
		v := vacancies[0]
		if kept := pick(sitting, func(c int) bool { return c != v.Replacement }); !slices.Equal(kept, r.Winners[1:]) || v.Replacement == v.Departed {
			t.Errorf("%v became %v", r.Winners, sitting)
		}
		for _, l := range v.Recount.Limits {
			if l.Elected < l.Least-l.Waived || l.Most != 0 && l.Elected > l.Most {
				t.Errorf("the recount breaks the limit %+v", l)
			}
		}
		if err := v.Recount.WriteReport(io.Discard, append(q.Names, ReopenName)[:q.Options()], true); err != nil {
			t.Error(err)
		}
	})
}

func TestMeekMatchesTheReferenceCounts(t *testing.T) {
	data, err := os.ReadFile(sharedSTV + "meek.json")
	if err != nil {
		t.Skip("no reference counts in ../shared/stv")
	}
	var wards map[string]struct {
		Winners []int
		Votes   map[int]Decimal `json:"final_votes"`
	}
	if err := json.Unmarshal(data, &wards); err != nil || len(wards) == 0 {
		t.Fatal(err)
	}
	for name, want := range wards {
		r := mustReadBLT(t, string(must(os.ReadFile(sharedSTV+name+".blt")))).Count(Meek, Seed{})
		votes := map[int]Decimal{}
		for _, c := range r.Winners {
			votes[c] = r.Stages[len(r.Stages)-1].Total(c)
		}
		if !slices.Equal(r.Winners, want.Winners) || !reflect.DeepEqual(votes, want.Votes) {
			t.Errorf("%s: got %v, want %v", name, votes, want.Votes)
		}
	}
}

func TestERS97MatchesTheReferenceCounts(t *testing.T) {
	paths, _ := filepath.Glob(sharedSTV + "ers97/*.blt")
	if len(paths) == 0 {
		t.Skip("no reference counts in ../shared/stv")
	}
	for _, path := range paths {
		file := mustReadBLT(t, string(must(os.ReadFile(path))))
		file.Rules.SurplusFirst = filepath.Base(path) == "r86.blt" // Its counter lacks rule 5.2.2(b), as version 5 does.
		r := file.Count(ERS97, Seed{})
		want := strings.Split(string(must(os.ReadFile(strings.TrimSuffix(path, "blt")+"stages.txt"))), "\nstage ")[1:]
		stages := len(want)
		if filepath.Base(path) == "r36.blt" {
			stages++ // Its counter does not lower the quota under rule 5.4.8, and so stops a stage early. See journal/counting/ers97-falling-quota.md.
		}
		if len(r.Stages) != stages {
			t.Fatalf("%s: %d stages, want %d", path, len(r.Stages), stages)
		}
		for i, sheet := range want {
			got := ""
			for c := range r.Stages[i].Votes {
				got += fmt.Sprintf("C%d: %s\n", c+1, r.Figure(r.Stages[i].Total(c+1)))
			}
			got += "non-transferable: " + r.Figure(r.Stages[i].Lost())
			if !strings.HasSuffix(strings.TrimSpace(sheet), got) {
				t.Errorf("%s: got\n%s\nwant stage %s", path, got, sheet)
			}
		}
	}
}

// The surplus of 4 is more than the gap between the lowest two. But with it, they together do not pass the next.
func TestERS97DefersASurplusThatCannotSaveTheLowestFew(t *testing.T) {
	r := mustReadBLT(t, "5 2\n10 1 2 3 0\n13 2 5 0\n4 2 5 3 0\n8 3 2 1 0\n3 5 0\n1 4 3 0\n0\n").Count(ERS97, Seed{})
	if !slices.Equal(r.Stages[1].ExcludedTogether, []int{4, 5}) || !slices.Equal(r.Winners, []int{2, 3}) {
		t.Errorf("got %+v", r)
	}
}

// Ten papers leave the count before anyone is elected, so rule 5.4.8 lowers the quota from 40 to 36.67.
func TestERS97LowersTheQuotaUntilSomebodyIsElected(t *testing.T) {
	r := mustReadBLT(t, "4 2\n39 1 3 0\n36 2 0\n35 3 0\n10 4 0\n0\nA\nB\nC\nD\n").Count(ERS97, Seed{})
	if r.Stages[0].Quota != "40.00000" || r.Stages[1].Quota != "36.67000" || !slices.Equal(r.Winners, []int{1, 3}) {
		t.Errorf("got %+v", r)
	}
}

// Multiplying every weight up to the limit changes no winner, and loses no vote.
func TestTheLargestWeightsDoNotOverflow(t *testing.T) {
	const ballots = "4 2\n54X 1 2 0\n9X 2 0\n18X 3 0\n9X 4 2 0\n0\nA\nB\nC\nD\n"
	for rule, second := range map[Rule]string{Meek: "32999999976000.000000000", ERS97: "32760000000000.00000", ScottishSTV: "32999760000000.00000"} {
		r := mustReadBLT(t, strings.ReplaceAll(ballots, "X", "000000000000")).Count(rule, Seed{})
		if got := r.Stages[1].Total(2); r.ValidVotes != MaxVotes || !slices.Equal(r.Winners, []int{1, 2}) || got != Decimal(second) {
			t.Errorf("%s: %v win, and the second has %s of %d votes", rule, r.Winners, got, r.ValidVotes)
		}
	}
}

// Papers in many bundles are shared among the cores, and give the count of the same papers in one.
func TestManyBundlesCountAsOne(t *testing.T) {
	contest := Contest{ID: "c", Rule: ScottishSTV, Seats: 4, Candidates: 9}
	layout := must(NewLayout([]Contest{contest}))
	few, many := new(Papers), new(Papers)
	for payloads := range slices.Chunk(randomBallots(layout, 400), 1) {
		ranking := must(layout.Unpack(payloads))[0]
		if len(ranking) == 0 {
			continue
		}
		few.Add(ranking, 1000)
		for range 1000 {
			many.Add(ranking, 1)
		}
	}
	for _, rule := range []Rule{Meek, ERS97} {
		count := func(p *Papers) []Stage {
			return (&BLT{Seats: 4, Names: make([]string, 9), Papers: p}).Count(rule, Seed{}).Stages
		}
		if !reflect.DeepEqual(count(many), count(few)) {
			t.Errorf("%s differs", rule)
		}
	}
}

func TestRankingsOfLimitedLengthPackWithoutGaps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := Contest{ID: "c", Rule: Meek, Seats: 1, Candidates: rapid.IntRange(1, 4).Draw(t, "candidates"), Reopen: rapid.Bool().Draw(t, "reopen")}
		c.MostMarks = rapid.IntRange(1, c.Options()).Draw(t, "most")
		layout, papers := must(NewLayout([]Contest{c})), everyPaper(c)
		for number := range len(papers) + 1 {
			var payload Payload
			payload[PayloadSize-2] = byte(number >> 8)
			payload[PayloadSize-1] = byte(number)
			marks, err := layout.Unpack([]Payload{payload})
			if (err == nil) != (number < len(papers)) || err == nil && must(layout.Pack(marks))[0] != payload {
				t.Fatalf("%d of %d reads as %v, %v", number, len(papers), marks, err)
			}
		}
	})
}

// The words of a declaration, for each of a contest's own rules.
func TestTheOutcomeSaysWhatTheRulesDid(t *testing.T) {
	race := func(rule Rule, seats int, edit func(*Question)) Question {
		q := Question{Contest: Contest{ID: "c", Rule: rule, Seats: seats, Candidates: 3}, Tags: [][]string{nil, nil, {"young"}}}
		edit(&q)
		return q
	}
	young := func(q *Question) { q.Limits = []Limit{{Tag: "young", Least: 1}} }
	reopen := func(q *Question) { q.Reopen = true }
	for _, c := range []struct {
		q     Question
		piles []pile
		want  []string
	}{
		{race(ERS97, 2, young), []pile{{9, 1, []int{2}}, {8, 1, []int{1}}, {1, 1, []int{3}}},
			[]string{"Elected: B; C (by a limit) (in order", "The limits decided 1 seat. A count without them would have elected A, and not C.", "The limits leave no seat for: A."}},
		{race(Approval, 2, young), []pile{{9, 1, []int{2, 3}}}, []string{"Elected: B; C\n", "The limits decided no seat"}},
		{race(Meek, 2, func(q *Question) { young(q); q.Withdrawn = []int{3} }), []pile{{9, 1, []int{2}}}, []string{"its least was lowered to 0"}},
		{race(ScottishSTV, 3, reopen), []pile{{10, 1, []int{1}}, {25, 1, []int{4}}, {1, 1, []int{2}}}, []string{"Elected: A. Nominations are re-opened for 2 seats\n", "Re-open nominations (2) (elected)"}},
		{race(Approval, 2, reopen), []pile{{5, 1, []int{1}}, {4, 1, []int{2, 4}}}, []string{"Elected: A. Nominations are re-opened for 1 seat\n"}},
		{race(Approval, 1, func(q *Question) { q.Answers = true }), []pile{{5, 1, []int{2}}}, []string{"Chosen: B\n", "B (chosen)"}},
		{race(Meek, 1, func(q *Question) { q.DeclareTies = true }), []pile{{5, 1, []int{1}}, {4, 1, []int{2}}, {1, 1, []int{3, 2}}}, []string{"\nTied for 1 seat, and undecided: A; B\n"}},
		{race(Approval, 2, func(q *Question) { q.LeastMarks = 2 }), []pile{{5, 1, []int{1}}, {1, 1, []int{2, 3}}}, []string{"Elected: B; C\n", "too few marks, and are counted as spoiled: 5."}},
	} {
		var text strings.Builder
		r := countOf(c.q, c.piles...)
		if err := r.WriteReport(&text, []string{"A", "B", "C", ReopenName}[:c.q.Options()], true); err != nil {
			t.Fatal(err)
		}
		for _, want := range c.want {
			if !strings.Contains(text.String(), want) {
				t.Errorf("it does not say %q:\n%s", want, &text)
			}
		}
	}
}

// Ann wins her region, so her national papers pass to Cy. When Ann's seat falls vacant, Cy cannot take it too.
func TestWinnersOfOneContestLeaveAnother(t *testing.T) {
	region := Question{Contest: Contest{ID: "region", Rule: ERS97, Seats: 1, Candidates: 3}, Names: []string{"Cy", "Ann", "Di"}}
	nation := Question{Contest: Contest{ID: "nation", Rule: ERS97, Seats: 1, Candidates: 3}, Names: []string{"Ann", "Bo", "Cy"}, WithoutWinnersOf: []string{"region"}}
	layout := must(NewLayout([]Contest{region.Contest, nation.Contest}))
	tally := NewTally(layout)
	tally.Add(slices.Repeat(must(layout.Pack(Marks{{2, 1}, {1, 3}})), 5))
	tally.Add(slices.Repeat(must(layout.Pack(Marks{{3}, {2}})), 3))
	p := &Poll{Form: 3, Questions: []Question{region, nation}, Boxes: []Box{{Questions: []int{0, 1}, Weight: 1, Tally: tally}}}
	if r := p.Count(Seed{}).Contests[1]; !slices.Equal(r.Winners, []int{3}) || !slices.Equal(r.ElectedElsewhere, []int{1}) || r.Withdrawn != nil {
		t.Errorf("got %+v", r)
	}
	if _, sitting, err := p.FillVacancies(0, Seed{}, Departures(0, 2)); err != nil || !slices.Equal(sitting, []int{3}) {
		t.Errorf("%v sit after the recount: %v", sitting, err)
	}
}

// Ann has one seat, and the chair has given the tied one to "Re-open nominations". Without Ann, Bob has the quota.
func TestARecountRemembersATieThatReopeningWon(t *testing.T) {
	const ann, bob, reopen = 1, 2, 3
	for _, rule := range []Rule{ScottishSTV, Meek, ERS97} {
		q := Question{Contest: Contest{ID: "board", Rule: rule, Seats: 2, Candidates: 2}}
		q.Reopen = true
		q.DeclareTies = true
		layout := must(NewLayout([]Contest{q.Contest}))
		tally := NewTally(layout)
		tally.Add(slices.Repeat(must(layout.Pack(Marks{{ann, bob}})), 3))
		tally.Add(slices.Repeat(must(layout.Pack(Marks{{ann, reopen}})), 3))
		tally.Add(must(layout.Pack(Marks{{ann}})))
		tally.Add(slices.Repeat(must(layout.Pack(Marks{{bob}})), 6))
		tally.Add(slices.Repeat(must(layout.Pack(Marks{{reopen}})), 6))
		p := &Poll{Form: 3, Questions: []Question{q}, Boxes: []Box{{Questions: []int{0}, Weight: 1, Tally: tally}}}
		if _, sitting, err := p.FillVacancies(0, Seed{}, []Event{won(reopen), left(ann)}); err != nil || !slices.Equal(sitting, []int{bob}) {
			t.Errorf("%s: %v sit after the recount: %v", rule, sitting, err)
		}
	}
}

// BenchmarkFifteenMillion counts rankings drawn one by one, with popularity falling as 1/k^1.1.
func BenchmarkFifteenMillion(b *testing.B) {
	for _, shape := range []struct{ seats, shortest, longest int }{{9, 1, 11}, {9, 24, 24}, {16, 1, 11}, {16, 24, 24}} {
		b.Run(fmt.Sprintf("%d seats, %d to %d marks", shape.seats, shape.shortest, shape.longest), func(b *testing.B) {
			file := &BLT{Seats: shape.seats, Names: make([]string, 24), Papers: new(Papers)}
			random := rand.New(rand.NewPCG(1, 2))
			popular := rand.NewZipf(random, 1.1, 1, 23)
			var ranking []int
			for range 15_000_000 {
				ranking = ranking[:0]
				for length, seen := shape.shortest+random.IntN(shape.longest-shape.shortest+1), 0; len(ranking) < length; {
					c := int(popular.Uint64())
					for seen>>c&1 == 1 {
						c = random.IntN(24)
					}
					seen |= 1 << c
					ranking = append(ranking, c+1)
				}
				file.Papers.Add(ranking, 1)
			}
			for _, rule := range []Rule{ScottishSTV, ERS97, Meek} {
				b.Run(string(rule), func(b *testing.B) {
					for b.Loop() {
						file.Count(rule, Seed{})
					}
				})
			}
		})
	}
}
