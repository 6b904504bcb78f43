// Package export writes a board's record as static files, from replicas or from their data folders.
package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

const (
	// logTries is how often a file of the log is asked for.
	logTries = 8
	// standstill is how long no chunk may move before the export fails.
	standstill = 30 * time.Second
	// readStep is how many entries are read from a data folder at once.
	readStep = 1 << 15
	// syncsAtOnce lets the file system commit many of a record's hundred thousand files together.
	syncsAtOnce = 64
)

// Source says where Write finds the record.
type Source struct {
	// Servers are replicas or mirrors. Without any, the log is read from the
	// first of Folders, as far as the checkpoint that it holds.
	Servers []remote.Peer
	// Folders are replicas' data folders. Their chunks are linked, not copied,
	// where the file system allows.
	Folders []string
	// Reach, if set, is a checkpoint that the log from Servers must extend. A server that lags behind it is passed over.
	Reach *record.Checkpoint
	// Extends lets the log replace a whole copy in the folder. The caller has checked that Reach extends that copy.
	Extends bool
}

// ErrCopied says that a folder holds a whole copy of the election's record.
var ErrCopied = errors.New("it already holds a copy of this election's record")

// Write puts the record, as far as its latest checkpoint, into the folder dir, as static
// files. It checks every byte against that checkpoint, which it writes last, once all else is durable, and returns.
// The folder is new, or empty, or holds an unfinished export of the same election, whose
// files are then not downloaded again.
func Write(ctx context.Context, e *election.Election, from Source, dir string) (record.Checkpoint, error) {
	held, _ := os.ReadDir(dir) // A folder that is missing is made.
	resumed := len(held) > 0
	if resumed {
		if err := resume(e, dir, held); err != nil && (!from.Extends || !errors.Is(err, ErrCopied)) {
			return record.Checkpoint{}, err
		}
	}
	x := &exporter{e: e, from: from, dir: dir}
	if len(held) <= 1 { // Otherwise the manifest is whole, and writing it again could cut it short.
		if err := x.write(record.ManifestFile, e.Bytes); err != nil {
			return record.Checkpoint{}, err
		}
	}
	c, err := x.copyLog(ctx, resumed)
	if resumed && err != nil && !errors.Is(err, record.ErrUnavailable) && ctx.Err() == nil {
		// The earlier run may have left a file short.
		x = &exporter{e: e, from: from, dir: dir}
		c, err = x.copyLog(ctx, false)
	}
	if resumed && err == nil {
		err = x.dropOtherTiles(c.N)
	}
	if err == nil {
		err = x.copyChunks(ctx)
	}
	if err == nil {
		err = syncAll(ctx, dir)
	}
	if err == nil {
		err = x.copyRounds(ctx)
	}
	if err != nil {
		return c, err
	}
	return c, durable.WriteFile(filepath.Join(dir, record.CheckpointFile), c.Note, 0o644)
}

type exporter struct {
	e    *election.Election
	from Source
	dir  string

	pending [][]byte    // entries that do not fill a bundle yet
	roots   []tlog.Hash // of each full bundle so far
	named   []election.Blob
	// notices name the lists between partners, which the replicas copy once the result is final.
	notices []election.Notice
	final   bool
}

// resume returns nil if an export of e can go on in a folder, and deletes the temporary files that a kill left there.
func resume(e *election.Election, dir string, held []os.DirEntry) error {
	if !isExport(e, dir, held) {
		return fmt.Errorf("%s is not empty, and holds no export of this election", dir)
	}
	var errs []error
	for _, file := range held {
		if durable.IsTemp(file.Name()) {
			errs = append(errs, os.Remove(filepath.Join(dir, file.Name())))
		}
	}
	if err := errors.Join(errs...); err != nil || !slices.ContainsFunc(held, func(file os.DirEntry) bool { return file.Name() == record.CheckpointFile }) {
		return err
	}
	return fmt.Errorf("%s is not empty: %w", dir, ErrCopied)
}

// isExport reports whether a folder holds only what an export of e leaves.
// A replica's data folder has other files too.
func isExport(e *election.Election, dir string, held []os.DirEntry) bool {
	manifest, err := durable.ReadFile(filepath.Join(dir, record.ManifestFile), election.MaxManifestSize)
	cutShort := len(held) == 1 && bytes.HasPrefix(e.Bytes, manifest) // It is written first, and a full disk can end that.
	return err == nil && (cutShort || bytes.Equal(manifest, e.Bytes)) && !slices.ContainsFunc(held, func(file os.DirEntry) bool {
		return !slices.Contains([]string{record.ManifestFile, record.CheckpointFile, record.IndexFile, "tile", "chunk", election.RoundsFolder}, file.Name()) && !durable.IsTemp(file.Name())
	})
}

// dropOtherTiles deletes the tiles that an earlier run wrote for a log of another size.
func (x *exporter) dropOtherTiles(size int64) error {
	wanted := map[string]bool{}
	for _, tile := range record.Tiles(size) {
		wanted[record.TilePath(tile)] = true
	}
	return fs.WalkDir(os.DirFS(x.dir), ".", func(name string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() || wanted[name] || !strings.HasPrefix(name, "tile/") {
			return err
		}
		return os.Remove(filepath.Join(x.dir, filepath.FromSlash(name)))
	})
}

func (x *exporter) copyLog(ctx context.Context, reuse bool) (c record.Checkpoint, err error) {
	if len(x.from.Servers) == 0 {
		c, err = x.awaitFolder(ctx)
	} else {
		c, err = x.readServers(ctx, reuse)
	}
	if err != nil {
		return c, err
	}
	return c, x.finishTiles()
}

