package custodian

import (
	"context"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/keyholder"
	"hustings/internal/transport/remote"
)

var errStillSealed = remote.Problemf(election.TooEarly, "the shuffles are done, but the ballots are still sealed: run this again to decrypt, once they are unsealed")

// checkSeal refuses to stand in, while the ballots are sealed, for a mixer whose shuffle is in the
// verified chain of every stack. Such a mixer does its duty by waiting.
func (s StandIn) checkSeal(ctx context.Context, v *keyholder.View) error {
	if !s.start.sealed {
		return nil
	}
	status, err := v.Verifier.Wait(ctx, func(status verifier.Status) bool { return status.Settled && completions(status) >= s.start.completions })
	if err != nil {
		return err
	}
	for _, index := range s.Mixers {
		isAwaited := slices.ContainsFunc(status.Stacks, func(stack *verifier.StackStatus) bool {
			return !slices.ContainsFunc(stack.Chain, func(link verifier.Link) bool { return link.Party == mixerAt(index) })
		})
		if !isAwaited && !slices.Contains(s.start.votedFor, index) {
			return remote.Problemf(election.TooEarly, "%s has shuffled, and may not decrypt while the ballots are sealed: stand in only if it stays silent after that", mixerAt(index))
		}
	}
	return nil
}

// completions counts the mixers' shuffles that the verifier has read, whether they are valid or not.
func completions(status verifier.Status) (n int) {
	for _, stack := range status.Stacks {
		for _, notice := range stack.Entries {
			if notice.Entry.Kind() == election.KindCompletion {
				n++
			}
		}
	}
	return n
}
