package site

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"hustings/internal/server/node"
	"hustings/internal/util/squeeze"
	"hustings/web"
)

const (
	htmlType = "text/html; charset=utf-8"
	// A voter's secret is stored under the page's origin. With the page in the
	// browser's cache, they can go on through the replicas while its host is down.
	cachePage = "public, max-age=3600, no-transform"
	// hardestSize is the most that is compressed as hard as possible, which takes 2 s a MiB.
	hardestSize = 1 << 20
)

// A file is one static answer.
type file struct {
	contentType, cacheControl, tag string
	plain                          []byte
	// compressed holds the smaller forms, the best first.
	compressed []form
	picture    bool
}

// A form is a file in one content encoding. It is made when it is first needed.
type form struct {
	encoding, suffix string
	data             func() []byte
}

func newFile(data []byte, contentType, cacheControl string) *file {
	sum := sha256.Sum256(data)
	return &file{
		contentType: contentType, cacheControl: cacheControl, tag: fmt.Sprintf(`W/"%x"`, sum[:12]), plain: data,
		compressed: compress(data, len(data) <= hardestSize),
	}
}

// newClassFile is for one of which an election may have thousands, so it is compressed quickly.
func newClassFile(data []byte, contentType string) *file {
	f := newFile(data, contentType, node.CacheForEver)
	f.compressed = compress(data, false)
	return f
}

func newPicture(data []byte) *file {
	f := newFile(data, node.BinaryType, node.CacheForEver)
	f.picture = true
	f.compressed = nil
	return f
}

func compress(data []byte, hardest bool) []form {
	brotli := func() []byte {
		if built, err := web.File(squeeze.Name(data)); err == nil { // The build has compressed this release's pages.
			return built
		}
		return squeeze.Brotli(data, hardest)
	}
	return []form{{"br", ".br", sync.OnceValue(brotli)}, {"gzip", ".gz", sync.OnceValue(func() []byte { return squeeze.Gzip(data) })}}
}

// serve answers with the file, and returns the size of the answer's body.
func (f *file) serve(w http.ResponseWriter, req *http.Request) (int, error) {
	header := w.Header()
	header.Set("Cache-Control", f.cacheControl)
	header.Set("Vary", "Accept-Encoding")
	if f.contentType == htmlType {
		// The page's own policy holds from any host, but only a header can forbid framing.
		header.Set("Content-Security-Policy", "frame-ancestors 'none'")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("ETag", f.tag)
		if req.Header.Get("If-None-Match") == f.tag {
			w.WriteHeader(http.StatusNotModified)
			return 0, nil
		}
	}
	encoding, body := f.formFor(req)
	if encoding != "" {
		header.Set("Content-Encoding", encoding)
	}
	return len(body), node.Reply(w, f.contentType, body)
}

// formFor returns the best form that a request accepts.
func (f *file) formFor(req *http.Request) (encoding string, body []byte) {
	// Only an encoding with no weight counts, which is how every browser names them.
	if accepted := strings.Split(strings.ReplaceAll(req.Header.Get("Accept-Encoding"), " ", ""), ","); accepted[0] != "" {
		for _, each := range f.compressed {
			if slices.Contains(accepted, each.encoding) {
				return each.encoding, each.data()
			}
		}
	}
	return "", f.plain
}

// write stores the file at a path, with each compressed form beside it.
func (f *file) write(path string) error {
	for _, each := range f.compressed {
		if err := update(path+each.suffix, each.data()); err != nil {
			return err
		}
	}
	return update(path, f.plain)
}
