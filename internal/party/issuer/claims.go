package issuer

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/front/link"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// Claim implements front.Backend, for the issuer's own front. The board's client makes batches of such claims.
func (b *backend) Claim(ctx context.Context, raw []byte) ([]byte, error) {
	var outcome link.Outcome
	b.Claims(ctx, [][]byte{raw}, func(only ...link.Outcome) { outcome = only[0] })
	return outcome.Shares, outcome.Err
}

// Claims implements link.Issuer. The claims that the board takes at the first try stay together
// from there to their shares. Each of the others goes on alone, so that it holds none of them up.
func (b *backend) Claims(ctx context.Context, raws [][]byte, deliver func(...link.Outcome)) {
	is := b.is
	requests := b.parseClaims(raws, is.awaitReady(ctx), deliver)
	entries := make([][]byte, len(requests))
	for i, r := range requests {
		entries[i] = r.raw
	}
	var (
		logged []request
		alone  sync.WaitGroup
	)
	for i, first := range is.Board.SubmitBatch(ctx, entries) {
		r := requests[i]
		if first.Receipt() == nil {
			alone.Go(func() { deliver(is.answerAlone(ctx, r, first)) })
			continue
		}
		r.checkpoint = first.Receipt().Checkpoint
		logged = append(logged, r)
	}
	if len(logged) > 0 {
		deliver(is.answer(ctx, logged)...)
	}
	alone.Wait()
}

// parseClaims refuses each entry that is no claim or is a latecomer's, and all of them if the issuer is unready.
func (b *backend) parseClaims(raws [][]byte, unready error, refuse func(...link.Outcome)) (requests []request) {
	for place, raw := range raws {
		entry, err := b.is.Election.Parse(raw)
		parsed, isClaim := entry.(*election.Claim)
		if err == nil && !isClaim {
			err = remote.Problemf(election.Malformed, "the entry is not a claim")
		}
		if err == nil && unready == nil {
			err = b.refuseLatecomer(parsed)
		}
		if err != nil || unready != nil {
			refuse(link.Outcome{Place: place, Err: cmp.Or(err, unready)})
		} else {
			requests = append(requests, request{claim: claim{parsed, raw}, place: place})
		}
	}
	return requests
}

// answerAlone finishes a claim's submission. If the log already has the same claim with a different proof or terms, that counts as success.
func (is *issuer) answerAlone(ctx context.Context, r request, first boardapi.Try) link.Outcome {
	receipt, err := first.Finish(ctx)
	if taken, ok := errors.AsType[*boardapi.TakenError](err); ok && is.sameClaim(taken.Earlier, r.claim) {
		receipt = taken.Earlier
		err = nil
	}
	if err != nil {
		return link.Outcome{Place: r.place, Err: err}
	}
	r.checkpoint = receipt.Checkpoint
	return is.answer(ctx, []request{r})[0]
}

func (is *issuer) sameClaim(logged *record.Receipt, c claim) bool {
	return is.follower.digestOf(claim{raw: logged.Entry}) == is.follower.digestOf(c)
}

// answer gets the shares for claims that are in the log.
func (is *issuer) answer(ctx context.Context, requests []request) []link.Outcome {
	answers, err := is.answerQueue.DoAll(ctx, requests)
	outcomes := make([]link.Outcome, len(requests))
	for i, r := range requests {
		outcomes[i] = link.Outcome{Place: r.place, Err: err}
		if err == nil {
			outcomes[i].Shares = answers[i].body
			outcomes[i].Err = answers[i].err
		}
	}
	return outcomes
}
