package notary

import (
	"testing"

	"hustings/internal/testkit/electiontest"
)

func TestOnlySmallBoardsAndOlderElectionsMayResolveASplit(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		version, replicas int
		may               bool
	}{{1, 5, false}, {2, 5, true}, {3, 5, true}, {4, 3, true}, {4, 4, true}, {4, 5, false}, {4, 6, true}, {4, 7, false}} {
		e := electiontest.New(t, electiontest.Config{Version: c.version, Replicas: c.replicas}).Election
		if err := MayResolveSplit(e); (err == nil) != c.may {
			t.Errorf("version %d with %d replicas: %v", c.version, c.replicas, err)
		}
	}
}
