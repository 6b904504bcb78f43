package checker

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
	"hustings/internal/util/durable"
	"hustings/internal/util/parallel"
)

// folder is a record on disk. It must hold the record's files and no others.
type folder struct {
	dir string
	// files holds the path of every file, with slashes.
	files map[string]bool
	// scratch holds the first list, which is no part of the record.
	scratch *chunk.Store
	// read holds the hashes of the chunk files that were found good.
	read sync.Map
}

// OpenFolder returns the copy in a folder.
func OpenFolder(dir string, scratch *chunk.Store) (Copy, error) {
	if info, err := os.Stat(dir); err != nil {
		return nil, err
	} else if !info.IsDir() {
		return nil, fmt.Errorf("%s is neither a folder nor an http or https URL", dir)
	}
	if _, err := os.Stat(filepath.Join(dir, record.ManifestFile)); err != nil {
		return nil, verifier.Unreadable(verifier.CheckManifest, fmt.Errorf("%s is not a record: %w", dir, err))
	}
	f := &folder{dir: dir, files: map[string]bool{}, scratch: scratch}
	root := os.DirFS(dir)
	return f, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if !entry.Type().IsRegular() { // Reading a pipe or a device might never end.
			if info, err := fs.Stat(root, path); err != nil || !info.Mode().IsRegular() {
				return verifier.Failf(verifier.CheckFiles, verifier.ThePublisher, "%.200q is not a plain file", path)
			}
		}
		f.files[path] = true
		return nil
	})
}

func (f *folder) Manifest(_ context.Context, parse ManifestParser) (*election.Election, error) {
	data, err := durable.ReadFile(filepath.Join(f.dir, record.ManifestFile), election.MaxManifestSize)
	if err != nil {
		return nil, verifier.Failf(verifier.CheckManifest, verifier.ThePublisher, "cannot read the manifest: %v", err)
	}
	return parse(data)
}

func (f *folder) Open(_ context.Context, e *election.Election) (*record.Log, chunk.Source) {
	return record.OpenFolder(e, f.dir), f
}

func (f *folder) Round(number int, scratch *chunk.Store) (Copy, error) {
	dir := filepath.Join(f.dir, election.RoundPath(number))
	if _, err := os.Stat(dir); err != nil {
		return nil, verifier.Unreadable(verifier.CheckManifest, err)
	}
	return OpenFolder(dir, scratch)
}

// Get implements chunk.Source.
func (f *folder) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	if f.scratch.Has(h) {
		return f.scratch.Get(ctx, h)
	}
	return f.readChunk(ctx, h)
}

// Path implements chunk.Filer.
func (f *folder) Path(h election.Hash) string { return chunk.Folder(f.dir).Path(h) }

func (f *folder) readChunk(ctx context.Context, h election.Hash) ([]byte, error) {
	data, err := chunk.Folder(f.dir).Get(ctx, h)
	if err != nil {
		return nil, &chunkError{h, err}
	}
	f.read.Store(h, true)
	return data, nil
}

// checkChunks reads every chunk of the record that the checks of the mix have not, and returns the names of them all.
func (f *folder) checkChunks(ctx context.Context, notices []election.Notice) ([]election.Hash, error) {
	var blobs []election.Blob
	for _, n := range notices {
		blobs = append(blobs, election.Blobs(n.Entry)...)
	}
	hashes, err := chunk.Named(ctx, f, blobs)
	if err != nil {
		return nil, err
	}
	middle, err := f.middleChunks(ctx, notices)
	if err != nil {
		return nil, err
	}
	hashes = append(hashes, middle...)
	return hashes, parallel.Ranges(len(hashes), 1, func(i, _ int) (err error) {
		if _, done := f.read.Load(hashes[i]); !done {
			_, err = f.readChunk(ctx, hashes[i])
		}
		return err
	})
}

// checkFiles shows that the folder holds nothing but a log of some size, the given chunks, and the folders of so many rounds.
func (f *folder) checkFiles(size int64, hashes []election.Hash, rounds int) error {
	strays := maps.Clone(f.files)
	maps.DeleteFunc(strays, func(path string, _ bool) bool {
		var number int
		_, err := fmt.Sscanf(path, "r/%d/", &number)
		return err == nil && number >= 1 && number <= rounds && strings.HasPrefix("/"+path, election.RoundPath(number)+"/")
	})
	delete(strays, record.ManifestFile)
	delete(strays, record.CheckpointFile)
	delete(strays, record.IndexFile)
	for _, tile := range record.Tiles(size) {
		delete(strays, record.TilePath(tile))
	}
	for _, h := range hashes {
		delete(strays, "chunk/"+h.String())
	}
	if len(strays) > 0 {
		first := slices.Min(slices.Collect(maps.Keys(strays)))
		return verifier.Failf(verifier.CheckFiles, verifier.ThePublisher, "the folder holds files that are no part of the record, %d in all, such as %.200q", len(strays), first)
	}
	return nil
}

// chunkError is a chunk that a folder cannot supply.
type chunkError struct {
	hash election.Hash
	err  error
}

func (e *chunkError) Error() string { return e.err.Error() }

func (e *chunkError) Unwrap() error { return e.err }

// finding reports the missing chunk. It names the entry that the chunk belongs to, if
// the indexes in src show that.
func (e *chunkError) finding(ctx context.Context, state *election.State, src chunk.Source) *Finding {
	for _, n := range state.Notices(0) {
		for _, b := range append(election.Blobs(n.Entry), election.MiddleLists([]election.Notice{n})...) {
			if r, err := chunk.Open(ctx, src, b); b.Index == e.hash || err == nil && slices.Contains(r.Hashes, e.hash) {
				author, _ := state.Election().Author(n.Entry)
				return verifier.Unreadable(verifier.CheckChunk, fmt.Errorf("in the %s data of %s, %w", n.Entry.Kind(), author, e.err)).At(n.Index)
			}
		}
	}
	return verifier.Unreadable(verifier.CheckChunk, e.err)
}
