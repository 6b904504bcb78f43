package core

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"hustings/internal/party/board/consensus/wire"
)

func mark(index, term uint64) wire.Mark {
	return wire.Mark{Position: Position{Index: index, Term: term}, Hash: firstHash}
}

func samples() [][]byte {
	entries := []*pb.Entry{{Term: new(uint64(2))}, {Term: new(uint64(2)), Data: []byte{wire.EntryBatch, 9}}}
	views := []wire.View{{Nonce: wire.Nonce{1}, Extends: true}, {Nonce: wire.Nonce{2}}, {Nonce: wire.Nonce{3}, Accused: true}}
	messages := []wire.Message{
		&wire.Raft{Kind: pb.MsgApp, Term: 2, At: mark(1, 2), Commit: 3, Entries: entries},
		&wire.Proposal{Batch: []byte("batch")},
		&wire.Report{Waiting: true, Last: mark(4, 2), Term: 2, Of: views},
		&wire.Report{Witnessed: true, Heads: 5, Of: views, Now: wire.Now{Term: 2, Leader: Nobody, Turn: 3}},
		&wire.Admission{Nonce: wire.Nonce{1}, Marker: mark(4, 2)},
		&wire.Fetch{Goal: mark(1, 2), After: mark(0, 0)},
		&wire.FetchReply{Goal: mark(2, 2).Position, Prev: mark(0, 0), Entries: entries},
		&wire.Offer{Term: 2, Base: 7, Snapshot: Snapshot{Position: mark(9, 2).Position, Descriptor: []byte("state")}, Hash: firstHash},
		&wire.Opinion{At: mark(1, 2).Position},
		&wire.Holding{Term: 2, Index: 1},
	}
	for _, kind := range wire.RaftKinds {
		messages = append(messages, &wire.Raft{Kind: kind, Term: 2, At: mark(9, 2), Commit: 9})
	}
	var encoded [][]byte
	for _, m := range messages {
		encoded = append(encoded, wire.Encode(m))
	}
	return encoded
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	for name, data := range map[string][]byte{
		"empty":           nil,
		"unknown kind":    {99},
		"short":           wire.Encode(&wire.Fetch{})[:9],
		"trailing byte":   append(wire.Encode(&wire.Fetch{}), 0),
		"huge number":     wire.Encode(&wire.Fetch{After: mark(wire.MaxNumber+1, 1)}),
		"huge length":     binary.BigEndian.AppendUint64(samples()[1][:1], wire.MaxNumber),
		"empty batch":     wire.Encode(&wire.Proposal{}),
		"oversized batch": wire.Encode(&wire.Proposal{Batch: make([]byte, wire.MaxBatch+1)}),
		"no term":         wire.Encode(&wire.Raft{Kind: pb.MsgApp}),
		"local kind":      wire.Encode(&wire.Raft{Kind: pb.MsgHup, Term: 1}),
		"falling term":    wire.Encode(&wire.Raft{Kind: pb.MsgApp, Term: 1, At: mark(1, 2)}),
		"other size":      wire.Encode(&wire.Report{Of: make([]wire.View, 5)}),
	} {
		if start(t, 1).Receive(2, data) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	if start(t, 1).Receive(1, samples()[0]) == nil {
		t.Error("accepted a message from itself")
	}
}

func FuzzMessageHasOneEncoding(f *testing.F) {
	for _, data := range samples() {
		if _, err := wire.Parse(data); err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := wire.Parse(data); err == nil && !bytes.Equal(wire.Encode(m), data) {
			t.Errorf("%x encodes again as %x", data, wire.Encode(m))
		}
	})
}

func FuzzRecordsReplay(f *testing.F) {
	entries := []*pb.Entry{{Term: new(uint64(1))}, {Term: new(uint64(2)), Data: []byte{wire.EntryBatch, 9}}}
	f.Add((&wire.Change{Term: 2, Entries: entries}).Encode(), (&wire.Change{Term: 3, Prev: mark(1, 1)}).Encode())
	f.Fuzz(func(t *testing.T, first, second []byte) {
		c, err := New(config(1), []Record{{Data: first}, {Data: second}})
		if err == nil && !c.log.contains(wire.Mark{}) {
			t.Errorf("the log begins at %v, after the application's state", c.log.base())
		}
	})
}

// FuzzReceive gives two messages to a leader, a follower or a waiting replica.
// Whatever they say, no replica may panic.
func FuzzReceive(f *testing.F) {
	for i, data := range samples() {
		for to := range uint8(3) {
			f.Add(to, data, samples()[(i+1)%len(samples())])
		}
	}
	f.Fuzz(func(t *testing.T, to uint8, first, second []byte) {
		cores := []*Core{start(t, 0), start(t, 1), start(t, 2)}
		run(cores, 2*retryTicks)
		if cores[0].leader == Nobody {
			t.Fatal("no leader was elected")
		}
		cores[(cores[0].leader+1)%3].wait()
		c := cores[to%3]
		for _, data := range [][]byte{first, second} {
			_ = c.Receive(c.peers[to/3%2].id, data)
		}
		run(cores, 2*leaseTicks)
	})
}

func config(self int) Config {
	return Config{Self: self, Replicas: 3, Rand: rand.New(rand.NewPCG(uint64(self), 0))}
}

func start(t *testing.T, self int) *Core {
	c, err := New(config(self), nil)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// run drives replicas on a fast network and instant disks.
func run(cores []*Core, ticks int) {
	for step := range ticks * 10 {
		for _, c := range cores {
			if c.out.Err != nil {
				continue
			}
			if step%10 == 0 {
				c.Tick()
			}
			out := c.Output()
			c.Synced(len(out.Write))
			if out.Task != nil {
				c.Done(true)
			}
			for _, e := range out.Send {
				if to := cores[e.To]; to.out.Err == nil {
					_ = to.Receive(c.cfg.Self, e.Data)
				}
			}
		}
	}
}
