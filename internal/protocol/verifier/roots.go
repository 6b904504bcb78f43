package verifier

import (
	"context"
	"iter"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// rootFile keeps the square roots that decoding takes, for the latest chunks, in
// a ring of slots. A decoder checks each root before it uses it, so nothing here is
// trusted: a slot that was lost, damaged or overwritten costs only time.
type rootFile struct {
	group group.Group
	file  *os.File

	mu     sync.Mutex
	slots  map[election.Hash]rootSlot
	owners []election.Hash
	next   int
}

type rootSlot struct {
	offset int64
	// fill writes the roots, the first time that it is called, and returns their length.
	fill func() int
}

func newRootFile(g group.Group, file *os.File, slots int) *rootFile {
	return &rootFile{group: g, file: file, slots: map[election.Hash]rootSlot{}, owners: make([]election.Hash, slots)}
}

// slot returns a chunk's slot, and takes the oldest one if it has none.
func (f *rootFile) slot(ctx context.Context, src chunk.Source, h election.Hash) (s rootSlot, err error) {
	f.mu.Lock()
	s, ok := f.slots[h]
	f.mu.Unlock()
	if ok {
		return s, nil
	}
	// The read may wait, so it comes before others can depend on it.
	data, err := src.Get(ctx, h)
	if err != nil {
		return s, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if s, ok := f.slots[h]; ok {
		return s, nil
	}
	s.offset = int64(f.next) * election.ChunkSize
	s.fill = sync.OnceValue(func() int {
		n, _ := f.file.WriteAt(f.group.Roots(data[:min(len(data), election.ChunkSize)]), s.offset) // Fewer roots are no roots.
		return n
	})
	delete(f.slots, f.owners[f.next])
	f.slots[h], f.owners[f.next], f.next = s, h, (f.next+1)%len(f.owners)
	return s, nil
}

// of returns the roots of a chunk, or nil.
func (f *rootFile) of(ctx context.Context, src chunk.Source, h election.Hash) []byte {
	s, err := f.slot(ctx, src, h)
	if err != nil {
		return nil
	}
	roots := make([]byte, s.fill())
	if _, err := f.file.ReadAt(roots, s.offset); err != nil {
		return nil
	}
	return roots
}

// decodeAhead spends the wait for proofs on the square roots of the lists that
// have come, which are a third of the cost of checking them.
func (e *Verifier) decodeAhead(ctx context.Context, src chunk.Source) {
	complete := func(s Status) bool { return s.Complete }
	if e.config.Scope < ScopeCount {
		// A mixer needs the last list's roots to decrypt, and stores only its own shares.
		e.keepRoots(ctx, src, complete, func(Status) bool { return e.config.State.Summary().Phase == election.Final })
		return
	}
	// The shares' roots take the place of the lists', so that a disk never holds both.
	counted := func(s Status) bool { return s.Count != nil }
	e.keepRoots(ctx, src, complete, complete)
	e.keepRoots(ctx, src, counted, counted)
}

// keepRoots starts a file of roots once the poll is closed. It adds those of the
// chain's last list and of all that arrives until enough holds, and removes it once over does.
func (e *Verifier) keepRoots(ctx context.Context, src chunk.Source, enough, over func(Status) bool) {
	status, err := e.Wait(ctx, func(s Status) bool { return s.Closed })
	if err != nil {
		return
	}
	file, discard, err := e.config.Store.Scratch()
	if err != nil {
		return // The checks work without it.
	}
	defer discard()
	// Each list has its slots, and so has each proof, though it leaves them empty.
	lists := len(e.election.Mixers)*3/2 + 2
	roots := newRootFile(e.election.Group, file, lists*(status.Input.Chunks()+2))
	status.Mix.roots.Store(roots)
	defer status.Mix.roots.Store(nil)

	ahead, stop := context.WithCancel(ctx)
	var taking sync.WaitGroup
	taking.Go(func() { roots.takeAll(ahead, src, status.Last, e.config.Store) })
	_, _ = e.Wait(ctx, enough) // It fails only if ctx has ended.
	stop()
	taking.Wait()
	_, _ = e.Wait(ctx, over)
}

// takeAll takes the roots of a list, and then of each chunk that enters the store,
// until ctx ends. It leaves half the cores to the network.
func (f *rootFile) takeAll(ctx context.Context, src chunk.Source, list election.Blob, store *chunk.Store) {
	arrivals := store.Arrivals(ctx)
	r, err := chunk.Open(ctx, src, list)
	if err != nil {
		return
	}
	var g errgroup.Group
	g.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for _, hashes := range []iter.Seq[election.Hash]{slices.Values(r.Hashes), arrivals} {
		for h := range hashes {
			g.Go(func() error {
				if s, err := f.slot(ctx, src, h); err == nil {
					s.fill()
				}
				return nil
			})
		}
	}
	_ = g.Wait() // No task fails.
}
