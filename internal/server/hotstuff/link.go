package hotstuff

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/server/hotstuff/core"
	"hustings/internal/server/hotstuff/stream"
	"hustings/internal/server/hotstuff/wire"
)

// The lanes. Each has streams of its own, so that no vote waits behind entries.
const (
	statusLane byte = iota
	batchLane
)

// peerShare is the most of each second that the core spends on one lane of one peer.
const peerShare = 200 * time.Millisecond

// These are well below what may be on its way between two replicas.
const (
	statusesPerAnswer   = 3
	batchBytesPerAnswer = core.MinFlow / 4
)

// A link is the two streams, out and in, of one lane and one peer.
type link struct {
	*stream.Pair
	peer   int
	lane   byte
	budget *rate.Limiter // in nanoseconds

	// The member's lock guards these. out is nil while there is no stream.
	out     *stream.Sender
	flow    core.Flow
	encoder wire.Stream
}

func newLinks(q core.Quorum, self int) (links []*link) {
	add := func(peer int, lane byte) {
		links = append(links, &link{Pair: stream.NewPair(), peer: peer, lane: lane, budget: rate.NewLimiter(rate.Limit(peerShare), int(peerShare))})
	}
	for peer := range q.Members() {
		if q.Talks(self, peer) {
			add(peer, statusLane)
		}
		if peer != self && max(peer, self) < q.Replicas {
			add(peer, batchLane)
		}
	}
	return links
}

// pump sends what the core has for a link, as far as its flow allows.
func (m *Member) pump(l *link) {
	for l.out != nil && l.flow.HasRoom(m.now()) {
		var message []byte
		if l.lane == statusLane {
			status := m.node.StatusFor(l.peer)
			if status == nil {
				return
			}
			message = l.encoder.Append(make([]byte, 0, 1024), status)
		} else {
			batch := m.node.BatchFor(l.peer)
			if batch == nil {
				return
			}
			message = wire.AppendBatch(nil, batch)
		}
		l.flow.Sent(len(message))
		l.out.Send(message)
	}
}

// dial keeps a link's outward stream open until ctx ends.
func (m *Member) dial(ctx context.Context, l *link) {
	dial := func(ctx context.Context) (net.Conn, error) { return m.cfg.Dial(ctx, l.peer) }
	l.KeepOpen(ctx, m.cfg.Logger.With("member", l.peer+1), dial, func(conn net.Conn) error { return m.feed(ctx, l, conn) })
}

func (m *Member) feed(ctx context.Context, l *link, conn net.Conn) error {
	out := stream.NewSender()
	m.change(func() {
		l.out = out
		l.flow = core.Flow{}
		if l.lane == statusLane {
			l.flow = m.quorum.StatusFlow(m.cfg.Self, l.peer)
			l.encoder = wire.Stream{Replicas: m.quorum.Replicas}
			m.node.Connected(l.peer)
		}
	})
	defer m.change(func() { l.out = nil })
	return out.Run(ctx, conn, l.lane, func(messages int) {
		m.mu.Lock()
		defer m.mu.Unlock()
		wasFull := !l.flow.HasRoom(m.now())
		for range messages {
			l.flow.Arrived(m.now())
		}
		if wasFull && m.ctx.Err() == nil {
			m.pump(l)
		}
	})
}

// Accept reads a stream that another member has dialled, until it breaks or this member stops, and closes it.
// It returns an error only if the other has broken the protocol, which an honest one of this version never does.
func (m *Member) Accept(peer int, conn net.Conn) error {
	defer conn.Close()
	if !m.loaded.Load() {
		return nil // The other dials again.
	}
	defer context.AfterFunc(m.ctx, func() { _ = conn.Close() })()
	in, lane, err := stream.Accept(conn)
	if err != nil {
		return stream.Breach(err)
	}
	for _, l := range m.links {
		if l.peer == peer && l.lane == lane {
			return m.receive(l, conn, in)
		}
	}
	return fmt.Errorf("member %d has no lane %d to this one", peer+1, lane)
}

func (m *Member) receive(l *link, conn net.Conn, in *stream.Receiver) error {
	switch {
	case l.lane == batchLane:
		in.AnswerEvery(core.ShareBatches, batchBytesPerAnswer)
	case max(l.peer, m.cfg.Self) < m.quorum.Replicas:
		in.AnswerEvery(statusesPerAnswer, wire.MaxStatus)
	}
	decoder := wire.Stream{Replicas: m.quorum.Replicas}
	next := func() error {
		call, err := m.read(l, in, &decoder)
		if err != nil {
			return err
		}
		var took time.Duration
		m.step(func() {
			began := time.Now()
			err = call()
			took = time.Since(began)
		}, true)
		return errors.Join(err, l.budget.WaitN(m.ctx, int(min(took, peerShare))))
	}
	return l.Receive(conn, next, func() {
		if l.lane == statusLane {
			m.change(func() { m.node.Disconnected(l.peer) })
		}
	})
}

// read returns the call that gives the core a stream's next message.
func (m *Member) read(l *link, in *stream.Receiver, decoder *wire.Stream) (func() error, error) {
	if l.lane == batchLane {
		message, err := in.Next(wire.MaxBatch)
		if err != nil {
			return nil, err
		}
		batch, err := wire.ReadBatch(message)
		return func() error { return m.node.Take(l.peer, batch) }, err
	}
	message, err := in.Next(decoder.Limit())
	if err != nil {
		return nil, err
	}
	status, err := decoder.Read(message)
	if status.Finished {
		m.finishedPeers.Raise()
	}
	return func() error { return m.node.Hear(l.peer, status, m.now()) }, err
}
