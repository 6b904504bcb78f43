package store

import (
	"cmp"
	"iter"
	"math/bits"

	"github.com/ncruces/go-sqlite3"
)

// A seeker goes through the members of a segment who match a query.
type seeker interface {
	// seek returns the first group that has any, and whose number is not below from. If there is none, its number is noMore. from never falls.
	seek(from uint64) group
	// restart begins another segment.
	restart()
}

const noMore = 1 << numberBits / groupSize

// numbersOf gives the number of each member whom a seeker finds.
func numbersOf(s seeker) iter.Seq[int] {
	return func(yield func(int) bool) {
		for g := s.seek(0); g.number < noMore; g = s.seek(g.number + 1) {
			for left := g.members; left != 0; left &= left - 1 {
				if !yield(int(g.number)*groupSize + bits.TrailingZeros64(left)) {
					return
				}
			}
		}
	}
}

// A segmentReader reads one segment at a time. After a failure its seekers find no more.
type segmentReader struct {
	blocks  *sqlite3.Stmt
	segment int64
	err     error
}

const blockQuery = "SELECT last, block FROM postings WHERE segment = ? AND last >= ? ORDER BY last LIMIT 1"

func (r *segmentReader) seeker(q query) seeker {
	switch {
	case q.all != nil:
		all := make(allSeeker, len(q.all))
		for i, part := range q.all {
			all[i].seeker = r.seeker(part)
		}
		return all
	case q.any != nil:
		some := make(anySeeker, len(q.any))
		for i, part := range q.any {
			some[i].seeker = r.seeker(part)
		}
		return some
	}
	return &termSeeker{reader: r, first: uint64(q.term.firstPosting()) / groupSize}
}

type termSeeker struct {
	reader *segmentReader
	// first is the number that the term's first group would have, and last that of the block's last.
	first, last uint64
	// at is the group that was read last, and rest holds those after it in its block.
	at          group
	block, rest []byte
}

func (s *termSeeker) seek(from uint64) group {
	wanted := s.first + from
	if s.last < wanted || s.at.members == 0 {
		s.load(wanted)
	}
	at, rest := s.at, s.rest
	for at.number < wanted || at.members == 0 {
		at, rest = nextGroup(at.number, rest)
		if at.members == 0 {
			s.reader.err = errSum
			return group{number: noMore}
		}
	}
	s.at = at
	s.rest = rest
	return group{min(at.number-s.first, noMore), at.members}
}

func (s *termSeeker) restart() { s.at = group{} }

func (s *termSeeker) load(wanted uint64) {
	s.at = group{s.first + noMore, everyone}
	s.last = s.at.number
	err := eachRow(s.reader.blocks, []int64{s.reader.segment, int64(wanted)}, func(row *sqlite3.Stmt) error {
		s.at = group{}
		s.last = uint64(row.ColumnInt64(0))
		s.block = row.ColumnBlob(1, s.block[:0])
		s.rest = s.block
		return nil
	})
	s.reader.err = cmp.Or(s.reader.err, err)
}

// An anySeeker notes where each of its parts is.
type anySeeker []struct {
	seeker
	// at has no members until the part has been asked.
	at group
}

func (parts anySeeker) seek(from uint64) group {
	least := group{number: noMore}
	for i := range parts {
		part := &parts[i]
		if part.at.number < from || part.at.members == 0 {
			part.at = part.seek(from)
		}
		switch {
		case part.at.number < least.number:
			least = part.at
		case part.at.number == least.number:
			least.members |= part.at.members
		}
	}
	return least
}

func (parts anySeeker) restart() {
	for i := range parts {
		parts[i].restart()
		parts[i].at = group{}
	}
}

// An allSeeker asks each part only about the groups in which someone matches all before it. The parts that leap
// furthest move to the front, so little is read of a common word beside rare ones.
type allSeeker []struct {
	seeker
	// leap is a running mean of how far the part has gone at a time.
	leap uint64
}

func (parts allSeeker) seek(from uint64) group {
	found := group{from, everyone}
	for i := 0; i < len(parts) && found.number < noMore; {
		part := &parts[i]
		next := part.seek(found.number)
		if next.number == found.number {
			next.members &= found.members
		}
		agrees := next.members != 0 && (next.number == found.number || i == 0)
		if next.members == 0 {
			next = group{min(next.number+1, noMore), everyone}
		}
		part.leap += groupSize*(next.number-found.number) - part.leap/8
		found = next
		if agrees {
			i++
			continue
		}
		if i > 0 && part.leap > parts[i-1].leap {
			parts[i-1], parts[i] = parts[i], parts[i-1]
		}
		i = 0
	}
	return found
}

func (parts allSeeker) restart() {
	for _, part := range parts {
		part.restart()
	}
}
