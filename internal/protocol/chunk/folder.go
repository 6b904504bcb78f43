package chunk

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

var (
	// ErrMissing marks a chunk that a Folder or Store does not hold.
	ErrMissing = errors.New("missing")
	// ErrDamaged marks bytes that do not hash to their name.
	ErrDamaged = errors.New("does not match its hash")
)

func missing(h election.Hash) error { return fmt.Errorf("chunk %s is %w", h, ErrMissing) }

// Folder is a Source that reads the chunk/HEX files of a record folder and
// never changes them.
type Folder string

// Path returns the file that holds a chunk.
func (f Folder) Path(h election.Hash) string { return filepath.Join(f.dir(), h.String()) }

func (f Folder) dir() string { return filepath.Join(string(f), "chunk") }

// Get implements Source. It fails with ErrMissing or ErrDamaged and never waits.
func (f Folder) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	data, err := f.readUnchecked(ctx, h)
	if err != nil {
		return nil, err
	}
	c, err := Check(h, data)
	return c.data, err
}

func (f Folder) readUnchecked(ctx context.Context, h election.Hash) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	file, err := durable.Open(f.Path(h), os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, missing(h)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readUnchecked(file, info.Size(), election.MaxIndexSize, h)
}

// Checked is a chunk whose bytes are known to hash to its name.
type Checked struct {
	hash election.Hash
	data []byte
}

// Bytes returns the chunk's bytes, which must not be changed.
func (c Checked) Bytes() []byte { return c.data }

// Hash returns the chunk's name.
func (c Checked) Hash() election.Hash { return c.hash }

// Name makes a chunk of data.
func Name(data []byte) Checked { return Checked{sha256.Sum256(data), data} }

// Check fails with ErrDamaged unless data is the chunk h.
func Check(h election.Hash, data []byte) (Checked, error) {
	if sha256.Sum256(data) != h {
		return Checked{}, fmt.Errorf("chunk %s %w", h, ErrDamaged)
	}
	return Checked{h, data}, nil
}

// Read reads the chunk h of at most limit bytes. A negative size is unknown.
func Read(r io.Reader, size, limit int64, h election.Hash) (Checked, error) {
	data, err := readUnchecked(r, size, limit, h)
	if err != nil {
		return Checked{}, err
	}
	return Check(h, data)
}

func readUnchecked(r io.Reader, size, limit int64, h election.Hash) (data []byte, err error) {
	switch {
	case size > limit:
		return nil, fmt.Errorf("chunk %s %w: it has over %d bytes", h, ErrDamaged, limit)
	case size < 0:
		data, err = io.ReadAll(io.LimitReader(r, limit))
	default:
		data = make([]byte, size)
		_, err = io.ReadFull(r, data)
	}
	if err != nil {
		return nil, fmt.Errorf("read chunk %s: %w", h, err)
	}
	return data, nil
}
