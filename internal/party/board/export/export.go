// Package export writes a board's record as static files, from replicas or from their data folders.
package export

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
	"hustings/internal/util/hedge"
	"hustings/internal/util/parallel"
)

const (
	// exportWidth is how many chunks are fetched at once, and exportTries how often any file is asked for.
	exportWidth = 8
	exportTries = 8
	// readStep is how many entries are read from a data folder at once.
	readStep = 1 << 15
)

// Source says where Write finds the record.
type Source struct {
	// Servers are replicas or mirrors. Without any, the log is read from the
	// first of Folders, as far as the checkpoint that it holds.
	Servers []chunk.Peer
	// Folders are replicas' data folders. Their chunks are linked, not copied,
	// where the file system allows.
	Folders []string
}

// Write puts the record, as far as its latest checkpoint, into the new or
// empty folder dir, as static files. It checks every byte against that
// checkpoint, which it writes last and returns.
func Write(ctx context.Context, e *election.Election, from Source, dir string) (record.Checkpoint, error) {
	if held, _ := os.ReadDir(dir); len(held) > 0 {
		return record.Checkpoint{}, fmt.Errorf("%s is not empty", dir)
	}
	x := &exporter{e: e, from: from, dir: dir}
	if err := x.write(record.ManifestFile, e.Bytes); err != nil {
		return record.Checkpoint{}, err
	}
	readLog := x.readServers
	if len(from.Servers) == 0 {
		readLog = x.readFolder
	}
	c, err := readLog(ctx)
	if err == nil {
		err = x.finishTiles()
	}
	if err == nil {
		err = x.copyChunks(ctx)
	}
	if err != nil {
		return c, err
	}
	return c, durable.WriteFile(filepath.Join(dir, record.CheckpointFile), c.Note, 0o644)
}

type exporter struct {
	e      *election.Election
	from   Source
	dir    string
	client *record.Client

	pending [][]byte    // entries that do not fill a bundle yet
	roots   []tlog.Hash // of each full bundle so far
	named   []election.Blob
}

func (x *exporter) readServers(ctx context.Context) (record.Checkpoint, error) {
	x.client = record.NewClient(x.e, x.from.Servers)
	log := record.NewLog(x.e, x.from.Servers)
	log.Retries = exportTries - 1
	c, err := log.Latest(ctx)
	if err != nil {
		return c, err
	}
	return c, log.Read(ctx, c, 0, func(_ int64, entries [][]byte) error { return x.add(entries) })
}

func (x *exporter) readFolder(ctx context.Context) (record.Checkpoint, error) {
	// The checkpoint is read first, so that the log of a running replica covers it.
	folder := x.from.Folders[0]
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

func (x *exporter) copyChunks(ctx context.Context) error {
	hashes, err := chunk.Named(ctx, x, x.named)
	if err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(exportWidth)
	for _, h := range hashes {
		g.Go(func() error {
			_, err := x.Get(ctx, h)
			return err
		})
	}
	return g.Wait()
}

// Get implements chunk.Source. It puts each chunk that it returns into the export.
func (x *exporter) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	out, path := chunk.Folder(x.dir), "chunk/"+h.String()
	if data, err := out.Get(ctx, h); err == nil {
		return data, nil
	}
	err := fmt.Errorf("chunk %s is %w", h, chunk.ErrMissing)
	for _, folder := range x.from.Folders {
		var data []byte
		if data, err = chunk.Folder(folder).Get(ctx, h); err != nil {
			continue
		}
		if os.MkdirAll(filepath.Dir(out.Path(h)), 0o755) == nil && os.Link(chunk.Folder(folder).Path(h), out.Path(h)) == nil {
			return data, nil
		}
		return data, x.write(path, data)
	}
	for try := 0; x.client != nil && try < exportTries; try++ {
		var data []byte
		data, err = record.Get(ctx, x.client, "/"+path, election.MaxIndexSize, func(data []byte) ([]byte, error) {
			if sha256.Sum256(data) != h {
				return nil, fmt.Errorf("chunk %s %w", h, chunk.ErrDamaged)
			}
			return data, nil
		})
		if err == nil {
			return data, x.write(path, data)
		}
		if err := hedge.Pause(ctx, try); err != nil {
			return nil, err
		}
	}
	return nil, err
}

// write does not sync: a record has a hundred thousand files, and a checker finds any damage.
func (x *exporter) write(name string, data []byte) error {
	path := filepath.Join(x.dir, filepath.FromSlash(name))
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}
