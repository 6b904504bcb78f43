package spill

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
)

// runSize is the memory in which a Sorter gathers records. Reading them back takes a segment for each such run: 3 MiB for 6 GiB.
const runSize = 64 << 20

// Sorter puts any number of records in the order of their bytes. It writes each to the disk at most once, and every reading is sequential.
// No record may be added once one has been read.
type Sorter struct {
	dir     string
	runSize int
	count   int
	// data and places hold the records that are in no run.
	data   []byte
	places []place
	sorted bool
	// file is nil until the first run is written.
	file *Scratch
	aead cipher.AEAD
	size int64
	runs [][]extent
}

// A place is where a record is in memory. Its prefix spares most comparisons a look at it.
type place struct {
	prefix     uint64
	start, end uint32
}

const placeSize = 16

// An extent is where the file has a segment of whole records, each after its length. It is sealed with its offset as the nonce.
type extent struct {
	offset int64
	size   int
}

// NewSorter returns a sorter that keeps what outgrows its memory in a Scratch file in dir.
func NewSorter(dir string) *Sorter { return &Sorter{dir: dir, runSize: runSize} }

// Len is the number of records.
func (s *Sorter) Len() int { return s.count }

// Add keeps a copy of a record.
func (s *Sorter) Add(record []byte) error {
	start := len(s.data)
	s.data = append(s.data, record...)
	s.places = append(s.places, place{prefixOf(record), uint32(start), uint32(len(s.data))})
	s.count++
	if len(s.data)+placeSize*len(s.places) < s.runSize {
		return nil
	}
	return s.writeRun()
}

func prefixOf(record []byte) uint64 {
	if len(record) >= 8 {
		return binary.BigEndian.Uint64(record)
	}
	var padded [8]byte
	copy(padded[:], record)
	return binary.BigEndian.Uint64(padded[:])
}

func (s *Sorter) sort() {
	slices.SortFunc(s.places, func(a, b place) int {
		switch {
		case a.prefix < b.prefix:
			return -1
		case a.prefix > b.prefix:
			return 1
		}
		return bytes.Compare(s.data[a.start:a.end], s.data[b.start:b.end])
	})
}

func (s *Sorter) createFile() error {
	var key [32]byte
	rand.Read(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return err
	}
	s.aead, err = cipher.NewGCM(block)
	if err != nil {
		return err
	}
	s.file, err = NewScratch(s.dir)
	return err
}

func (s *Sorter) writeRun() error {
	if s.file == nil {
		if err := s.createFile(); err != nil {
			return err
		}
	}
	s.sort()
	var run []extent
	segment := make([]byte, 0, 2*segmentSize)
	for i, p := range s.places {
		segment = binary.AppendUvarint(segment, uint64(p.end-p.start))
		segment = append(segment, s.data[p.start:p.end]...)
		if len(segment) < segmentSize && i < len(s.places)-1 {
			continue
		}
		segment = s.aead.Seal(segment[:0], nonce(s.size), segment, nil)
		if _, err := s.file.WriteAt(segment, s.size); err != nil {
			return fmt.Errorf("writing a working file: %w", err)
		}
		run = append(run, extent{s.size, len(segment)})
		s.size += int64(len(segment))
		segment = segment[:0]
	}
	s.runs = append(s.runs, run)
	s.data = s.data[:0]
	s.places = s.places[:0]
	return nil
}

// Each gives the records to use in order, until that fails. A record is valid only during its call.
func (s *Sorter) Each(use func(record []byte) error) error {
	c, err := s.Cursor()
	for ; err == nil && c.More(); err = c.Advance() {
		if err := use(c.Record()); err != nil {
			return err
		}
	}
	return err
}

// Drop frees the sorter's room on the disk.
func (s *Sorter) Drop() {
	if s.file != nil {
		_ = s.file.Close() // Nobody can open what may be left.
	}
}
