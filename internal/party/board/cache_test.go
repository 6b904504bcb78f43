package board

import (
	"net/http"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// A later election at the same address has other files at the same paths.
func TestOnlyAURLThatNamesTheElectionIsCached(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 1}, Options{})
	const tile = "/tile/entries/000.p/1"
	for path, want := range map[string]string{
		tile: "200 OK no-store", "/manifest": "200 OK no-store", "/checkpoint": "200 OK no-store",
		"/network": "200 OK no-store", "/entries": "200 OK no-store",
		tile + "?election=" + c.ID.String():            "200 OK public, max-age=31536000",
		tile + "?election=" + election.Hash{}.String(): "404 Not Found no-store",
	} {
		response, err := http.Get(c.at(0).url + path)
		c.check(err)
		c.check(response.Body.Close())
		if got := response.Status + " " + response.Header.Get("Cache-Control"); !strings.HasPrefix(got, want) {
			t.Errorf("%s: got %q, want %q", path, got, want)
		}
	}
}
