package blobs

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/parallel"
)

// checkKeys refuses a roll with an invalid key. Its verdict depends on the roll alone, since it decides committed entries.
func (k *Keeper) checkKeys(ctx context.Context, roll *election.Roll, cores int) error {
	reader, err := chunk.Open(ctx, k.Swarm, roll.Keys)
	if err != nil {
		return err
	}
	working := make(chan struct{}, cores)
	return parallel.Ranges(len(reader.Hashes), 1, func(i, _ int) error {
		working <- struct{}{}
		defer func() { <-working }()
		if _, valid := k.validKeys.Load(reader.Hashes[i]); valid {
			return nil
		}
		rows, err := reader.Chunk(ctx, i)
		if err != nil {
			return err
		}
		if err := k.e.CheckCodeKeys(rows); err != nil {
			return err
		}
		k.validKeys.Store(reader.Hashes[i], true)
		k.checked.Add(1)
		return nil
	})
}

// A rollChunk is one chunk of a registrar's code keys.
type rollChunk struct {
	registrar int
	hash      election.Hash
}

// loggedRolls gives the slot at which each chunk begins, in the log's rolls before the index next.
type loggedRolls struct {
	mu    sync.Mutex
	slots map[rollChunk]int
	next  int64
}

// checkRepeats refuses a roll with a chunk that it, or the log, has at another slot of the same registrar.
// Every slot takes some of each node's memory, and a chunk that is named again costs its author nothing.
//
// This is no rule of the log, and records may hold such a roll. It only keeps a replica from signing for one.
func (k *Keeper) checkRepeats(ctx context.Context, roll *election.Roll) error {
	reader, err := chunk.Open(ctx, k.Swarm, roll.Keys)
	if err != nil {
		return err
	}
	k.rolls.mu.Lock()
	defer k.rolls.mu.Unlock()
	if err := k.readLoggedRolls(ctx); err != nil {
		return err
	}
	slots := maps.Clone(k.rolls.slots)
	for i, hash := range reader.Hashes {
		named, slot := rollChunk{roll.Registrar, hash}, firstSlot(roll, i)
		if other, found := slots[named]; found && other != slot {
			return &election.Refusal{Reason: election.Malformed, Message: fmt.Sprintf("the roll has the same code keys at the slots %d and %d", other, slot)}
		}
		slots[named] = slot
	}
	return nil
}

// readLoggedRolls brings k.rolls up to date. The caller holds its lock.
func (k *Keeper) readLoggedRolls(ctx context.Context) error {
	for _, notice := range k.state.Notices(k.rolls.next) {
		if roll, ok := notice.Entry.(*election.Roll); ok {
			reader, err := chunk.Open(ctx, k.Swarm, roll.Keys)
			if err != nil {
				return err
			}
			for i, hash := range reader.Hashes {
				k.rolls.slots[rollChunk{roll.Registrar, hash}] = firstSlot(roll, i)
			}
		}
		k.rolls.next = notice.Index + 1
	}
	return nil
}

// firstSlot returns the slot at which a roll's chunk with some index begins.
func firstSlot(roll *election.Roll, index int) int { return roll.First + index*roll.Keys.ChunkRows() }
