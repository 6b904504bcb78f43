package board

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"hustings/internal/election"
	"hustings/internal/record"
)

// Two paths of the peer listener turn a connection into a stream between replicas.
const (
	consensusPath = "/stream/consensus"
	gossipPath    = "/stream/signatures"

	upgradeProtocol = "hustings-stream/1"
	upgradeTimeout  = 2 * time.Second
)

// call makes a request of another replica.
func (r *replica) call(ctx context.Context, replica int, path string, body []byte, limit int64, timeout time.Duration) ([]byte, error) {
	peer := r.node.Peer(replicaParty(replica))
	return record.Call(ctx, peer.Client, peer.URL+path, body, limit, timeout)
}

func (r *replica) dialConsensus(ctx context.Context, number int) (net.Conn, error) {
	return r.dial(ctx, number-1, consensusPath)
}

// dial opens a stream to another replica.
func (r *replica) dial(ctx context.Context, replica int, path string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
	defer cancel()
	conn, err := r.node.Dial(ctx, replicaParty(replica))
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	stream, err := upgrade(conn, path)
	if !keep() || err != nil {
		return nil, errors.Join(err, ctx.Err(), conn.Close())
	}
	return stream, nil
}

func upgrade(conn net.Conn, path string) (net.Conn, error) {
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: board\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", path, upgradeProtocol); err != nil {
		return nil, err
	}
	const maxReply = 4 << 10
	in := bufio.NewReader(io.LimitReader(conn, maxReply))
	reply, err := http.ReadResponse(in, nil) //nolint:bodyclose // The body is the connection.
	if err != nil {
		return nil, err
	}
	if reply.StatusCode != http.StatusSwitchingProtocols {
		return nil, fmt.Errorf("%s: %s", path, reply.Status)
	}
	return withBuffered(conn, in), nil
}

// bufferedConn is a connection whose first bytes were read with an HTTP head.
type bufferedConn struct {
	net.Conn
	early []byte
}

func withBuffered(conn net.Conn, in *bufio.Reader) net.Conn {
	early, _ := in.Peek(in.Buffered()) // They are there.
	return &bufferedConn{conn, early}
}

func (c *bufferedConn) Read(p []byte) (int, error) {
	if len(c.early) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.early)
	c.early = c.early[n:]
	return n, nil
}

// accept turns a request into a stream. On failure it has answered the request.
func accept(w http.ResponseWriter, req *http.Request) (net.Conn, bool) {
	if req.Header.Get("Upgrade") != upgradeProtocol {
		record.WriteProblem(w, record.Problemf(election.Malformed, "this path needs an upgrade to %s", upgradeProtocol))
		return nil, false
	}
	conn, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		record.WriteProblem(w, err)
		return nil, false
	}
	if _, err := fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", upgradeProtocol); err != nil {
		_ = conn.Close() // The dialler tries again.
		return nil, false
	}
	return withBuffered(conn, buffers.Reader), true
}

// only refuses a request from a party of any other role.
func (r *replica) only(handler http.HandlerFunc, roles ...election.Role) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		if caller, ok := r.node.Caller(req); !ok || !slices.Contains(roles, caller.Role) {
			record.WriteProblem(w, record.Problemf(election.Forged, "only a party of the roles %v may use this path", roles))
			return
		}
		handler(w, req)
	}
}

func (r *replica) serveConsensus(w http.ResponseWriter, req *http.Request) {
	if !r.replayed.Load() {
		record.WriteProblem(w, errNotJoined)
		return
	}
	caller, _ := r.node.Caller(req)
	if conn, ok := accept(w, req); ok {
		r.consensus.Accept(caller.Index+1, conn)
	}
}

// serveGossip holds the stream back until this replica has joined, for a while.
func (r *replica) serveGossip(w http.ResponseWriter, req *http.Request) {
	ctx, cancel := context.WithTimeout(req.Context(), upgradeTimeout/2)
	defer cancel()
	if _, ok := r.joined.Until(ctx, func(joined bool) bool { return joined }); !ok {
		record.WriteProblem(w, errNotJoined)
	} else if conn, ok := accept(w, req); ok {
		r.writeGossip(req.Context(), conn)
	}
}

// serveRange gives a restoring replica a range of the durable log, as a bundle.
// It needs no checkpoint, since after a power cut there may be none.
func (r *replica) serveRange(w http.ResponseWriter, req *http.Request) error {
	from, errFrom := strconv.ParseInt(req.FormValue("from"), 10, 64)
	to, errTo := strconv.ParseInt(req.FormValue("to"), 10, 64)
	if errFrom != nil || errTo != nil || from < 0 || to < from || to-from > rangeEntries {
		return record.Problemf(election.Malformed, "from and to must name a range of at most %d entries", rangeEntries)
	}
	if to > r.durable.Load().N {
		return record.Problemf(record.NotFound, "this replica has not stored entry %d", to-1)
	}
	entries, err := r.store.Entries(from, to)
	if err != nil {
		return err
	}
	return reply(w, binaryType, record.AppendBundle(nil, entries...))
}

// serveHold answers once this replica durably holds the blobs of the entry in the request.
func (r *replica) serveHold(w http.ResponseWriter, req *http.Request) error {
	raw, err := readBody(w, req, election.MaxEntrySize)
	if err != nil {
		return err
	}
	entry, err := r.e.Authenticate(raw)
	if err != nil {
		return err
	}
	if refusal := r.state.Peek(entry).Refusal; refusal != nil {
		return refusal
	}
	r.engine.Preview(raw)
	ctx, cancel := context.WithTimeout(req.Context(), holdWait)
	defer cancel()
	return r.blobs.hold(ctx, entry, true)
}
