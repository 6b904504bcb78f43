package core

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// An entry's first byte says what it is. A new leader's first entry has no bytes.
const (
	entryBatch  byte = 1
	entryMarker byte = 2
)

// entryOverhead is roughly the memory that an entry takes beside its data.
const entryOverhead = 128

// An entryLog is the part of the replicated log that is kept in memory, synced
// or not. Always base ≤ snapshot ≤ last.
type entryLog struct {
	base     Position // the entry before entries[0]
	baseSize uint64
	entries  []*pb.Entry
	sizes    []uint64 // a running total of sizes, up to each entry
	snapshot Snapshot // the application's latest durable state
}

func (l *entryLog) lastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *entryLog) last() Position { return l.at(l.lastIndex()) }

// at returns the position at an index from base to last.
func (l *entryLog) at(index uint64) Position {
	if index == l.base.Index {
		return l.base
	}
	return Position{index, l.entries[index-l.base.Index-1].GetTerm()}
}

func (l *entryLog) contains(p Position) bool {
	return l.base.Index <= p.Index && p.Index <= l.lastIndex() && l.at(p.Index) == p
}

// sizeAt returns the running total at an index from base to last.
func (l *entryLog) sizeAt(index uint64) uint64 {
	if index == l.base.Index {
		return l.baseSize
	}
	return l.sizes[index-l.base.Index-1]
}

// slice returns the entries after index after and up to index last: as many as
// fit in limit bytes, but at least one if there are any.
func (l *entryLog) slice(after, last, limit uint64) []*pb.Entry {
	lo, hi, start := after-l.base.Index, last-l.base.Index, l.sizeAt(after)
	sizes := l.sizes[lo:hi]
	n := sort.Search(len(sizes), func(i int) bool { return i > 0 && sizes[i]-start > limit })
	return slices.Clone(l.entries[lo:][:n])
}

// replace makes the log end with prev and then entries. If it does not contain
// prev, nothing of it is kept.
func (l *entryLog) replace(prev Position, entries []*pb.Entry) {
	if !l.contains(prev) {
		l.base = prev
	}
	keep, size := int(prev.Index-l.base.Index), l.sizeAt(prev.Index)
	l.entries = append(slices.Delete(l.entries, keep, len(l.entries)), entries...)
	l.sizes = l.sizes[:keep]
	for _, e := range entries {
		size += uint64(len(e.Data)) + entryOverhead
		l.sizes = append(l.sizes, size)
	}
}

// compact drops the oldest entries until at most retain bytes precede the snapshot.
func (l *entryLog) compact(retain uint64) {
	for l.sizeAt(l.snapshot.Index)-l.baseSize > retain {
		l.base, l.baseSize = l.at(l.base.Index+1), l.sizes[0]
		l.entries[0] = nil
		l.entries, l.sizes = l.entries[1:], l.sizes[1:]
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

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.lastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.log.at(index).Term, nil
}

func (s raftStorage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.log.base.Index {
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
