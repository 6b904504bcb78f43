package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/ncruces/go-sqlite3"
)

// The sum of a member or an event is its slot plus a checksum of its other columns, and the book's is that of its numbers.

var errSum = errors.New("a row does not match its checksum")

func checksum(number int64, texts ...string) int64 {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, 256), uint64(number))
	for _, text := range texts {
		data = append(append(data, text...), 0)
	}
	return int64(crc32.ChecksumIEEE(data))
}

func (e Event) sum() int64 {
	return int64(e.Slot) + checksum(e.Time<<8+int64(e.Number), e.Kind, e.Detail, e.Clerk)
}

// addSums migrates a database of version 3, unless another process has just done so. The help desk makes its index again.
func addSums(c *sqlite3.Conn) error {
	if old, err := exists(c, "SELECT 1 FROM pragma_user_version WHERE user_version = 3"); err != nil || !old {
		return err
	}
	err := c.CreateFunction("checksum", -1, sqlite3.DIRECTONLY, func(result sqlite3.Context, args ...sqlite3.Value) {
		var texts []string
		for _, arg := range args[1:] {
			texts = append(texts, arg.Text())
		}
		result.ResultInt64(checksum(args[0].Int64(), texts...))
	})
	if err != nil {
		return err
	}
	return c.Exec(`
DROP TRIGGER IF EXISTS index_added; DROP TRIGGER IF EXISTS index_updated; DROP TABLE IF EXISTS words;
ALTER TABLE book ADD sum INTEGER NOT NULL DEFAULT 0; UPDATE book SET sum = size + owned + tested;
ALTER TABLE members ADD sum INTEGER NOT NULL DEFAULT 0; UPDATE members SET sum = slot + checksum(key, row);
ALTER TABLE events ADD sum INTEGER NOT NULL DEFAULT 0; UPDATE events SET sum = slot + checksum((time << 8) + number, kind, detail, clerk);
PRAGMA user_version = 4`)
}
