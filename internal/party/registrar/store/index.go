package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/util/parallel"
)

// The index of terms is a series of segments, each of which numbers up to a million members, and never changes.
// It only names candidates, whose present rows a search then checks. So nothing is ever taken out of it, and damage gives no wrong member.
//
//	unindexed  ranges of keys whose members are in no segment, or have changed since
//	indexed    the keys of each segment's members, in blocks, under the number of the block's first
//	postings   each segment's postings in order, in blocks of groups, under the number of the block's last
//
// Only a help desk needs it, so an import does not wait for it. It replaces the table words of earlier releases.
var indexSchema = fmt.Sprintf(`
DROP TRIGGER IF EXISTS index_added; DROP TRIGGER IF EXISTS index_updated; DROP TRIGGER IF EXISTS index_dropped; DROP TABLE IF EXISTS words;
CREATE TABLE unindexed (n INTEGER PRIMARY KEY AUTOINCREMENT, after INTEGER NOT NULL, last INTEGER NOT NULL);
CREATE TABLE indexed (segment INTEGER NOT NULL, first INTEGER NOT NULL, keys BLOB NOT NULL, UNIQUE (segment, first));
CREATE TABLE postings (segment INTEGER NOT NULL, last INTEGER NOT NULL, block BLOB NOT NULL, UNIQUE (segment, last));
INSERT INTO unindexed (after, last) VALUES (%d, %d);
CREATE TRIGGER index_added AFTER INSERT ON members BEGIN INSERT INTO unindexed (after, last) VALUES (new.key - 1, new.key); END;
CREATE TRIGGER index_updated AFTER UPDATE ON members BEGIN INSERT INTO unindexed (after, last) VALUES (new.key - 1, new.key); END;`, beforeAll, afterAll)

const (
	hasIndex      = "SELECT count(*) FROM sqlite_schema WHERE name = 'unindexed'"
	countSegments = "SELECT coalesce(max(segment) + 1, 0) FROM indexed"

	// A segment ends with the batch of members that takes it to either of these.
	segmentMembers  = 1 << 20
	segmentPostings = 1 << 25

	keysPerBlock = 256
	// mostUnindexed is the most changed members that a search reads one by one.
	mostUnindexed = 300
)

// A posting is 42 bits of a term, followed by the number in a segment of a member who has it.
type posting uint64

const numberBits = 21

// firstPosting mixes the term, since its last bytes bear little on its upper bits.
func (t term) firstPosting() posting {
	mixed := (t ^ t>>32) * 0x9e3779b97f4a7c15
	return posting(mixed >> (numberBits + 1) << numberBits)
}

// Index prepares the database for Search. If nobody has begun to, it calls begin first.
// It goes on where any process stopped, and holds up other writers for under a second at a time.
func (d *DB) Index(begin func()) error {
	err := d.transact(func(c *sqlite3.Conn) error {
		found, _, err := number(c, hasIndex)
		if err != nil || found > 0 {
			return err
		}
		begin()
		return c.Exec(indexSchema)
	})
	if err != nil {
		return err
	}
	return d.UpdateIndex()
}

// UpdateIndex adds to the index, if there is one, until few members are left out of it.
func (d *DB) UpdateIndex() error {
	d.indexing.Lock()
	defer d.indexing.Unlock()
	var behind bool
	if err := d.scan(hasIndex, nil, []any{&behind}, nil); err != nil || !behind {
		return err
	}
	for {
		const query = "SELECT count(*) > ?1 OR total(after < last - 1) > 0 FROM (SELECT * FROM unindexed ORDER BY n LIMIT ?1 + 1)"
		if err := d.scan(query, []any{mostUnindexed}, []any{&behind}, nil); err != nil || !behind {
			return err
		}
		if err := d.addSegment(segmentMembers); err != nil {
			return err
		}
	}
}

// A segment is one that is being made.
type segment struct {
	number int64
	keys   []int64
	// buckets holds the postings by their first bits, so that all cores can sort them.
	buckets  [256][]posting
	postings int
	// The segment covers the ranges before the nth, and that one up to its last key.
	n int64
}

