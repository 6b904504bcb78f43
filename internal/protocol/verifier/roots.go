package verifier

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/singleflight"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

const (
	// rootsInMemory bounds the roots that are not in files. It holds a mixer's input and output at 6 million ballots.
	rootsInMemory = 768 << 20
	// leastRooted is the size of the smallest chunk whose roots repay a file.
	leastRooted = 64 << 10
)

// rootCache keeps the square roots that decode the chunks of lists, so that a node takes each only once. Taking
// them is a third of the cost of checking a list, and does not need the list's proof. So the verifier takes them
// while it waits for that proof, and puts them in one file for each chunk. Those that a shuffle, a proof or a check
// takes stay in memory as far as they fit, since someone is waiting for that work.
//
// The decoder checks each root before using it, so one that is lost or damaged costs only time.
type rootCache struct {
	group  group.Group
	dir    string
	taking singleflight.Group

	mu   sync.Mutex
	held map[election.Hash]heldRoots
	// spent has the chunks whose roots nobody else will need.
	spent            map[election.Hash]bool
	inMemory, onDisk int64
	shrunk           wait.Broadcast
}

// heldRoots is a chunk's roots, or the size of their file. It is empty if the chunk has none.
type heldRoots struct {
	roots    []byte
	fileSize int
}

// newRootCache also finds the files of an earlier run.
func newRootCache(g group.Group, store *chunk.Store) *rootCache {
	c := &rootCache{group: g, dir: store.Beside("roots"), held: map[election.Hash]heldRoots{}, spent: map[election.Hash]bool{}}
	for _, h := range c.filed() {
		c.set(h, heldRoots{fileSize: election.ChunkSize})
	}
	return c
}

// filed names the chunks whose roots have a file.
func (c *rootCache) filed() (hashes []election.Hash) {
	files, _ := os.ReadDir(c.dir) // A missing folder is an empty cache.
	for _, file := range files {
		if h, err := election.ParseHash(file.Name()); err == nil {
			hashes = append(hashes, h)
		}
	}
	return hashes
}

func (c *rootCache) path(h election.Hash) string { return filepath.Join(c.dir, h.String()) }

// set needs the lock.
func (c *rootCache) set(h election.Hash, now heldRoots) {
	c.inMemory += int64(len(now.roots) - len(c.held[h].roots))
	c.onDisk += int64(now.fileSize - c.held[h].fileSize)
	c.held[h] = now
}

// of returns the roots of a chunk, or nil.
func (c *rootCache) of(h election.Hash) []byte {
	c.mu.Lock()
	held := c.held[h]
	c.mu.Unlock()
	if held.fileSize == 0 {
		return held.roots
	}
	roots, _ := durable.ReadFile(c.path(h), election.ChunkSize) // Without them the chunk is decoded in full.
	return roots
}

func (c *rootCache) needs(h election.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, held := c.held[h]
	return !held && !c.spent[h]
}

// share returns the roots of a chunk that is about to be decoded, or nil. It takes them if a later reader may need them.
func (c *rootCache) share(h election.Hash, data []byte) []byte {
	if roots := c.take(h, data, rootsInMemory); roots != nil {
		return roots
	}
	return c.of(h)
}

// take works out, stores and returns the roots of a chunk that needs them. They go to a file once the
// roots in memory have the given size. A chunk that is not part of a list has none.
func (c *rootCache) take(h election.Hash, data []byte, memory int64) []byte {
	roots, _, _ := c.taking.Do(string(h[:]), func() (any, error) {
		var roots []byte
		if c.needs(h) {
			roots = c.group.Roots(data[:min(len(data), election.ChunkSize)])
			c.store(h, roots, memory)
		}
		return roots, nil
	})
	return roots.([]byte)
}

func (c *rootCache) store(h election.Hash, roots []byte, memory int64) {
	c.mu.Lock()
	fits := c.inMemory < memory
	c.mu.Unlock()
	var held heldRoots
	if fits || len(roots) == 0 {
		held.roots = roots
	} else if err := errors.Join(os.MkdirAll(c.dir, 0o700), os.WriteFile(c.path(h), roots, 0o600)); err == nil { // A full disk must not stop the checks.
		held.fileSize = len(roots)
	}
	c.mu.Lock()
	c.set(h, held)
	spent := c.spent[h]
	c.mu.Unlock()
	if spent {
		c.forget([]election.Hash{h})
	}
}

// takeNoMore says that some chunks are being read for the last time.
func (c *rootCache) takeNoMore(hashes []election.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, h := range hashes {
		c.spent[h] = true
	}
}

// forget deletes the roots of chunks that have been checked.
func (c *rootCache) forget(hashes []election.Hash) {
	var files []string
	c.mu.Lock()
	for _, h := range hashes {
		c.spent[h] = true
		if c.held[h].fileSize > 0 {
			files = append(files, c.path(h))
		}
		c.set(h, heldRoots{})
	}
	c.shrunk.Raise()
	c.mu.Unlock()
	for _, file := range files {
		_ = os.Remove(file) // Whatever is left goes when the cache is cleared.
	}
}

// clear deletes all the roots.
func (c *rootCache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, h := range c.filed() {
		_ = os.Remove(c.path(h)) // A file that is left is found by the next run.
	}
	_ = os.Remove(c.dir) // It stays if someone keeps other files there.
	clear(c.held)
	c.inMemory = 0
	c.onDisk = 0
	c.shrunk.Raise()
}

// awaitRoom waits until the files take at most limit bytes.
func (c *rootCache) awaitRoom(ctx context.Context, limit int64) bool {
	for {
		c.mu.Lock()
		size, shrunk := c.onDisk, c.shrunk.Next()
		c.mu.Unlock()
		if size <= limit {
			return true
		} else if !wait.For(ctx, shrunk) {
			return false
		}
	}
}
