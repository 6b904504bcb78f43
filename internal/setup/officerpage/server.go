// Package officerpage serves the page on which an officer writes the election file, sees the ballot and watches the poll.
// The officers' desk has the same [Editor] behind its own sign-in. For the [Server] of one file:
//
//  1. It loads no key, so the page can neither learn one nor sign anything.
//  2. It listens on loopback only, and answers only under that address, so another site's name cannot be pointed at it.
//  3. All but the page's own code needs the secret in the address that the command prints. The page sends
//     that in a header, which a browser adds to no other site's request.
//  4. The file's text is the only state. A save replaces only the text that the page has read.
package officerpage

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/server/signin"
)

// Server serves one election file.
type Server struct {
	*Editor
	// dir is the folder in which the file's manifest is made.
	dir      string
	secret   string
	listener net.Listener
}

// Listen takes a port on loopback, or any free one for 0.
func Listen(file, dir string, port uint16) (*Server, error) {
	if _, err := readFile(file); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return nil, err
	}
	s := &Server{dir: dir, secret: rand.Text(), listener: listener}
	s.Editor = NewEditor(file, s.read)
	return s, nil
}

// read returns what 'hustings preview' shows, and all that it complains of.
func (s *Server) read(_ context.Context, text string) (*officer.Draft, *officer.Preview, error) {
	parsed, err := officer.ParseDraft(s.file, []byte(text))
	if err != nil {
		return nil, nil, err
	}
	cards, unread := parsed.Cards()
	m, network, incomplete := parsed.WithParties(parsed.WithInvited(cards))
	if len(parsed.Groups)+len(cards) == 0 {
		incomplete = nil // A club needs no parties.
	}
	return parsed, &officer.Preview{Manifest: m, Network: network, Zone: parsed.Zone, Members: parsed.Members()}, errors.Join(unread, parsed.CheckExamples(), incomplete)
}

// URL is the address to open. Whoever has it can change the election file.
func (s *Server) URL() string { return fmt.Sprintf("http://%s/#%s", s.listener.Addr(), s.secret) }

// Serve answers the page until ctx ends.
func (s *Server) Serve(ctx context.Context) error {
	routes := http.NewServeMux()
	routes.Handle("GET /{$}", Page("officer.html"))
	routes.Handle("POST /", s.withSecret(s.Editor))
	routes.Handle("POST /progress", s.withSecret(Answer(s.progress)))
	server := &http.Server{Handler: s.guard(routes), ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // The page says that it has no answer.
	if err := server.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) guard(next http.Handler) http.Handler {
	return signin.Guard(Policy, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host != s.listener.Addr().String() {
			http.Error(w, "open the address that the command printed", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	}))
}

func (s *Server) withSecret(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.secret)) != 1 {
			http.Error(w, "open the whole address that the command printed when it last started", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	}
}
