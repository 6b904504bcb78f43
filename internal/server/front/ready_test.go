package front

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/admission"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
)

// newFront returns a front whose views the test sets.
func newFront(t *testing.T) *Front {
	c := clustertest.New(t, electiontest.Config{})
	f := New(node.New(c.Identity(election.Party{Role: election.Issuer}), c.Log()), struct{ Backend }{})
	f.files.Set(new(files))
	return f
}

// Devices that come in during an outage keep asking, so there is a bound on them. At other times they are members who think, or readers.
func TestAnOutageLetsInOneRoomful(t *testing.T) {
	f := newFront(t)
	for name, test := range map[string]struct {
		snapshot Snapshot
		devices  int
		greets   bool
	}{
		"a few in an outage":     {Snapshot{Polling: true}, admission.RoomSize - 1, true},
		"a roomful in an outage": {Snapshot{Polling: true}, admission.RoomSize, false},
		"many who think":         {Snapshot{Polling: true, CanCast: true}, 10 * admission.RoomSize, true},
		"many after the close":   {Snapshot{}, 10 * admission.RoomSize, true},
	} {
		f.view.Set(&view{Snapshot: &test.snapshot})
		wanted := f.wanted(test.devices)
		if test.greets != (wanted > 0) {
			t.Errorf("%s: it wants %.0f newcomers a second", name, wanted)
		}
	}
}

// A device gives up once a majority of the fronts say shut, and two of them may lie. So an honest
// front says that only if it knows, and sends the member on whenever the fault may be its own group's.
func TestShutOnlyIfKnown(t *testing.T) {
	f := newFront(t)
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
			f.node.Public.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
			if !strings.Contains(answer.Body.String(), test.want) {
				t.Errorf("%s: %s gives %s", name, path, answer.Body)
			}
		}
	}
}
