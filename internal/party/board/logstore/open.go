package logstore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"

	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
)

// The header and each slot have a page of their own, so that a write torn by a
// power cut spoils only the slot that it was replacing.
const (
	magic         = "hustings board log v1\n"
	pageSize      = 4096
	entriesOffset = 3 * pageSize
)

// A slot holds a commit, followed on disk by its SHA-256. Commits alternate between two slots.
type slot struct {
	Sequence uint64
	Commit
}

func (s slot) offset() int64 { return pageSize * int64(1+s.Sequence%2) }

func (s slot) encode() []byte {
	data, err := binary.Append(nil, binary.BigEndian, s)
	if err != nil {
		panic(err) // A slot has a fixed size.
	}
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

func decodeSlot(page []byte) (slot, bool) {
	var s slot
	_, err := binary.Decode(page, binary.BigEndian, &s)
	return s, err == nil && s.N >= 0 && bytes.HasPrefix(page, s.encode())
}

// Open opens the log of an election at path, or creates an empty one. It reads
// and hashes the whole file, and drops whatever follows the last commit.
func Open(path string, election [sha256.Size]byte) (*Store, error) {
	return OpenIndexed(path, election, nil)
}

// OpenIndexed is Open, but leaves to [Store.Scrub] the entries that an index covers. That joins what
// [Store.Index] gave. An index that does not lead to the file's own root costs only time.
func OpenIndexed(path string, election [sha256.Size]byte, index []byte) (*Store, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := durable.CreateFile(path, header(election, Commit{Tree: new(tree).head()}), 0o600); err != nil {
			return nil, err
		}
	}
	s, err := open(path, os.O_RDWR, election, index)
	if errors.Is(err, ErrDamaged) && len(index) > 0 {
		s, err = open(path, os.O_RDWR, election, nil)
	}
	if err != nil {
		return nil, err
	}
	if err := s.saveLastCommit(election); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// saveLastCommit makes durable a commit whose process was killed before its sync, or whose sync failed.
func (s *Store) saveLastCommit(election [sha256.Size]byte) error {
	slots, err := s.readSlots(election)
	if err != nil {
		return err
	}
	synced := s.committed.N
	for _, earlier := range slots {
		synced = min(synced, earlier.N)
	}
	at, end := slot{Sequence: s.sequence}.offset(), entriesOffset+s.written
	return errors.Join(s.file.Truncate(end), durable.Rewrite(s.file, entriesOffset+s.starts[synced/groupSize], end),
		durable.Rewrite(s.file, at, at+pageSize), s.file.Sync())
}

// OpenReadOnly is Open for a reader. A replica may be writing the file meanwhile.
func OpenReadOnly(path string, election [sha256.Size]byte) (*Store, error) {
	return open(path, os.O_RDONLY, election, nil)
}

// header returns the start of a log file whose two slots hold the same commit.
func header(election [sha256.Size]byte, c Commit) []byte {
	data := make([]byte, entriesOffset)
	copy(data, magic+string(election[:]))
	for sequence := range uint64(2) {
		s := slot{Sequence: sequence, Commit: c}
		copy(data[s.offset():], s.encode())
	}
	return data
}

// diskFile is a file on the disk. Tests put failing ones in its place.
type diskFile struct{ *os.File }

func (f diskFile) Sync() error { return durable.Sync(f.File) }

func open(path string, flag int, election [sha256.Size]byte, index []byte) (*Store, error) {
	f, err := durable.Open(path, flag)
	if err != nil {
		return nil, err
	}
	s := &Store{file: diskFile{f}, starts: []int64{0}}
	if err := s.load(election, index); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), f.Close())
	}
	return s, nil
}

// load brings the store to the newest slot whose root matches the entries.
func (s *Store) load(election [sha256.Size]byte, index []byte) error {
	slots, err := s.readSlots(election)
	if err == nil {
		err = s.takeIndex(index, slots)
	}
	if err != nil {
		return err
	}
	for _, candidate := range slots {
		if err := s.scan(candidate.N); err != nil {
			return err
		}
		if s.tree.size() < candidate.N {
			continue
		}
		if err := s.cut(candidate.N); err != nil {
			return err
		}
		if s.tree.head() == candidate.Tree {
			s.sequence = candidate.Sequence
			s.committed = candidate.Commit
			return nil
		}
	}
	return fmt.Errorf("%w: its entries match neither of the last two commits", ErrDamaged)
}

// readSlots checks the header and returns the intact slots, the newest first.
func (s *Store) readSlots(election [sha256.Size]byte) ([]slot, error) {
	head := make([]byte, entriesOffset)
	if _, err := s.file.ReadAt(head, 0); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: it has no header", ErrDamaged)
	} else if err != nil {
		return nil, err
	}
	id, ok := bytes.CutPrefix(head, []byte(magic))
	if !ok {
		return nil, errors.New("not a board log of a version that this program reads: if it is damaged, move this file aside, and the replica mends it from the others or from its spare copy")
	}
	if !bytes.HasPrefix(id, election[:]) {
		return nil, fmt.Errorf("the log belongs to another election, %x: if this is the right folder, the file is damaged, so move it aside", id[:len(election)])
	}
	var slots []slot
	for page := range slices.Chunk(head[pageSize:], pageSize) {
		if candidate, ok := decodeSlot(page); ok {
			slots = append(slots, candidate)
		}
	}
	slices.SortFunc(slots, func(a, b slot) int { return cmp.Compare(b.Sequence, a.Sequence) })
	return slots, nil
}

// scan indexes the file's entries until the tree has size of them, or the file ends.
func (s *Store) scan(size int64) error {
	block := make([]byte, min(max(size, 1), 128)*(lengthSize+math.MaxUint16))
	for s.tree.size() < size {
		n, err := s.file.ReadAt(block, entriesOffset+s.written)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		entries, _ := record.SplitBundle(block[:n], int(min(size-s.tree.size(), int64(n))))
		if len(entries) == 0 {
			break
		}
		s.written = s.index(entries, HashLeaves(entries), s.written)
	}
	return nil
}

// LastCommit returns the last commit that a log file's header shows, whether or not its entries are there.
// A file that is missing or has no readable header shows none.
func LastCommit(path string, election [sha256.Size]byte) Commit {
	if slots := headerSlots(path, election); len(slots) > 0 {
		return slots[0].Commit
	}
	return Commit{}
}

func headerSlots(path string, election [sha256.Size]byte) []slot {
	f, err := durable.Open(path, os.O_RDONLY)
	if err != nil {
		return nil
	}
	slots, err := (&Store{file: diskFile{f}}).readSlots(election)
	if errors.Join(err, f.Close()) != nil {
		return nil
	}
	return slots
}
