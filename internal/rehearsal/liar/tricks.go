package liar

import (
	"crypto/rand"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"hustings/internal/party/board/consensus/wire"
	"hustings/internal/party/board/pending"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// A Trick is a way to hold up the board without a false entry.
type Trick string

// The tricks.
const (
	// Propose has a follower send the leader the entries in the order's Bundle, again and again.
	Propose Trick = "propose"
	// Markers has a follower ask the leader for thousands of markers, which are entries without a batch.
	Markers Trick = "markers"
	// IgnoreTwo has a leader trade no signatures, and send nothing at all to two followers.
	IgnoreTwo Trick = "ignore-two"
	// Delay has a leader hold back each append for just less than a follower's patience.
	Delay Trick = "delay"
	// Drip answers each peer's request for a chunk with one byte.
	Drip Trick = "drip"
)

const (
	proposalGap      = 2 * time.Second
	markersPerReport = 2000
	appendDelay      = 1950 * time.Millisecond
	dripGap          = 100 * time.Millisecond
)

// trick returns what a replica gets in place of a message, and how much later. The caller holds the lock.
func (p *Replica) trick(to int, message wire.Message, data []byte) (sent [][]byte, delay time.Duration) {
	sent = [][]byte{data}
	self, replicas := p.node.Self.Index, len(p.node.Election.Replicas)
	_, proposal := message.(*wire.Proposal)
	report, _ := message.(*wire.Report)
	raft, _ := message.(*wire.Raft)
	switch trick := p.order.Trick; {
	case trick == Propose && proposal && p.proposals != nil && time.Since(p.proposed) > proposalGap:
		p.proposed = time.Now()
		sent = append(sent, p.proposals...)
	case trick == Markers && report != nil && report.Now.Leader == to:
		report.Waiting = true
		for range markersPerReport {
			rand.Read(report.Of[self].Nonce[:])
			sent = append(sent, wire.Encode(report))
		}
	case trick == IgnoreTwo && (message == nil || (to-self+replicas)%replicas <= 2):
		sent = [][]byte{nil}
	case trick == Delay && raft != nil && raft.Kind == pb.MsgApp:
		delay = appendDelay
	default:
		return sent, 0
	}
	p.done = p.order.Number
	return sent, delay
}

// readProposals puts the entries in a file into proposals of the largest size.
func readProposals(path string) (proposals [][]byte, err error) {
	bundle, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	entries, _ := record.SplitBundle(bundle, math.MaxInt) // A last entry that is cut short is left out.
	for len(entries) > 0 {
		batch := []byte{pending.BatchVersion}
		for ; len(entries) > 0 && len(batch)+2+len(entries[0]) <= wire.MaxBatch; entries = entries[1:] {
			batch = record.AppendBundle(batch, entries[0])
		}
		proposals = append(proposals, wire.Encode(&wire.Proposal{Batch: batch}))
	}
	return proposals, nil
}

// A delayLine passes on what is written, in order, each part after the delay that was set when it came.
type delayLine struct {
	delay time.Duration
	parts chan delayed
}

type delayed struct {
	due  time.Time
	data []byte
}

func (d *delayLine) Write(data []byte) (int, error) {
	d.parts <- delayed{time.Now().Add(d.delay), append([]byte(nil), data...)}
	return len(data), nil
}

// run returns once the channel is closed. It tells broken of the first failure, and then drops the rest.
func (d *delayLine) run(out io.Writer, broken func(error)) {
	var err error
	for part := range d.parts {
		if err == nil {
			time.Sleep(time.Until(part.due))
			if _, err = out.Write(part.data); err != nil {
				broken(err)
			}
		}
	}
}

// drip lets the real replica serve chunks, unless the order is to drip. It then claims that each is as large as any can be.
func (p *Replica) drip(mux *http.ServeMux) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		p.mu.Lock()
		order := p.order
		p.mu.Unlock()
		if order.Trick != Drip {
			req.Host = innerHost
			mux.ServeHTTP(w, req)
			return
		}
		p.report(order)
		var first int
		_, _ = fmt.Sscanf(req.Header.Get("Range"), "bytes=%d-", &first) // Without a range, it gives the first byte.
		if first > 0 {
			time.Sleep(dripGap)
		}
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, first, election.MaxIndexSize))
		w.WriteHeader(http.StatusPartialContent)
		_, _ = w.Write([]byte{0}) // A client that has gone needs no answer.
	}
}
