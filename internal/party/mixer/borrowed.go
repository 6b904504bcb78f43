package mixer

import (
	"context"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/relay"
	"hustings/internal/util/wait"
)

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
