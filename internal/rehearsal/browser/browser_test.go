package browser

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/transport/remote"
)

type pair struct {
	server *httptest.Server
	client *http.Client
	dials  atomic.Int64
}

// underBoth runs a test against a server of each version of HTTP.
func underBoth(t *testing.T, test func(t *testing.T, shared bool)) {
	t.Run("HTTP/1.1", func(t *testing.T) { test(t, false) })
	t.Run("HTTP/2", func(t *testing.T) { test(t, true) })
}

func newPair(t *testing.T, shared, checked bool, serve http.HandlerFunc) *pair {
	p := &pair{server: httptest.NewUnstartedServer(serve)}
	p.server.EnableHTTP2 = shared
	p.server.Config.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerConnection: 64 << 10}
	p.server.StartTLS()
	t.Cleanup(p.server.Close)
	var config *tls.Config
	if checked {
		config = p.server.Client().Transport.(*http.Transport).TLSClientConfig
	}
	p.client = &http.Client{Transport: New(t.Context(), config, func(address string) (net.Conn, error) {
		p.dials.Add(1)
		return net.Dial("tcp", address)
	})}
	return p
}

func (p *pair) call(ctx context.Context, body []byte) ([]byte, error) {
	return remote.Call(ctx, p.client, p.server.URL, body, maxAnswerSize, time.Minute)
}

// Under HTTP/2, requests at once share one post-quantum handshake, and overflow every window in both directions.
func TestEcho(t *testing.T) {
	underBoth(t, func(t *testing.T, shared bool) {
		t.Run("checked", func(t *testing.T) { echo(t, shared, true) })
		t.Run("quick", func(t *testing.T) { echo(t, shared, false) })
	})
}

func echo(t *testing.T, shared, checked bool) {
	const copies = 200
	p := newPair(t, shared, checked, func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil || r.TLS.CurveID != tls.X25519MLKEM768 || r.TLS.DidResume {
			t.Errorf("the handshake used %v, and the body gave %v", r.TLS.CurveID, err)
		}
		_, _ = w.Write(bytes.Repeat(body, copies))
	})
	var requests sync.WaitGroup
	for _, size := range []int{0, 1, maxFrameSize, 40_000, maxRequestSize} {
		requests.Go(func() {
			body := make([]byte, size)
			_, _ = rand.Read(body)
			if got, err := p.call(t.Context(), body); err != nil || !bytes.Equal(got, bytes.Repeat(body, copies)) {
				t.Errorf("%d bytes brought back %d (%v)", size, len(got), err)
			}
		})
	}
	requests.Wait()
	if shared && p.dials.Load() != 1 {
		t.Errorf("it made %d connections", p.dials.Load())
	}
}

// The server hears that a request was given up, as a waiting room must.
func TestCancel(t *testing.T) { underBoth(t, cancel) }

func cancel(t *testing.T, shared bool) {
	ctx, giveUp := context.WithCancel(t.Context())
	heard := make(chan struct{})
	p := newPair(t, shared, false, func(_ http.ResponseWriter, r *http.Request) {
		giveUp()
		<-r.Context().Done()
		close(heard)
	})
	if _, err := p.call(ctx, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("the request ended with %v", err)
	}
	<-heard
}

// A server drops the connection of a member who thinks for long. The next request makes a new one.
func TestDropped(t *testing.T) { underBoth(t, dropped) }

func dropped(t *testing.T, shared bool) {
	p := newPair(t, shared, false, func(http.ResponseWriter, *http.Request) {})
	for want := range int64(3) {
		for range 2 {
			if _, err := p.call(t.Context(), nil); err != nil || p.dials.Load() != want+1 {
				t.Fatalf("%d connections for %d pairs of requests (%v)", p.dials.Load(), want+1, err)
			}
		}
		p.server.CloseClientConnections()
	}
}

// scripted is a server that says the same whatever it hears.
type scripted struct {
	net.Conn
	script io.Reader
}

func (s scripted) Read(p []byte) (int, error) { return s.script.Read(p) }
func (scripted) Write(p []byte) (int, error)  { return len(p), nil }

// No script can finish a handshake, since each has a fresh random number.
func FuzzHandshake(f *testing.F) {
	share := field(extensionKeyShare, field(uint16(tls.X25519), bytes.Repeat([]byte{9}, 32)))
	hello := message(messageServerHello, make([]byte, 2+32+1), numbers(tls.TLS_AES_128_GCM_SHA256), []byte{0}, sized(share))
	f.Add(slices.Concat(recordHeader(recordHandshake, len(hello)), hello, recordHeader(recordData, len(zeros)), zeros))
	f.Fuzz(func(t *testing.T, script []byte) {
		if _, _, err := quickHandshake(scripted{script: bytes.NewReader(script)}, "vote.example"); err == nil {
			t.Error("the handshake finished")
		}
	})
}
