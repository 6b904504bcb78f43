package mixer

import (
	"testing"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
)

func TestWhenAPartnerMustProveAlone(t *testing.T) {
	begun := election.Notice{Entry: &election.Attempt{Number: 1}}
	after := func(n election.Notice) verifier.BoxStatus {
		return verifier.BoxStatus{Entries: []election.Notice{begun, n}}
	}
	for name, c := range map[string]struct {
		status verifier.BoxStatus
		alone  bool
	}{
		"nothing yet":          {verifier.BoxStatus{}, false},
		"one vote for a move":  {after(election.Notice{Entry: &election.Move{}}), false},
		"a salted completion":  {after(election.Notice{Entry: &election.Completion{Role: shuffle.First}}), false},
		"a rejection":          {verifier.BoxStatus{Rejected: []*verifier.Finding{{}}}, true},
		"a move":               {after(election.Notice{Entry: &election.Move{}, Decisive: true}), true},
		"a stand-in":           {after(election.Notice{Entry: &election.StandIn{}, Decisive: true}), true},
		"an abandoned attempt": {after(election.Notice{Entry: &election.Abandon{}}), true},
		"a completion alone":   {after(election.Notice{Entry: &election.Completion{}}), true},
	} {
		if got := newSnapshot(c.status, nil).cannotPair(election.Party{Role: election.Mixer}); got != c.alone {
			t.Errorf("after %s, it must prove alone: %v", name, got)
		}
	}
}
