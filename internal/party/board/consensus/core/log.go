package core

import (
	"slices"
	"sort"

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
	base     wire.Mark // the entry before entries[0]
	baseSize uint64
	entries  []*pb.Entry
	hashes   []wire.Hash
	sizes    []uint64 // a running total of sizes, up to each entry
	snapshot Snapshot // the application's latest durable state
}

func (l *entryLog) lastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *entryLog) last() wire.Mark { return l.at(l.lastIndex()) }

// at returns the mark at an index from base to last.
func (l *entryLog) at(index uint64) wire.Mark {
	if index == l.base.Index {
		return l.base
	}
	i := index - l.base.Index - 1
	return wire.Mark{Position: Position{Index: index, Term: l.entries[i].GetTerm()}, Hash: l.hashes[i]}
}

func (l *entryLog) spans(index uint64) bool { return l.base.Index <= index && index <= l.lastIndex() }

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
	if l.at(m.Index).Known() || !m.Known() {
		return
	}
	from := int(m.Index - l.base.Index)
	if from == 0 {
		l.base = m
	} else {
		l.hashes[from-1] = m.Hash
	}
	for i := from; i < len(l.entries); i++ {
		m = m.Next(l.entries[i])
		l.hashes[i] = m.Hash
	}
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
func (l *entryLog) replace(prev wire.Mark, entries []*pb.Entry) {
	if !l.contains(prev) {
		l.base = prev
	}
	l.learn(prev)
	keep, size := int(prev.Index-l.base.Index), l.sizeAt(prev.Index)
	l.entries = append(slices.Delete(l.entries, keep, len(l.entries)), entries...)
	l.sizes, l.hashes, prev = l.sizes[:keep], l.hashes[:keep], l.at(prev.Index)
	for _, e := range entries {
		size, prev = size+uint64(len(e.Data))+entryOverhead, prev.Next(e)
		l.sizes, l.hashes = append(l.sizes, size), append(l.hashes, prev.Hash)
	}
}

// compact drops the oldest entries, but none after limit, until at most retain bytes precede the snapshot.
func (l *entryLog) compact(retain, limit uint64) {
	for l.base.Index < limit && l.sizeAt(l.snapshot.Index)-l.baseSize > retain {
		l.base, l.baseSize = l.at(l.base.Index+1), l.sizes[0]
		l.entries[0] = nil
		l.entries, l.hashes, l.sizes = l.entries[1:], l.hashes[1:], l.sizes[1:]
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
