package gossip

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/boardapi"
)

// Two paths of the peer listener turn a connection into a stream between replicas.
const (
	ConsensusPath = "/stream/consensus"
	NewsPath      = "/stream/signatures"

	upgradeProtocol = "hustings-stream/1"
	upgradeTimeout  = 2 * time.Second
)

// A Stream is a connection between this replica and another. Consensus messages go
// from the side that dialled it, and signatures go towards that side.
type Stream struct {
	net.Conn
	Replica   int
	Consensus bool
	Dialled   bool
}

func (m *Mesh) wrap(s Stream) net.Conn {
	if m.Wrap == nil {
		return s.Conn
	}
	return m.Wrap(s)
}

// DialConsensus opens a stream for consensus to another replica.
func (m *Mesh) DialConsensus(ctx context.Context, replica int) (net.Conn, error) {
	return m.dial(ctx, replica, ConsensusPath)
}

// dial opens a stream to another replica.
func (m *Mesh) dial(ctx context.Context, replica int, path string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
	defer cancel()
	conn, err := m.Node.Dial(ctx, election.Party{Role: election.Board, Index: replica})
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	stream, err := upgrade(conn, path)
	if !keep() || err != nil {
		return nil, errors.Join(err, ctx.Err(), conn.Close())
	}
	return m.wrap(Stream{stream, replica, path == ConsensusPath, true}), nil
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

// Accept turns a request into a stream. On failure it has answered the request.
func (m *Mesh) Accept(w http.ResponseWriter, req *http.Request) (net.Conn, bool) {
	if req.Header.Get("Upgrade") != upgradeProtocol {
		boardapi.WriteProblem(w, record.Problemf(election.Malformed, "this path needs an upgrade to %s", upgradeProtocol))
		return nil, false
	}
	conn, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		boardapi.WriteProblem(w, err)
		return nil, false
	}
	if _, err := fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", upgradeProtocol); err != nil {
		_ = conn.Close() // The dialler tries again.
		return nil, false
	}
	caller, _ := m.Node.Caller(req)
	return m.wrap(Stream{withBuffered(conn, buffers.Reader), caller.Index, req.URL.Path == ConsensusPath, false}), true
}
