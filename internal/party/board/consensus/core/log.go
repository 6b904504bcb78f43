package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"hustings/internal/party/board/consensus/wire"
)

// firstHash begins the chain of hashes.
var firstHash = wire.Hash{1}

// entryOverhead is roughly the memory that an entry takes beside its data.
const entryOverhead = 128

// An entryLog is the part of the replicated log that is kept in memory, synced
// or not. Always base ≤ snapshot ≤ last.
type entryLog struct {
	items    []item   // the first is the base, whose entry is not kept
	snapshot Snapshot // the application's latest durable state
}

type item struct {
	wire.Mark
	entry *pb.Entry
	size  uint64 // a running total of sizes, up to this entry
}

func (l *entryLog) base() wire.Mark { return l.items[0].Mark }

func (l *entryLog) last() wire.Mark { return l.items[len(l.items)-1].Mark }

// from returns the items from an index on, which lies between base and last.
func (l *entryLog) from(index uint64) []item { return l.items[index-l.base().Index:] }

func (l *entryLog) at(index uint64) wire.Mark { return l.from(index)[0].Mark }

// bytes returns the size of the entries after one index and up to another.
func (l *entryLog) bytes(after, last uint64) uint64 {
	return l.from(last)[0].size - l.from(after)[0].size
}

func (l *entryLog) spans(index uint64) bool {
	return l.base().Index <= index && index <= l.last().Index
}

// holds reports whether the log is certain to agree with a mark's log up to it.
func (l *entryLog) holds(m wire.Mark) bool {
	return m.Known() && l.spans(m.Index) && l.at(m.Index) == m
}

// contains is like holds, except that it goes by the position alone if either hash is not known.
func (l *entryLog) contains(m wire.Mark) bool {
	if !l.spans(m.Index) {
		return false
	}
	own := l.at(m.Index)
	return own == m || own.Position == m.Position && (!own.Known() || !m.Known())
}

// learn takes the hash of a mark that the log contains, if it lacks it, and works out the later ones.
func (l *entryLog) learn(m wire.Mark) {
	if items := l.from(m.Index); !items[0].Known() && m.Known() {
		items[0].Mark = m
		for i := 1; i < len(items); i++ {
			items[i].Mark = items[i-1].Next(items[i].entry)
		}
	}
}

// slice returns the entries after index after and up to index last: as many as
// fit in limit bytes, but at least one if there are any.
func (l *entryLog) slice(after, last, limit uint64) (entries []*pb.Entry) {
	for index := after + 1; index <= last && (entries == nil || l.bytes(after, index) <= limit); index++ {
		entries = append(entries, l.from(index)[0].entry)
	}
	return entries
}

// replace makes the log end with prev and then entries. If it does not contain
// prev, nothing of it is kept.
func (l *entryLog) replace(prev wire.Mark, entries []*pb.Entry) {
	if !l.contains(prev) {
		l.items = []item{{Mark: prev}}
	}
	l.learn(prev)
	l.items = slices.Delete(l.items, int(prev.Index-l.base().Index)+1, len(l.items))
	for _, e := range entries {
		last := l.items[len(l.items)-1]
		l.items = append(l.items, item{last.Next(e), e, last.size + uint64(len(e.Data)) + entryOverhead})
	}
}

// compact drops the oldest entries, but none after limit, until at most retain bytes precede the snapshot.
func (l *entryLog) compact(retain, limit uint64) {
	for l.base().Index < limit && l.bytes(l.base().Index, l.snapshot.Index) > retain {
		l.items = l.items[1:]
		l.items[0].entry = nil
	}
}

// raftStorage shows an entryLog to the Raft library.
type raftStorage struct {
	log    *entryLog
	state  *pb.HardState
	voters []uint64
}

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return s.state, pb.EnsureConfState(&pb.ConfState{Voters: s.voters}), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base().Index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.last().Index, nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base().Index:
		return 0, raft.ErrCompacted
	case index > s.log.last().Index:
		return 0, raft.ErrUnavailable
	}
	return s.log.at(index).Term, nil
}

func (s raftStorage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.log.base().Index {
		return nil, raft.ErrCompacted
	}
	return s.log.slice(lo-1, hi-1, maxSize), nil
}

// Snapshot gives the position alone: the library's snapshot messages are never
// sent, but replaced by offers.
func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	at := s.log.snapshot.Position
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(at.Index), Term: new(at.Term)}}, nil
}
