package chunk

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

const (
	partPrefix = ".part-"
	// syncWidth is how many files a store syncs at once. Several share the file
	// system's journal commits, but each one that waits holds a thread.
	syncWidth = 16
	// recheckAfter is how long OpenFile relies on a check of a file that has not changed.
	recheckAfter = time.Minute
)

// Store keeps chunks in the chunk/HEX files of a folder that one process owns.
//
// Put does not wait for the disk. A power cut may therefore leave a file short,
// which is harmless: every read is checked, and a damaged file is dropped.
// Sync makes a blob durable.
type Store struct {
	folder Folder
	// read reads the folder. Tests put a failing function in its place.
	read func(context.Context, election.Hash) ([]byte, error)
	// syncing holds one value for each sync in progress, whichever call made it.
	syncing chan struct{}

	mu      sync.Mutex
	held    map[election.Hash]*file
	feed    feed
	arrived func(election.Hash) // see OnArrival
	damaged wait.Broadcast
}

type file struct {
	size    int
	checked time.Time // when this process last saw its bytes match its name
	tag     tag       // of those bytes
	synced  bool
	named   bool // whether the folder has been synced since the file got its name
	offered bool
}

// OpenStore opens the store in dir/chunk, and creates it if need be.
func OpenStore(dir string) (*Store, error) {
	s := &Store{folder: Folder(dir), read: Folder(dir).readUnchecked, syncing: make(chan struct{}, syncWidth), held: map[election.Hash]*file{}, feed: newFeed()}
	if err := durable.MkdirAll(s.folder.dir(), 0o755); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(s.folder.dir())
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if h, err := election.ParseHash(e.Name()); err == nil {
			s.held[h] = &file{}
			s.feed.add(h, false)
		} else if left, _ := filepath.Match(partPrefix+"*", e.Name()); left {
			if err := os.Remove(filepath.Join(s.folder.dir(), e.Name())); err != nil {
				return nil, err
			}
		}
	}
	return s, nil
}

// Put stores a chunk. It is a Sink.
func (s *Store) Put(data []byte) (election.Hash, error) {
	h := sha256.Sum256(data)
	return h, s.put(h, data)
}

// Offer stores a chunk that this node made, and hints to its peers that they
// will need it. It is a Sink.
func (s *Store) Offer(data []byte) (election.Hash, error) {
	h, err := s.Put(data)
	if err == nil {
		s.Hint(h)
	}
	return h, err
}

// Hint tells the store's peers that they will need chunks that it already holds.
func (s *Store) Hint(hashes ...election.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range hashes {
		if f := s.held[h]; f != nil && !f.offered {
			f.offered = true
			s.feed.add(h, true)
		}
	}
}

// Withdraw takes back every hint, so that peers stop fetching what is no longer needed.
func (s *Store) Withdraw() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.feed.changed.Raise()
	s.feed = newFeed()
	for h, f := range s.held {
		f.offered = false
		s.feed.add(h, false)
	}
}

// Add stores a chunk that came from elsewhere.
func (s *Store) Add(c Checked) error { return s.put(c.hash, c.data) }

// OnArrival makes the store call arrived with each chunk that enters it.
func (s *Store) OnArrival(arrived func(election.Hash)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.arrived = arrived
}

// NextDamage returns a channel that is closed when the store next drops a damaged chunk.
func (s *Store) NextDamage() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.damaged.Next()
}

// put stores data, which the caller has checked against h.
func (s *Store) put(h election.Hash, data []byte) error {
	if _, err := s.Size(h); err == nil {
		return nil
	}
	part, err := os.CreateTemp(s.folder.dir(), partPrefix+"*")
	if err != nil {
		return fmt.Errorf("store chunk: %w", err)
	}
	_, err = part.Write(data)
	if err = errors.Join(err, part.Chmod(0o644), part.Close()); err == nil {
		err = s.adopt(part.Name(), h, &file{size: len(data), checked: time.Now(), tag: tagOf(data)})
	}
	if err != nil {
		_ = os.Remove(part.Name()) // The first error is the one to report.
		return fmt.Errorf("store chunk: %w", err)
	}
	return nil
}

// adopt renames a temporary file to the chunk's name. If the store already has that
// chunk it keeps the old file, which may have been synced.
func (s *Store) adopt(part string, h election.Hash, written *file) error {
	s.mu.Lock()
	if f := s.held[h]; f != nil && !f.checked.IsZero() {
		s.mu.Unlock()
		return os.Remove(part)
	}
	err := os.Rename(part, s.folder.Path(h))
	if err == nil {
		s.held[h] = written
		s.feed.add(h, false)
	}
	arrived := s.arrived
	s.mu.Unlock()
	if err == nil && arrived != nil {
		arrived(h)
	}
	return err
}

// Beside returns the path of a folder next to the store's own, on the same disk.
func (s *Store) Beside(name string) string { return filepath.Join(string(s.folder), name) }

// Path implements Filer.
func (s *Store) Path(h election.Hash) string { return s.folder.Path(h) }

// Has reports whether the store has a file for the chunk. Only Get checks it.
func (s *Store) Has(h election.Hash) bool {
	f, _ := s.file(h)
	return f != nil
}

// file returns the record of a chunk's file, if any, and a copy of its fields.
func (s *Store) file(h election.Hash) (*file, file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.held[h]; f != nil {
		return f, *f
	}
	return nil, file{}
}

