package checklist

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// Every node is well throughout. The page loses its registrar and gets it back, and then the portal stops.
func TestTheWatchSeesSignInFail(t *testing.T) {
	var status atomic.Int64
	page := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(int(status.Load())) }))
	defer page.Close()
	settings := http.NewServeMux()
	settings.HandleFunc("/realm/.well-known/openid-configuration", func(http.ResponseWriter, *http.Request) {})
	portal := httptest.NewServer(settings)
	defer portal.Close()

	var w Watch
	want := func(pageStatus int64, text string) {
		t.Helper()
		status.Store(pageStatus)
		alerts := w.Alerts(Look{
			Status:    &boardapi.Status{Joined: true, Summary: election.Summary{Phase: election.Voting}},
			List:      &List{},
			CodePages: AskCodePages(t.Context(), remote.Direct, []election.CodePage{{Address: page.URL, Portal: portal.URL + "/realm/"}}),
		})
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
	if err := errors.Join(CheckAnswers(t.Context(), remote.Direct, page.URL), CheckAnswers(t.Context(), remote.Direct, page.URL)); err != nil {
		t.Fatal(err)
	}
	if first, second := <-callers, <-callers; first == second {
		t.Error("both looks came on one connection")
	}
}
