// Package officerpage serves the page on which an officer writes the election file, sees the ballot and watches the poll.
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
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"hustings/internal/party/officer/picture"
	"hustings/internal/protocol/election"
	"hustings/internal/util/recent"
	"hustings/web"
)

// maxRequestSize has room for the largest election file or picture, in JSON.
const maxRequestSize = 2 * picture.MaxFileSize

// Server serves one election file.
type Server struct {
	// file is the election file, and dir the folder in which its manifest is made.
	file, dir string
	secret    string
	listener  net.Listener

	// mu guards the file and images.
	mu sync.Mutex
	// images holds the logos and photographs of the drafts that the page has shown.
	images recent.Map[election.Hash, []byte]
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
	s := &Server{file: file, dir: dir, secret: rand.Text(), listener: listener}
	s.images.Size = 2 * election.MaxImages
	return s, nil
}

// URL is the address to open. Whoever has it can change the election file.
func (s *Server) URL() string { return fmt.Sprintf("http://%s/#%s", s.listener.Addr(), s.secret) }

// Serve answers the page until ctx ends.
func (s *Server) Serve(ctx context.Context) error {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", servePage)
	routes.Handle("POST /open", call(s, s.open))
	routes.Handle("POST /edit", call(s, s.edit))
	routes.Handle("POST /save", call(s, s.save))
	routes.Handle("POST /picture", call(s, s.keepPicture))
	routes.Handle("POST /image", call(s, s.image))
	routes.Handle("POST /progress", call(s, s.progress))
	server := &http.Server{Handler: s.guard(routes), ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // The page says that it has no answer.
	if err := server.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) guard(next http.Handler) http.Handler {
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host != s.listener.Addr().String() {
			http.Error(w, "open the address that the command printed", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "connect-src 'self'; frame-ancestors 'none'")
		w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	}))
}

func servePage(w http.ResponseWriter, _ *http.Request) {
	page, err := web.File("officer.html")
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = w.Write(page) // Only a browser that has left can fail this.
}

// call makes a handler of a function from JSON to JSON, for requests that bear the secret.
func call[In, Out any](s *Server, handle func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.secret)) != 1 {
			http.Error(w, "open the whole address that the command printed when it last started", http.StatusForbidden)
			return
		}
		var in In
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestSize)).Decode(&in); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		out, err := handle(r.Context(), in)
		var body []byte
		if err == nil {
			body, err = json.Marshal(out)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(body) // Only a browser that has left can fail this.
	}
}
