package node

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
)

func TestFailuresAreLoggedWithoutAddressesAndABrokenInvariantStopsTheNode(t *testing.T) {
	p := newPlace(t)
	n, logFile := p.node(election.Board, "http://127.0.0.1:0"), must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer logFile.Close()
	n.Log = slog.New(slog.NewJSONHandler(logFile, nil))
	n.HandleFunc("GET /bug", func(_ http.ResponseWriter, r *http.Request) { _ = r.Header["Absent"][0] })
	n.HandleFunc("GET /error", func(w http.ResponseWriter, r *http.Request) {
		n.Refuse(w, r, errors.New("no disk for [2001:db8::1]:443 or "+r.RemoteAddr))
	})
	n.HandleFunc("GET /invariant", func(_ http.ResponseWriter, r *http.Request) { panic("the log shrank at " + r.RemoteAddr) })
	must(0, n.OpenFront(Front{MetricsListen: "127.0.0.1:0"}))
	stopped := make(chan error, 1)
	go func() { stopped <- n.Serve(t.Context()) }()

	for _, path := range []string{"/bug", "/error"} {
		if _, err := get(n.PublicListener, path); err == nil || strings.Contains(err.Error(), "no disk") {
			t.Errorf("%s: %v", path, err)
		}
	}
	metrics := must(get(n.MetricsListener, "/metrics"))
	if !strings.Contains(metrics, `failures_total{kind="panic"} 1`) || !strings.Contains(metrics, `failures_total{kind="answer"} 1`) {
		t.Error("the failures were not counted")
	}
	peer := p.node(election.Officer, "").Peer(n.Self)
	if response, err := peer.Client.Get(peer.URL + "/invariant"); err == nil {
		t.Error("a broken invariant was answered", response.Body.Close())
	}
	if err := <-stopped; err == nil || !strings.Contains(err.Error(), "the log shrank") {
		t.Errorf("the node ended with %v", err)
	}
	logged := string(must(os.ReadFile(logFile.Name())))
	for _, want := range []string{"index out of range", "GET /bug", "failure_test.go", "no disk", "the log shrank"} {
		if !strings.Contains(logged, want) {
			t.Errorf("the log lacks %q", want)
		}
	}
	if strings.Contains(logged, "127.0.0.1") || strings.Contains(logged, "2001:db8") {
		t.Errorf("the log holds an address: %s", logged)
	}
}
