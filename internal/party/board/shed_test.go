package board

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"hustings/internal/testkit/electiontest"
)

func TestOnlyTheLeaderShedsReadsAndOnlyOfBundles(t *testing.T) {
	t.Parallel()
	const bundle, tile, reads = "/tile/entries/000.p/1", "/tile/0/000.p/1", 100 * leaderBundleRate
	c := openPoll(t, electiontest.Config{}, Options{})
	served := func(replica int, path string) (n int) {
		serve := c.at(replica).shedBundles(func(http.ResponseWriter, *http.Request) error { return nil })
		request := httptest.NewRequest(http.MethodGet, path, nil)
		for range reads {
			if !errors.Is(serve(nil, request), errLeading) {
				n++
			}
		}
		return n
	}
	// The leader may change on a busy machine, and the counts are then taken again.
	c.eventually("the leader alone refuses bundles beyond its allowance", func() bool {
		leader := c.leader()
		n := served(leader, bundle)
		return leaderBundleRate <= n && n < reads/2 && served(leader, tile) == reads && served((leader+1)%len(c.replicas), bundle) == reads
	})
}
