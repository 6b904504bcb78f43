package electiontest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// Chunks is a chunk store in memory. The zero value is empty, and it is safe for
// concurrent use.
type Chunks struct{ byHash sync.Map }

// Put is a chunk.Sink.
func (c *Chunks) Put(data []byte) (election.Hash, error) {
	h := election.Hash(sha256.Sum256(data))
	c.byHash.Store(h, bytes.Clone(data))
	return h, nil
}

// Get implements chunk.Source. It never waits.
func (c *Chunks) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	data, ok := c.byHash.Load(h)
	if !ok {
		return nil, fmt.Errorf("chunk %s is %w", h, chunk.ErrMissing)
	}
	return bytes.Clone(data.([]byte)), ctx.Err()
}
