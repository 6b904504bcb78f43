package blobs

import (
	"context"
	"fmt"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/parallel"
)

// A rollChunk is one chunk of a registrar's code keys.
type rollChunk struct {
	registrar int
	hash      election.Hash
}

// checkKeys refuses a roll with an invalid key, or with a chunk that its registrar has also put at another slot.
// Every slot takes some of each node's memory, and a chunk that is named again costs its author nothing.
func (k *Keeper) checkKeys(ctx context.Context, roll *election.Roll, cores int) error {
	reader, err := chunk.Open(ctx, k.Swarm, roll.Keys)
	if err != nil {
		return err
	}
	working := make(chan struct{}, cores)
	return parallel.Ranges(len(reader.Hashes), 1, func(i, _ int) error {
		working <- struct{}{}
		defer func() { <-working }()
		named, slot := rollChunk{roll.Registrar, reader.Hashes[i]}, roll.First+i*roll.Keys.ChunkRows()
		if _, checked := k.rollChunks.Load(named); !checked {
			rows, err := reader.Chunk(ctx, i)
			if err != nil {
				return err
			}
			if err := k.e.CheckCodeKeys(rows); err != nil {
				return err
			}
		}
		if first, _ := k.rollChunks.LoadOrStore(named, slot); first != slot {
			return &election.Refusal{Reason: election.Malformed, Message: fmt.Sprintf("the roll has the same code keys at the slots %d and %d", first, slot)}
		}
		return nil
	})
}
