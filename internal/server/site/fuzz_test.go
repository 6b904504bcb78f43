package site_test

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"strings"
	"testing"

	"hustings/internal/server/site"
)

type roundTrip func(*http.Request) *http.Response

func (f roundTrip) RoundTrip(req *http.Request) (*http.Response, error) { return f(req), nil }

// FuzzHost has a host give any bytes, in any encoding, for one of the site's files.
func FuzzHost(f *testing.F) {
	e, network, s := newSite(f)
	h, paths := s.Handler(1<<40), []string{"", site.FilePath(e.ID), site.NetworkPath, site.KeysPath(e, 0)}
	for i, path := range paths {
		for _, encoding := range []string{"", "gzip", "br"} {
			got := get(h, path, "Accept-Encoding", encoding)
			f.Add(uint8(i), got.Header().Get("Content-Encoding"), got.Body.Bytes())
		}
	}
	f.Add(uint8(3), "", []byte(`["c2sp.org/tlog-proof@v1\nextra AQ==\nindex 0\n\n"]`))
	f.Fuzz(func(t *testing.T, which uint8, encoding string, body []byte) {
		changed := paths[int(which)%len(paths)]
		client := &http.Client{Transport: roundTrip(func(req *http.Request) *http.Response {
			if req.URL.Path != "/"+changed {
				return get(h, req.URL.Path[1:]).Result()
			}
			return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Encoding": {encoding}}, Body: io.NopCloser(bytes.NewReader(body))}
		})}
		found := site.Check(t.Context(), client, "https://host.example/", site.Expected{Election: e, Network: network, Page: html, Keys: true})
		// The election has no keys yet, so nothing that the host gives can make it complete.
		if found.State == site.Good || strings.ContainsAny(found.Problem, "\x1b\r\n") ||
			changed == "" && encoding == "" && (found.State == site.Changed) == bytes.Equal(body, html) {
			t.Fatalf("with another %s, got %+v", cmp.Or(changed, "page"), found)
		}
		site.Languages(body)
	})
}
