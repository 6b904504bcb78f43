// Package retired keeps a node from starting, by mistake, on an open poll that this release takes no votes for.
//
// A release takes votes for its own version of the record and the one before. If an operator upgraded in the
// middle of an older poll, the node would migrate its folders, and voting could then not go on under either release.
// So the node first looks, without writing anything, whether that poll has closed.
package retired

import (
	"context"
	"fmt"
	"slices"
	"time"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// Flag is the operator's word that no more votes are wanted.
const Flag = "count-as-it-stands"

const (
	// patience is how long a party that has no log waits for replicas that start beside it.
	patience   = 10 * time.Second
	askEvery   = 200 * time.Millisecond
	askTimeout = 2 * time.Second
)

// CheckParty fails unless the party's election takes votes or has closed. Only a replica's dataDir is read.
//
// One replica's word is enough, since this guards against a mistake. The poll takes no vote either way.
func CheckParty(ctx context.Context, id *node.Identity, dataDir string) error {
	if id.Election.Rules().TakesVotes {
		return nil
	}
	deadline := time.Now().Add(patience)
	if id.Self.Role == election.Board {
		if closed, err := logstore.HasKind(dataDir, id.Election.ID, election.KindClose); closed || err != nil {
			return err
		}
		deadline = time.Now() // It asks once, in case its own disk is behind.
	}
	for !anySaysClosed(ctx, id.Election, id.Peers(election.Board)) {
		if time.Now().After(deadline) || !wait.Sleep(ctx, askEvery) {
			return stillOpen(id.Election)
		}
	}
	return nil
}

// CheckLog is CheckParty for an election whose only replica has that data folder.
func CheckLog(e *election.Election, dataDir string) error {
	if e.Rules().TakesVotes {
		return nil
	}
	if closed, err := logstore.HasKind(dataDir, e.ID, election.KindClose); closed || err != nil {
		return err
	}
	return stillOpen(e)
}

func stillOpen(e *election.Election) error {
	return fmt.Errorf("%w, and no replica's log shows that the poll has closed. Nothing was changed. There are two ways on:\n"+
		"  - Finish the voting under release %d, and upgrade once the poll has closed.\n"+
		"  - Start with --%s. No member can then vote, and every saved ballot is counted at the closing time or the officer's stop.\n"+
		"If the poll has closed already, that flag does no harm", e.CheckTakesVotes(), e.Version, Flag)
}

func anySaysClosed(ctx context.Context, e *election.Election, replicas []remote.Peer) bool {
	// A replica that does not answer says nothing either way.
	statuses, _ := parallel.Map(replicas, func(replica remote.Peer) (*boardapi.Status, error) {
		return boardapi.AskStatus(ctx, replica, askTimeout)
	})
	return slices.ContainsFunc(statuses, func(s *boardapi.Status) bool {
		return s != nil && s.Election == e.ID && s.Phase >= election.Mixing
	})
}
