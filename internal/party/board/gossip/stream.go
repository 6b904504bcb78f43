package gossip

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"hustings/internal/server/hotstuff/stream"
	"hustings/internal/server/node"
)

const (
	maxMessageSize = 4 << 10
	// window is how many messages may be on their way to one replica.
	window = 8
)

// Run tells each other replica this one's endorsement, until ctx ends.
func (m *Mesh) Run(ctx context.Context) error {
	defer m.stop()
	var running sync.WaitGroup
	for replica, pair := range m.pairs {
		if replica == m.self {
			continue
		}
		dial := func(ctx context.Context) (net.Conn, error) { return m.Dial(ctx, replica) }
		feed := func(conn net.Conn) error { return m.feed(ctx, replica, conn) }
		running.Go(func() { pair.KeepOpen(ctx, m.Node.Log, dial, feed) })
	}
	running.Wait()
	return nil
}

// feed sends the endorsement as JSON, at each change and each heartbeat, but only while the replica has joined.
func (m *Mesh) feed(ctx context.Context, replica int, conn net.Conn) error {
	out, room := stream.NewSender(), semaphore.NewWeighted(window)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error {
		return out.Run(ctx, conn, 0, func(messages int) {
			m.taken[replica].Set(time.Now())
			room.Release(int64(messages))
		})
	})
	g.Go(func() error {
		for {
			err := room.Acquire(ctx, 1)
			if err != nil {
				return err
			}
			_, joined := m.Joined.Until(ctx, func(joined bool) bool { return joined })
			if !joined {
				return ctx.Err()
			}
			own, changed := m.peers[m.self].Watch()
			own.Clock = m.Now().UnixMilli()
			message, err := json.Marshal(own.Endorsement)
			if err != nil {
				return err
			}
			out.Send(message)
			select {
			case <-changed:
			case <-m.Rest.Beat(heartbeat, node.RestLook):
			case <-ctx.Done():
			}
		}
	})
	return g.Wait()
}

// Accept reads a stream that another replica has dialled, until it breaks or Run ends, and closes it.
// It returns an error only if the other has broken the protocol.
func (m *Mesh) Accept(replica int, conn net.Conn) error {
	defer conn.Close()
	defer context.AfterFunc(m.running, func() { _ = conn.Close() })()
	if replica >= len(m.pairs) || replica == m.self {
		return errors.New("only the other replicas endorse")
	}
	in, _, err := stream.Accept(conn)
	if err != nil {
		return stream.Breach(err)
	}
	return m.pairs[replica].Receive(conn, func() error { return m.hear(replica, in) }, func() {})
}

func (m *Mesh) hear(replica int, in *stream.Receiver) error {
	message, err := in.Next(maxMessageSize)
	if err != nil {
		return err
	}
	var heard Endorsement
	err = json.Unmarshal(message, &heard)
	if err != nil {
		return err
	}
	m.peers[replica].Set(peerView{time.Now(), heard})
	if heard.Due {
		m.Endorsed.Raise()
	}
	return nil
}
