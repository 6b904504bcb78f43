package mixer

import (
	"context"
	"maps"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/relay"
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
	// asked is closed once the chunks have been asked for, or failure is set.
	asked   chan struct{}
	failure error
	chunks  *relay.Batch
}

// borrowBlob asks for a blob's chunks after those of an earlier one, which may be nil.
func borrowBlob(ctx context.Context, source relay.Source, blob election.Blob, earlier *borrowed) *borrowed {
	b := &borrowed{blob: blob, asked: make(chan struct{})}
	go func() {
		defer close(b.asked)
		r, err := chunk.Open(ctx, source, blob)
		if b.failure = err; err != nil {
			return
		}
		if earlier != nil {
			<-earlier.asked
		}
		b.chunks = source.Ask(ctx, r.Hashes...)
	}()
	return b
}

// awaited reports whether any of the blob has yet to come.
func (b *borrowed) awaited() bool {
	select {
	case <-b.asked:
		return b.failure == nil && b.chunks.Awaited()
	default:
		return true
	}
}

func (b *borrowed) Size() int64 { return b.blob.Size() }

// Chunk returns only bytes that match the blob's digest. Its caller checks their length.
func (b *borrowed) Chunk(ctx context.Context, i int) ([]byte, error) {
	if !wait.For(ctx, b.asked) {
		return nil, ctx.Err()
	} else if b.failure != nil {
		return nil, b.failure
	}
	return b.chunks.Get(ctx, i)
}
