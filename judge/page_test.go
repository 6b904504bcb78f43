package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"
)

// web/test/generator.test.ts holds the real page to the same list.
func TestVisit(t *testing.T) {
	var want struct{ Requests []string }
	must(0, json.Unmarshal(must(os.ReadFile("../web/test/visit.json")), &want))
	var mu sync.Mutex
	var asked []string
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		asked = append(asked, regexp.MustCompile(`=\d+`).ReplaceAllString(r.RequestURI, "=N"))
		fmt.Fprintf(w, `{"turn": %q}`, map[bool]string{false: "wait", true: "go"}[r.URL.Query().Has("waited")])
	}))
	defer front.Close()
	p := &page{client: front.Client(), issuers: []string{front.URL}}
	p.follow(t.Context(), p.issuers)
	stamp := func(front string) bool { return p.get(t.Context(), front, "/stamp?election=ID").ok } // It stands for the Go client.
	if called := p.loadAtFront(t.Context(), "ID", 7, stamp); called != front.URL || !slices.Equal(asked, want.Requests) {
		t.Errorf("it was called by %q, after asking for %q", called, asked)
	}
}

// The page's tests hold it to the same file.
func TestTimings(t *testing.T) {
	var page struct {
		Milliseconds map[string]float64
		Rests        []struct{ Queued, Rest float64 }
	}
	must(0, json.Unmarshal(must(os.ReadFile("../docs/specification/vectors/timings.json")), &page))
	for name, seconds := range map[string]float64{"SILENCE": silence, "FIRST_HEDGE": nodeWait, "LEAST_HEDGE": leastWait, "LINE_HEDGE": lineWait, "LINE_PACE": linePace, "ANSWER": longestClaimWait} {
		if page.Milliseconds[name] != 1000*seconds {
			t.Errorf("the page's %s is %v ms, and the judge's %v s", name, page.Milliseconds[name], seconds)
		}
	}
	for _, r := range page.Rests {
		if 1000*lineRest(r.Queued/1000) != r.Rest {
			t.Errorf("the page has %+v, and the judge rests for %v s", r, lineRest(r.Queued/1000))
		}
	}
}

// web/client/turn.test.ts expects the same of the page.
func TestRoundsOfAnOutage(t *testing.T) {
	p := &page{issuers: []string{"0", "1", "2", "3", "4"}}
	asked := ""
	for range 2 {
		p.askFronts(t.Context(), new(rounds), silence, func(_ context.Context, host string) reply {
			asked += host
			return reply{host: host, turn: turn{Turn: "shut"}}
		})
	}
	if asked != "012012" {
		t.Errorf("it asked the fronts %s", asked)
	}
}

// On three cores of speed 44, the fourth release's limit was from 120 to 300 a second.
func TestAbsurdLimit(t *testing.T) {
	if absurdlyLow(120, 3, 44) || !absurdlyLow(60, 3, 44) || !absurdlyLow(120, 6, 44) {
		t.Error("the line is drawn in the wrong place")
	}
}
