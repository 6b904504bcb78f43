package site_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/andybalholm/brotli"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

var (
	spanish = []byte(`{"back":"Atrás"}`)
	html    = fmt.Appendf(nil, `<meta name="language-es" content="%x"><style></style>%s`, sha256.Sum256(spanish), strings.Repeat("An older release. ", 3000))
	logo    = bytes.Repeat([]byte("logo"), 1000)
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// board has the logo, and no keys yet.
type board struct{}

func (board) Picture(context.Context, election.Hash) ([]byte, error) { return logo, nil }
func (board) Keys(context.Context, int) ([]byte, error) {
	return nil, remote.Problemf(remote.NotFound, "not yet")
}

func put(t testing.TB, path string, data []byte) string {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func newSite(t testing.TB) (*election.Election, *addressbook.Network, *site.Site) {
	// Version 1 needs no signed addresses.
	e := electiontest.New(t, electiontest.Config{Version: 1, Edit: func(m *election.Manifest) { m.Page = sha256.Sum256(html) }}).Election
	e.Logo = sha256.Sum256(logo)
	dir, network := t.TempDir(), &addressbook.Network{Nodes: map[election.Party]addressbook.Address{{Role: election.Board}: {Public: "https://r.example.org"}}}
	put(t, filepath.Join(dir, site.FilePath(sha256.Sum256(spanish))), spanish)
	page := must(site.FindPage(e.Page, put(t, filepath.Join(dir, "damaged"), []byte("x")), filepath.Join(dir, "gone"), put(t, filepath.Join(dir, "page"), html)))
	return e, network, site.New(e, func() *addressbook.Network { return network }, page, board{})
}

func serving(h node.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		if err := h(w, req); err != nil {
			boardapi.WriteProblem(w, err)
		}
	}
}

func get(h node.Handler, path string, headers ...string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, "/"+path, nil), httptest.NewRecorder()
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	serving(h)(response, request)
	return response
}

func TestOnlyTheManifestsPageIsFound(t *testing.T) {
	other := put(t, filepath.Join(t.TempDir(), "page"), html)
	for want, hash := range map[string]election.Hash{"different voting page": {1}, "names no voting page": {}} {
		_, err := site.FindPage(hash, other)
		if got := get(site.NoPage(err), ""); got.Code != http.StatusNotFound || !strings.Contains(got.Body.String(), want) {
			t.Errorf("got %d %q, want 404 and %q", got.Code, got.Body, want)
		}
	}
	if page := must(site.FindPage(sha256.Sum256(html), other)); page.Whole() {
		t.Error("a page without its Spanish is called whole")
	}
}

func TestThePageIsCompressedAndCannotBeFramed(t *testing.T) {
	e, _, s := newSite(t)
	h := s.Handler(1 << 20)
	for accepted, want := range map[string]string{"gzip, deflate, br, zstd": "br", "gzip, br;q=0": "gzip", "identity": "", "": ""} {
		if got := get(h, "", "Accept-Encoding", accepted).Header().Get("Content-Encoding"); got != want {
			t.Errorf("%q gets %q, want %q", accepted, got, want)
		}
	}
	got := get(h, "", "Accept-Encoding", "br")
	if policy := got.Header().Get("Content-Security-Policy"); policy != "frame-ancestors 'none'" || !bytes.Equal(must(io.ReadAll(brotli.NewReader(got.Body))), html) {
		t.Errorf("got another page, or the policy %q", policy)
	}
	if again := get(h, "", "If-None-Match", got.Header().Get("ETag")); again.Code != http.StatusNotModified {
		t.Errorf("a browser that has the page gets %d", again.Code)
	}
	for path, want := range map[string]string{
		site.FilePath(e.ID): "200 " + node.CacheForEver, site.FilePath(e.Logo): "200 " + node.CacheForEver,
		"manifest": "200 no-store", "network": "200 no-store", site.KeysPath(e, 0): "404 no-store", site.FilePath(election.Hash{}): "404 no-store",
	} {
		if got := get(h, path); fmt.Sprint(got.Code, " ", got.Header().Get("Cache-Control")) != want {
			t.Errorf("%s: got %d %v, want %s", path, got.Code, got.Header(), want)
		}
	}
}

