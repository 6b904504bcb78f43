package record

import (
	"context"
	"crypto/sha256"
	"errors"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/hedge"
)

// Chunks returns the replicas as a source of chunks, for a party that stores none.
// It tries for each chunk until its context ends.
func (c *Client) Chunks() chunk.Source { return replicaChunks{c} }

type replicaChunks struct{ *Client }

// Get implements chunk.Source.
func (c replicaChunks) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	return hedge.Retry(ctx, func() ([]byte, error) {
		return Get(ctx, c.Client, "/chunk/"+h.String(), election.MaxIndexSize, func(data []byte) ([]byte, error) {
			if sha256.Sum256(data) != h {
				return nil, errors.New("the chunk does not have its hash")
			}
			return data, nil
		})
	})
}
