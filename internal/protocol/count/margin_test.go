package count_test

import (
	"reflect"
	"slices"
	"testing"

	. "hustings/internal/protocol/count"

	"pgregory.net/rapid"
)

func TestMarginCountsBallotsAndNamesTheirClasses(t *testing.T) {
	motion := Contest{ID: "m", Rule: Motion}
	people := func(members, claims, ballots int) Voters {
		return Voters{"people", 1, Turnout{Members: members, Claims: claims, Ballots: ballots}}
	}
	for name, c := range map[string]struct {
		q          Question
		piles      []pile
		electorate []Voters
		want       *Margin
	}{
		"one short of its quorum": {
			Question{Contest: motion, Quorum: "8", Electorate: 60}, []pile{{7, 1, []int{For}}}, []Voters{people(60, 8, 7)}, &Margin{Ballots: 1, ByUnused: true},
		},
		"a quorum beyond the electorate": {Question{Contest: motion, Quorum: "61", Electorate: 60}, []pile{{7, 1, []int{For}}}, []Voters{people(60, 8, 7)}, nil},
		"short of two thirds": {
			Question{Contest: motion, Majority: "2/3"}, []pile{{105, 1, []int{For}}, {61, 1, []int{Against}}}, []Voters{people(200, 182, 166)}, &Margin{Ballots: 6},
		},
		"a heavy credential went unused": {
			Question{Contest: motion},
			[]pile{{300, 1, []int{For}}, {47, 1, []int{Against}}},
			[]Voters{people(400, 350, 347), {"societies", 250, Turnout{Members: 1, Claims: 1, Ballots: 0}}},
			&Margin{Ballots: 2 + 1, Classes: map[string]int{"societies": 1, "people": 2}, ByUnused: true},
		},
	} {
		if r := countOf(c.q, c.piles...); !reflect.DeepEqual(r.Margin(c.electorate), c.want) {
			t.Errorf("%s: got %+v, want %+v", name, r.Margin(c.electorate), c.want)
		}
	}
}

func TestAnSTVMarginIsThatOfTheClosestStageThatMatters(t *testing.T) {
	for ballots, want := range map[string]*Margin{
		"4 1\n51 1 0\n25 2 0\n24 3 2 0\n":         {Ballots: 1, Stage: 1}, // The losers together come close.
		"4 1\n40 1 0\n30 2 3 0\n29 3 1 0\n":       {Ballots: 1, Stage: 3}, // An exclusion decided it.
		"4 1\n50 1 0\n40 2 0\n9 3 1 0\n9 4 1 0\n": {Ballots: 5, Stage: 2}, // The tie of the last two changes nothing.
		"4 4\n5 1 0\n":                                nil,
		"4 2\n500 1 0\n400 2 0\n100 3 0\n":            {Ballots: 67, Stage: 1},
		"4 1\n-1\n90 1 0\n30 2 0\n10 3 0\n10 4 3 0\n": {Ballots: 5, Stage: 1},
	} {
		r := mustReadBLT(t, ballots+"0\nA\nB\nC\nD\n").Count(ScottishSTV, Seed{})
		if got := r.Margin([]Voters{{"", 1, Turnout{Members: r.Valid, Claims: r.Valid, Ballots: r.Valid}}}); !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %+v, want %+v", ballots, got, want)
		}
	}
}

// The margin of a small motion is compared with a search of every way in which its members could have voted.
func TestNoFewerBallotsCouldHaveChangedAMotion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		marks := rapid.SliceOfN(rapid.IntRange(0, Abstain), 1, 5).Draw(t, "marks") // 0 did not vote.
		heavy := rapid.SampledFrom([]int{1, 3}).Draw(t, "heavy")
		q := Question{
			Contest: Contest{ID: "m", Rule: Motion}, Electorate: len(marks),
			Majority: rapid.SampledFrom([]Share{"", "1/2", "2/3", "100%"}).Draw(t, "majority"), Quorum: rapid.SampledFrom([]Quorum{"", "1", "3"}).Draw(t, "quorum"),
		}
		count := func(marks []int) (r ContestResult, electorate []Voters) {
			valid, votes := 0, make(Totals, Abstain)
			electorate = []Voters{{Class: "a", Weight: 1}, {Class: "b", Weight: heavy}}
			for i, mark := range marks {
				class := &electorate[i%2]
				class.Members++
				if mark > 0 {
					class.Claims++
					class.Ballots++
					valid++
					votes[mark-1] += Votes(class.Weight) * OneVote
				}
			}
			r = CountMotion(q, valid, votes)
			r.Electorate = len(marks)
			return r, electorate
		}
		r, electorate := count(marks)
		fewest := len(marks) + 1
		for n := range 1 << (2 * len(marks)) {
			other, differ := slices.Clone(marks), 0
			for i := range other {
				other[i] = n >> (2 * i) & 3
				if other[i] != marks[i] {
					differ++
				}
			}
			if changed, _ := count(other); changed.Winners[0] != r.Winners[0] {
				fewest = min(fewest, differ)
			}
		}
		m := r.Margin(electorate)
		if (m == nil) != (fewest > len(marks)) || m != nil && (m.Ballots < 1 || m.Ballots > fewest || heavy == 1 && r.Motion.QuorumMet && m.Ballots != fewest) {
			t.Fatalf("got %+v, and %d ballots can change it", m, fewest)
		}
	})
}

