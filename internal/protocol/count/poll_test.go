package count_test

import (
	"bytes"
	"encoding/json"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"testing"

	. "hustings/internal/protocol/count"
	"hustings/internal/protocol/count/blt"

	"pgregory.net/rapid"
)

// pile is some equal papers of one weight.
type pile struct {
	copies, weight int
	marks          []int
}

// pollOf returns a poll of one question, with a box for each pile.
func pollOf(q Question, piles ...pile) *Poll {
	layout, err := NewLayout([]Contest{q.Contest})
	if err != nil {
		panic(err)
	}
	p := &Poll{Form: 2, Questions: []Question{q}}
	for _, pile := range piles {
		payloads, err := layout.Pack(Marks{pile.marks})
		if err != nil {
			panic(err)
		}
		tally := NewTally(layout)
		tally.Add(slices.Repeat(payloads, pile.copies))
		p.Boxes = append(p.Boxes, Box{Questions: []int{0}, Weight: pile.weight, Tally: tally})
		p.Classes = append(p.Classes, Turnout{Ballots: pile.copies})
	}
	return p
}

func countOf(q Question, piles ...pile) ContestResult {
	return pollOf(q, piles...).Count(Seed{}).Contests[0]
}

func TestAMotionNeedsItsMajorityAndItsQuorum(t *testing.T) {
	for _, c := range []struct {
		majority                 Share
		quorum                   Quorum
		votesFor, against, aside int
		majorityMet, quorumMet   bool
	}{
		{"", "", 5, 5, 0, false, true},
		{"", "", 6, 5, 80, true, true},
		{"1/2", "", 5, 5, 0, true, true},
		{"1/2", "", 0, 0, 3, false, true},
		{"2/3", "", 40, 20, 30, true, true},
		{"2/3", "", 39, 20, 0, false, true},
		{"2/3", "", 598, 402, 0, false, true},
		{"66.67%", "", 40, 20, 0, false, true},
		{"66.6%", "", 40, 20, 0, true, true},
		{"100%", "", 90, 1, 0, false, true},
		{"", "100", 60, 9, 30, true, false},
		{"", "100", 60, 9, 31, true, true},
		{"", "10%", 100, 0, 0, true, false}, // A tenth of 1,001 is more than 100.
		{"", "10%", 100, 0, 1, true, true},
		{"3/4", "1/7", 108, 36, 0, true, true},
	} {
		q := Question{Contest: Contest{ID: "m", Rule: Motion}, Majority: c.majority, Quorum: c.quorum, Electorate: 1001}
		r := countOf(q, pile{c.votesFor, 1, []int{For}}, pile{c.against, 1, []int{Against}}, pile{c.aside, 1, []int{Abstain}}, pile{500, 1, nil})
		carried := slices.Equal(r.Winners, []int{For})
		if r.Motion.MajorityMet != c.majorityMet || r.Motion.QuorumMet != c.quorumMet || carried != (c.majorityMet && c.quorumMet) {
			t.Errorf("%+v: got %+v, winners %v", c, r.Motion, r.Winners)
		}
	}
}

func TestAQuorumCountsMembersAndAMajorityCountsWeight(t *testing.T) {
	q := Question{Contest: Contest{ID: "m", Rule: Motion}, Majority: "2/3", Quorum: "100"}
	r := countOf(q, pile{1, 250, []int{For}}, pile{98, 1, []int{Against}})
	if m := r.Motion; !m.MajorityMet || m.QuorumMet || m.VotesNeeded != 232 || r.Valid != 99 || r.ValidVotes != 348 || r.Winners[0] != Against {
		t.Errorf("got %+v, %+v", r, m)
	}
}

func TestMajoritiesAreExactAtTheLargestTotals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := rapid.IntRange(1, 9999).Draw(t, "d")
		n, total := rapid.IntRange(1, d).Draw(t, "n"), rapid.IntRange(0, MaxVotes).Draw(t, "total")
		share := big.NewRat(int64(n), int64(d))
		needed := int64(Share(share.String()).Of(total))
		if exact := share.Mul(share, big.NewRat(int64(total), 1)); big.NewRat(needed, 1).Cmp(exact) < 0 || big.NewRat(needed-1, 1).Cmp(exact) >= 0 {
			t.Fatalf("%d is not the least number that reaches %v", needed, exact)
		}
	})
}

