package mixer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder"
	"hustings/internal/transport/hedge"
)

// decryptions does the mixer's part in decrypting the stack. It tries slices first. If
// those fail, or the list is short, it publishes its shares in full. It does that under its own keys, and
// also under its shares of the keys of any mixer for which the custodians stand in.
func (b *stack) decryptions(ctx context.Context) error {
	s, err := b.decryptAhead(ctx)
	if err != nil || s.final() {
		return err
	}
	b.note("chain verified", time.Time{})
	if err := b.MayDecrypt(s.StackStatus, b.Self.Index); errors.Is(err, keyholder.ErrNotInChain) {
		b.node.Log.Warn("the custodians stood in for this mixer", "error", err)
		return nil
	}
	if err := b.AwaitUnsealing(ctx); err != nil {
		return err
	}
	if b.triesSlices(s) {
		if opened, err := b.decryptBySlices(ctx, s); opened || err != nil {
			return err
		}
	}
	served := map[int]bool{}
	for next := b.Self.Index; ; {
		if err := b.decryptFor(ctx, next); err != nil {
			return err
		}
		served[next] = true
		s, err := b.await(ctx, func(s snapshot) bool {
			for next = range b.Election.Mixers {
				if !served[next] && b.State.Lost(next) {
					return true
				}
			}
			return s.final()
		})
		if err != nil || s.final() {
			return err
		}
	}
}

// leastSliced is the size of a mixer's shares from which slices are worth their two further entries. A shorter list is one slice anyway.
const leastSliced = election.ChunkSize

func (b *stack) triesSlices(s snapshot) bool {
	short := s.Input.Rows*s.Mix.Params.ShareSize() < leastSliced
	return b.Election.Has(election.KindSlice) && (!short || !b.Election.Rules().ShortListsInFull)
}

// maxAhead is how many lists one run of a mixer decrypts ahead for a stack. It stores each, and an
// announcement is no entry, so the last mixer could otherwise fill its disk and leave no evidence.
const maxAhead = 4

// decryptAhead returns once the chain is complete or the result final. Until then it
// prepares the shares of whichever list seems to be the last.
func (b *stack) decryptAhead(ctx context.Context) (snapshot, error) {
	for guess, guesses := (election.Hash{}), 0; ; {
		outdated := func(s snapshot) bool { return s.final() || s.Complete || s.likelyLast() != guess }
		if guess != (election.Hash{}) && guesses < maxAhead {
			guesses++
			began := time.Now()
			working, stop := b.until(ctx, outdated)
			err := b.DecryptAhead(working, b.index, guess)
			if err == nil {
				b.note("decrypted ahead", began)
			} else if working.Err() == nil && !keyholder.Wrong(err) { // The check of the chain names a wrong list.
				b.node.Log.Warn("the shares could not be prepared ahead", "box", b.index+1, "error", err)
			}
			stop()
		}
		s, err := b.await(ctx, outdated)
		if err != nil || s.final() || s.Complete {
			return s, err
		}
		guess = s.likelyLast()
	}
}

// likelyLast returns the list that the last mixer in the order has announced or logged,
// or the zero hash if it has none.
func (s snapshot) likelyLast() election.Hash {
	last := s.Order[len(s.Order)-1]
	attempts := s.begun(last)
	if len(attempts) == 0 || attempts[len(attempts)-1].Position != len(s.Order)-1 {
		return election.Hash{}
	}
	list, _ := s.output(last, placeOf(attempts[len(attempts)-1].Attempt))
	return list
}

// sharesSteps returns the name under which a decryption's steps are stored. The first
// full decryption reuses the steps that were made for the slices. Each later one starts
// afresh, in case a stored step caused the fault.
func sharesSteps(t keyholder.DecryptionTask) string {
	return fmt.Sprintf("decryption-%d-%d", t.Mixer, max(t.Number, 1))
}

// decryptFor posts full decryptions with one mixer's keys until a valid one is in the log.
func (b *stack) decryptFor(ctx context.Context, mixer int) error {
	for try := 0; b.State.Summary().Phase < election.Final; try++ {
		task, owed, err := b.Owes(ctx, b.index, mixer)
		if err != nil || !owed {
			return err
		}
		if task.Number > 1 {
			b.node.Log.Warn("this mixer's last decryption is wrong, so it makes another")
			_ = hedge.Pause(ctx, try) // If ctx has ended, Decrypt says so.
		}
		began := time.Now()
		entry, err := b.prover.Decrypt(ctx, task, b.Store.Offer, b.work(Decrypt, sharesSteps(task)))
		if err != nil {
			return err
		}
		owner := election.Party{Role: election.Mixer, Index: mixer}
		b.note("decrypted", began, "for", owner)
		began = time.Now()
		if err := b.publish(ctx, entry); err != nil {
			return err
		}
		b.note("decryption on the record", began, "for", owner)
	}
	return nil
}
