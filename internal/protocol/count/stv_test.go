package count_test

import (
	"encoding/json"
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	. "hustings/internal/protocol/count"
	"hustings/internal/protocol/count/blt"

	"pgregory.net/rapid"
)

// naiveSTV follows the rules word by word, with one record for each paper and
// exact fractions. It shares only the lot with the real count.
func naiveSTV(candidates, seats int, rankings [][]int, seed Seed) (winners []int, stages []Totals) {
	type slip struct {
		ranking []int
		holder  int
		value   *big.Rat
	}
	state := make([]string, candidates+1) // "" while continuing
	holder := func(ranking []int) int {
		for _, c := range ranking {
			if state[c] == "" {
				return c
			}
		}
		return 0
	}
	var slips []slip
	for _, ranking := range rankings {
		slips = append(slips, slip{ranking, ranking[0], big.NewRat(1, 1)})
	}
	units := func(r *big.Rat) int64 {
		return new(big.Int).Quo(new(big.Int).Mul(r.Num(), big.NewInt(100000)), r.Denom()).Int64()
	}
	quota := Votes(len(rankings)/(seats+1)+1) * 100000
	having := func(want string) (list []int) {
		for c := 1; c <= candidates; c++ {
			if state[c] == want {
				list = append(list, c)
			}
		}
		return list
	}
	// choose looks back through the stages for the highest (sign 1) or lowest (-1).
	choose := func(tied []int, sign Votes) int {
		for _, totals := range slices.Backward(stages) {
			best := sign * totals[tied[0]-1]
			for _, c := range tied {
				best = max(best, sign*totals[c-1])
			}
			tied = slices.DeleteFunc(tied, func(c int) bool { return sign*totals[c-1] != best })
		}
		return seed.Draw(len(stages)+1, tied)[0]
	}
	for {
		totals := make(Totals, candidates)
		for _, s := range slips {
			if s.holder != 0 {
				totals[s.holder-1] += Votes(units(s.value))
			}
		}
		for _, c := range having("moved") {
			totals[c-1] = quota
		}
		stages = append(stages, totals)
		for _, c := range having("") {
			if totals[c-1] >= quota {
				state[c] = "elected"
				winners = append(winners, c)
			}
		}
		if len(winners) < seats && len(winners)+len(having("")) == seats {
			winners = append(winners, having("")...)
		}
		if len(winners) == seats {
			return slices.Sorted(slices.Values(winners)), stages
		}
		var from int
		share := big.NewRat(1, 1)
		if waiting := slices.DeleteFunc(having("elected"), func(c int) bool { return totals[c-1] == quota }); len(waiting) > 0 {
			from = choose(waiting, 1)
			state[from] = "moved"
			share.SetFrac64(int64(totals[from-1]-quota), int64(totals[from-1]))
		} else {
			from = choose(having(""), -1)
			state[from] = "excluded"
		}
		for i, s := range slips {
			if s.holder == from {
				slips[i] = slip{s.ranking, holder(s.ranking), big.NewRat(units(new(big.Rat).Mul(s.value, share)), 100000)}
			}
		}
	}
}

func stageTotals(r ContestResult) (stages []Totals) {
	for _, stage := range r.Stages {
		stages = append(stages, stage.Votes)
	}
	return stages
}

func matchNaive(t rapid.TB, file *BLT, seed Seed) {
	var rankings [][]int
	for ranking, weight := range file.Papers.All() {
		rankings = append(rankings, slices.Repeat([][]int{slices.Clone(ranking)}, weight)...)
	}
	winners, stages := naiveSTV(len(file.Names), file.Seats, rankings, seed)
	got := file.Count(ScottishSTV, seed)
	if !slices.Equal(got.Winners, winners) || !reflect.DeepEqual(stageTotals(got), stages) {
		t.Fatalf("winners %v after %v\nthe naive count has %v after %v", got.Winners, stageTotals(got), winners, stages)
	}
}

func TestRandomPollsMatchAnIndependentCounter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.IntRange(1, 9).Draw(t, "candidates")
		c := Contest{Rule: ScottishSTV, Candidates: n, Seats: rapid.IntRange(1, n).Draw(t, "seats")}
		file := &BLT{Seats: c.Seats, Names: make([]string, n), Papers: new(Papers)}
		file.Rules.DrawsUnvoted = true                                     // as the naive count does
		heaviest := rapid.SampledFrom([]int{1, 3, 50}).Draw(t, "heaviest") // Small weights make ties.
		for range rapid.IntRange(0, 40).Draw(t, "lines") {
			if ranking := drawMarks(t, c); len(ranking) > 0 {
				file.Papers.Add(ranking, rapid.IntRange(1, heaviest).Draw(t, "weight"))
			}
		}
		matchNaive(t, file, Seed{rapid.Byte().Draw(t, "seed")})
	})
}

func TestRealWardsMatchThePublishedCounts(t *testing.T) {
	paths, _ := filepath.Glob("../../../../shared/stv/*.blt")
	if len(paths) == 0 {
		t.Skip("no real wards in ../shared/stv")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			file := mustReadBLT(t, string(must(os.ReadFile(path))))
			var want ContestResult
			if err := json.Unmarshal(must(os.ReadFile(strings.TrimSuffix(path, "blt")+"expected.json")), &want); err != nil {
				t.Fatal(err)
			}
			got := file.Count(ScottishSTV, Seed{})
			if got.Quota != want.Quota || !slices.Equal(got.Winners, want.Winners) || !reflect.DeepEqual(stageTotals(got), stageTotals(want)) {
				t.Errorf("got %+v\nwant %+v", got, want)
			}
			matchNaive(t, file, Seed{})
		})
	}
}

func TestLotsFollowTheSeed(t *testing.T) {
	file := mustReadBLT(t, "3 1\n1 1 0\n1 2 0\n1 3 0\n0\nA\nB\nC\n")
	wins := map[int]int{}
	for i := range 150 {
		seed := Seed{byte(i)}
		r := file.Count(ScottishSTV, seed)
		if !reflect.DeepEqual(r, file.Count(ScottishSTV, seed)) || !slices.Equal(r.Stages[1].Lot, []int{1, 2, 3}) {
			t.Fatalf("the lot is not reported, or does not repeat: %+v", r)
		}
		wins[r.Winners[0]]++
	}
	if min(wins[1], wins[2], wins[3]) < 30 {
		t.Errorf("three level candidates won %v of 150 draws", wins)
	}
}

func TestLargestPollDoesNotOverflow(t *testing.T) {
	r := mustReadBLT(t, "4 3\n1000000000 1 2 3 0\n0\nA\nB\nC\nD\n").Count(ScottishSTV, Seed{})
	if got := r.Stages[1].Votes[1].String(); got != "749990000.00000" {
		t.Errorf("the first surplus came to %s", got)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func mustReadBLT(t testing.TB, text string) *BLT {
	t.Helper()
	return must(blt.Read(strings.NewReader(text)))
}
