package checklist

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

func servePage(w http.ResponseWriter, text string) {
	w.Header().Set("Content-Type", "text/html")
	_, _ = io.WriteString(w, text)
}

func TestAPageThatWasChangedDuringThePollStaysOnTheList(t *testing.T) {
	var page atomic.Value
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { servePage(w, page.Load().(string)) }))
	defer host.Close()
	e := electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) {
		m.Page = sha256.Sum256([]byte("right"))
		m.PageAddresses = []string{host.URL + "/"}
	}}).Election
	// A replica's address that it has not signed is not fetched.
	id := &node.Identity{Election: e, Network: &addressbook.Network{Nodes: map[election.Party]addressbook.Address{first(election.Board): {Public: host.URL + "/unsigned"}}}}
	var prober Prober
	var logged bytes.Buffer
	for i, c := range []struct {
		page  string
		phase election.Phase
		want  site.State
	}{
		{"Welcome to nginx", election.Setup, site.Changed}, {"right", election.Voting, site.Incomplete},
		{"wrong", election.Voting, site.Changed}, {"right", election.Voting, site.Changed},
	} {
		page.Store(c.page)
		prober.lookAtHosts(t.Context(), id, c.phase, slog.New(slog.NewTextHandler(&logged, nil)))
		if got := prober.Hosts(); len(got) != 1 || got[0].State != c.want {
			t.Errorf("look %d: got %+v, want %s", i, got, c.want)
		}
	}
	if strings.Count(logged.String(), "another voting page") != 1 {
		t.Errorf("the log has %q", &logged)
	}
}

// startMovingHost returns a host that serves the right page at every path but /old/, and the page that it serves there.
func startMovingHost(t *testing.T) (*httptest.Server, *atomic.Value) {
	var page atomic.Value
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/old/" {
			servePage(w, page.Load().(string))
		} else {
			servePage(w, "right")
		}
	}))
	t.Cleanup(host.Close)
	return host, &page
}

// Letters still lead to the address that an issuer has left.
func TestAHostDoesNotShakeOffTheWatchByMoving(t *testing.T) {
	host, page := startMovingHost(t)
	p := electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) { m.Page = sha256.Sum256([]byte("right")) }})
	var prober Prober
	for i, c := range []struct {
		at, page string
		changed  bool
	}{{"/old", "right", false}, {"/new", "right", false}, {"/new", "wrong", true}, {"/newer", "right", true}} {
		page.Store(c.page)
		signed := addressbook.Address{Public: host.URL + c.at}.Signed(election.Issuer, p.Key(election.Issuer, 0).Signing())
		id := &node.Identity{Election: p.Election, Network: &addressbook.Network{Nodes: map[election.Party]addressbook.Address{first(election.Issuer): signed}}}
		prober.lookAtHosts(t.Context(), id, election.Voting, slog.New(slog.DiscardHandler))
		if got := prober.Hosts(); c.changed != (len(got) == 2 && got[1].State == site.Changed) || !c.changed && len(got) != 1 {
			t.Errorf("look %d: got %+v", i, got)
		}
	}
}

func TestTheWatchOnHostsOutlastsARestart(t *testing.T) {
	host, page := startMovingHost(t)
	p, dir := electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) { m.Page = sha256.Sum256([]byte("right")) }}), t.TempDir()
	for i, c := range []struct {
		at, page string
		caught   bool
	}{{host.URL + "/old", "right", false}, {host.URL + "/new", "wrong", true}, {host.URL + "/new", "right", true}} {
		page.Store(c.page)
		signed := addressbook.Address{Public: c.at}.Signed(election.Issuer, p.Key(election.Issuer, 0).Signing())
		id := &node.Identity{Election: p.Election, Network: &addressbook.Network{Nodes: map[election.Party]addressbook.Address{first(election.Issuer): signed}}}
		var prober Prober
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			defer stop()
			for ctx.Err() == nil && !slices.ContainsFunc(prober.Hosts(), func(h Host) bool { return h.Address == c.at+"/" }) {
				time.Sleep(time.Millisecond)
			}
		}()
		if err := prober.WatchHosts(ctx, id, dir, func() election.Phase { return election.Voting }, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		if got := caught(prober.Hosts()); c.caught != (len(got) == 1 && got[0].Address == host.URL+"/old/") {
			t.Errorf("start %d: got %+v", i, prober.Hosts())
		}
	}
}

// The liar is asked first, and claims the longest log.
func TestOneReplicaCannotSilenceTheWatch(t *testing.T) {
	finding, mixer, issuer := site.Finding{Address: "https://h/", State: site.Changed}, first(election.Mixer), first(election.Issuer)
	truth := List{Rows: []Row{{Party: mixer, State: Down}, {Party: issuer, Address: BadCertificate}}, Hosts: []Host{{Finding: finding, Caught: 1}}}
	alone := List{Rows: append(slices.Clip(truth.Rows), Row{Party: first(election.Intake), State: Down})}
	var urls []string
	for _, list := range []List{{Size: 9, Rows: []Row{{Party: mixer, State: Ready}}, Hosts: []Host{{Finding: finding}}}, truth, alone} {
		replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(list) }))
		defer replica.Close()
		urls = append(urls, replica.URL)
	}
	list, err := (Source{Replicas: remote.Servers(http.DefaultClient, urls...), Election: election.Hash{}}).List(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, alert := range new(Watch).Alerts(Look{Report: Report{At: time.Now(), List: list, Status: &boardapi.Status{Joined: true, Summary: election.Summary{Phase: election.Voting}}}}) {
		names = append(names, alert.Name)
	}
	if want := []string{"certificate issuer:1", "down mixer:1", "page https://h/"}; !slices.Equal(names, want) {
		t.Errorf("got %q", names)
	}
}

func TestOneReplicaCannotHideAChangedPage(t *testing.T) {
	var urls []string
	for size, state := range []site.State{site.Changed, site.Silent, site.Changed, site.Good} {
		replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(List{Size: int64(size), Hosts: []Host{{site.Finding{Address: "https://h/", State: state, Problem: "a\x1b\nb"}, 0, []string{"forged"}}}})
		}))
		defer replica.Close()
		urls = append(urls, replica.URL)
	}
	list, err := (Source{Replicas: remote.Servers(http.DefaultClient, urls...), Election: election.Hash{}}).List(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	want := "https://h/ " + hostTexts[site.Changed] + " (seen by " + urls[0] + ", " + urls[2] + ": a"
	if text := list.String(); !strings.Contains(text, want) || strings.Contains(text, "\x1b") || strings.Contains(text, "\nb") {
		t.Errorf("got %q", text)
	}
}

func TestAFindingOutlastsARestartThoughTheFileWasDamagedBefore(t *testing.T) {
	t.Parallel()
	const damaged = `{"version":1,"addresses":[{"url":"https://old/"}],"caught":[{"addr`
	path, log := filepath.Join(t.TempDir(), hostsFile), slog.New(slog.DiscardHandler)
	if err := os.WriteFile(path, []byte(damaged), 0o600); err != nil {
		t.Fatal(err)
	}
	var before, after Prober
	store := before.recall(path, log)
	before.hosts = []Host{{Finding: site.Finding{Address: "https://h/", State: site.Changed}, Caught: 1}}
	store()
	after.recall(path, log)
	if len(caught(after.Hosts())) != 1 {
		t.Errorf("the finding is lost: %+v", after.Hosts())
	}
	if kept, err := os.ReadFile(path + ".unread"); string(kept) != damaged {
		t.Errorf("the damaged file is not kept: %v", err)
	}
}