// Get implements Source. It never waits: a chunk that the store lacks, or that
// it finds damaged or unreadable and drops, gives ErrMissing.
func (s *Store) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	f, was := s.file(h)
	if f == nil {
		return nil, missing(h)
	}
	data, tag, err := s.readChecked(ctx, h, was)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err == nil:
		f.size = len(data)
		f.checked = time.Now()
		f.tag = tag
	case errors.Is(err, ErrDamaged) || errors.Is(err, ErrMissing):
		if s.held[h] == f {
			s.damaged.Raise()
			if err := s.remove(h); err != nil {
				return nil, err
			}
		}
		return nil, fmt.Errorf("chunk %s was damaged and is %w", h, ErrMissing)
	case errors.Is(err, syscall.EIO):
		// The file stays until a copy replaces it, since the fault may pass and there may be no other.
		if s.held[h] == f {
			s.damaged.Raise()
			delete(s.held, h)
		}
		return nil, fmt.Errorf("%w, so it is %w", err, ErrMissing)
	}
	return data, err
}

// readChecked returns a chunk and its tag. It hashes only bytes that it has not seen before.
func (s *Store) readChecked(ctx context.Context, h election.Hash, was file) ([]byte, tag, error) {
	data, err := s.read(ctx, h)
	if err != nil {
		return nil, tag{}, err
	}
	found := tagOf(data)
	if !was.checked.IsZero() && found == was.tag {
		return data, found, nil
	}
	c, err := Check(h, data)
	return c.data, found, err
}

// OpenFile returns a chunk's file for serving, or fails as Get does. A chunk is mostly
// passed on within seconds of its arrival, so a recent check is not repeated.
func (s *Store) OpenFile(ctx context.Context, h election.Hash) (_ *os.File, size int, _ error) {
	_, f := s.file(h)
	info, err := os.Stat(s.folder.Path(h))
	if err != nil || info.Size() != int64(f.size) || info.ModTime().After(f.checked) || time.Since(f.checked) > recheckAfter {
		data, err := s.Get(ctx, h)
		if err != nil {
			return nil, 0, err
		}
		f.size = len(data)
	}
	file, err := os.Open(s.folder.Path(h))
	return file, f.size, err
}

// Size returns a chunk's length, and reads it only if it has never been checked.
func (s *Store) Size(h election.Hash) (int, error) {
	if _, f := s.file(h); !f.checked.IsZero() {
		return f.size, nil
	}
	data, err := s.Get(context.Background(), h)
	return len(data), err
}

func (s *Store) remove(h election.Hash) error {
	delete(s.held, h)
	if err := os.Remove(s.folder.Path(h)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Prune deletes every chunk but those to keep.
func (s *Store) Prune(keep []election.Hash) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := maps.Clone(s.held)
	for _, h := range keep {
		delete(rest, h)
	}
	for h := range rest {
		if err := s.remove(h); err != nil {
			return err
		}
	}
	return nil
}

// Sync returns nil once the blobs are whole, well formed and on stable storage.
// It fails with ErrMissing if a chunk is not there; relay.Swarm.Fetch gets them all.
func (s *Store) Sync(ctx context.Context, blobs ...election.Blob) error {
	var hashes []election.Hash
	for _, b := range blobs {
		r, err := Open(ctx, s, b)
		if err != nil {
			return err
		}
		if err := r.CheckSizes(s.Size); err != nil {
			return err
		}
		hashes = append(append(hashes, b.Index), r.Hashes...)
	}
	if err := s.syncFiles(hashes); err != nil {
		return err
	}
	return s.syncNames(hashes)
}

// syncNames syncs the folder, unless that has been done since all the chunks entered it.
func (s *Store) syncNames(hashes []election.Hash) error {
	var unnamed []*file
	for _, h := range hashes {
		f, was := s.file(h)
		if f == nil {
			return missing(h)
		}
		if !was.named {
			unnamed = append(unnamed, f)
		}
	}
	if unnamed == nil {
		return nil
	}
	s.syncing <- struct{}{}
	defer func() { <-s.syncing }()
	err := durable.SyncDir(s.folder.dir())
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range unnamed {
		f.named = true
	}
	return nil
}

// CheckSizes checks the length of every chunk, as size reports it. After a start that means hashing them all, so it uses every core.
func (r *Reader) CheckSizes(size func(election.Hash) (int, error)) error {
	return parallel.Ranges(len(r.Hashes), 16, func(lo, hi int) error {
		for i := lo; i < hi; i++ {
			n, err := size(r.Hashes[i])
			if err == nil {
				err = r.checkSize(i, n)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// SyncBehind syncs chunks as they arrive, until ctx ends or the disk fails, so
// that a later Sync has little left to do.
func (s *Store) SyncBehind(ctx context.Context) error {
	var at Cursor
	for ctx.Err() == nil {
		p := s.AwaitFeed(ctx, at)
		at = p.Next()
		hashes := make([]election.Hash, len(p.Items))
		for i, it := range p.Items {
			hashes[i] = it.Hash
		}
		if err := s.syncFiles(hashes); err != nil && !errors.Is(err, ErrMissing) {
			return err
		}
	}
	return nil
}

func (s *Store) syncFiles(hashes []election.Hash) error {
	var g errgroup.Group
	for _, h := range hashes {
		s.syncing <- struct{}{}
		g.Go(func() error {
			defer func() { <-s.syncing }()
			return s.syncFile(h)
		})
	}
	return g.Wait()
}

func (s *Store) syncFile(h election.Hash) error {
	f, was := s.file(h)
	if f == nil {
		return missing(h)
	} else if was.synced {
		return nil
	}
	handle, err := durable.Open(s.folder.Path(h), os.O_WRONLY)
	if errors.Is(err, fs.ErrNotExist) {
		_, _ = s.Get(context.Background(), h) // Forgets a file that has gone.
		return missing(h)
	} else if err != nil {
		return err
	}
	err = errors.Join(durable.Sync(handle), handle.Close())
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		// A second sync could report success for pages that the kernel has dropped.
		return errors.Join(err, s.remove(h))
	}
	f.synced = true
	return nil
}
