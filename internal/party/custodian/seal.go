package custodian

import (
	"context"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

var errStillSealed = remote.Problemf(election.TooEarly, "the shuffles are done, but the ballots are still sealed: run this again to decrypt, once they are unsealed")

// checkSeal reports whether the ballots are still sealed. If so, it refuses to stand in for a mixer that has
// shuffled every box, since a mixer that waits is doing its duty.
func (s StandIn) checkSeal(ctx context.Context) (sealed bool, err error) {
	if !s.Election.HasSeal() {
		return false, nil
	}
	entries, err := s.Board.AllEntries(ctx, election.KindCompletion, election.KindUnseal, election.KindStandIn)
	if err != nil {
		return false, err
	}
	shuffled := map[int]bool{}
	voted := false
	for _, entry := range entries {
		switch entry := entry.(type) {
		case *election.Unseal:
			return false, nil
		case *election.StandIn:
			voted = voted || *entry == election.StandIn{Custodian: s.Self.Index, Target: s.Mixer}
		case *election.Completion:
			if entry.Mixer == s.Mixer {
				shuffled[entry.Box] = true
			}
		}
	}
	if len(shuffled) == len(s.Election.Boxes) && !voted {
		return true, remote.Problemf(election.TooEarly, "mixer:%d has shuffled, and may not decrypt while the ballots are sealed: stand in only if it stays silent after that", s.Mixer+1)
	}
	return true, nil
}
