package mixer

import (
	"context"
	"crypto/sha256"
	"errors"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/mixerapi"
	"hustings/internal/util/spill"
)

// lentChunk is a chunk of the mixer's shares, or their index.
type lentChunk struct {
	spill.Item
	hash election.Hash
	// giveUp hears if the disk has lost the chunk, so that nobody waits for it until the deadline.
	giveUp func(error)
}

func (c lentChunk) ReadAt(dst []byte, offset int64) (int, error) {
	n, err := c.Item.ReadAt(dst, offset)
	if errors.Is(err, spill.ErrLost) {
		c.giveUp(err)
	}
	return n, err
}

// lendShares returns the sink for shares that go only to the other mixers, until ctx ends.
// It gets shares only once the mixer has verified the chain.
func (b *stack) lendShares(ctx context.Context, giveUp func(error)) chunk.Sink {
	return func(data []byte) (election.Hash, error) {
		item, err := b.Shares.Put(data)
		if err != nil {
			return election.Hash{}, err
		}
		context.AfterFunc(ctx, item.Drop)
		lent := lentChunk{Item: item, hash: sha256.Sum256(data), giveUp: giveUp}
		at := len(b.shares.Load())
		b.shares.Update(func(chunks []lentChunk) []lentChunk { return append(chunks, lent) })
		b.chunks.Lend(ctx, lent.hash, lent)
		b.report.lent(mixerapi.Loan{Box: b.index, At: at, Hash: lent.hash})
		return lent.hash, nil
	}
}

// gatherShares waits for one chunk of every mixer's shares, and returns them with their hashes.
// The chunk after the last is the index.
func (b *stack) gatherShares(ctx context.Context, chunk int) ([][]byte, []election.Hash, error) {
	shares, hashes := make([][]byte, len(b.Election.Mixers)), make([]election.Hash, len(b.Election.Mixers))
	g, ctx := errgroup.WithContext(ctx)
	for i := range shares {
		g.Go(func() (err error) {
			shares[i], hashes[i], err = b.sharesOf(ctx, election.Party{Role: election.Mixer, Index: i}, chunk)
			return err
		})
	}
	return shares, hashes, g.Wait()
}

func (b *stack) sharesOf(ctx context.Context, mixer election.Party, chunk int) ([]byte, election.Hash, error) {
	if mixer == b.Self {
		own, ok := b.shares.Until(ctx, func(chunks []lentChunk) bool { return chunk < len(chunks) })
		if !ok {
			return nil, election.Hash{}, context.Cause(ctx)
		}
		data, err := spill.ReadAll(own[chunk])
		return data, own[chunk].hash, err
	}
	for {
		heard, ok := b.heard.Until(ctx, func(heard announcements) bool { return chunk < len(heard[mixer].shares) })
		if !ok {
			return nil, election.Hash{}, context.Cause(ctx)
		}
		// A mixer that restarts may lend another chunk in this one's place.
		h := heard[mixer].shares[chunk]
		current, cancel := b.until(ctx, func(s snapshot) bool {
			return chunk < len(s.heard[mixer].shares) && s.heard[mixer].shares[chunk] != h
		})
		data, err := b.Swarm.Borrow(b.Peer(mixer)).Get(current, h)
		replaced := current.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil || !replaced {
			return data, h, err
		}
	}
}
