package election

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"hustings/internal/crypto/group"
)

// spent holds, for each credential that has a ballot, that ballot's index in the log.
//
// It keeps a keyed hash of 108 bits in place of the credential: 12 bits pick a table, and 96 are stored.
// The key is drawn for each set and never leaves memory, so nobody can search for two credentials with one hash.
// Among 60 million ballots, two share one with a chance below 2⁻⁵⁶.
// Each table grows by itself, so no insertion moves more than a 4,096th of the whole.
type spent struct {
	key [16]byte
	// tables is nil until the first ballot, and after forget.
	tables []spentTable
}

const spentTables = 1 << 12

// A spentTable is open-addressed, and at most seven eighths full.
type spentTable struct {
	cells []spentCell
	used  int
}

// A spentCell is free while its index is 0, which no ballot has.
type spentCell struct {
	place, index uint32
	rest         uint64
}

// A spentHash is a credential's hash in one set.
type spentHash struct {
	table, place uint32
	rest         uint64
}

func newSpent() spent {
	var s spent
	rand.Read(s.key[:])
	return s
}

// hash reads only the key, which never changes.
func (s *spent) hash(credential group.Element) spentHash {
	var input [len(s.key) + len(credential)]byte
	copy(input[:], s.key[:])
	copy(input[len(s.key):], credential[:])
	sum := sha256.Sum256(input[:])
	return spentHash{
		table: binary.LittleEndian.Uint32(sum[:]) % spentTables,
		place: binary.LittleEndian.Uint32(sum[4:]),
		rest:  binary.LittleEndian.Uint64(sum[8:]),
	}
}

// get returns the index of a credential's ballot, or 0.
func (s *spent) get(h spentHash) int64 {
	if s.tables == nil || s.tables[h.table].used == 0 {
		return 0
	}
	return int64(s.tables[h.table].find(h.place, h.rest).index)
}

// touch reads the cell at which a search would begin. Unlike get, it does not wait for what it reads.
func (s *spent) touch(h spentHash) uint32 {
	if s.tables == nil || s.tables[h.table].used == 0 {
		return 0
	}
	table := &s.tables[h.table]
	return table.cells[table.home(h.place)].index
}

// makeTables must come before put.
func (s *spent) makeTables() {
	if s.tables == nil {
		s.tables = make([]spentTable, spentTables)
	}
}

// put records a credential's ballot, or returns false if it has one. Calls for different tables may run at the same time.
func (s *spent) put(h spentHash, index int64) bool {
	table := &s.tables[h.table]
	if 8*(table.used+1) > 7*len(table.cells) {
		table.grow()
	}
	cell := table.find(h.place, h.rest)
	if cell.index != 0 {
		return false
	}
	*cell = spentCell{place: h.place, rest: h.rest, index: uint32(index)}
	table.used++
	return true
}

func (s *spent) forget() { s.tables = nil }

func (t *spentTable) grow() {
	old := t.cells
	t.cells = make([]spentCell, len(old)+len(old)/4+8)
	for _, c := range old {
		if c.index != 0 {
			*t.find(c.place, c.rest) = c
		}
	}
}

func (t *spentTable) home(place uint32) int {
	i, _ := bits.Mul32(place, uint32(len(t.cells)))
	return int(i)
}

// find returns the cell with a hash, or else the free one where it belongs.
func (t *spentTable) find(place uint32, rest uint64) *spentCell {
	for i := t.home(place); ; i++ {
		if i == len(t.cells) {
			i = 0
		}
		c := &t.cells[i]
		if c.index == 0 || c.place == place && c.rest == rest {
			return c
		}
	}
}
