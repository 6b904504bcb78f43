package desk

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"hustings/internal/party/registrar"
)

// anyClerk takes every credential for a clerk of that name.
type anyClerk struct{ clerks }

type clerks = registrar.Clerks

func (anyClerk) Clerk(credential string) (string, error) { return credential, nil }

func TestASessionEnds(t *testing.T) {
	d, r := &desk{clerks: anyClerk{}}, httptest.NewRequest(http.MethodGet, "/", nil)
	r.AddCookie(&http.Cookie{Name: cookieName, Value: "key"})
	for left, want := range map[time.Duration]string{time.Hour: "Ann", -time.Second: ""} {
		d.sessions.Store("key", session{"Ann", time.Now().Add(left)})
		if name, err := d.clerk(r); name != want || err != nil {
			t.Errorf("with %v left, the clerk is %q (%v)", left, name, err)
		}
	}
}
