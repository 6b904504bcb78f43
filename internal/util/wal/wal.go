// Package wal is a write-ahead log.
//
// The log is a folder of segments named by a 16-digit hexadecimal number and
// ".wal". A segment is a run of frames:
//
//	checksum  4 bytes, CRC-32C of the rest of the frame
//	length    4 bytes, of the data
//	index     8 bytes
//	data
//
// Numbers are big-endian. A segment's first frame names the format's version,
// and each other is a record. A segment is cut off at its first bad frame,
// whether a crash tore it or the disk damaged it. So the caller must be able to
// start from whichever records survive. Zeros may follow the last frame of a
// segment that was not closed.
package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"hustings/internal/util/durable"
)

const (
	version     = "hustings write-ahead log 1"
	frameHeader = 16
	segmentSize = 16 << 20
	// padding is how many zeros are written ahead. A sync of bytes that only replace those changes
	// nothing else in the file system, and takes a third of the time.
	padding = 64 << 10
	// maxSegment is far above segmentSize and the one append that may pass it.
	maxSegment = 1 << 30
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Record is some bytes, with a number of the caller's by which they are later deleted.
type Record struct {
	Index uint64
	Data  []byte
}

// A Log appends records to a folder. It is not safe for concurrent use.
type Log struct {
	dir      string
	segments []segment // oldest first
	file     *os.File  // the last segment, or nil if the next append starts one
	size     int       // of file's frames
	padded   int       // the size of file
	buffer   []byte
	err      error
}

type segment struct {
	number uint64
	index  uint64 // the highest of its records
}

// Contents is what Open finds.
type Contents struct {
	Records []Record
	// Cuts lists the segments that ended in torn or damaged bytes, now removed.
	Cuts []Cut
}

// A Cut is the part of a segment that was removed.
type Cut struct {
	Path          string
	Offset, Bytes int
}

// Open reads the log in dir, creating the folder if need be. All that it
// returns is durable.
func Open(dir string) (*Log, Contents, error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, Contents{}, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, Contents{}, err
	}
	l := &Log{dir: dir}
	var contents Contents
	for _, file := range files {
		number, _ := strconv.ParseUint(strings.TrimSuffix(file.Name(), ".wal"), 16, 63)
		if filepath.Join(dir, file.Name()) == l.path(number) {
			if err := l.load(number, &contents); err != nil {
				return nil, Contents{}, err
			}
		}
	}
	return l, contents, errors.Join(l.rewriteLast(), durable.SyncDir(dir))
}

// rewriteLast makes the last segment durable, even if its last sync failed.
func (l *Log) rewriteLast() error {
	if len(l.segments) == 0 {
		return nil
	}
	file, err := os.OpenFile(l.path(l.segments[len(l.segments)-1].number), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(durable.Rewrite(file, 0, maxSegment), durable.Sync(file), file.Close())
}

func (l *Log) path(number uint64) string {
	return filepath.Join(l.dir, fmt.Sprintf("%016x.wal", number))
}

// load adds a segment to the log, and its records to contents.
func (l *Log) load(number uint64, contents *Contents) error {
	path := l.path(number)
	data, err := durable.ReadFile(path, maxSegment)
	if err != nil {
		return err
	}
	records, good, err := parseSegment(data)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	l.segments = append(l.segments, segment{number: number})
	l.note(records)
	contents.Records = append(contents.Records, records...)
	if len(bytes.TrimLeft(data[good:], "\x00")) > 0 {
		contents.Cuts = append(contents.Cuts, Cut{Path: path, Offset: good, Bytes: len(data) - good})
	}
	// A killed process may have left bytes that are readable but not yet synced.
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(int64(good)), durable.Sync(file), file.Close())
}

