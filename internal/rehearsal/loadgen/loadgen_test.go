package loadgen

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/site"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/voter"
)

// newGenerator returns one of new devices, whose page hosts are three folders of a server.
func newGenerator(t *testing.T, serve http.HandlerFunc) *Generator {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	e := electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) {
		m.Page = election.Hash{1}
		m.PageAddresses = []string{server.URL + "/a/", server.URL + "/b/", server.URL + "/c/"}
	}}).Election
	w, err := workload.Parse([]byte(`{"members": 10, "contests": [{"id": "m", "rule": "motion"}], "arrivals": [{"seconds": 1, "per_second": 10}]}`))
	if err != nil {
		t.Fatal(err)
	}
	return &Generator{Election: e, Workload: w, NewDevices: 1, Hosts: site.NewHosts(e, new(addressbook.Network))}
}

func TestADeviceTriesItsOwnLinkAndThenEachSpare(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var mu sync.Mutex
	var asked []string
	c := newGenerator(t, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		asked = append(asked, r.URL.Path)
		if len(asked) == 3 {
			stop()
		}
		_, _ = w.Write([]byte("not the election's page"))
	})
	if err := c.newDevice(ctx, workload.Arrival{Slot: 1}).followLink(); err == nil {
		t.Error("the device took another page")
	}
	mu.Lock()
	defer mu.Unlock()
	if want := []string{"/b/", "/a/", "/c/"}; !slices.Equal(asked[:3], want) {
		t.Errorf("it asked for %v, want %v", asked, want)
	}
}

func TestAGeneratorThatStartsVotersFarTooLateStops(t *testing.T) {
	c := newGenerator(t, http.NotFound)
	var err error
	if c.History, err = history.Append[history.Voter](filepath.Join(t.TempDir(), "history")); err != nil {
		t.Fatal(err)
	}
	defer c.History.Close()
	c.ClientOf = func(int) (*voter.Client, error) { return nil, nil }
	if err := c.Run(t.Context(), Share{c.Workload, 0, 1}, time.Now().Add(-2*maxLate)); !errors.Is(err, ErrBehind) {
		t.Errorf("it ended with %v", err)
	}
}

// web/test/generator.test.ts holds the real page to the same list.
func TestQueuedVisit(t *testing.T) {
	var want struct{ Requests []string }
	text, err := os.ReadFile("../../../web/test/visit.json")
	if err := errors.Join(err, json.Unmarshal(text, &want)); err != nil {
		t.Fatal(err)
	}
	var c *Generator
	asked := make(chan string, 100)
	c = newGenerator(t, func(w http.ResponseWriter, r *http.Request) {
		asked <- regexp.MustCompile(`=\d+`).ReplaceAllString(strings.Replace(r.RequestURI, c.Election.ID.String(), "ID", 1), "=N")
		fmt.Fprintf(w, `{"turn": %q}`, map[bool]string{false: "wait", true: "go"}[r.URL.Query().Has("waited")])
	})
	d := c.newDevice(t.Context(), workload.Arrival{})
	d.issuers = []string{strings.TrimSuffix(c.Hosts.Addresses[0], "/a/")}
	if err := d.awaitTurn(); err != nil || len(asked) != 2 {
		t.Fatalf("it made %d requests (%v)", len(asked), err)
	}
	if got := []string{<-asked, <-asked}; !slices.Equal(got, want.Requests[3:]) {
		t.Errorf("it asked for %q", got)
	}
}
