//go:build linux

package rehearsal

import (
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
)

// The history check compares the log's marks and papers with the voters' own. Faults meet the registrars at the close.
func TestPaperVoters(t *testing.T) {
	t.Parallel()
	w := newWorkload(t, 60, 1, `"behaviour": {"paper": 0.3, "paper_and_online": 0.3, "ineligible": 0.1, "abandon": 0.1, "blank": 0.2}`,
		`"classes": [{"id": "people", "share": 0.7}, {"id": "societies", "share": 0.3, "weight": 40}]`,
		`"faults": [{"at": "close+0s", "do": "kill", "node": "board:leader", "for_seconds": 1}, {"at": "close+0s", "do": "kill", "node": "mixer:1"}]`)
	voted, posted := 0, map[bool]int{}
	for a := range w.Schedule() {
		if a.Intent == workload.Paper || a.Intent.CastsValidBallot() {
			voted++
		}
		if a.PostsPaper {
			posted[a.Intent == workload.Paper]++
		}
	}
	r := rehearse(t, w, workload.Counts{election.Board: 3, election.Issuer: 1, election.Intake: 1, election.Mixer: 2}, testSuite, newOptions(t))
	if r.Saved != voted || r.Counted != voted || r.WithoutReceipt != 0 || len(posted) != 2 {
		t.Errorf("%d voted, and %v posted a paper: got %d saved and %d counted", voted, posted, r.Saved, r.Counted)
	}
}
