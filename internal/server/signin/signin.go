// Package signin guards the pages at which people work under their own names: a registrar's help desk, and the officers' desk.
//
// A person's credential is 128 random bits, of which a server stores only the hash. It begins a session, whose key
// is in a cookie that no script can read and no other site can send.
package signin

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const sessionTime, maxSessions = 12 * time.Hour, 10_000

// Hash returns what is stored of a credential, however it was typed. Its bits are random, so it needs no salt and no stretching.
func Hash(credential string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.ToUpper(strings.TrimSpace(credential)))))
}

// A Session is one browser's, and holds what its server checks at each request.
type Session[T any] struct {
	Holder T         `json:"holder"`
	Ends   time.Time `json:"ends"`
}

// Sessions is one server's. It is safe for concurrent use.
type Sessions[T any] struct {
	// Cookie names the cookie.
	Cookie string
	// Live has each session by the hash of its key. Store, if not nil, is given it at each change, so that a restart signs nobody out.
	Live  map[string]Session[T]
	Store func(map[string]Session[T]) error

	mu sync.Mutex
}

// Begin signs a browser in. With secure, the browser sends the cookie only under TLS.
func (s *Sessions[T]) Begin(w http.ResponseWriter, secure bool, holder T) error {
	key := rand.Text()
	http.SetCookie(w, &http.Cookie{Name: s.Cookie, Value: key, Path: "/", HttpOnly: true, Secure: secure, SameSite: http.SameSiteStrictMode})
	return s.change(func() {
		if len(s.Live) >= maxSessions {
			delete(s.Live, slices.MinFunc(slices.Collect(maps.Keys(s.Live)), func(a, b string) int { return s.Live[a].Ends.Compare(s.Live[b].Ends) }))
		}
		s.Live[Hash(key)] = Session[T]{holder, time.Now().Add(sessionTime)}
	})
}

// End signs a request's browser out.
func (s *Sessions[T]) End(r *http.Request) error {
	if _, found := s.Holder(r); !found {
		return nil // A stranger must cause no write.
	}
	return s.change(func() {
		for _, cookie := range r.CookiesNamed(s.Cookie) {
			delete(s.Live, Hash(cookie.Value))
		}
	})
}

func (s *Sessions[T]) change(edit func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Live == nil {
		s.Live = map[string]Session[T]{}
	}
	maps.DeleteFunc(s.Live, func(_ string, old Session[T]) bool { return time.Now().After(old.Ends) })
	edit()
	if s.Store == nil {
		return nil
	}
	return s.Store(s.Live)
}

// Holder returns that of a request's session.
func (s *Sessions[T]) Holder(r *http.Request) (holder T, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, cookie := range r.CookiesNamed(s.Cookie) {
		if session := s.Live[Hash(cookie.Value)]; time.Now().Before(session.Ends) {
			return session.Holder, true
		}
	}
	return holder, false
}

// Guard refuses any request from another site that could change something, and keeps the answers out of caches, frames and
// other sites' scripts. policy is the rest of their content security policy.
func Guard(policy string, next http.Handler) http.Handler {
	guarded := http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Del("Access-Control-Allow-Origin")
		for name, value := range map[string]string{
			"Content-Security-Policy":    policy + "; frame-ancestors 'none'; base-uri 'none'",
			"Cross-Origin-Opener-Policy": "same-origin",
			"Cache-Control":              "no-store",
			"Referrer-Policy":            "same-origin",
			"X-Content-Type-Options":     "nosniff",
		} {
			w.Header().Set(name, value)
		}
		guarded.ServeHTTP(w, r)
	})
}
