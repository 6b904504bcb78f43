package mixer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder"
	"hustings/internal/util/spill"
)

// slicesAhead is how many chunks of a slice are worked on at once.
const slicesAhead = 4

// The reasons to give up on the slices, beside shares that are malformed.
var (
	errSlicesFailed = errors.New("the slices are wrong, or a mixer has given up on them")
	errSlicesLate   = errors.New("a mixer has let the deadline pass")
	errOtherShares  = errors.New("a mixer gave other shares than its digest names")
)

// decryptBySlices does the mixer's part in opening the stack without publishing
// shares. It reports false if full decryptions are needed after all.
//
//  1. It makes its shares, lets the other mixers fetch them, and logs their digest.
//  2. Meanwhile it works out its slice of the plaintexts from everyone's shares. It
//     logs the slice once every digest is in the log and matches what it was given.
//  3. When every slice is in the log, it logs its part of their proof.
func (b *stack) decryptBySlices(ctx context.Context, s snapshot) (opened bool, err error) {
	live, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	g, working := errgroup.WithContext(live)
	if s.Slices.Slices == nil && !s.Slices.Failed {
		g.Go(func() error { return b.giveShares(working, stop) })
		g.Go(func() error { return b.publishSlice(working, s) })
	}
	g.Go(func() error { return b.proveSlices(working) })
	last, err := b.await(working, func(s snapshot) bool { return s.final() || s.Slices.Proved || s.Slices.Failed })
	stop(nil)
	if err == nil && !last.final() && !last.Slices.Proved {
		err = errSlicesFailed
	}
	_ = g.Wait() // A failure before the end is the cause that await returned.
	b.shares.Set(nil)
	if errors.Is(err, errSlicesFailed) || errors.Is(err, errSlicesLate) || errors.Is(err, errOtherShares) || errors.Is(err, spill.ErrLost) {
		b.node.Log.Warn("publishing every share, so that the checkers can name who is at fault", "box", b.index+1, "reason", err)
		return false, nil
	}
	return true, err
}

// giveShares makes the mixer's shares and logs their digest. From then on, the
// others have the manifest's deadline to finish.
func (b *stack) giveShares(ctx context.Context, giveUp func(error)) error {
	began, task := time.Now(), keyholder.DecryptionTask{Box: b.index, Mixer: b.Self.Index, ForSlices: true}
	digest, err := b.prover.Decrypt(ctx, task, b.lendShares(ctx, giveUp), b.work(Decrypt, sharesSteps(task)))
	if err != nil {
		return err
	}
	b.progress(waiting, 0)
	b.note("decrypted", began)
	if err := b.postOnce(ctx, digest); err != nil {
		return err
	}
	finished := b.awaitWithin(ctx, b.deadline(), &b.headway.opened, func(s snapshot) bool { return s.Slices.Awaited == nil })
	if !finished && ctx.Err() == nil {
		giveUp(errSlicesLate)
	}
	return nil
}

// publishSlice works out the mixer's slice as the shares come, and logs it.
func (b *stack) publishSlice(ctx context.Context, s snapshot) error {
	self, params, mixers := election.MixerBox{Mixer: b.Self.Index, Box: b.index}, s.Mix.Params, len(b.Election.Mixers)
	if refusal := b.State.Peek(&election.Slice{MixerBox: self}).Refusal; refusal != nil && refusal.Reason == election.Taken {
		return nil
	}
	list, err := s.Mix.OpenList(ctx, b.Swarm, s.Last)
	if err != nil {
		return err
	}
	first, chunks := b.Election.SliceOf(self), election.Blob{Rows: s.Input.Rows, RowSize: params.ShareSize()}.Chunks()
	hashes := make([]election.Hash, max(chunks-first+mixers-1, 0)/mixers)
	given := make([][]election.Hash, len(hashes)) // by chunk of the slice, then by mixer
	g, running := errgroup.WithContext(ctx)
	g.SetLimit(slicesAhead)
	for i := range hashes {
		g.Go(func() (err error) {
			var shares [][]byte
			if shares, given[i], err = b.gatherShares(running, first+i*mixers); err != nil {
				return err
			}
			plaintexts, err := s.Mix.Decryption.Plaintexts(running, list, s.Input.Rows, first+i*mixers, shares)
			if wrong, ok := errors.AsType[*lists.CheckError](err); ok {
				return fmt.Errorf("%w: mixer:%d: %w", errOtherShares, wrong.Index+1, err)
			} else if err != nil {
				return err
			}
			hashes[i], err = b.Store.Offer(plaintexts)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	if err := b.confirmShares(ctx, chunks, first, given); err != nil {
		return err
	}
	began, rows := time.Now(), lists.SliceRows(s.Input.Rows, params.ShareSize(), first, mixers)
	blob, err := chunk.WriteIndex(b.Store.Offer, rows, params.ShareSize(), hashes)
	if err == nil {
		err = b.publish(ctx, &election.Slice{MixerBox: self, Plaintexts: blob})
	}
	if err == nil {
		b.note("slice on the record", began)
	}
	return err
}

// confirmShares waits for every mixer's digest, and compares it with the shares that
// this mixer was given. Otherwise a mixer could hand over wrong shares, log the digest
// of the right ones, and get this mixer blamed for a wrong slice.
func (b *stack) confirmShares(ctx context.Context, chunks, first int, given [][]election.Hash) error {
	var indexes [][]byte
	var hashes []election.Hash
	if len(given) > 0 {
		var err error
		if indexes, hashes, err = b.gatherShares(ctx, chunks); err != nil {
			return err
		}
	}
	s, err := b.await(ctx, func(s snapshot) bool { return s.Slices.Digests != nil })
	if err != nil {
		return err
	}
	for mixer, index := range indexes {
		named := slices.Collect(slices.Chunk(index, len(election.Hash{})))
		matches := hashes[mixer] == s.Slices.Digests[mixer].Shares && len(index) == chunks*len(election.Hash{})
		for i := 0; matches && i < len(given); i++ {
			matches = election.Hash(named[first+i*len(indexes)]) == given[i][mixer]
		}
		if !matches {
			return fmt.Errorf("%w: mixer:%d", errOtherShares, mixer+1)
		}
	}
	return nil
}

// proveSlices waits for every slice, and logs the mixer's part of their proof.
func (b *stack) proveSlices(ctx context.Context) error {
	if _, err := b.await(ctx, func(s snapshot) bool { return s.Slices.Slices != nil }); err != nil {
		return err
	}
	began := time.Now()
	proof, err := b.ProveSlices(ctx, b.index)
	if err == nil {
		err = b.postOnce(ctx, proof)
	}
	if err == nil {
		b.note("proof of the slices on the record", began)
	}
	return err
}
