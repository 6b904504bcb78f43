package audit_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"

	"hustings/audit"
	"hustings/internal/testkit/electiontest"
)

// refusing is a server that answers 503 wherever refuses says so.
func refusing(f files, refuses func(path string) bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refuses(r.URL.Path) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		f.ServeHTTP(w, r)
	})
}

func TestAFailedDownloadIsTriedElsewhereAndIsNoFailedCheck(t *testing.T) {
	p := openPoll(t, electiontest.Config{}, 4)
	running := p.Files()
	p.Close()
	p.Finish()
	good, other := p.Files(), openPoll(t, electiontest.Config{}, 0).Files()
	damaged := maps.Clone(good)
	for path, data := range damaged {
		if strings.HasPrefix(path, "tile/entries") {
			damaged[path] = data[1:]
		}
	}
	without := func(prefix string) http.Handler {
		return refusing(good, func(path string) bool { return strings.HasPrefix(path, prefix) })
	}
	var asked sync.Map
	secondTry := refusing(good, func(path string) bool {
		_, again := asked.LoadOrStore(path, true)
		return !again
	})
	for name, c := range map[string]struct {
		servers []http.Handler
		want    audit.Verdict
	}{
		"no manifest":                     {[]http.Handler{without("/manifest")}, audit.Unfinished},
		"no checkpoint":                   {[]http.Handler{without("/checkpoint")}, audit.Unfinished},
		"no tiles":                        {[]http.Handler{without("/tile")}, audit.Unfinished},
		"no result yet":                   {[]http.Handler{running}, audit.Unfinished},
		"a damaged tile":                  {[]http.Handler{damaged}, audit.Unfinished},
		"another election":                {[]http.Handler{other}, audit.Wrong},
		"each file at the second try":     {[]http.Handler{secondTry}, audit.Verified},
		"one server is down":              {[]http.Handler{without("/"), good}, audit.Verified},
		"each server lacks a part":        {[]http.Handler{without("/tile"), without("/manifest")}, audit.Verified},
		"one server has a damaged tile":   {[]http.Handler{damaged, without("/checkpoint")}, audit.Verified},
		"one server has another election": {[]http.Handler{other, good}, audit.Verified},
		"most servers lag":                {[]http.Handler{running, running, running, good}, audit.Verified},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var urls []string
			for _, h := range c.servers {
				urls = append(urls, serve(t, h).URL)
			}
			r := verifyAt(t, urls[0], audit.Options{Mirrors: urls[1:], Election: p.ID.String()})
			var text strings.Builder
			if err := r.WriteText(&text, false); err != nil || r.Verdict != c.want {
				t.Fatalf("the verdict is %s, want %s: %s (%v)", r.Verdict, c.want, r.Error, err)
			}
			if strings.Contains(text.String(), "NOT verified") != (c.want == audit.Wrong) ||
				strings.Contains(text.String(), "could not finish") != (c.want == audit.Unfinished) {
				t.Errorf("the report says:\n%s", &text)
			}
		})
	}
}

func TestNoFaultOfATransportReadsAsOneOfTheRecord(t *testing.T) {
	p := openPoll(t, electiontest.Config{}, 4)
	p.Close()
	p.Finish()
	good := p.Files()
	compress := func(file []byte) []byte {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		_, err := w.Write(file)
		if err := errors.Join(err, w.Close()); err != nil {
			t.Error(err)
		}
		return packed.Bytes()
	}
	const page = "<html>Please sign in</html>"
	faults := map[string]func(w http.ResponseWriter, file []byte) []byte{
		"compressed": func(w http.ResponseWriter, file []byte) []byte {
			w.Header().Set("Content-Encoding", "gzip")
			return compress(file)
		},
		"compressed in silence": func(_ http.ResponseWriter, file []byte) []byte { return compress(file) },
		"cut short":             func(_ http.ResponseWriter, file []byte) []byte { return file[:len(file)/2] },
		"an error page":         func(http.ResponseWriter, []byte) []byte { return []byte(page) },
		"a redirect": func(w http.ResponseWriter, _ []byte) []byte {
			w.Header().Set("Location", "/sign-in")
			w.WriteHeader(http.StatusFound)
			return nil
		},
	}
	for name, fault := range faults {
		for _, prefix := range []string{"manifest", "checkpoint", "tile/0", "tile/entries", "chunk/"} {
			if prefix == "chunk/" && name != "compressed" {
				continue // A chunk with the wrong hash is asked for again for two minutes, and is then a failed download.
			}
			t.Run(name+" "+prefix, func(t *testing.T) {
				t.Parallel()
				server := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					switch path := r.URL.Path[1:]; {
					case path == "sign-in":
						_, _ = io.WriteString(w, page)
					case strings.HasPrefix(path, prefix) && good[path] != nil:
						_, _ = w.Write(fault(w, good[path]))
					default:
						good.ServeHTTP(w, r)
					}
				}))
				want := audit.Unfinished
				if name == "compressed" {
					want = audit.Verified
				}
				if r := verifyAt(t, server.URL, audit.Options{}); r.Verdict != want {
					t.Errorf("the verdict is %s, want %s: %s", r.Verdict, want, r.Error)
				}
			})
		}
	}
}

func TestAChunkThatTheServerSaysItLacksIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	p := openPoll(t, electiontest.Config{}, 2)
	before := p.Files()
	p.Close()
	p.Finish()
	lacking := p.Files()
	maps.DeleteFunc(lacking, func(path string, _ []byte) bool { return strings.HasPrefix(path, "chunk/") && before[path] == nil })
	if r := verifyAt(t, serve(t, lacking).URL, audit.Options{}); r.Verdict != audit.Unfinished || !strings.Contains(r.Error, "says that it lacks") {
		t.Errorf("the verdict is %s: %s", r.Verdict, r.Error)
	}
}