func TestBadSharesAreRefused(t *testing.T) {
	for _, s := range []Share{"", "0/1", "1/0", "3/2", "1/3", "49.99%", "100.01%", "0.75", "75", "02/3", "2 / 3", "66.666%", "-2/3", "٢/٣"} {
		if s.CheckMajority() == nil {
			t.Errorf("accepted the majority %q", s)
		}
	}
	for _, q := range []Quorum{"", "0", "-1", "0%", "101%", "1e3", "10 %", "1000000000000"} {
		if q.Check() == nil {
			t.Errorf("accepted the quorum %q", q)
		}
	}
}

func FuzzShare(f *testing.F) {
	f.Add("2/3")
	f.Add("12.5%")
	f.Fuzz(func(t *testing.T, text string) {
		if Share(text).CheckMajority() == nil && (Share(text).Of(10000) < 5000 || Share(text).Of(10000) > 10000) {
			t.Fatalf("%q is no majority", text)
		}
		if Quorum(text).Check() == nil && Quorum(text).Members(1) < 1 {
			t.Fatalf("%q is no quorum", text)
		}
	})
}

func drawRace(t *rapid.T, rule Rule) (Question, []pile) {
	n := rapid.IntRange(1, 7).Draw(t, "candidates")
	q := Question{Contest: Contest{ID: "c", Rule: rule, Seats: rapid.IntRange(1, 5).Draw(t, "seats"), Candidates: n}}
	q.Withdrawn = rapid.SliceOfNDistinct(rapid.IntRange(1, n), 0, 2, rapid.ID).Draw(t, "withdrawn")
	slices.Sort(q.Withdrawn)
	return q, rapid.SliceOfN(rapid.Custom(func(t *rapid.T) pile {
		marks := rapid.SliceOfNDistinct(rapid.IntRange(1, n), 0, q.MaxMarks(), rapid.ID).Draw(t, "marks")
		return pile{rapid.IntRange(1, 6).Draw(t, "copies"), rapid.SampledFrom([]int{1, 1, 3, 25}).Draw(t, "weight"), marks}
	}), 1, 12).Draw(t, "piles")
}

var seatRules = rapid.SampledFrom([]Rule{ScottishSTV, Meek, ERS97, Approval})

func TestAWeightedPaperCountsAsThatManyPapers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q, piles := drawRace(t, seatRules.Draw(t, "rule"))
		weighted := countOf(q, piles...)
		for i, p := range piles {
			piles[i] = pile{p.copies * p.weight, 1, p.marks}
		}
		plain := countOf(q, piles...)
		if !reflect.DeepEqual(weighted.Stages, plain.Stages) || weighted.ValidVotes != plain.Valid || weighted.Quota != plain.Quota {
			t.Fatalf("got %+v, want %+v", weighted, plain)
		}
		standing := q.Candidates - len(q.Withdrawn)
		if len(plain.Winners)+plain.Undecided != min(standing, q.Seats) || plain.Unfilled != max(0, q.Seats-standing) ||
			slices.ContainsFunc(plain.Winners, func(c int) bool { return slices.Contains(q.Withdrawn, c) }) {
			t.Fatalf("got %+v", plain)
		}
		if margin := plain.Margin([]Voters{{Weight: 1, Turnout: Turnout{Members: MaxVotes}}}); (margin != nil) != (standing > q.Seats) || margin != nil && margin.Ballots < 1 {
			t.Fatalf("margin %v", margin)
		}
	})
}

func TestAnExportedBLTGivesTheSameStages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q, piles := drawRace(t, ScottishSTV)
		p := pollOf(q, piles...)
		want := p.Count(Seed{}).Contests[0]
		file := BLT{Title: "T", Seats: q.Seats, Names: strings.Split("ABCDEFG"[:q.Candidates], ""), Withdrawn: q.Withdrawn}
		file.Papers, file.Blank = p.Papers(0)
		var text bytes.Buffer
		if err := file.Write(&text); err != nil {
			t.Fatal(err)
		}
		read, err := blt.Read(&text)
		if err != nil {
			t.Fatal(err)
		}
		if got := read.Count(ScottishSTV, want.Seed); !reflect.DeepEqual(got.Stages, want.Stages) || got.Quota != want.Quota {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	})
}

