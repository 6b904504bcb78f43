// Package intake is a node that takes voters' ballots to the board.
//
// It answers with the board's receipt, and checks ballots in batches so that forgeries
// and overload stop here. It stores nothing and decides nothing: every replica checks
// every ballot, and the board alone says which ballot of a credential came first. So any
// number of intake nodes may run, fail or lie, and a node may skip its own check
// while forgeries are rare.
package intake

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"hustings/internal/protocol/election"
	"hustings/internal/server/admission"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/testvote"
	"hustings/internal/util/batch"
)

// A batch costs one pairing check, and each forgery in it costs about three more. The
// pace bounds the number of batches, and the size bounds the delay that forgeries can cause.
var checkOptions = batch.Options{Size: 128, Pace: 20 * time.Millisecond}

type intake struct {
	*node.Node
	checking *admission.Awaited[*batch.Queue[*election.Ballot, *election.Refusal]]
	precheck precheck
	changes  *boardapi.Watch
	sieve    *boardapi.Sieve
}

// Run serves ballots and their look-ups until ctx ends.
func Run(ctx context.Context, n *node.Node) error {
	in := &intake{Node: n, checking: admission.NewAwaited[*batch.Queue[*election.Ballot, *election.Refusal]]("the election's keys are not on the board yet")}
	handler := admission.New(n, election.KindBallot, n.Election.MaxVoterEntrySize(), "text/plain; charset=utf-8", in.answer)
	n.HoldHandshakes(handler.Full)
	in.changes = n.Board.NewWatch(election.KindWithdraw, election.KindCorrect)
	in.sieve = boardapi.NewSieve(n.Election)
	lookups := finder{n.Board, semaphore.NewWeighted(maxLookups)}
	n.Public.Handle("POST /ballot", in.withChanges(handler))
	n.Public.HandleFunc("GET /changes", n.Answer(in.serveChanges))
	n.Public.HandleFunc("GET /ballot/{credential}", n.Answer(lookups.serveBallot))
	n.Public.HandleFunc("GET /entry/{index}", n.Answer(lookups.serveEntry))
	n.Public.HandleFunc("GET "+testvote.BallotPath, n.Answer(in.serveTest))
	n.Health = in.checking.Ready
	n.Crowd = handler.Crowd
	return n.Serve(ctx, in.fetchKeys, in.changes.Run)
}

func (in *intake) fetchKeys(ctx context.Context) error {
	keys, err := hedge.Retry(ctx, func() (*election.Keys, error) { return in.Board.Keys(ctx) })
	if err != nil {
		return err
	}
	in.checking.Set(batch.New(checkOptions, keys.CheckBallots))
	in.Log.Info("has the election's keys")
	return nil
}

func (in *intake) answer(ctx context.Context, ballot *election.Ballot, raw []byte) ([]byte, error) {
	if err := in.Election.CheckTakesVotes(); err != nil {
		return nil, err
	}
	checking, err := in.checking.Wait(ctx)
	if err != nil {
		return nil, err
	}
	if in.precheck.trySkip() {
		defer in.precheck.endSkip()
	} else if refusal, err := checking.Do(ctx, ballot); err != nil {
		return nil, err
	} else if refusal != nil {
		in.precheck.record(refusal)
		return nil, refusal
	}
	receipt, err := in.Board.Submit(ctx, raw)
	in.precheck.record(err)
	if err != nil {
		return nil, err
	}
	return receipt.Text(), nil
}
