package checklist

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

func toPortal(w http.ResponseWriter, r *http.Request, status int) {
	http.Redirect(w, r, "/auth?redirect_uri=http://"+r.Host+"/signed-in", status)
}

func giveForm(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `<form method="post"></form>`) }

func giveSettings(w http.ResponseWriter, r *http.Request) {
	fmt.Fprintf(w, `{"issuer": "http://%s/realm/"}`, r.Host)
}

func TestANoticeOfMaintenanceIsNoEntrance(t *testing.T) {
	notice := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<h1>Back soon</h1>") })
	for name, maintenance := range map[string]http.Handler{"a notice": notice, "a redirect": http.RedirectHandler("/soon", http.StatusFound)} {
		host := httptest.NewServer(maintenance)
		if AskHost(t.Context(), remote.Direct, host.URL, election.Hash{1}) == nil {
			t.Errorf("%s passes for the voting page", name)
		}
		host.Close()
		for path, isNeeded := range map[string]bool{"/{$}": true, "/realm/": true, "/auth": true, "/other": false} {
			routes := http.NewServeMux()
			routes.HandleFunc("/{$}", func(w http.ResponseWriter, r *http.Request) { toPortal(w, r, http.StatusSeeOther) })
			routes.HandleFunc("/realm/", giveSettings)
			routes.HandleFunc("/auth", giveForm)
			routes.Handle("GET "+path, maintenance)
			server := httptest.NewServer(routes)
			err := askCodePage(t.Context(), remote.Direct, election.CodePage{Address: server.URL, Portal: server.URL + "/realm/"})
			server.Close()
			if isNeeded != (err != nil) {
				t.Errorf("%s at %s gives %v", name, path, err)
			}
		}
	}
}

// inMemory answers without a network, so that a test's own clock can be used.
type inMemory struct{ http.Handler }

func (m inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	m.ServeHTTP(w, r)
	answer := w.Result()
	answer.Request = r
	return answer, nil
}

func TestAPortalWithNoPasswordFormIsNoEntrance(t *testing.T) {
	text := func(status int, body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprint(w, body)
		}
	}
	to := func(address string) http.HandlerFunc {
		return http.RedirectHandler(address, http.StatusFound).ServeHTTP
	}
	for name, c := range map[string]struct {
		portal http.HandlerFunc
		works  bool
	}{
		"a form":                       {giveForm, true},
		"a script that draws one":      {text(http.StatusOK, `<div id="app"></div><script src="/app.js"></script>`), true},
		"a form behind a cookie":       {withCookie(to("/form")), true},
		"an error":                     {text(http.StatusServiceUnavailable, "<form>"), false},
		"a notice":                     {text(http.StatusOK, "<h1>Back soon</h1>"), false},
		"a refusal":                    {to("/signed-in?error=temporarily_unavailable"), false},
		"a loop":                       {to("/auth"), false},
		"another host without TLS":     {withCookie(to("http://127.0.0.2/form")), false},
		"a step that lacks its cookie": {to("/form"), false},
	} {
		routes := http.NewServeMux()
		routes.HandleFunc("/{$}", func(w http.ResponseWriter, r *http.Request) { toPortal(w, r, http.StatusSeeOther) })
		routes.HandleFunc("/realm/.well-known/openid-configuration", giveSettings)
		routes.HandleFunc("/auth", c.portal)
		routes.HandleFunc("/signed-in", giveForm)
		routes.HandleFunc("/form", func(w http.ResponseWriter, r *http.Request) {
			if len(r.Cookies()) > 0 || r.URL.Hostname() == "127.0.0.2" {
				giveForm(w, r)
			}
		})
		page := election.CodePage{Address: "http://club.example", Portal: "http://club.example/realm/"}
		err := askCodePage(t.Context(), &http.Client{Transport: inMemory{routes}, CheckRedirect: remote.NoRedirect}, page)
		if c.works != (err == nil) {
			t.Errorf("a portal that answers with %s gives %v", name, err)
		}
	}
}

func withCookie(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Set-Cookie", "session=1")
		next(w, r)
	}
}

// Every node is well throughout. The page loses its registrar and gets it back, and then the portal stops.
func TestTheWatchSeesSignInFail(t *testing.T) {
	var status atomic.Int64
	routes := http.NewServeMux()
	routes.HandleFunc("/{$}", func(w http.ResponseWriter, r *http.Request) { toPortal(w, r, int(status.Load())) })
	routes.HandleFunc("/auth", giveForm)
	page := httptest.NewServer(routes)
	defer page.Close()
	settings := http.NewServeMux()
	settings.HandleFunc("/realm/.well-known/openid-configuration", giveSettings)
	portal := httptest.NewServer(settings)
	defer portal.Close()

	var w Watch
	want := func(pageStatus int64, text string) {
		t.Helper()
		status.Store(pageStatus)
		alerts := w.Alerts(Look{Report: Report{
			Status:    &boardapi.Status{Joined: true, Summary: election.Summary{Phase: election.Voting}},
			List:      &List{},
			CodePages: AskCodePages(t.Context(), remote.Direct, []election.CodePage{{Address: page.URL, Portal: portal.URL + "/realm/"}}),
		}})
		if len(alerts) != 1 || alerts[0].Name != "codes "+page.URL || !strings.Contains(alerts[0].Message, text) {
			t.Fatalf("got %v, want one alert with %q", alerts, text)
		}
		w.Told(alerts[0])
	}
	want(http.StatusServiceUnavailable, "roll serve")
	want(http.StatusSeeOther, "is over")
	portal.Close()
	want(http.StatusSeeOther, "check the portal")
}

// An expired certificate or a firewall would spare an old connection.
func TestEachLookAtAPageTakesANewConnection(t *testing.T) {
	callers := make(chan string, 2)
	page := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { callers <- r.RemoteAddr }))
	defer page.Close()
	if err := errors.Join(AskHost(t.Context(), remote.Direct, page.URL, sha256.Sum256(nil)), AskHost(t.Context(), remote.Direct, page.URL, sha256.Sum256(nil))); err != nil {
		t.Fatal(err)
	}
	if first, second := <-callers, <-callers; first == second {
		t.Error("both looks came on one connection")
	}
}
