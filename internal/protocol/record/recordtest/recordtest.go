// Package recordtest is a signed log in memory, and servers for it.
package recordtest

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/crypto/hashtree"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/remote"
)

// Board is a log in memory that a poll's replicas sign.
type Board struct {
	*electiontest.Poll
	Log [][]byte
	hashtree.Hashes
}

// NewBoard holds n entries that begin with prefix.
func NewBoard(p *electiontest.Poll, prefix string, n int) *Board {
	b := &Board{Poll: p}
	for i := range n {
		b.Add(fmt.Appendf(nil, "%s %d", prefix, i))
	}
	return b
}

// Add appends an entry.
func (b *Board) Add(entry []byte) {
	b.Hashes.Add(entry)
	b.Log = append(b.Log, entry)
}

// Signed returns a checkpoint of the first entries that some replicas have signed.
func (b *Board) Signed(size int, replicas ...int) record.Checkpoint {
	tree := tlog.Tree{N: int64(size), Hash: b.Root(int64(size))}
	signatures := make([][]byte, len(b.Replicas))
	for _, i := range replicas {
		signatures[i] = ed25519.Sign(b.Key(election.Board, i).Signing(), record.Head{Tree: tree}.Body(b.Election))
	}
	signed := record.SignedTree{Head: record.Head{Tree: tree}, Signatures: signatures}
	return record.Checkpoint{Tree: tree, Note: signed.Note(b.Election)}
}

// Checkpoint returns a standing checkpoint of the whole log.
func (b *Board) Checkpoint() record.Checkpoint { return b.Standing(len(b.Log)) }

// Standing returns a standing checkpoint of the first entries.
func (b *Board) Standing(size int) record.Checkpoint {
	return b.Signed(size, []int{0, 2, 3, 4}[:record.QuorumOf(b.Election).Alone]...)
}

// Receipt proves an entry.
func (b *Board) Receipt(index int) *record.Receipt {
	c := b.Checkpoint()
	return &record.Receipt{Entry: b.Log[index], Index: int64(index), Proof: b.Prove(c.N, int64(index)), Checkpoint: c}
}

// Files returns the checkpoint and the tiles, by path.
func (b *Board) Files() map[string][]byte {
	files := map[string][]byte{record.CheckpointFile: b.Checkpoint().Note}
	for _, t := range record.Tiles(int64(len(b.Log))) {
		if t.L < 0 {
			files[record.TilePath(t)] = record.AppendBundle(nil, b.Log[t.N*record.TileWidth:][:t.W]...)
		} else {
			files[record.TilePath(t)] = must(tlog.ReadTileData(t, b))
		}
	}
	return files
}

// Serve starts a server that ends with the test.
func Serve(t *testing.T, handler http.HandlerFunc) remote.Peer {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return remote.Peer{URL: server.URL, Client: server.Client()}
}

// Mirror serves files.
func Mirror(t *testing.T, files func() map[string][]byte) remote.Peer {
	return Serve(t, func(w http.ResponseWriter, r *http.Request) {
		if data, ok := files()[strings.TrimPrefix(r.URL.Path, "/")]; ok {
			_, _ = w.Write(data)
		} else {
			http.NotFound(w, r)
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
