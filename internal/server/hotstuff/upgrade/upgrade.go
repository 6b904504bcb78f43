// Package upgrade turns a request to a party's peer listener into a stream, by HTTP's Upgrade header.
// The listener has authenticated both ends, so each knows which member of the board the other is.
package upgrade

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
)

// The paths of the streams. Mixers have only the first.
const (
	Agreement    = "/stream/agreement"
	Endorsements = "/stream/endorsements"
)

const protocol = "hustings-stream/1"

// A Stream is a connection to another member. Messages go from the side that dialled it.
type Stream struct {
	net.Conn
	Path    string
	Member  int
	Dialled bool
}

// PartyOf returns the party that a member is. The members are the replicas, and after them the mixers.
func PartyOf(e *election.Election, member int) election.Party {
	if member < len(e.Replicas) {
		return election.Party{Role: election.Board, Index: member}
	}
	return election.Party{Role: election.Mixer, Index: member - len(e.Replicas)}
}

// An Endpoint opens and takes one node's streams at one path.
type Endpoint struct {
	node   *node.Node
	path   string
	wrap   func(Stream) net.Conn
	warned rate.Sometimes
}

// At returns an endpoint. wrap, if not nil, lets another program stand between the node and its streams.
func At(n *node.Node, path string, wrap func(Stream) net.Conn) *Endpoint {
	if wrap == nil {
		wrap = func(s Stream) net.Conn { return s.Conn }
	}
	return &Endpoint{node: n, path: path, wrap: wrap, warned: rate.Sometimes{Interval: 10 * time.Second}}
}

// Dial opens a stream to another member. The context limits the dialling alone.
func (p *Endpoint) Dial(ctx context.Context, member int) (net.Conn, error) {
	conn, err := p.node.Dial(ctx, PartyOf(p.node.Election, member))
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	err = p.request(conn)
	kept := keep()
	if !kept || err != nil {
		return nil, errors.Join(err, ctx.Err(), conn.Close())
	}
	return p.wrap(Stream{conn, p.path, member, true}), nil
}

// request may read past the answer. That loses nothing, since the other side then only shows that it is there.
func (p *Endpoint) request(conn net.Conn) error {
	_, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: board\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", p.node.PeerPath()+p.path, protocol)
	if err != nil {
		return err
	}
	const maxReply = 4 << 10
	reply, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxReply)), nil) //nolint:bodyclose // The body is the connection.
	if err == nil && reply.StatusCode != http.StatusSwitchingProtocols {
		return fmt.Errorf("%s: %s", p.path, reply.Status)
	}
	return err
}

// Serve adds the path to the peer listener, and gives accept each stream that a member dials.
// accept closes the stream, and returns an error only if that member has broken the protocol.
func (p *Endpoint) Serve(accept func(member int, conn net.Conn) error) {
	p.node.Private.HandleFunc("GET "+p.path, p.node.Answer(func(w http.ResponseWriter, req *http.Request) error {
		s, err := p.take(w, req)
		if err != nil {
			return err
		}
		err = accept(s.Member, p.wrap(s))
		if err != nil {
			p.warned.Do(func() {
				p.node.Log.Warn("a party has broken the board's protocol", "party", PartyOf(p.node.Election, s.Member), "error", err)
			})
		}
		return nil
	}))
}

func (p *Endpoint) take(w http.ResponseWriter, req *http.Request) (Stream, error) {
	caller, known := p.node.Caller(req)
	if !known || caller.Role != election.Board && caller.Role != election.Mixer {
		return Stream{}, remote.Problemf(election.Forged, "only a replica or a mixer may use this path")
	}
	if req.Header.Get("Upgrade") != protocol {
		return Stream{}, remote.Problemf(election.Malformed, "this path needs an upgrade to %s", protocol)
	}
	conn, _, err := http.NewResponseController(w).Hijack() // The dialler sends no more until it has the answer.
	if err != nil {
		return Stream{}, err
	}
	// If this fails, so does the stream, and the dialler tries again.
	_, _ = fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocol)
	member := caller.Index
	if caller.Role == election.Mixer {
		member += len(p.node.Election.Replicas)
	}
	return Stream{conn, p.path, member, false}, nil
}
