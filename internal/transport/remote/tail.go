package remote

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/hedge"
)

const (
	// shortStep is the most bundles that a Tail checks by their root alone. At 30,000 voters a second, the log grows by that in a quarter of a second.
	shortStep = 64
	// catchUpFetchers is enough bundles at once to keep a link busy between distant sites.
	catchUpFetchers = 64
)

// A Tail follows the end of a growing log in many short steps. It remembers the right
// edge of the Merkle tree, and works out each new root from that edge and the new
// entries. A step therefore downloads only the new entries, in one round of requests,
// and needs no tiles of hashes. One goroutine at a time may use a Tail.
type Tail struct {
	log      *Log
	verifier *record.Verifier
	steps    *hedge.Pool
	// edge is that of the entries handed on so far.
	edge edge
	// asked counts the calls of Latest.
	asked int
}

// NewTail returns a reader of the replicas' log, which has handed on no entry yet. It asks the
// replica that home names first.
func NewTail(v *record.Verifier, replicas []Peer, home func() int) *Tail {
	log := newLog(v, replicas)
	log.first = home
	log.fetchers = catchUpFetchers
	return &Tail{log: log, verifier: v, steps: hedge.NewPool(len(replicas), 100*time.Millisecond, time.Second)}
}

// Resume makes a new Tail go on after a checkpoint, whose entries the caller has from an earlier run.
func (t *Tail) Resume(c record.Checkpoint) {
	t.log.Recall(c)
	t.edge = edge{size: c.N}
}

// Latest returns one replica's checkpoint, and asks a different replica at each call.
// It does not compare the checkpoint with the log so far.
func (t *Tail) Latest(ctx context.Context) (record.Checkpoint, error) {
	t.asked++
	return record.Ask(ctx, t.log, record.Question{Checkpoint: true, Turn: t.asked}, func(get record.Getter) (record.Checkpoint, error) {
		note, err := get(ctx, record.CheckpointFile, record.MaxCheckpointSize)
		if err != nil {
			return record.Checkpoint{}, err
		}
		return t.verifier.Checkpoint(note)
	})
}

// Require makes the tail accept only logs that agree with a checkpoint. It returns the
// longest checkpoint required so far. The error is a *Fork if two of them conflict.
func (t *Tail) Require(ctx context.Context, c record.Checkpoint) (record.Checkpoint, error) {
	if err := t.log.Include(ctx, c); err != nil {
		return record.Checkpoint{}, err
	}
	return t.log.Seen(), nil
}

// Advance hands on, in order, the entries up to a checkpoint that it has not handed
// on before. After a failed download it can be called again. The error is a *Fork
// if the checkpoint conflicts with an earlier one.
func (t *Tail) Advance(ctx context.Context, c record.Checkpoint, use func(entries [][]byte) error) error {
	if c.N <= t.edge.size {
		return nil
	}
	if t.edge.whole() && t.edge.size == t.log.Seen().N && c.N/record.TileWidth-t.edge.size/record.TileWidth < shortStep {
		// If no replica's entries give the signed root, the slower read below uses the
		// tiles, and finds out whether the log has forked.
		try := t.edge.step(ctx, c.Tree)
		if s, err := race(ctx, t.log, t.steps, t.log.first(), func(i int) (step, error) { return fromCopy(t.log, i, try) }); err == nil {
			t.log.Recall(c)
			t.edge = s.edge
			return use(s.entries)
		}
	}
	c, err := t.Require(ctx, c)
	if err != nil {
		return err
	}
	err = t.log.Read(ctx, c, t.edge.size, func(first int64, entries [][]byte) error {
		t.edge = edge{size: first + int64(len(entries))}
		return use(entries)
	})
	if err != nil {
		return err
	}
	// Without the edge, the next step is merely a slow one.
	t.edge.roots, _ = record.Ask(ctx, t.log, record.Question{}, func(get record.Getter) ([]tlog.Hash, error) {
		return t.log.Hashes(ctx, get, c.Tree).ReadHashes(edgeIndexes(c.N))
	})
	return nil
}

// An edge is the roots of the full subtrees that make up a tree, the largest first.
// There is one for each set bit of the size: a tree of 13 entries has subtrees of 8, 4
// and 1.
type edge struct {
	size  int64
	roots []tlog.Hash
}

func (e edge) whole() bool { return len(e.roots) == bits.OnesCount64(uint64(e.size)) }

func edgeIndexes(size int64) (indexes []int64) {
	for level := bits.Len64(uint64(size)) - 1; level >= 0; level-- {
		if size>>level&1 == 1 {
			indexes = append(indexes, tlog.StoredHashIndex(level, size>>level-1))
		}
	}
	return indexes
}

// with returns the edge of the tree that has one or more entries more, and that tree.
func (e edge) with(entries [][]byte) (edge, tlog.Tree) {
	e.roots = slices.Clone(e.roots)
	for _, entry := range entries {
		hash := tlog.RecordHash(entry)
		for carry := e.size; carry&1 == 1; carry >>= 1 {
			last := len(e.roots) - 1
			hash = tlog.NodeHash(e.roots[last], hash)
			e.roots = e.roots[:last]
		}
		e.size++
		e.roots = append(e.roots, hash)
	}
	root := e.roots[len(e.roots)-1]
	for _, left := range slices.Backward(e.roots[:len(e.roots)-1]) {
		root = tlog.NodeHash(left, root)
	}
	return e, tlog.Tree{N: e.size, Hash: root}
}

// A step is the entries that lead to a new edge.
type step struct {
	entries [][]byte
	edge    edge
}

var errStep = errors.New("the entries do not give the signed checkpoint")

// step returns the function that gets from one copy the entries between e and a larger tree.
func (e edge) step(ctx context.Context, to tlog.Tree) func(record.Getter) (step, error) {
	return func(get record.Getter) (step, error) {
		first := e.size / record.TileWidth
		bundles := make([][][]byte, (to.N+record.TileWidth-1)/record.TileWidth-first)
		var group errgroup.Group
		for i := range bundles {
			group.Go(func() error {
				tile := record.BundleTile(first+int64(i), to.N)
				data, err := get(ctx, record.TilePath(tile), int64(tile.W*(2+election.MaxEntrySize)))
				bundles[i], _ = record.SplitBundle(data, tile.W)
				if err == nil && len(bundles[i]) != tile.W {
					return errStep
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return step{}, err
		}
		entries := slices.Concat(bundles...)[e.size%record.TileWidth:]
		next, tree := e.with(entries)
		if tree != to {
			return step{}, errStep
		}
		return step{entries, next}, nil
	}
}
