// Package gossip is a replica's streams to the others. It opens those that consensus uses, and
// on streams of its own it carries the notaries' news and the replicas' endorsements.
package gossip

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"hustings/internal/party/board/notary"
	"hustings/internal/party/board/reading"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/boardapi"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

// Each replica keeps a stream open to every other, on which it reads that
// replica's signatures. A stream carries endorsements only while its writer has
// joined, so it also tells who is up.
const (
	heartbeat = 250 * time.Millisecond
	// silence is how long a stream may carry nothing before it counts as dead.
	silence = 2 * time.Second
	redial  = 100 * time.Millisecond
)

// A frame is a kind, a size and a signature. Fields that a kind does not use are zero.
const (
	frameIdle        = iota // the writer endorses nothing
	frameEndorsement        // its signature on the entry that it thinks is due
	frameNews               // a notary.News follows as JSON of this size

	frameSize   = 1 + 8 + ed25519.SignatureSize
	maxNewsSize = 1 << 20
)

var errMalformedFrame = errors.New("malformed frame")

type frame struct {
	kind      byte
	size      int64
	signature [ed25519.SignatureSize]byte
}

func (f frame) appendTo(data []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(data, f.kind), uint64(f.size)), f.signature[:]...)
}

func readFrame(r io.Reader) (frame, error) {
	var data [frameSize]byte
	if _, err := io.ReadFull(r, data[:]); err != nil {
		return frame{}, err
	}
	f := frame{data[0], int64(binary.BigEndian.Uint64(data[1:])), [ed25519.SignatureSize]byte(data[9:])}
	if f.kind > frameNews || f.size < 0 {
		return frame{}, errMalformedFrame
	}
	return f, nil
}

// An Endorsement is what a replica last said of the entry that is due.
type Endorsement struct {
	// Due says whether any is, and so whether there is a Signature.
	Due       bool
	Signature [ed25519.SignatureSize]byte
	// Backlog is one more than the replica's backlog in seconds, or 0 if it has not said.
	Backlog int64
}

func (e Endorsement) frame() frame {
	if e.Due {
		return frame{frameEndorsement, e.Backlog, e.Signature}
	}
	return frame{kind: frameIdle, size: e.Backlog}
}

// A peerView is what was last heard from a replica.
type peerView struct {
	heard time.Time
	Endorsement
}

// Config connects a Mesh to its replica.
type Config struct {
	Node   *node.Node
	Notary *notary.Notary
	Joined *wait.Value[bool]
	// Heard is raised when the notary has had news, and Endorsed when an endorsement has come.
	Heard, Endorsed wait.Signal
	// Wrap, if not nil, lets another program stand between the replica and its streams.
	Wrap func(Stream) net.Conn
}

// A Mesh is one replica's streams. It is safe for concurrent use.
type Mesh struct {
	Config
	self      int
	witnessed bool
	peers     []wait.Value[peerView] // indexed by replica; this replica's own element holds only its endorsement
	announced wait.Value[struct{}]
}

// New returns a mesh that reads nothing until Run is called.
func New(cfg Config) *Mesh {
	e := cfg.Node.Election
	return &Mesh{Config: cfg, self: cfg.Node.Self.Index, witnessed: record.QuorumOf(e).Witnesses > 0, peers: make([]wait.Value[peerView], len(e.Replicas))}
}

// Announce says that there is news for the others.
func (m *Mesh) Announce() { m.announced.Set(struct{}{}) }

// Endorse tells the others this replica's endorsement.
func (m *Mesh) Endorse(own Endorsement) {
	if own != m.Endorsement(m.self) {
		m.peers[m.self].Set(peerView{Endorsement: own})
	}
}

// Endorsement returns a replica's endorsement, which may be old unless the mesh hears that replica.
func (m *Mesh) Endorsement(replica int) Endorsement { return m.peers[replica].Load().Endorsement }

