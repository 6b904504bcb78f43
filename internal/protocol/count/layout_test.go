package count_test

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	. "hustings/internal/protocol/count"

	"pgregory.net/rapid"
)

var harbourline = []Contest{
	{ID: "board", Rule: ScottishSTV, Seats: 9, Candidates: 24},
	{ID: "audit", Rule: Approval, Seats: 3, Candidates: 7},
	{ID: "merger", Rule: Motion},
}

func drawMarks(t *rapid.T, c Contest) []int {
	options := make([]int, c.Options())
	for i := range options {
		options[i] = i + 1
	}
	marks := rapid.Permutation(options).Draw(t, "order")[:rapid.IntRange(0, c.MaxMarks()).Draw(t, "marks")]
	if c.Rule == Approval {
		slices.Sort(marks)
	}
	return marks
}

func repeatContest(c Contest, n int) (contests []Contest) {
	for i := range n {
		c.ID = fmt.Sprint(i)
		contests = append(contests, c)
	}
	return contests
}

func TestEveryMarkingPacksToOneSizeAndBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		contests := repeatContest(Contest{}, rapid.IntRange(1, 5).Draw(t, "contests"))
		marks := make(Marks, len(contests))
		for i := range contests {
			c := &contests[i]
			c.Rule = rapid.SampledFrom([]Rule{ScottishSTV, Approval, Motion}).Draw(t, "rule")
			c.Candidates = rapid.IntRange(1, MaxCandidates).Draw(t, "candidates")
			c.Seats = rapid.IntRange(1, c.Candidates).Draw(t, "seats")
			marks[i] = drawMarks(t, *c)
		}
		l := must(NewLayout(contests))
		payloads := must(l.Pack(marks))
		got, err := l.Unpack(payloads)
		if len(payloads) != l.Width() || err != nil || !slices.EqualFunc(got, marks, slices.Equal) {
			t.Fatalf("%v came back as %v, %v", marks, got, err)
		}
	})
}

func TestMarkingsAreNumberedWithoutGaps(t *testing.T) {
	l := must(NewLayout([]Contest{{ID: "a", Rule: ScottishSTV, Seats: 2, Candidates: 4}, {ID: "b", Rule: Approval, Seats: 2, Candidates: 5}, {ID: "c", Rule: Motion}}))
	const markings = 65 * 16 * 4
	for n := range int64(markings + 1) {
		var p Payload
		big.NewInt(n).FillBytes(p[:])
		marks, err := l.Unpack([]Payload{p})
		if n == markings {
			if !errors.Is(err, ErrSpoiled) {
				t.Errorf("the first number past the end gave %v, %v", marks, err)
			}
		} else if err != nil || must(l.Pack(marks))[0] != p {
			t.Fatalf("number %d gave %v, %v", n, marks, err)
		}
	}
}

func TestWidths(t *testing.T) {
	for _, test := range []struct {
		contests []Contest
		width    int
	}{
		{harbourline, 1},
		{repeatContest(Contest{Rule: Motion}, 100), 1},
		{repeatContest(Contest{Rule: ScottishSTV, Seats: 1, Candidates: 54}, 1), 1},
		{repeatContest(Contest{Rule: Approval, Seats: 239, Candidates: 239}, 1), 1},
		{repeatContest(Contest{Rule: Approval, Seats: 240, Candidates: 240}, 1), 2}, // All ones stays spoiled.
		{repeatContest(Contest{Rule: Approval, Seats: 100, Candidates: 1000}, 100), 194},
		{repeatContest(Contest{Rule: ScottishSTV, Seats: 1, Candidates: 1000}, 7), 249},
	} {
		if got := must(NewLayout(test.contests)).Width(); got != test.width {
			t.Errorf("%d of %+v: width %d, want %d", len(test.contests), test.contests[0], got, test.width)
		}
	}
}

func TestBadContestsAndMarksAreRefused(t *testing.T) {
	for want, contests := range map[string][]Contest{
		"contests, not 0":    nil,
		"not 10001":          repeatContest(Contest{Rule: Motion}, 10_001),
		"no id":              {{Rule: Motion}},
		"two contests":       {harbourline[0], harbourline[0]},
		"unknown rule":       {{ID: "a", Rule: "borda", Seats: 1, Candidates: 2}},
		"1000, not 1001":     {{ID: "a", Rule: Approval, Seats: 1, Candidates: 1001}},
		"seats must be":      {{ID: "a", Rule: ScottishSTV, Seats: 0, Candidates: 2}},
		"285 group elements": repeatContest(Contest{Rule: ScottishSTV, Seats: 1, Candidates: 1000}, 8),
	} {
		_, err := NewLayout(contests)
		wantError(t, err, want)
	}
	for want, marks := range map[string]Marks{
		"marks for 1 contests": {{1}},
		"no option 25":         {{25}, {}, {}},
		"no option 0":          {{}, {0}, {}},
		"chosen twice":         {{2, 3, 2}, {}, {}},
		"at most 3":            {{}, {1, 2, 3, 4}, {}},
		"at most 1":            {{}, {}, {For, Against}},
	} {
		_, err := must(NewLayout(harbourline)).Pack(marks)
		wantError(t, err, want)
	}
}

func FuzzUnpack(f *testing.F) {
	l := must(NewLayout([]Contest{{ID: "a", Rule: ScottishSTV, Seats: 2, Candidates: 60}, {ID: "b", Rule: Approval, Seats: 40, Candidates: 200}, {ID: "c", Rule: Approval, Seats: 9, Candidates: 50}, {ID: "d", Rule: Motion}}))
	f.Add([]byte{0, 0, 0, 0, 1, 2, 3}, []byte{4, 5, 6})
	f.Fuzz(func(t *testing.T, high, low []byte) {
		payloads := make([]Payload, 2)
		copy(payloads[0][:], high)
		copy(payloads[1][:], low)
		if marks, err := l.Unpack(payloads); err == nil && !slices.Equal(must(l.Pack(marks)), payloads) {
			t.Errorf("%x is a second encoding of %v", payloads, marks)
		}
	})
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got error %v, want one with %q", err, want)
	}
}
