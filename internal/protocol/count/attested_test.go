package count_test

import (
	"strings"
	"testing"

	"hustings/internal/protocol/count"
)

// A count of no ballots has winners by lot, who may or may not be those of the papers.
func TestNoOutcomeIsCreditedToOnlineBallotsIfThereAreNone(t *testing.T) {
	for _, byLot := range []int{1, 2} {
		r := count.ContestResult{Winners: []int{1}, Paper: &count.PaperResult{Attested: count.SetResult{Papers: 3}, Decided: byLot != 1, WinnersWithout: []int{byLot}}}
		r.Stages = []count.Stage{{Votes: make([]count.Votes, 2)}}
		notes := strings.Join(r.Notes([]string{"Alder", "Birch"}), " ")
		if strings.Contains(notes, "online ballots alone") || !strings.Contains(notes, "no online ballots") {
			t.Error(notes)
		}
	}
}
