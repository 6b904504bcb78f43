package electiontest

import (
	"crypto/ed25519"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/crypto/hashtree"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// Files is a record: the content of each file, by its path with slashes.
type Files map[string][]byte

// Files returns the record of the log so far.
func (p *Poll) Files() Files { return p.FilesOf(p.Entries) }

// FilesOf returns the record that a quorum of replicas would sign for any log,
// whether or not the rules allow it.
func (p *Poll) FilesOf(entries [][]byte) Files {
	p.t.Helper()
	files, size := Files{record.ManifestFile: p.Bytes}, int64(len(entries))
	var hashes hashtree.Hashes
	hashes.Add(entries...)
	for _, raw := range entries {
		if entry, err := p.Parse(raw); err == nil {
			p.addChunks(files, election.Blobs(entry))
		}
	}
	files[record.CheckpointFile] = p.Checkpoint(tlog.Tree{N: size, Hash: hashes.Root(size)}).Note
	for _, tile := range record.Tiles(size) {
		if tile.L < 0 {
			files[record.TilePath(tile)] = record.AppendBundle(nil, entries[tile.N*record.TileWidth:][:tile.W]...)
			continue
		}
		data, err := tlog.ReadTileData(tile, &hashes)
		p.check(err)
		files[record.TilePath(tile)] = data
	}
	return files
}

func (p *Poll) addChunks(files Files, blobs []election.Blob) {
	for _, b := range blobs {
		names := []election.Hash{b.Index}
		if r, err := chunk.Open(p.t.Context(), p.Chunks, b); err == nil {
			names = append(names, r.Hashes...)
		}
		for _, h := range names {
			if data, ok := p.Chunks.byHash.Load(h); ok {
				files["chunk/"+h.String()] = data.([]byte)
			}
		}
	}
}

// Checkpoint signs any tree with the first replicas, as many as make it stand.
func (p *Poll) Checkpoint(tree tlog.Tree) record.Checkpoint {
	signatures := make([][]byte, len(p.Replicas))
	for i := range record.QuorumOf(p.Election).Alone {
		signatures[i] = ed25519.Sign(p.Key(election.Board, i).Signing(), record.Head{Tree: tree}.Body(p.Election))
	}
	signed := record.SignedTree{Head: record.Head{Tree: tree}, Signatures: signatures}
	return record.Checkpoint{Tree: tree, Note: signed.Note(p.Election)}
}

// Save writes the files below dir.
func (f Files) Save(dir string) error {
	for name, data := range f {
		path := filepath.Join(dir, filepath.FromSlash(name))
		if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
			return err
		}
		if err := os.WriteFile(path, data, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// ServeHTTP serves the files as a plain web server would.
func (f Files) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	data, ok := f[strings.TrimPrefix(r.URL.Path, "/")]
	if !ok {
		http.NotFound(w, r)
		return
	}
	_, _ = w.Write(data) // A client that has gone needs no answer.
}

// Thaw returns the poll of a record of up to one tile of entries. It has no party's key, so it can post nothing.
func Thaw(t testing.TB, f Files) *Poll {
	t.Helper()
	p := &Poll{t: t, Chunks: new(Chunks)}
	var err error
	p.Election, err = election.Load(f[record.ManifestFile], true)
	p.check(err)
	for name, data := range f {
		if strings.HasPrefix(name, "chunk/") {
			_, err := p.Chunks.Put(data)
			p.check(err)
		} else if strings.HasPrefix(name, "tile/entries/") {
			p.Entries, _ = record.SplitBundle(data, record.TileWidth)
		}
	}
	return p.Branch(t)
}
