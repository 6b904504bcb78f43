package board

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"hustings/internal/util/wait"
)

// Each replica keeps a stream open to every other, on which it reads that
// replica's signatures. A stream carries frames only while its writer has
// joined, so it also tells who is up.
const (
	heartbeat = 250 * time.Millisecond
	// silence is how long a stream may carry nothing before it counts as dead.
	silence = 2 * time.Second
	redial  = 100 * time.Millisecond
)

// A frame is a type, a size and a signature. Fields that a type does not use are zero.
const (
	frameIdle        = iota // the writer endorses nothing
	frameTree               // its signature on the checkpoint of a size
	frameEndorsement        // its signature on the entry that it thinks is due

	frameSize = 1 + 8 + ed25519.SignatureSize
)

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
	if f.kind > frameEndorsement || f.size < 0 {
		return frame{}, errors.New("malformed frame")
	}
	return f, nil
}

// A peerView is what was last heard from a replica.
type peerView struct {
	heard time.Time
	// endorsement is its last frame of type frameIdle or frameEndorsement.
	endorsement frame
}

// hears reports whether a replica has joined and can be heard from here.
func (r *replica) hears(replica int) bool {
	if replica == r.self {
		return r.joined.Load()
	}
	return time.Since(r.peers[replica].Load().heard) < silence
}

// writeGossip sends this replica's signatures until the stream fails or ctx ends.
func (r *replica) writeGossip(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	var data []byte
	for next := int64(0); ; {
		_, signed := r.notary.signed.Watch()
		own, endorsed := r.peers[r.self].Watch()
		if !r.joined.Load() {
			return
		}
		data = own.endorsement.appendTo(data[:0])
		for _, s := range r.notary.ownFrom(next) {
			data, next = frame{frameTree, s.size, [ed25519.SignatureSize]byte(s.signature)}.appendTo(data), s.size+1
		}
		if conn.SetWriteDeadline(time.Now().Add(silence)) != nil {
			return
		}
		if _, err := conn.Write(data); err != nil {
			return
		}
		select {
		case <-signed:
		case <-endorsed:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// runGossip reads one replica's signatures, over one stream after another.
func (r *replica) runGossip(ctx context.Context, replica int) error {
	for {
		if conn, err := r.dial(ctx, replica, gossipPath); err == nil {
			r.readGossip(ctx, replica, conn)
		}
		if !wait.Sleep(ctx, redial) {
			return nil
		}
	}
}

func (r *replica) readGossip(ctx context.Context, replica int, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for in := bufio.NewReader(conn); conn.SetReadDeadline(time.Now().Add(silence)) == nil; {
		f, err := readFrame(in)
		if err != nil {
			return
		}
		if f.kind == frameTree {
			r.notary.add(replica, treeSignature{f.size, f.signature[:]})
			continue
		}
		r.peers[replica].Set(peerView{time.Now(), f})
		if f.kind == frameEndorsement {
			r.endorsing.Raise()
		}
	}
}
