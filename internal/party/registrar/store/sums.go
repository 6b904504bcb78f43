package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"hustings/internal/party/registrar/event"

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

func eventSum(e event.Event) int64 {
	texts := []string{string(e.Kind), e.Detail, e.Clerk}
	if e.Was != "" {
		texts = append(texts, string(e.Was))
	}
	return int64(e.Slot) + checksum(e.Time<<8+int64(e.Number), texts...)
}

// sqlChecksum is checksum for a statement.
func sqlChecksum(result sqlite3.Context, args ...sqlite3.Value) {
	var texts []string
	for _, arg := range args[1:] {
		texts = append(texts, arg.Text())
	}
	result.ResultInt64(checksum(args[0].Int64(), texts...))
}
