package services

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/party/board/timetable"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

var signInPage = election.CodePage{Address: "https://codes.example", Portal: "https://portal.example"}

// A hangingPortal answers in memory for signInPage and its portal. From the time hangs, the portal answers nothing.
type hangingPortal struct{ hangs time.Time }

func (p hangingPortal) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	switch {
	case r.URL.String() == signInPage.Address+"/":
		http.Redirect(w, r, signInPage.Portal+"/auth?redirect_uri="+signInPage.Address+"/signed-in", http.StatusSeeOther)
	case time.Now().Before(p.hangs):
		fmt.Fprintf(w, `{"issuer": %q}`, signInPage.Portal)
	default:
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return w.Result(), nil
}

// lastCallComes reports whether the last call comes within a minute of its time, although the portal hangs from lead before that time.
func lastCallComes(t *testing.T, lead time.Duration) (comes bool) {
	defer func(onlooker http.RoundTripper) { remote.Onlooker.Transport = onlooker }(remote.Onlooker.Transport)
	state := election.NewState(electiontest.New(t, electiontest.Config{}).Election)
	e := &election.Election{Manifest: election.Manifest{GraceSeconds: 30, CodePages: []election.CodePage{signInPage}}}
	synctest.Test(t, func(t *testing.T) {
		closes := time.Now().Add(time.Minute)
		lastCall := closes.Add(hedge.VisitTime)
		remote.Onlooker.Transport = hangingPortal{hangs: lastCall.Add(-lead)}
		w := &Watch{e: e, state: state, Issuers: new(Service), Intakes: new(Service), Replicas: new(Service)}
		go w.watchEntrance(t.Context())
		table := timetable.New(e, time.Now())
		log := election.Summary{Phase: election.Voting, Deadline: closes.Unix()}
		for !comes && time.Since(lastCall) < time.Minute {
			time.Sleep(100 * time.Millisecond)
			synctest.Wait()
			now := time.Now()
			comes = table.Due(timetable.Moment{At: now, Clock: now, Summary: log, Served: true, Probed: w.Probed(), Barred: len(w.NoSignIn()) > 0}) != nil
		}
	})
	return comes
}

func TestALateFailureOfSignInPutsOffTheLastCall(t *testing.T) {
	bugtest.Expect(t, "journal/sign-in-failed-too-quietly.md", "the last call comes while sign-in hangs")
	if lastCallComes(t, 20*time.Second) {
		t.Fatal("even an early failure is missed")
	}
	if lastCallComes(t, 4*time.Second) {
		t.Error("the last call comes while sign-in hangs")
	}
}