// In each contest one credential went unused, and its ballot would have elected someone else.
func TestAnUnusedCredentialThatCouldChangeTheWinnersIsNotTooFew(t *testing.T) {
	for ballots, unused := range map[string]string{
		"4 3\n1 2 4 3 0\n2 3 2 0\n12 2 1 4 0\n":    "1 3 0\n", // It raises the quota, so a surplus shrinks.
		"4 3\n4 2 4 1 0\n5 4 1 0\n10 2 4 3 0\n":    "1 1 0\n", // A candidate then misses the quota, and takes transfers.
		"4 3\n6 3 0\n7 4 0\n12 3 4 1 0\n2 2 1 0\n": "1 2 0\n",
	} {
		const names = "0\nA\nB\nC\nD\n"
		r, other := mustReadBLT(t, ballots+names).Count(ScottishSTV, Seed{}), mustReadBLT(t, ballots+unused+names).Count(ScottishSTV, Seed{})
		if slices.Equal(r.Winners, other.Winners) {
			t.Fatalf("%q: the ballot changes nothing", ballots)
		}
		if m := r.Margin([]Voters{{"", 1, Turnout{Members: r.Valid + 1, Claims: r.Valid + 1, Ballots: r.Valid}}}); m != nil && (m.Ballots > 1 || !m.ByUnused) {
			t.Errorf("%q: one more ballot turns the winners %v into %v, and the margin is %+v", ballots, r.Winners, other.Winners, m)
		}
	}
}

// everyPaper returns each way in which a contest can be marked, blank included.
func everyPaper(c Contest) [][]int {
	if c.Rule == Motion {
		return [][]int{nil, {For}, {Against}, {Abstain}}
	}
	papers := [][]int{nil}
	for i := 0; i < len(papers); i++ {
		for next := 1; next <= c.Options(); next++ {
			if paper := papers[i]; !slices.Contains(paper, next) && len(paper) < c.MaxMarks() && (c.Rule.Ranked() || slices.IsSorted(append(slices.Clip(paper), next))) {
				papers = append(papers, append(slices.Clip(paper), next))
			}
		}
	}
	return papers
}

// The search takes each group of members who did the same, has any number of them below the margin do any one other thing, and
// counts again. It then does the same from where a random such change has led.
func TestNoFewerBallotsThanTheMarginChangeAnyRulesWinners(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q := Question{Contest: Contest{ID: "c", Rule: rapid.SampledFrom([]Rule{ScottishSTV, Meek, ERS97, Approval, Motion}).Draw(t, "rule")}}
		if q.Rule == Motion {
			q.Majority = rapid.SampledFrom([]Share{"", "1/2", "2/3", "100%"}).Draw(t, "majority")
			q.Quorum = rapid.SampledFrom([]Quorum{"", "5", "20"}).Draw(t, "quorum")
		} else {
			q.Candidates = rapid.IntRange(3, 4).Draw(t, "candidates")
			q.Seats = rapid.IntRange(1, q.Candidates-1).Draw(t, "seats")
			q.Reopen = q.Candidates == 3 && rapid.Bool().Draw(t, "reopen")
			q.DeclareTies = rapid.Bool().Draw(t, "declare")
		}
		papers := everyPaper(q.Contest)
		electorate := []Voters{{Class: "a", Weight: 1}, {Class: "b", Weight: rapid.SampledFrom([]int{1, 3}).Draw(t, "weight")}}
		var cast, idle []pile
		for i := range rapid.IntRange(1, 4).Draw(t, "piles") {
			class, copies := &electorate[i%2], rapid.IntRange(1, 12).Draw(t, "copies")
			cast = append(cast, pile{copies, class.Weight, rapid.SampledFrom(papers).Draw(t, "paper")})
			class.Ballots += copies
		}
		for i := range electorate {
			class, unused := &electorate[i], rapid.IntRange(0, 5).Draw(t, "unused")
			class.Claims = class.Ballots + unused
			class.Members = class.Ballots + unused
			idle = append(idle, pile{copies: unused, weight: class.Weight})
			q.Electorate += class.Members
		}
		r := countOf(q, cast...)
		m := r.Margin(electorate)
		if m == nil {
			m = &Margin{Ballots: q.Electorate + 1}
		}
		same := func(other []pile) {
			if winners := countOf(q, other...).Winners; !slices.Equal(winners, r.Winners) {
				t.Fatalf("%v elects %v with the margin %+v, and %v elects %v", cast, r.Winners, m, other, winners)
			}
		}
		// change has n members of a group mark a paper, or stay away if it is past the last.
		change := func(from []pile, group, n, paper int) []pile {
			to, who := slices.Clone(from), slices.Concat(cast, idle)[group]
			if group < len(cast) {
				to[group].copies -= n
			}
			if paper < len(papers) {
				to = append(to, pile{n, who.weight, papers[paper]})
			}
			return to
		}
		search := func(from []pile, most, but int) {
			for group, members := range slices.Concat(cast, idle) {
				for n := 1; group != but && n <= min(most, members.copies); n++ {
					for paper := range len(papers) + 1 {
						same(change(from, group, n, paper))
					}
				}
			}
		}
		search(cast, m.Ballots-1, -1)
		group := rapid.IntRange(0, len(cast)+len(idle)-1).Draw(t, "group")
		n := min(m.Ballots/2, slices.Concat(cast, idle)[group].copies)
		search(change(cast, group, n, rapid.IntRange(0, len(papers)).Draw(t, "other paper")), m.Ballots-1-n, group)
		for paper := 0; !m.ByUnused && paper < len(papers); paper++ {
			same(change(change(cast, len(cast), idle[0].copies, paper), len(cast)+1, idle[1].copies, paper))
		}
	})
}
