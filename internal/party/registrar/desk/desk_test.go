package desk

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/server/signin"
	"hustings/internal/testkit/jargontest"
)

// anyClerk takes every credential for a clerk of that name.
type anyClerk struct{}

func (anyClerk) Clerk(credential string) (string, error) { return credential, nil }

func TestASessionEnds(t *testing.T) {
	d, r := &desk{Config: Config{Clerks: anyClerk{}}}, httptest.NewRequest(http.MethodGet, "/", nil)
	r.AddCookie(&http.Cookie{Name: "desk", Value: "key"})
	d.sessions.Cookie = "desk"
	for left, want := range map[time.Duration]string{time.Hour: "Ann", -time.Second: ""} {
		d.sessions.Live = map[string]signin.Session[*session]{signin.Hash("key"): {Holder: &session{credential: "Ann"}, Ends: time.Now().Add(left)}}
		if name, err := d.clerk(r); name != want || err != nil {
			t.Errorf("with %v left, the clerk is %q (%v)", left, name, err)
		}
	}
}

func TestEachStateHasPlainWords(t *testing.T) {
	for _, state := range registrar.States {
		if stateWords[state] == "" {
			t.Errorf("%s has no words", state)
		}
		jargontest.Check(t, "en", map[string]string{string(state): stateWords[state]})
	}
}
