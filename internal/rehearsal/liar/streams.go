package liar

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"hustings/internal/party/board"
	"hustings/internal/party/board/notary"
	"hustings/internal/protocol/record"
)

// These describe the format of the replicas' streams. If that format changes, a lie
// no longer takes effect, and the rehearsal reports that the fault never fired.
const (
	tagRaft      = 1
	raftIndexAt  = 2 + 3*8               // after the tag, the kind and three numbers
	raftHeadSize = raftIndexAt + 2*8 + 2 // and then come the entries, each as term, length and data
	batchHead    = 2                     // an entry's kind, and the version of its batch

	gossipFrameSize = 1 + 8 + 64
	gossipNews      = 3
)

// A tapped stream sends one of its directions through a pipe as well, or instead.
type tapped struct {
	net.Conn
	in   io.Reader
	out  io.Writer
	pipe *io.PipeWriter
}

func (t tapped) Read(b []byte) (int, error)  { return t.in.Read(b) }
func (t tapped) Write(b []byte) (int, error) { return t.out.Write(b) }
func (t tapped) Close() error                { return errors.Join(t.pipe.Close(), t.Conn.Close()) }

// wrap rewrites the consensus messages that leave, and overhears the signatures that come.
func (p *Replica) wrap(s board.Stream) net.Conn {
	if !s.Dialled {
		return s.Conn
	}
	from, to := io.Pipe()
	if s.Consensus {
		go func() { from.CloseWithError(p.relay(s, bufio.NewReader(from))) }()
		return tapped{s.Conn, s.Conn, to, to}
	}
	go func() { from.CloseWithError(p.overhear(s.Replica, from)) }()
	return tapped{s.Conn, io.TeeReader(s.Conn, to), s.Conn, to}
}

// relay copies a greeting, a lane's byte, and then messages behind their lengths.
func (p *Replica) relay(s board.Stream, in *bufio.Reader) error {
	data, err := in.ReadBytes('\n')
	if err != nil {
		return err
	}
	lane, err := in.ReadByte()
	for data = append(data, lane); err == nil; {
		if _, err := s.Write(data); err != nil {
			return err
		}
		var length uint32
		if err := binary.Read(in, binary.BigEndian, &length); err != nil {
			return err
		}
		message := make([]byte, length)
		if _, err = io.ReadFull(in, message); err == nil {
			message = p.tamper(s.Replica, message)
			data = append(binary.BigEndian.AppendUint32(data[:0], uint32(len(message))), message...)
		}
	}
	return err
}

// tamper returns what a replica gets in place of a message. An empty one only keeps the stream alive.
func (p *Replica) tamper(to int, message []byte) []byte {
	if len(message) < raftHeadSize || message[0] != tagRaft {
		return message
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.order.Censor && pb.MessageType(message[1]) == pb.MsgHeartbeat {
		p.done = p.order.Number
	}
	if pb.MessageType(message[1]) != pb.MsgApp {
		return message
	}
	if p.order.Censor {
		return nil
	}
	out, index := slices.Clone(message[:raftHeadSize]), binary.BigEndian.Uint64(message[raftIndexAt:])
	for rest := message[raftHeadSize:]; len(rest) > 0; {
		term, data := rest[:8], rest[16:][:binary.BigEndian.Uint64(rest[8:])]
		rest, index = rest[16+len(data):], index+1
		if p.sent = max(p.sent, index); p.misleads(to, index) {
			data = otherBatch(data, index)
		}
		out = append(binary.BigEndian.AppendUint64(append(out, term...), uint64(len(data))), data...)
	}
	return out
}

// otherBatch reverses a batch's entries, and at every second index leaves one out.
func otherBatch(data []byte, index uint64) []byte {
	if len(data) <= batchHead || data[0] != 1 {
		return data
	}
	entries, _ := record.SplitBundle(data[batchHead:], math.MaxInt)
	slices.Reverse(entries)
	return record.AppendBundle(slices.Clone(data[:batchHead]), entries[min(len(entries), int(index%2)):]...)
}

// overhear reads a replica's stream of signatures.
func (p *Replica) overhear(replica int, in io.Reader) error {
	for frame := make([]byte, gossipFrameSize); ; {
		if _, err := io.ReadFull(in, frame); err != nil {
			return err
		}
		if frame[0] != gossipNews {
			continue
		}
		text := make([]byte, binary.BigEndian.Uint64(frame[1:]))
		if _, err := io.ReadFull(in, text); err != nil {
			return err
		}
		var news notary.News
		if b := p.secondBranch(); b != nil && json.Unmarshal(text, &news) == nil {
			b.hear(replica, news.Signatures)
		}
	}
}
