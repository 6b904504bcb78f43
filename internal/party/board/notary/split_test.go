package notary

import (
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestOnlySmallBoardsAndOlderElectionsMayResolveASplit(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		version, replicas, signers int
		may                        bool
	}{{1, 5, 3, false}, {2, 5, 3, true}, {3, 5, 3, true}, {4, 3, 2, true}, {4, 4, 3, true}, {4, 5, 3, false}, {4, 5, 4, true}, {4, 6, 4, true}, {4, 7, 4, false}, {4, 7, 6, true}} {
		e := electiontest.New(t, electiontest.Config{Version: c.version, Replicas: c.replicas, Edit: func(m *election.Manifest) { m.ReceiptQuorum = c.signers }}).Election
		if err := MayResolveSplit(e); (err == nil) != c.may {
			t.Errorf("version %d with %d of %d replicas: %v", c.version, c.signers, c.replicas, err)
		}
	}
}