// Hears reports whether a replica has joined and can be heard from here.
func (m *Mesh) Hears(replica int) bool {
	if replica == m.self {
		return m.Joined.Load()
	}
	return time.Since(m.peers[replica].Load().heard) < silence
}

// Unheard lists the replicas that have not joined, or cannot be heard from here.
func (m *Mesh) Unheard() (replicas []int) {
	for replica := range m.peers {
		if !m.Hears(replica) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// Serve opens a stream of news. If this replica sends none yet, it waits a moment for that to change.
func (m *Mesh) Serve(w http.ResponseWriter, req *http.Request) {
	ctx, cancel := context.WithTimeout(req.Context(), upgradeTimeout/2)
	defer cancel()
	if _, ok := m.Joined.Until(ctx, m.gossips); !ok {
		boardapi.WriteProblem(w, reading.ErrNotJoined)
	} else if conn, ok := m.Accept(w, req); ok {
		caller, _ := m.Node.Caller(req)
		m.writeGossip(req.Context(), caller.Index, conn)
	}
}

// gossips reports whether the replica sends news. With witnesses it does so even before
// it has joined, since a checkpoint that it knows may decide how the others restart.
func (m *Mesh) gossips(joined bool) bool { return joined || m.witnessed }

func appendNews(data []byte, news notary.News) ([]byte, error) {
	text, err := json.Marshal(news)
	return append(frame{kind: frameNews, size: int64(len(text))}.appendTo(data), text...), err
}

// readNews reads the news that begins with a frame.
func readNews(in io.Reader, f frame) (news notary.News, err error) {
	if f.size > maxNewsSize {
		return news, errMalformedFrame
	}
	text := make([]byte, f.size)
	if _, err := io.ReadFull(in, text); err != nil {
		return news, err
	}
	return news, json.Unmarshal(text, &news)
}

// writeGossip sends this replica's news to another until the stream fails or ctx ends.
func (m *Mesh) writeGossip(ctx context.Context, replica int, conn net.Conn) {
	defer conn.Close()
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	var data []byte
	var cursor notary.Cursor
	for full := true; ; {
		_, announced := m.announced.Watch()
		own, endorsed := m.peers[m.self].Watch()
		joined := m.Joined.Load()
		if data = data[:0]; joined {
			data = own.frame().appendTo(data)
		}
		var err error
		if data, err = appendNews(data, m.Notary.News(replica, &cursor, full)); err != nil || !m.gossips(joined) {
			return
		}
		if conn.SetWriteDeadline(time.Now().Add(silence)) != nil {
			return
		}
		if _, err := conn.Write(data); err != nil {
			return
		}
		select {
		case <-announced:
			full = false
		case <-endorsed:
			full = false
		case <-ticker.C:
			full = true
		case <-ctx.Done():
			return
		}
	}
}

// Run reads each other replica's news, over one stream after another.
func (m *Mesh) Run(ctx context.Context) error {
	var readers sync.WaitGroup
	for replica := range m.peers {
		readers.Go(func() {
			for ; replica != m.self && ctx.Err() == nil; wait.Sleep(ctx, redial) {
				if conn, err := m.dial(ctx, replica, NewsPath); err == nil {
					m.readGossip(ctx, replica, conn)
				}
			}
		})
	}
	readers.Wait()
	return nil
}

func (m *Mesh) readGossip(ctx context.Context, replica int, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for in := bufio.NewReader(conn); conn.SetReadDeadline(time.Now().Add(silence)) == nil; {
		f, err := readFrame(in)
		if err != nil {
			return
		}
		if f.kind == frameNews {
			news, err := readNews(in, f)
			if err != nil {
				return
			}
			m.Notary.Hear(replica, news)
			m.Heard.Raise()
			continue
		}
		m.peers[replica].Set(peerView{time.Now(), Endorsement{f.kind == frameEndorsement, f.signature, f.size}})
		if f.kind == frameEndorsement {
			m.Endorsed.Raise()
		}
	}
}