// parseSegment returns the records before the first bad frame, and where that begins.
func parseSegment(data []byte) (records []Record, good int, err error) {
	for rest := data; len(rest) >= frameHeader; rest = data[good:] {
		length := binary.BigEndian.Uint32(rest[4:])
		if uint64(length) > uint64(len(rest)-frameHeader) {
			break
		}
		frame := rest[:frameHeader+int(length)]
		if binary.BigEndian.Uint32(frame) != crc32.Checksum(frame[4:], castagnoli) {
			break
		}
		record := Record{Index: binary.BigEndian.Uint64(frame[8:]), Data: frame[frameHeader:]}
		if good > 0 {
			records = append(records, record)
		} else if record.Index != 0 || string(record.Data) != version {
			return nil, 0, fmt.Errorf("its format is %.40q, but this version reads only %q", record.Data, version)
		}
		good += len(frame)
	}
	return records, good, nil
}

func appendFrame(b []byte, record Record) []byte {
	start := len(b)
	b = binary.BigEndian.AppendUint32(append(b, 0, 0, 0, 0), uint32(len(record.Data)))
	b = append(binary.BigEndian.AppendUint64(b, record.Index), record.Data...)
	binary.BigEndian.PutUint32(b[start:], crc32.Checksum(b[start+4:], castagnoli))
	return b
}

// note counts records as part of the last segment.
func (l *Log) note(records []Record) {
	last := &l.segments[len(l.segments)-1]
	for _, record := range records {
		last.index = max(last.index, record.Index)
	}
}

// Append makes one or more records durable with a single sync, then deletes the
// oldest segments that hold no index above compact. After an error every call
// fails, since nobody knows what a failed write or sync has left on the disk.
func (l *Log) Append(records []Record, compact uint64) error {
	if l.err == nil {
		l.err = l.write(records)
	}
	for l.err == nil && len(l.segments) > 1 && l.segments[0].index <= compact {
		l.err = os.Remove(l.path(l.segments[0].number))
		l.segments = l.segments[1:]
	}
	return l.err
}

func (l *Log) write(records []Record) error {
	l.buffer = l.buffer[:0]
	if l.file == nil || l.size >= segmentSize {
		if err := l.startSegment(); err != nil {
			return err
		}
		l.buffer = appendFrame(l.buffer, Record{Data: []byte(version)})
	}
	for _, record := range records {
		l.buffer = appendFrame(l.buffer, record)
	}
	l.note(records)
	offset := l.size
	l.size += len(l.buffer)
	if l.size > l.padded {
		l.buffer = append(l.buffer, make([]byte, padding)...)
		l.padded = l.size + padding
	}
	_, err := l.file.WriteAt(l.buffer, int64(offset))
	if err != nil {
		return err
	}
	return durable.Sync(l.file)
}

func (l *Log) startSegment() error {
	if err := l.Close(); err != nil {
		return err
	}
	number := uint64(1)
	if len(l.segments) > 0 {
		number = l.segments[len(l.segments)-1].number + 1
	}
	file, err := os.OpenFile(l.path(number), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	l.file = file
	l.size = 0
	l.padded = 0
	l.segments = append(l.segments, segment{number: number})
	return durable.SyncDir(l.dir)
}

// Close releases the open segment. Everything appended is already durable.
func (l *Log) Close() error {
	file := l.file
	if file == nil {
		return nil
	}
	l.file = nil
	if l.err != nil {
		return file.Close()
	}
	return errors.Join(file.Truncate(int64(l.size)), file.Close())
}

// Retire makes every later Open of dir fail, in this release and all earlier ones, with an error that quotes
// the first 40 bytes of why. It deletes nothing.
func Retire(dir, why string) error {
	err := durable.MkdirAll(dir, 0o700)
	if err != nil {
		return err
	}
	return durable.WriteFile((&Log{dir: dir}).path(0), appendFrame(nil, Record{Data: []byte(why)}), 0o600)
}

// EmptyRetired deletes all that dir holds, but for the mark of [Retire].
func EmptyRetired(dir string) error {
	files, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if path != (&Log{dir: dir}).path(0) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}
