package record

import (
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/relay"
)

// Chunks returns the replicas as a source of chunks, for a party that stores none.
// It tries for each chunk until its context ends.
func (c *Client) Chunks() chunk.Source { return relay.NewSwarm(nil, c.replicas) }
