package board

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"time"

	"hustings/internal/party/board/notary"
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

// A peerView is what was last heard from a replica.
type peerView struct {
	heard time.Time
	// endorsement is its last frame of the kind frameIdle or frameEndorsement.
	endorsement frame
}

// hears reports whether a replica has joined and can be heard from here.
func (r *replica) hears(replica int) bool {
	if replica == r.self {
		return r.joined.Load()
	}
	return time.Since(r.peers[replica].Load().heard) < silence
}

// gossips reports whether the replica sends news. With witnesses it does so even before
// it has joined, since a checkpoint that it knows may decide how the others restart.
func (r *replica) gossips(joined bool) bool { return joined || r.quorum.Witnesses > 0 }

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
func (r *replica) writeGossip(ctx context.Context, replica int, conn net.Conn) {
	defer conn.Close()
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	var data []byte
	var cursor notary.Cursor
	for full := true; ; {
		_, announced := r.announced.Watch()
		own, endorsed := r.peers[r.self].Watch()
		joined := r.joined.Load()
		if data = data[:0]; joined {
			data = own.endorsement.appendTo(data)
		}
		var err error
		if data, err = appendNews(data, r.notary.News(replica, &cursor, full)); err != nil || !r.gossips(joined) {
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
		if f.kind == frameNews {
			news, err := readNews(in, f)
			if err != nil {
				return
			}
			r.notary.Hear(replica, news)
			r.wakeNotary.Raise()
			continue
		}
		r.peers[replica].Set(peerView{time.Now(), f})
		if f.kind == frameEndorsement {
			r.wakeEndorser.Raise()
		}
	}
}
