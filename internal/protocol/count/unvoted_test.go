package count_test

import (
	"slices"
	"strings"
	"testing"

	. "hustings/internal/protocol/count"
)

func TestNoLotFillsTheSeatsOfAContestWithoutVotes(t *testing.T) {
	for _, rule := range []Rule{Approval, ScottishSTV, Meek, ERS97} {
		q := Question{Contest: Contest{ID: "c", Rule: rule, Seats: 2, Candidates: 4}, Withdrawn: []int{2}}
		for _, piles := range [][]pile{nil, {{marks: []int{2}, copies: 3, weight: 1}}} {
			r := countOf(q, piles...)
			if len(r.Winners) > 0 || r.Undecided != 2 || r.Unfilled != 0 || !slices.Equal(r.Tied, []int{1, 3, 4}) {
				t.Errorf("%s with %v: got %+v", rule, piles, r)
			}
			if notes := strings.Join(r.Notes([]string{"A", "B", "C", "D"}), " "); !strings.Contains(notes, "No candidate has a vote") {
				t.Errorf("%s: the notes are %q", rule, notes)
			}
		}
		unopposed, older := q, q
		unopposed.Seats, older.Older.DrawsUnvoted = 3, true
		for _, q := range []Question{unopposed, older} {
			if r := countOf(q); len(r.Winners) != q.Seats || r.Undecided != 0 {
				t.Errorf("%+v: got %+v", q, r)
			}
		}
	}
}
