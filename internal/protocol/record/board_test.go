package record_test

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
)

// board is a log in memory that a poll's replicas sign.
type board struct {
	*electiontest.Poll
	log    [][]byte
	stored []tlog.Hash
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newBoard holds n entries that begin with prefix.
func newBoard(p *electiontest.Poll, prefix string, n int) *board {
	b := &board{Poll: p}
	for i := range n {
		b.add(fmt.Appendf(nil, "%s %d", prefix, i))
	}
	return b
}

func (b *board) add(entry []byte) {
	b.stored = append(b.stored, must(tlog.StoredHashes(int64(len(b.log)), entry, b))...)
	b.log = append(b.log, entry)
}

func (b *board) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = b.stored[index]
	}
	return hashes, nil
}

func (b *board) signed(size int, replicas ...int) record.Checkpoint {
	tree := tlog.Tree{N: int64(size), Hash: must(tlog.TreeHash(int64(size), b))}
	signatures := make([][]byte, len(b.Replicas))
	for _, i := range replicas {
		signatures[i] = ed25519.Sign(b.Key(election.Board, i).Signing(), record.Head{Tree: tree}.Body(b.Election))
	}
	signed := record.SignedTree{Head: record.Head{Tree: tree}, Signatures: signatures}
	return record.Checkpoint{Tree: tree, Note: signed.Note(b.Election)}
}

func (b *board) checkpoint() record.Checkpoint { return b.standing(len(b.log)) }

func (b *board) standing(size int) record.Checkpoint {
	return b.signed(size, []int{0, 2, 3, 4}[:record.QuorumOf(b.Election).Alone]...)
}

func (b *board) receipt(index int) *record.Receipt {
	c := b.checkpoint()
	return &record.Receipt{Entry: b.log[index], Index: int64(index), Proof: must(tlog.ProveRecord(c.N, int64(index), b)), Checkpoint: c}
}

func (b *board) files() map[string][]byte {
	files := map[string][]byte{record.CheckpointFile: b.checkpoint().Note}
	for _, t := range record.Tiles(int64(len(b.log))) {
		if t.L < 0 {
			files[record.TilePath(t)] = record.AppendBundle(nil, b.log[t.N*record.TileWidth:][:t.W]...)
		} else {
			files[record.TilePath(t)] = must(tlog.ReadTileData(t, b))
		}
	}
	return files
}

func serve(t *testing.T, handler http.HandlerFunc) chunk.Peer {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return chunk.Peer{URL: server.URL, Client: server.Client()}
}

func mirror(t *testing.T, files func() map[string][]byte) chunk.Peer {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		if data, ok := files()[strings.TrimPrefix(r.URL.Path, "/")]; ok {
			_, _ = w.Write(data)
		} else {
			http.NotFound(w, r)
		}
	})
}
