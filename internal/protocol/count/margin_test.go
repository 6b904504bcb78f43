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
		return Voters{"people", 1, Turnout{members, claims, ballots}}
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
			[]Voters{people(400, 350, 347), {"societies", 250, Turnout{1, 1, 0}}},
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
		r := mustReadBLT(t, ballots+"0\nA\nB\nC\nD\n").Count(Seed{})
		if got := r.Margin([]Voters{{"", 1, Turnout{r.Valid, r.Valid, r.Valid}}}); !reflect.DeepEqual(got, want) {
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
				if class.Members++; mark > 0 {
					class.Claims, class.Ballots, valid = class.Claims+1, class.Ballots+1, valid+1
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
				if other[i] = n >> (2 * i) & 3; other[i] != marks[i] {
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