func TestASurplusDoesNotOverflowAtTheLargestTotals(t *testing.T) {
	file, err := blt.Read(strings.NewReader("3 2\n8000000000000 1 2 0\n2000000000000 3 0\n0\nA\nB\nC\nT\n"))
	if err != nil {
		t.Fatal(err)
	}
	// The quota is 3,333,333,333,334, so each of A's papers passes on 0.58333 of a vote.
	if r := file.Count(ScottishSTV, Seed{}); r.Stages[1].Votes[1] != 4_666_640_000_000*OneVote || !slices.Equal(r.Winners, []int{1, 2}) {
		t.Errorf("got %+v", r)
	}
}

func TestAStageSaysHowItsTieWasBroken(t *testing.T) {
	// 2 and 3 are level after 4 is excluded, but 3 had fewer first preferences.
	r := countOf(Question{Contest: Contest{ID: "c", Rule: ScottishSTV, Seats: 1, Candidates: 4}}, pile{6, 1, []int{1}}, pile{4, 1, []int{2}}, pile{3, 1, []int{3}}, pile{1, 1, []int{4, 3}})
	if s := r.Stages[2]; s.Excluded != 3 || !slices.Equal(s.Tied, []int{2, 3}) || s.TieBrokenAt != 1 || s.Lot != nil {
		t.Errorf("got %+v", s)
	}
}

func TestEveryCharacterOfAResultIsSigned(t *testing.T) {
	q := Question{Contest: Contest{ID: "<c>", Rule: ScottishSTV, Seats: 2, Candidates: 5}, Withdrawn: []int{5}, Electorate: 40}
	want := pollOf(q, pile{9, 2, []int{1, 2}}, pile{3, 1, []int{3}}, pile{3, 1, []int{4}}).Count(Seed{})
	text, _ := want.MarshalJSON()
	for i, c := range text {
		changed, got := slices.Clone(text), new(Result)
		changed[i] ^= 1
		if c >= '0' && c <= '9' && json.Unmarshal(changed, got) == nil && got.Digest() == want.Digest() {
			t.Errorf("the digest does not cover the end of %s", changed[:i+1])
		}
	}
	if got := new(Result); json.Unmarshal(text, got) != nil || got.Digest() != want.Digest() {
		t.Error("a result changes its digest when it is read back")
	}
}

func TestAVacancyGoesToTheDepartedMembersVoters(t *testing.T) {
	// 1 and 2 win. Without 1, a plain recount would elect 3 and 4, and unseat 2.
	q := Question{Contest: Contest{ID: "c", Rule: ScottishSTV, Seats: 2, Candidates: 4}}
	p := pollOf(q, pile{18, 1, []int{1, 3}}, pile{17, 1, []int{1, 4}}, pile{24, 1, []int{2}}, pile{12, 1, []int{3}}, pile{9, 1, []int{4}})
	vacancies, sitting, err := p.FillVacancies(0, Seed{}, Departures(0, 1, 3))
	if err != nil || vacancies[0].Replacement != 3 || vacancies[1].Replacement != 4 || !slices.Equal(sitting, []int{2, 4}) {
		t.Errorf("got %+v, %v, %v", vacancies, sitting, err)
	}
	p.Questions[0].Withdrawn = []int{1}
	if plain := p.Count(Seed{}).Contests[0].Winners; !slices.Equal(plain, []int{3, 4}) {
		t.Errorf("a plain recount elects %v", plain)
	}
	for _, departed := range [][]int{{0}, {5}, {1}, {2, 2}} {
		if _, _, err := p.FillVacancies(0, Seed{}, Departures(0, departed...)); err == nil {
			t.Errorf("accepted %v", departed)
		}
	}
}

func TestAVacancyNeverUnseatsAnyoneElse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q, piles := drawRace(t, seatRules.Draw(t, "rule"))
		p := pollOf(q, piles...)
		before := p.Count(Seed{}).Contests[0].Winners
		if len(before) == 0 {
			return
		}
		gone := rapid.SampledFrom(before).Draw(t, "departed")
		vacancies, after, err := p.FillVacancies(0, Seed{}, Departures(0, gone))
		if err != nil {
			t.Fatal(err)
		}
		want := slices.DeleteFunc(slices.Clone(before), func(c int) bool { return c == gone })
		if q.Candidates-len(q.Withdrawn) > len(before) {
			want = append(want, vacancies[0].Replacement)
		}
		slices.Sort(want)
		if !slices.Equal(after, want) || slices.Contains(after, gone) {
			t.Fatalf("%v became %v", before, after)
		}
	})
}
