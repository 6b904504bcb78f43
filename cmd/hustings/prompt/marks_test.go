package prompt

import (
	"slices"
	"testing"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

var contest = election.Contest{ID: "board", Rule: count.ScottishSTV, Seats: 1, Candidates: []election.Candidate{
	{Name: "Ada Ng"}, {Name: "Øyvind"}, {Name: "Sam Lee"}, {Name: "sam lee"},
}}

func TestParseMarks(t *testing.T) {
	for text, want := range map[string][]int{
		"": nil, " , ": nil, "3 1\t2": {3, 1, 2}, "3,1, 2,": {3, 1, 2}, "øyvind, 4, ADA NG": {2, 4, 1},
	} {
		if got, err := parseMarks(contest, text); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"0", "5", "-1", "1 1", "1, Ada Ng", "Ada", "Sam Lee", "1.2", "99999999999999999999", "٣"} {
		if got, err := parseMarks(contest, text); err == nil {
			t.Errorf("%q gave %v", text, got)
		}
	}
}

func TestANameOfDigitsIsNotTakenForAnotherOptionsNumber(t *testing.T) {
	digits := contest
	digits.Candidates = slices.Clone(contest.Candidates)
	digits.Candidates[0].Name, digits.Candidates[1].Name = "3", "2"
	if got, err := parseMarks(digits, "3"); err == nil {
		t.Errorf("the name of option 1 gave %v", got)
	}
	if got, err := parseMarks(digits, "#3 #1, 2"); err != nil || !slices.Equal(got, []int{3, 1, 2}) {
		t.Errorf("plain numbers gave %v, %v", got, err)
	}
}

func TestANameWithACommaIsNotTakenForTwoOthers(t *testing.T) {
	commas := contest
	commas.Candidates = []election.Candidate{{Name: "Smith"}, {Name: "John"}, {Name: "Smith, John"}, {Name: "Ada"}}
	for _, text := range []string{"Smith, John", "ada,smith ,john"} {
		if got, err := parseMarks(commas, text); err == nil {
			t.Errorf("%q gave %v", text, got)
		}
	}
	if got, err := parseMarks(commas, "John, Smith, #3"); err != nil || !slices.Equal(got, []int{2, 1, 3}) {
		t.Errorf("the other order gave %v, %v", got, err)
	}
}

func FuzzParseMarks(f *testing.F) {
	f.Add("2, Ada Ng")
	f.Fuzz(func(t *testing.T, text string) {
		marks, _ := parseMarks(contest, text)
		sorted := slices.Compact(slices.Sorted(slices.Values(marks)))
		if len(sorted) != len(marks) || len(marks) > 0 && (sorted[0] < 1 || sorted[len(sorted)-1] > len(contest.Candidates)) {
			t.Fatalf("accepted %v", marks)
		}
	})
}
