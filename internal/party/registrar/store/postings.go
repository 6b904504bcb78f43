package store

import (
	"cmp"
	"encoding/binary"

	"github.com/ncruces/go-sqlite3"
)

// A seeker goes through the members of a segment who match a query.
type seeker interface {
	// seek returns the least number of one that is not below from, or noMore. from never falls.
	seek(from int) int
	// restart begins another segment.
	restart()
}

const noMore = 1 << numberBits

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
	return &termSeeker{reader: r, first: q.term.firstPosting()}
}

type termSeeker struct {
	reader *segmentReader
	// at is the posting that was read last, rest holds those after it in its block, and last is the block's last.
	first, at, last posting
	block, rest     []byte
}

func (s *termSeeker) seek(from int) int {
	wanted := s.first + posting(from)
	if s.last < wanted || s.last == 0 {
		s.load(wanted)
	}
	at, rest := s.at, s.rest
	for at < wanted {
		step, size := binary.Uvarint(rest)
		if size <= 0 {
			s.reader.err = errSum
			return noMore
		}
		at += posting(step)
		rest = rest[size:]
	}
	s.at = at
	s.rest = rest
	return int(min(at-s.first, noMore))
}

func (s *termSeeker) restart() { s.last = 0 }

func (s *termSeeker) load(wanted posting) {
	s.at = s.first + noMore
	s.last = s.at
	err := eachRow(s.reader.blocks, []int64{s.reader.segment, int64(wanted)}, func(row *sqlite3.Stmt) error {
		s.at = 0
		s.last = posting(row.ColumnInt64(0))
		s.block = row.ColumnBlob(1, s.block[:0])
		s.rest = s.block
		return nil
	})
	s.reader.err = cmp.Or(s.reader.err, err)
}

// An anySeeker notes where each of its parts is.
type anySeeker []struct {
	seeker
	at int
}

func (parts anySeeker) seek(from int) int {
	least := noMore
	for i := range parts {
		part := &parts[i]
		if part.at < from {
			part.at = part.seek(from)
		}
		least = min(least, part.at)
	}
	return least
}

func (parts anySeeker) restart() {
	for i := range parts {
		parts[i].restart()
		parts[i].at = -1
	}
}

// An allSeeker asks each part only about the members who match all before it. The parts that leap
// furthest move to the front, so little is read of a common word beside rare ones.
type allSeeker []struct {
	seeker
	// leap is a running mean of how far the part has gone at a time.
	leap int
}

func (parts allSeeker) seek(from int) int {
	for i := 0; i < len(parts) && from < noMore; {
		part := &parts[i]
		leap := part.seek(from) - from
		from += leap
		part.leap += leap - part.leap/8
		if leap == 0 || i == 0 {
			i++
			continue
		}
		if part.leap > parts[i-1].leap {
			parts[i-1], parts[i] = parts[i], parts[i-1]
		}
		i = 0
	}
	return from
}

func (parts allSeeker) restart() {
	for _, part := range parts {
		part.restart()
	}
}
