package site

import (
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/overload"
	"hustings/internal/transport/remote"
	"hustings/web"
)

// DefaultRate is the rate for Site.Handler that suits a link of 1 Gbit/s.
const DefaultRate = 48 << 20

// pageShare lets the page fill 70% of a link of 1 Gbit/s at the default rate. A voter's other answers add a tenth.
const pageShare = 1.7

var errShed = remote.Problemf(remote.Busy, "pictures must wait while this node serves many voters")

// Handler serves the site from the root of a listener.
//
// Pictures get only what the other files leave of a rate in bytes a second, and are
// refused beyond it, or while the node's processors are short. The page, which begins a vote, may take
// pageShare times that rate, and beyond it waits its turn. The other files are never refused or delayed.
func (s *Site) Handler(bytesPerSecond int) node.Handler {
	burst := max(bytesPerSecond/16, election.MaxImageSize)
	budget := rate.NewLimiter(rate.Limit(bytesPerSecond), burst)
	return func(w http.ResponseWriter, req *http.Request) error {
		f, err := s.load(req.Context(), strings.TrimPrefix(req.URL.Path, "/"))
		if err != nil {
			return err
		}
		if f.picture && (overload.Strained(req.Context()) || !budget.AllowN(time.Now(), len(f.plain))) {
			return errShed
		}
		send := func() error {
			size, err := f.serve(w, req)
			// The debt is bounded, so that pictures come back as soon as the rush is over.
			if !f.picture && budget.Tokens() > -float64(burst) {
				budget.ReserveN(time.Now(), min(size, burst))
			}
			return err
		}
		if f.contentType != htmlType || req.Method == http.MethodHead || req.Header.Get("If-None-Match") == f.tag {
			return send()
		}
		_, body := f.formFor(req)
		size := len(body)
		return overload.Pace(req.Context(), time.Duration(float64(size)/(pageShare*float64(bytesPerSecond))*float64(time.Second)), send)
	}
}

// Prepare returns a handler that answers with the same bytes each time, which it compresses once and quickly.
func Prepare(data []byte) node.Handler {
	f := newFile(data, node.BinaryType, "no-store")
	f.compressed = compress(data, false)
	return func(w http.ResponseWriter, req *http.Request) error {
		_, err := f.serve(w, req)
		return err
	}
}

var boardPage = sync.OnceValues(func() (*file, error) {
	html, err := web.BoardPage()
	return newFile(html, htmlType, cachePage), err
})

// ServeBoardPage answers with this program's public board page.
func ServeBoardPage(w http.ResponseWriter, req *http.Request) error {
	f, err := boardPage()
	if err != nil {
		return NoPage(err)(w, req)
	}
	_, err = f.serve(w, req)
	return err
}

// NoPage returns a handler that tells a person why there is no page.
func NoPage(reason error) node.Handler {
	return func(w http.ResponseWriter, _ *http.Request) error {
		w.Header().Set("Cache-Control", "no-store")
		http.Error(w, "There is no page here: "+reason.Error()+".", http.StatusNotFound)
		return nil
	}
}
