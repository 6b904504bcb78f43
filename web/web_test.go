package web

import (
	"compress/gzip"
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

var olderPage = []byte(`<meta http-equiv="Content-Security-Policy" content="default-src 'none'"><p>An older release`)

func get(h http.Handler, headers ...string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	h.ServeHTTP(response, request)
	return response
}

func TestOnlyTheManifestsPageIsServed(t *testing.T) {
	hash := sha256.Sum256(olderPage)
	if got := get(Handler(Match(hash, nil, []byte("damaged"), olderPage))); got.Body.String() != string(olderPage) {
		t.Errorf("with a good copy, got %q", got.Body)
	}
	for want, h := range map[string]http.Handler{
		"--page":               Handler(Match(hash, []byte("damaged"))),
		"names no voting page": Handler(Match([sha256.Size]byte{}, olderPage)),
		"make build":           Handler(built("missing.html")),
	} {
		if got := get(h); got.Code != http.StatusNotFound || !strings.Contains(got.Body.String(), want) {
			t.Errorf("got %d %q, want 404 and %q", got.Code, got.Body, want)
		}
	}
}

func TestPageHasItsPolicyAndIsCompressed(t *testing.T) {
	h := Handler(olderPage, nil)
	got := get(h, "Accept-Encoding", "br, gzip")
	if policy := got.Header().Get("Content-Security-Policy"); policy != "default-src 'none'; frame-ancestors 'none'" {
		t.Errorf("the policy is %q", policy)
	}
	reader, err := gzip.NewReader(got.Body)
	if err != nil {
		t.Fatal(err)
	}
	if page, _ := io.ReadAll(reader); string(page) != string(olderPage) {
		t.Errorf("the page is %q", page)
	}
	if again := get(h, "If-None-Match", got.Header().Get("ETag")); again.Code != http.StatusNotModified {
		t.Errorf("a browser that has the page gets %d", again.Code)
	}
}
