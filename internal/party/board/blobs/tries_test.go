package blobs

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestAReplicaTakesUnder30OfAMixersListsInAWeek(t *testing.T) {
	e := electiontest.New(t, electiontest.Config{}).Election
	list := func(mixer, n int) election.Entry {
		return &election.Decryption{Mixer: mixer, Number: 1, Shares: election.Blob{RowSize: 32, Index: election.Hash{byte(n)}}}
	}
	for _, fate := range []string{"never logged", "logged", "logged, with a restart after each"} {
		synctest.Test(t, func(t *testing.T) {
			week, cancel := context.WithTimeout(t.Context(), 7*24*time.Hour)
			defer cancel()
			replica, began, taken := newTries(e), time.Now(), 0
			for ; taken < 100 && replica.admit(week, list(0, taken)) == nil; taken++ {
				if taken < freeLists && time.Since(began) > 0 {
					t.Errorf("%s: list %d had to wait", fate, taken+1)
				}
				if fate == "logged, with a restart after each" {
					replica = newTries(e)
				}
				for n := 0; n <= taken && fate != "never logged"; n++ {
					replica.logged(list(0, n))
				}
			}
			if taken >= 30 {
				t.Fatalf("%s: a week admits %d lists", fate, taken)
			}
			// The week has ended, so only what needs no wait is admitted.
			if replica.admit(week, list(0, taken-1)) != nil || replica.admit(week, list(1, 0)) != nil {
				t.Errorf("%s: a list that was taken before, or another mixer's first, must wait", fate)
			}
			if err := replica.admit(t.Context(), list(0, taken)); err != nil {
				t.Errorf("%s: the next list is refused for good: %v", fate, err)
			}
		})
	}
}
