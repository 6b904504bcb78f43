package mixer

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/wait"
)

// This file is what a mixer knows of the data that other mixers lend it: columns and shares.

// maxLoans bounds one series of loans. No blob has more chunks.
const maxLoans = election.MaxIndexSize/len(election.Hash{}) + 1

// lender names one series of loans in a box.
type lender struct {
	mixer election.Party
	kind  record.LoanKind
}

// hearLoan adds a loan to its series.
func (b *box) hearLoan(from election.Party, loan record.Loan) {
	if loan.Kind != record.Columns && loan.Kind != record.Shares {
		return
	}
	b.lent.Update(func(old map[lender][]election.Hash) map[lender][]election.Hash {
		lent, series := map[lender][]election.Hash{}, lender{from, loan.Kind}
		maps.Copy(lent, old) // Snapshots share the old map.
		if loan.At == 0 {
			lent[series] = nil
		}
		if loan.At == len(lent[series]) && loan.At < maxLoans && loan.Hash != (election.Hash{}) {
			lent[series] = append(lent[series], loan.Hash)
		}
		return lent
	})
}

// borrowed is a lists.List whose chunks are all fetched at once, and kept in memory.
type borrowed struct {
	blob election.Blob
	// opened is closed once the index has come, or failure is set.
	opened  chan struct{}
	failure error
	chunks  []func() ([]byte, error)
	lacking atomic.Int64
}

func borrowBlob(ctx context.Context, source chunk.Source, blob election.Blob) *borrowed {
	b := &borrowed{blob: blob, opened: make(chan struct{})}
	b.lacking.Store(int64(blob.Chunks()))
	go func() {
		defer close(b.opened)
		var r *chunk.Reader
		if r, b.failure = chunk.Open(ctx, source, blob); b.failure != nil {
			return
		}
		for i := range r.Hashes {
			b.chunks = append(b.chunks, sync.OnceValues(func() ([]byte, error) {
				defer b.lacking.Add(-1)
				return r.Chunk(ctx, i)
			}))
		}
		// The swarm fetches in the order of the asking, so only some are asked for at a time.
		const ahead = 48
		var next atomic.Int64
		for range min(ahead, len(b.chunks)) {
			go func() {
				for i := next.Add(1) - 1; i < int64(len(b.chunks)); i = next.Add(1) - 1 {
					_, _ = b.chunks[i]() // Whoever reads the chunk gets the error.
				}
			}()
		}
	}()
	return b
}

// awaited reports whether any of the blob has yet to come.
func (b *borrowed) awaited() bool { return b.lacking.Load() > 0 }

func (b *borrowed) Size() int64 { return b.blob.Size() }

// Chunk returns only bytes that match the blob's digest.
func (b *borrowed) Chunk(ctx context.Context, i int) ([]byte, error) {
	if !wait.For(ctx, b.opened) {
		return nil, ctx.Err()
	} else if b.failure != nil {
		return nil, b.failure
	}
	return b.chunks[i]()
}