// An unindexed is a member in the nth range.
type unindexed struct {
	Entry
	key, n int64
}

var errFull = errors.New("there is no room for more")

func (d *DB) addSegment(size int) error {
	s := new(segment)
	var lastRange int64
	err := d.scan("SELECT ("+countSegments+"), (SELECT coalesce(max(n), 0) FROM unindexed)", nil, []any{&s.number, &lastRange}, nil)
	if err != nil {
		return err
	}
	read := func(put func(unindexed) error) error { return d.eachUnindexed(lastRange, put) }
	err = inBatches(read, func(batch []unindexed) error {
		s.add(batch)
		if len(s.keys) >= size || s.postings >= segmentPostings {
			return errFull
		}
		return nil
	})
	if err == nil {
		s.n = lastRange + 1
	} else if !errors.Is(err, errFull) {
		return err
	}
	isFull, blocks := err != nil, s.blocks()
	return d.transact(func(c *sqlite3.Conn) error { return s.write(c, blocks, isFull) })
}

func (d *DB) eachUnindexed(lastRange int64, each func(unindexed) error) error {
	const query = "SELECT key, slot, row, sum, n FROM unindexed CROSS JOIN members ON key > after AND key <= last WHERE n <= ? ORDER BY n, key"
	return d.step(query, []int64{lastRange}, func(s *sqlite3.Stmt) error {
		e, err := entryAt(s)
		if err != nil {
			return err
		}
		return each(unindexed{e, s.ColumnInt64(0), s.ColumnInt64(4)})
	})
}

func (s *segment) add(batch []unindexed) {
	var mu sync.Mutex
	parallel.Do(len(batch), 500, func(lo, hi int) {
		var terms []term
		found := make([]posting, 0, 32*(hi-lo))
		for i := lo; i < hi; i++ {
			terms = appendTerms(terms[:0], batch[i].Row)
			for _, t := range terms {
				found = append(found, t.firstPosting()+posting(len(s.keys)+i))
			}
		}
		mu.Lock()
		defer mu.Unlock()
		s.postings += len(found)
		for _, p := range found {
			s.buckets[p>>55] = append(s.buckets[p>>55], p)
		}
	})
	for _, u := range batch {
		s.keys = append(s.keys, u.key)
		s.n = u.n
	}
}

// A block is a row of the table indexed or postings.
type block struct {
	under int64
	data  []byte
}

func (s *segment) blocks() []block {
	var blocks [len(s.buckets)][]block
	parallel.Do(len(s.buckets), 1, func(i, _ int) {
		slices.Sort(s.buckets[i])
		blocks[i] = groupBlocks(s.buckets[i])
	})
	return slices.Concat(blocks[:]...)
}

func (s *segment) keyBlocks() (blocks []block) {
	for keys := range slices.Chunk(s.keys, keysPerBlock) {
		var data []byte
		for _, key := range keys {
			data = binary.BigEndian.AppendUint64(data, uint64(key))
		}
		blocks = append(blocks, block{int64(len(blocks) * keysPerBlock), data})
	}
	return blocks
}

// write stores the segment, unless another process has made one with its number meanwhile.
func (s *segment) write(c *sqlite3.Conn, postings []block, isFull bool) error {
	next, _, err := number(c, countSegments)
	if err != nil || next != s.number {
		return err
	}
	bind := func(insert *sqlite3.Stmt, _ int, b block) error {
		return errors.Join(insert.BindInt64(1, s.number), insert.BindInt64(2, b.under), insert.BindBlob(3, b.data))
	}
	if err := execute(c, "INSERT INTO postings VALUES (?, ?, ?)", postings, 1, bind); err != nil {
		return err
	}
	if err := execute(c, "INSERT INTO indexed VALUES (?, ?, ?)", s.keyBlocks(), 1, bind); err != nil {
		return err
	}
	if err := c.Exec(fmt.Sprint("DELETE FROM unindexed WHERE n < ", s.n)); err != nil || !isFull {
		return err
	}
	return c.Exec(fmt.Sprintf("UPDATE unindexed SET after = %d WHERE n = %d", s.keys[len(s.keys)-1], s.n))
}
