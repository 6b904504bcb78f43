package desk

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"hustings/internal/party/registrar"
	"hustings/internal/testkit/jargontest"
)

// anyClerk takes every credential for a clerk of that name.
type anyClerk struct{}

func (anyClerk) Clerk(credential string) (string, error) { return credential, nil }

func TestASessionEnds(t *testing.T) {
	d, r := &desk{Config: Config{Clerks: anyClerk{}}}, httptest.NewRequest(http.MethodGet, "/", nil)
	r.AddCookie(&http.Cookie{Name: cookieName, Value: "key"})
	for left, want := range map[time.Duration]string{time.Hour: "Ann", -time.Second: ""} {
		d.sessions.Store("key", &session{credential: "Ann", ends: time.Now().Add(left)})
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