func TestPicturesGetOnlyWhatPagesLeave(t *testing.T) {
	e, _, s := newSite(t)
	const rate, step = 1 << 20, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		h := s.Handler(rate)
		// run asks for pictures at four times the rate for 10 s, and returns the share of the rate that they got.
		run := func(pagesPerSecond int) (share float64) {
			for i := range 1000 {
				if i*pagesPerSecond%100 < pagesPerSecond && get(h, "").Code != http.StatusOK {
					t.Fatal("a page was refused")
				}
				for range 10 {
					if get(h, site.FilePath(e.Logo)).Code == http.StatusOK {
						share += float64(len(logo)) / (10 * rate)
					}
				}
				time.Sleep(step)
			}
			return share
		}
		for _, pages := range []int{0, 10, 100, 0} {
			want := max(0, 1-float64(pages*len(html))/rate)
			if got := run(pages); got < want-0.06 || got > want+0.06 {
				t.Errorf("beside %d pages a second, pictures got %.2f of the rate, want %.2f", pages, got, want)
			}
		}
	})
}

func TestAMirrorIsCheckedAndSoIsItsHost(t *testing.T) {
	e, network, s := newSite(t)
	lie := "none"
	replica := httptest.NewServer(serving(func(w http.ResponseWriter, req *http.Request) error {
		if req.URL.Path == "/"+lie {
			return node.Reply(w, node.JSONType, []byte("[]"))
		}
		return s.Handler(1<<20)(w, req)
	}))
	defer replica.Close()
	dir := t.TempDir()
	write := func() ([]string, error) {
		mirror, err := site.Mirror(t.Context(), e, remote.Peer{URL: replica.URL, Client: replica.Client()})
		if err != nil {
			return nil, err
		}
		return mirror.Write(t.Context(), dir)
	}
	for _, lie = range []string{site.FilePath(e.Page), "network", site.FilePath(sha256.Sum256(spanish)), site.FilePath(e.Logo), site.KeysPath(e, 0)} {
		if _, err := write(); err == nil {
			t.Errorf("a false %q was copied", lie)
		}
	}
	lie = "none"
	if missing := must(write()); !slices.Equal(missing, []string{site.KeysPath(e, 0)}) {
		t.Errorf("missing %v", missing)
	}
	if !bytes.Equal(must(io.ReadAll(brotli.NewReader(bytes.NewReader(must(os.ReadFile(filepath.Join(dir, "index.html.br"))))))), html) {
		t.Error("the compressed page differs")
	}

	host := httptest.NewServer(http.StripPrefix("/vote", http.FileServer(http.Dir(dir))))
	defer host.Close()
	expect := func(address string, withKeys bool, want site.State) {
		t.Helper()
		if got := site.Check(t.Context(), host.Client(), address, site.Expected{Election: e, Network: network, Page: html, Keys: withKeys}); got.State != want {
			t.Errorf("got %+v, want %s", got, want)
		}
	}
	address := host.URL + "/vote/"
	expect(replica.URL+"/", false, site.Good)
	expect(address, false, site.Good)
	expect(address, true, site.Incomplete)
	expect(host.URL+"/elsewhere/", false, site.Silent)
	for header, status := range map[string]int{"Location": http.StatusFound, "Refresh": http.StatusOK} {
		diverting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(header, address)
			w.WriteHeader(status)
			_, _ = w.Write(html)
		}))
		defer diverting.Close()
		expect(diverting.URL+"/", false, site.Changed)
	}
	network.Nodes[election.Party{Role: election.Board}] = addressbook.Address{Public: "https://moved.example.org"}
	expect(address, false, site.Incomplete)
	put(t, filepath.Join(dir, "index.html"), slices.Concat(html, []byte("<script>")))
	expect(address, false, site.Changed)
}
