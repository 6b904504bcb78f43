package custodian

import (
	"context"
	"errors"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
)

// start is what the board showed when a stand-in began.
type start struct {
	closed, counted bool
	// sealed says that the run can only shuffle.
	sealed      bool
	completions int
	// votedFor lists the mixers for which this custodian had voted to stand in.
	votedFor []int
}

// awaitStart outlasts an outage of the board, until ctx ends.
func (s StandIn) awaitStart(ctx context.Context) (start, error) {
	found, err := s.readStart(ctx)
	if !errors.Is(err, boardapi.ErrTooFew) {
		return found, err
	}
	s.Log.Warn("waiting for the board", "error", err)
	return hedge.Retry(ctx, func() (start, error) { return s.readStart(ctx) })
}

func (s StandIn) readStart(ctx context.Context) (start, error) {
	kinds := []election.Kind{election.KindClose, election.KindResult, election.KindStandIn}
	found := start{sealed: s.Election.HasSeal()}
	if found.sealed {
		kinds = append(kinds, election.KindUnseal, election.KindCompletion)
	}
	entries, err := s.Board.AllEntries(ctx, kinds...)
	for _, entry := range entries {
		switch entry := entry.(type) {
		case *election.Close:
			found.closed = true
		case *election.Result:
			found.counted = true
		case *election.Unseal:
			found.sealed = false
		case *election.Completion:
			found.completions++
		case *election.StandIn:
			if entry.Custodian == s.Self.Index {
				found.votedFor = append(found.votedFor, entry.Target)
			}
		}
	}
	return found, err
}
