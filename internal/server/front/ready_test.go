package front

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
)

// A device gives up once a majority of the fronts say shut, and two of them may lie. So an honest
// front says that only if it knows, and sends the member on whenever the fault may be its own group's.
func TestShutOnlyIfKnown(t *testing.T) {
	c := clustertest.New(t, electiontest.Config{})
	n := node.New(c.Identity(election.Party{Role: election.Issuer}), c.Log())
	f := New(n, nil)
	f.files.Set(new(files))
	const deaf = "it hears too few replicas"
	for name, test := range map[string]struct {
		snapshot Snapshot
		want     string
	}{
		"all is well":                 {Snapshot{CanCast: true}, `"turn":"go"`},
		"one replica can cast":        {Snapshot{CanCast: true, Behind: deaf}, `"turn":"go"`},
		"an outage":                   {Snapshot{}, `"turn":"shut"`},
		"an outage, while unready":    {Snapshot{Unready: true}, `"turn":"shut"`},
		"the issuer is cut off":       {Snapshot{Behind: deaf}, `"code":"busy"`},
		"the issuer has just started": {Snapshot{Behind: deaf, Unready: true}, `"code":"busy"`},
		"the issuer cannot sign":      {Snapshot{CanCast: true, Unready: true}, `"code":"busy"`},
	} {
		f.view.Set(&view{Snapshot: &test.snapshot})
		for _, path := range []string{"/ready", "/ready?waited=1"} {
			answer := httptest.NewRecorder()
			n.Public.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
			if !strings.Contains(answer.Body.String(), test.want) {
				t.Errorf("%s: %s gives %s", name, path, answer.Body)
			}
		}
	}
}
