package gossip

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

var sample = Endorsement{Due: true, Signature: [64]byte{63: 3}, Clock: 4}

func newMesh(self int) *Mesh {
	e := &election.Election{Manifest: election.Manifest{Replicas: make([]election.Card, 2)}}
	n := &node.Node{Identity: &node.Identity{Election: e, Self: election.Party{Role: election.Board, Index: self}}, Log: slog.New(slog.DiscardHandler)}
	return New(Config{Node: n, Joined: new(wait.Value[bool]), Now: func() time.Time { return time.UnixMilli(sample.Clock) }, Endorsed: wait.NewSignal()})
}

// The others count a replica as up, and use its signature on a close, only while it endorses.
func TestAReplicaEndorsesOnlyWhileItHasJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := newMesh(0), newMesh(1)
		from.Dial = func(context.Context, int) (net.Conn, error) {
			here, there := net.Pipe()
			go to.Accept(0, there) //nolint:errcheck // A stream that fails carries no endorsement.
			return here, nil
		}
		from.Endorse(sample)
		go from.Run(t.Context()) //nolint:errcheck // It only ends.
		for _, joined := range []bool{false, true, false} {
			from.Joined.Set(joined)
			time.Sleep(2 * silence)
			if to.Hears(0) != joined || joined && to.Endorsement(0) != sample {
				t.Errorf("with joined %v, the other has %+v", joined, to.peers[0].Load())
			}
		}
	})
}

// tell gives a mesh one message on a stream of its own.
func tell(m *Mesh, from int, message []byte) error {
	here, there := net.Pipe()
	go io.Copy(io.Discard, there) //nolint:errcheck // It ends with the stream.
	go func() {
		defer there.Close()
		_, _ = there.Write(slices.Concat(binary.BigEndian.AppendUint32([]byte("hustings agreement 1\n\x00"), uint32(len(message))), message))
	}()
	return m.Accept(from, here)
}

func TestBadStreams(t *testing.T) {
	long := append([]byte("{}"), slices.Repeat([]byte(" "), maxMessageSize)...)
	m := newMesh(0)
	if tell(m, 1, long) == nil || tell(m, 2, long[:2]) == nil || tell(m, 0, long[:2]) == nil || m.Hears(1) {
		t.Error("a message that is too long, or from a stranger, was read")
	}
	if tell(m, 1, long[:maxMessageSize]) != nil || !m.Hears(1) {
		t.Error("a message at the limit was not read")
	}
}

func FuzzMessage(f *testing.F) {
	message, _ := json.Marshal(sample)
	f.Add(message)
	f.Fuzz(func(t *testing.T, message []byte) {
		m := newMesh(0)
		err := tell(m, 1, message)
		if m.Hears(1) != (err == nil && len(message) > 0) {
			t.Fatalf("%q gives %v", message, err)
		}
	})
}
