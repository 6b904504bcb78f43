package wire

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/mod/sumdb/tlog"
)

// Limits on what replicas accept from the application and from one another.
const (
	MaxReplicas   = 255
	MaxBatch      = 5 << 18
	MaxDescriptor = 64 << 10
	MaxMessage    = MaxBatch + 1<<10
)

// maxEntry is the size of the largest entry that any release may have written to its write-ahead log.
const maxEntry = 1 + 8<<20

// Nobody takes the place of a replica's index where there is no such replica.
const Nobody = -1

// An entry's first byte says what it is. A new leader's first entry has no bytes.
const (
	EntryBatch  byte = 1
	EntryMarker byte = 2
)

// A Position names one entry of the replicated log. The zero Position is the start of the log.
type Position struct {
	Index uint64
	Term  uint64
}

// Compare is positive if a log that ends at p is more recent than one that ends at q.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// A Hash covers an entry and all the entries before it. The zero Hash means that it is
// not known, because the write-ahead log was lost or is of version 1.
type Hash [sha256.Size]byte

// A Mark is a position with its hash. Raft takes two logs that share a position to be
// equal up to it, which a liar can make untrue. Two logs that share a mark are equal up to it.
type Mark struct {
	Position
	Hash Hash
}

// Known reports whether the mark has its hash.
func (m Mark) Known() bool { return m.Hash != Hash{} }

// Next returns the mark of an entry that follows m.
func (m Mark) Next(e *pb.Entry) Mark {
	next := Mark{Position: Position{m.Index + 1, e.GetTerm()}}
	if m.Known() {
		h := sha256.New()
		h.Write(binary.BigEndian.AppendUint64(m.Hash[:], next.Term))
		h.Write(e.Data)
		h.Sum(next.Hash[:0])
	}
	return next
}

// A Snapshot describes the application's state after the batch at Position.
// The zero Snapshot is the state before any batch.
type Snapshot struct {
	Position
	// Tree is the application's public log in that state.
	Tree tlog.Tree
	// Descriptor is whatever else helps another replica's application to fetch and check
	// the state. It has at most MaxDescriptor bytes, and may be false.
	Descriptor []byte
	// Doubted says that a liar may have chosen Position, or the end of Tree.
	Doubted bool
}

// A Change is what a record of the write-ahead log holds. It holds no vote, because a
// replica that starts never votes in the term that it finds on its disk.
type Change struct {
	Term        uint64
	KnownCommit uint64
	Prev        Mark
	Entries     []*pb.Entry
}

// changeVersion is a record's first byte. A record of version 1 has no such byte. It begins
// with its term, whose first byte is always lower.
const changeVersion = 0x80 + 2

func (ch *Change) fields(c *codec) {
	c.require(c.octet(changeVersion) == changeVersion)
	c.numbers(&ch.Term, &ch.KnownCommit)
	c.mark(&ch.Prev)
	c.entries(ch.Prev.Index, &ch.Entries)
}

// Encode returns the data of the change's record.
func (ch *Change) Encode() []byte { return encode(nil, ch) }

// ParseChange reads a record's data, and reports whether that is well formed. A record of version 1
// leaves the log empty. Its batches were applied under other rules, and no receipt rests on them.
func ParseChange(data []byte) (ch Change, ok bool) {
	if len(data) > 0 && data[0] < 0x80 {
		c := codec{data: data, reading: true}
		c.numbers(&ch.Term, &ch.KnownCommit)
		return ch, !c.bad
	}
	ok = decode(data, &ch)
	return ch, ok
}
