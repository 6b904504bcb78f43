package record

import (
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/hedge"
)

// Chunks returns the replicas as a source of chunks, for a party that stores none.
// It tries for each chunk until its context ends.
func (c *Client) Chunks() chunk.Source {
	return replicaChunks{c.replicas, hedge.NewPool(len(c.replicas), 500*time.Millisecond, 3*time.Second)}
}

type replicaChunks struct {
	replicas []chunk.Peer
	pool     *hedge.Pool
}

// Get implements chunk.Source. Each replica serves a share of the chunks.
func (c replicaChunks) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	return hedge.Retry(ctx, func() ([]byte, error) {
		data, _, err := hedge.Do(ctx, c.pool, int(h[0]), func(i int) ([]byte, error) {
			data, err := Download(ctx, c.replicas[i], "chunk/"+h.String(), election.MaxIndexSize)
			if err == nil && sha256.Sum256(data) != h {
				return nil, errors.New("the chunk does not have its hash")
			}
			return data, err
		})
		return data, err
	})
}
