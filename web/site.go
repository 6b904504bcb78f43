package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
)

// MaxPageSize is far above the size of any voting page.
const MaxPageSize = 8 << 20

// Match returns the voting page that a manifest names by hash: one of copies, or
// else this program's own. The error says why there is none.
func Match(hash [sha256.Size]byte, copies ...[]byte) ([]byte, error) {
	if hash == ([sha256.Size]byte{}) {
		return nil, errors.New("this election's manifest names no voting page: vote with `hustings vote`")
	}
	own, err := VotingPage()
	for _, page := range append(slices.Clip(copies), own) {
		if len(page) > 0 && sha256.Sum256(page) == hash {
			return page, nil
		}
	}
	if err == nil {
		err = errors.New("this program has a different voting page from the one that the manifest names")
	}
	return nil, fmt.Errorf("%w; the replica's operator can give it the election's page with --page", err)
}

// BoardPage returns this program's public board page, or ErrNoPage.
func BoardPage() ([]byte, error) { return built("board.html") }

var policyTag = regexp.MustCompile(`<meta http-equiv="Content-Security-Policy" content="([^"\r\n]*)">`)

// Handler serves a page, or says why there is none if missing is not nil.
func Handler(page []byte, missing error) http.Handler {
	if missing != nil {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Cache-Control", "no-store")
			http.Error(w, "There is no page here: "+missing.Error()+".", http.StatusNotFound)
		})
	}
	// The page's own policy also holds from disk, but only a header can forbid framing.
	policy := "frame-ancestors 'none'"
	if tag := policyTag.FindSubmatch(page); tag != nil {
		policy = string(tag[1]) + "; " + policy
	}
	var compressed bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&compressed, gzip.BestCompression) // The level is valid.
	_, _ = compressor.Write(page)                                           // A buffer cannot fail.
	_ = compressor.Close()
	tag := fmt.Sprintf(`W/"%x"`, sha256.Sum256(page))

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", policy)
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		// A voter's secret is stored under this origin. With the page in the browser's
		// cache, they can go on through other replicas while this one is down.
		header.Set("Cache-Control", "public, max-age=3600, no-transform")
		header.Set("ETag", tag)
		header.Set("Vary", "Accept-Encoding")
		body := page
		if acceptsGzip(r) {
			header.Set("Content-Encoding", "gzip")
			body = compressed.Bytes()
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
	})
}

// acceptsGzip counts only the plain form, which every browser sends.
func acceptsGzip(r *http.Request) bool {
	return slices.Contains(strings.Split(strings.ReplaceAll(r.Header.Get("Accept-Encoding"), " ", ""), ","), "gzip")
}
