// Package flood ties up one node of a rehearsal with requests whose bodies never
// come, and with readers who take their answers very slowly.
package flood

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

const (
	// readRate is the bytes that a slow reader takes each second.
	readRate = 100
	// renewal is the wait before a request or connection that the node has ended is replaced.
	renewal = 5 * time.Second
	// A connection carries as many stalled requests as the node allows, within these bounds.
	leastStreams, mostStreams = 4, 250
	// dialTimeout also bounds the handshake, and so the time that a flood of no length takes.
	dialTimeout = 5 * time.Second
)

// Size is how many requests a flood keeps open at once.
type Size struct{ Stalled, Readers int }

// Full is the size of a workload's flood.
var Full = Size{Stalled: 40_000, Readers: 2_000}

// Target is a node's public listener.
type Target struct {
	URL  string
	Role election.Role
	// TLS is nil for a listener that speaks plain text.
	TLS *tls.Config
}

type request struct{ method, path string }

// The requests that are stalled, and the paths that are read slowly, at each kind of node.
var (
	stalledRequests = map[election.Role][]request{
		election.Issuer: {{http.MethodPost, "/claim"}},
		election.Intake: {{http.MethodPost, "/ballot"}},
		election.Board: {
			{http.MethodPost, "/entries"}, {http.MethodGet, "/entries"}, {http.MethodGet, "/manifest"},
			{http.MethodGet, "/checkpoint?after=4000000000"},
		},
	}
	slowPaths = map[election.Role][]string{
		election.Issuer: {"/healthz"},
		election.Intake: {"/healthz"},
		election.Board:  {"/entries", "/tile/entries/000", "/entries", "/", "/manifest"},
	}
)

type flood struct {
	Target
	scheme, host, prefix string
	stalled, readers     atomic.Int64
}

// Run floods a node for a length of time, or if that is shorter, until each
// connection has been tried once. It returns how many requests it sent in all.
func Run(ctx context.Context, target Target, size Size, length time.Duration) (Size, error) {
	address, err := url.Parse(target.URL)
	if err != nil || slowPaths[target.Role] == nil {
		return Size{}, fmt.Errorf("a %s at %q cannot be flooded", target.Role, target.URL)
	}
	f := &flood{Target: target, scheme: address.Scheme, host: address.Host, prefix: address.Path}
	ctx, end := context.WithCancel(ctx)
	defer end()
	deadline := time.Now().Add(length)

	// Each worker keeps one connection, and calls tried once its first requests have left.
	var workers, firstTries sync.WaitGroup
	start := func(work func(tried func())) {
		tried := sync.OnceFunc(firstTries.Done)
		firstTries.Add(1)
		workers.Go(func() {
			for ok := true; ok; ok = wait.Sleep(ctx, renewal) {
				work(tried)
				tried()
			}
		})
	}
	streams := f.streamLimit(ctx)
	for left := size.Stalled; left > 0; left -= streams {
		n := min(left, streams)
		start(func(tried func()) { f.stall(ctx, n, tried) })
	}
	for i := range size.Readers {
		// A reader holds an answer back by HTTP/2's flow control, or by TCP's.
		paths, read := slowPaths[f.Role], f.readHTTP1
		if i%2 == 0 {
			read = f.readHTTP2
		}
		start(func(tried func()) { read(ctx, paths[i%len(paths)], tried) })
	}
	firstTries.Wait()
	wait.Sleep(ctx, time.Until(deadline))
	end()
	workers.Wait()
	return Size{int(f.stalled.Load()), int(f.readers.Load())}, nil
}

// dial returns a connection that ends with ctx, or when hangUp is called.
func (f *flood) dial(ctx context.Context, protocol string) (conn net.Conn, hangUp func(), err error) {
	raw, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", f.host)
	if err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	hangUp = func() {
		stop()
		raw.Close()
	}
	// A large buffer would take a whole answer off the node's hands at once.
	if err = raw.(*net.TCPConn).SetReadBuffer(4 << 10); err == nil {
		err = raw.SetDeadline(time.Now().Add(dialTimeout))
	}
	if err != nil {
		hangUp()
		return nil, nil, err
	}
	if f.TLS == nil {
		return raw, hangUp, nil
	}
	config := f.TLS.Clone()
	config.NextProtos = []string{protocol}
	config.ServerName, _, _ = net.SplitHostPort(f.host) // The dial has shown that it splits.
	return tls.Client(raw, config), hangUp, nil
}

// readHTTP1 asks for a path over and over, until the connection fails.
func (f *flood) readHTTP1(ctx context.Context, path string, tried func()) {
	conn, hangUp, err := f.dial(ctx, "http/1.1")
	if err != nil {
		return
	}
	defer hangUp()
	answers := bufio.NewReaderSize(slowReader{ctx, conn}, readRate)
	for err == nil {
		if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", f.prefix+path, f.host); err != nil || conn.SetDeadline(time.Time{}) != nil {
			return
		}
		f.readers.Add(1)
		tried()
		var answer *http.Response
		if answer, err = http.ReadResponse(answers, nil); err == nil {
			_, err = io.Copy(io.Discard, answer.Body)
			answer.Body.Close()
		}
	}
}

type slowReader struct {
	ctx  context.Context
	from io.Reader
}

func (r slowReader) Read(p []byte) (int, error) {
	if !wait.Sleep(r.ctx, time.Second) {
		return 0, context.Cause(r.ctx)
	}
	return r.from.Read(p[:min(len(p), readRate)])
}
