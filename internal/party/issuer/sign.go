package issuer

import (
	"context"
	"slices"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/dkg"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
)

// A claim is a parsed claim entry, with its bytes.
type claim struct {
	*election.Claim
	raw []byte
}

// A signResult is this issuer's share for one claim, or the reason why it gives none.
type signResult struct {
	share blindsig.Share
	err   error
}

// leastSigned claims fill two vectors, and take a core 2 to 6 ms.
const leastSigned = 16

var errNotFirst = remote.Problemf(remote.Busy, "the log that this issuer follows does not show this claim as its slot's first")

var errNoRoll = remote.Problemf(remote.Busy, "this issuer cannot read the roll")

// sign is the only function that makes signature shares. It waits until the log has been
// read up to a checkpoint. It then signs each claim that is the first for its slot and has a valid proof.
func (is *issuer) sign(ctx context.Context, upTo record.Checkpoint, claims []claim) ([]signResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(is.halted, cancel)()
	if err := is.awaitLog(ctx, upTo); err != nil {
		return nil, err
	}
	return is.signQueue.Do(ctx, claims)
}

// awaitLog waits until the issuer is ready, and has read the log up to a checkpoint.
func (is *issuer) awaitLog(ctx context.Context, upTo record.Checkpoint) error {
	if err := is.awaitReady(ctx); err != nil {
		return err
	}
	return is.follower.waitFor(ctx, upTo)
}

// awaitReady waits until the issuer has caught up and holds its shares, unless it has halted.
func (is *issuer) awaitReady(ctx context.Context) error {
	if err := context.Cause(is.halted); err != nil {
		return err
	}
	_, err := is.shares.Wait(ctx)
	return err
}

// signGroups signs several requests' claims together, on several cores if they are many.
func (is *issuer) signGroups(groups [][]claim) [][]signResult {
	claims := slices.Concat(groups...)
	all := make([]signResult, len(claims))
	parallel.Do(len(claims), parallel.Share(len(claims), leastSigned), func(lo, hi int) { copy(all[lo:], is.signBatch(claims[lo:hi])) })
	results := make([][]signResult, len(groups))
	for i, group := range groups {
		results[i] = all[:len(group)]
		all = all[len(group):]
	}
	return results
}

func (is *issuer) signBatch(claims []claim) []signResult {
	results := make([]signResult, len(claims))
	var (
		first  []*election.Claim
		places []int
	)
	for i, c := range claims {
		if is.follower.isFirst(c) {
			first = append(first, c.Claim)
			places = append(places, i)
		} else {
			results[i].err = errNotFirst
		}
	}
	refusals, err := is.follower.state.CheckClaimProofs(first)
	if err != nil {
		is.follower.warn(err)
		for _, i := range places {
			results[i].err = errNoRoll
		}
	}
	ofClass, _ := is.shares.Wait(context.Background()) // sign has already waited for them.
	var (
		signed  []int
		secrets []dkg.Scalar
		blinded []blindsig.Blinded
		roots   []blindsig.Root
	)
	for j, refusal := range refusals {
		if refusal != nil {
			results[places[j]].err = refusal
			continue
		}
		signed, secrets = append(signed, places[j]), append(secrets, ofClass[first[j].Class])
		blinded, roots = append(blinded, first[j].Blinded), append(roots, first[j].Root)
	}
	shares, errs := is.Election.Blind.SignEach(secrets, blinded, roots...)
	for j, i := range signed {
		results[i].share = shares[j]
		if errs[j] != nil {
			results[i].err = &election.Refusal{Reason: election.Forged, Message: "the claim's blinded credential: " + errs[j].Error()}
		}
	}
	return results
}