func (x *exporter) readServers(ctx context.Context, reuse bool) (record.Checkpoint, error) {
	log := remote.NewLog(x.e, x.from.Servers)
	log.Retries = logTries - 1
	if reuse {
		log.Reuse(x.dir)
	}
	if x.from.Reach != nil {
		log.Recall(*x.from.Reach)
	}
	c, err := log.Latest(ctx)
	if err != nil {
		return c, err
	}
	return c, log.Read(ctx, c, 0, func(_ int64, entries [][]byte) error { return x.add(entries) })
}

// errUnsaved says that a data folder's log has the result, and its checkpoint does not.
var errUnsaved = errors.New("this data folder has the result, but not yet the checkpoint that proves it: start its replica, or export from another")

// awaitFolder gives a running replica time to save the checkpoint of the result.
func (x *exporter) awaitFolder(ctx context.Context) (record.Checkpoint, error) {
	const tries, pause = 20, 250 * time.Millisecond
	for try := 1; ; try++ {
		c, err := x.readFolder(ctx, x.from.Folders[0])
		if !errors.Is(err, errUnsaved) || try == tries || !wait.Sleep(ctx, pause) {
			return c, err
		}
	}
}

func (x *exporter) readFolder(ctx context.Context, folder string) (record.Checkpoint, error) {
	// The checkpoint is read first, so that the log of a running replica covers it.
	note, err := durable.ReadFile(filepath.Join(folder, record.CheckpointFile), record.MaxCheckpointSize)
	if err != nil {
		return record.Checkpoint{}, err
	}
	store, err := logstore.OpenReadOnly(filepath.Join(folder, logstore.FileName), x.e.ID)
	if err != nil {
		return record.Checkpoint{}, err
	}
	defer store.Close()
	c, err := store.OpenCheckpoint(x.e, note)
	if err != nil {
		return record.Checkpoint{}, err
	}
	if size := store.Committed().N; size > c.N {
		last, err := store.Entries(size-1, size)
		if err != nil {
			return record.Checkpoint{}, err
		}
		if bytes.HasPrefix(last[0], []byte{byte(election.KindResult)}) {
			return record.Checkpoint{}, errUnsaved
		}
	}
	for lo := int64(0); lo < c.N && err == nil; lo += readStep {
		var entries [][]byte
		if entries, err = store.Entries(lo, min(lo+readStep, c.N)); err == nil {
			err = errors.Join(x.add(entries), ctx.Err())
		}
	}
	return *c, err
}

// add writes the bundles that the next entries fill, with their tiles at level 0.
func (x *exporter) add(entries [][]byte) error {
	for _, raw := range entries {
		if len(raw) == 0 || election.Kind(raw[0]).Author() == "" {
			continue
		}
		entry, _ := x.e.Parse(raw) // What does not parse is for a checker to find.
		x.named = append(x.named, election.Blobs(entry)...)
		x.notices = append(x.notices, election.Notice{Entry: entry})
		x.final = election.Kind(raw[0]).Ends()
	}
	x.pending = append(x.pending, entries...)
	first, full := len(x.roots), len(x.pending)/record.TileWidth
	x.roots = append(x.roots, make([]tlog.Hash, full)...)
	err := parallel.Ranges(full, 1, func(i, _ int) (err error) {
		x.roots[first+i], err = x.writeBundle(first+i, x.pending[i*record.TileWidth:][:record.TileWidth])
		return err
	})
	x.pending = slices.Clone(x.pending[full*record.TileWidth:])
	return err
}

func (x *exporter) writeBundle(n int, entries [][]byte) (tlog.Hash, error) {
	tile := tlog.Tile{H: record.TileHeight, L: -1, N: int64(n), W: len(entries)}
	if err := x.write(record.TilePath(tile), record.AppendBundle(nil, entries...)); err != nil {
		return tlog.Hash{}, err
	}
	return x.writeTile(0, n, logstore.HashLeaves(entries))
}

// writeTile writes a tile of hashes, and returns their root.
func (x *exporter) writeTile(level, n int, hashes []tlog.Hash) (tlog.Hash, error) {
	tile := tlog.Tile{H: record.TileHeight, L: level, N: int64(n), W: len(hashes)}
	return logstore.Root(hashes), x.write(record.TilePath(tile), logstore.JoinHashes(hashes))
}

// finishTiles writes the last bundle, and the tiles above level 0.
func (x *exporter) finishTiles() error {
	if len(x.pending) > 0 {
		if _, err := x.writeBundle(len(x.roots), x.pending); err != nil {
			return err
		}
	}
	for level, hashes := 1, x.roots; len(hashes) > 0; level++ {
		var above []tlog.Hash
		for tile := range slices.Chunk(hashes, record.TileWidth) {
			root, err := x.writeTile(level, len(above), tile)
			if err != nil {
				return err
			}
			if len(tile) == record.TileWidth {
				above = append(above, root)
			}
		}
		hashes = above
	}
	return nil
}

// write does not sync, since syncAll can do many files at once.
func (x *exporter) write(name string, data []byte) error {
	path := filepath.Join(x.dir, filepath.FromSlash(name))
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

// syncAll makes every file in and below dir durable, with its name.
func syncAll(ctx context.Context, dir string) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(syncsAtOnce)
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			g.Go(func() error {
				file, err := durable.Open(filepath.Join(dir, filepath.FromSlash(name)), os.O_WRONLY)
				if err != nil {
					return err
				}
				return errors.Join(durable.Sync(file), file.Close())
			})
		}
		return cmp.Or(err, ctx.Err())
	})
	if err := cmp.Or(g.Wait(), err); err != nil {
		return err
	}
	return durable.Settle(dir)
}
