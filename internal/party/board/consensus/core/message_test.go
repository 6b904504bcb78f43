package core

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func samples() [][]byte {
	entries := []*pb.Entry{{Term: new(uint64(2))}, {Term: new(uint64(2)), Data: []byte{entryBatch, 9}}}
	messages := []message{
		&raftMessage{kind: pb.MsgApp, term: 2, at: Position{1, 2}, commit: 3, entries: entries},
		&proposal{[]byte("batch")},
		&report{waiting: true, last: Position{4, 2}, term: 2, seen: []nonce{{1}, {2}, {3}}},
		&report{seen: []nonce{{1}, {2}, {3}}, witnessed: true, heads: 5, extends: []bool{true, false, true}, accused: make([]bool, 3), contains: make([]bool, 3), answers: make([]answer, 3)},
		&admission{nonce{1}, Position{4, 2}},
		&fetch{goal: Position{1, 2}},
		&fetchReply{goal: Position{2, 2}, entries: entries},
		&snapshotOffer{term: 2, base: 7, snapshot: Snapshot{Position{9, 2}, []byte("state")}},
	}
	for _, kind := range raftKinds {
		messages = append(messages, &raftMessage{kind: kind, term: 2, at: Position{9, 2}, commit: 9})
	}
	var encoded [][]byte
	for _, m := range messages {
		encoded = append(encoded, encodeMessage(m))
	}
	return encoded
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	for name, data := range map[string][]byte{
		"empty":           nil,
		"unknown kind":    {99},
		"short":           encodeMessage(&fetch{})[:9],
		"trailing byte":   append(encodeMessage(&fetch{}), 0),
		"huge number":     encodeMessage(&fetch{after: maxNumber + 1}),
		"huge length":     binary.BigEndian.AppendUint64([]byte{tagProposal}, maxNumber),
		"empty batch":     encodeMessage(&proposal{}),
		"oversized batch": encodeMessage(&proposal{make([]byte, MaxBatch+1)}),
		"no term":         encodeMessage(&raftMessage{kind: pb.MsgApp}),
		"local kind":      encodeMessage(&raftMessage{kind: pb.MsgHup, term: 1}),
		"other size":      encodeMessage(&report{seen: make([]nonce, 5)}),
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
		if _, err := parseMessage(data); err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := parseMessage(data); err == nil && !bytes.Equal(encodeMessage(m), data) {
			t.Errorf("%x encodes again as %x", data, encodeMessage(m))
		}
	})
}

func FuzzRecordsReplay(f *testing.F) {
	entries := []*pb.Entry{{Term: new(uint64(1))}, {Term: new(uint64(2)), Data: []byte{entryBatch, 9}}}
	f.Add(encode(nil, &change{term: 2, entries: entries}), encode(nil, &change{term: 3, prev: Position{1, 1}}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		c, err := New(config(1), []Record{{Data: first}, {Data: second}})
		if err == nil && !c.log.contains(Position{}) {
			t.Errorf("the log begins at %v, after the application's state", c.log.base)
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
