// Package issuer is a node that signs voters' credentials, blind.
//
// An issuer passes a voter's claim to the board, but takes no replica's word for
// anything. It follows the log itself, and:
//  1. It signs only the first claim of a slot in the one log that it has followed,
//     and only if that claim holds under the slot's codes in the registrars' roll.
//  2. After a start it signs nothing until it has caught up with a log that extends
//     its own last head and the other issuers'.
//  3. It confirms one key for each class, and never signs under another.
//  4. A share is a function of the claim, so a retry gets the same one.
//  5. From version 2 on, a share leaves the issuers only in a threshold of them.
//     Issuers whom a forked board has split therefore cannot each sign for their own
//     branch, which would let the shares of a few slots add up to one credential more.
//
// Its key folder and the board restore an issuer.
package issuer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/crypto/dkg"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/admission"
	"hustings/internal/server/node"
	"hustings/internal/util/batch"
	"hustings/internal/util/hedge"
)

// The board answers in bursts, and at every issuer at about the same moment. So a
// short wait fills a batch.
var (
	answerOptions = batch.Options{Size: maxGathered, Linger: time.Millisecond, Workers: 32}
	signOptions   = batch.Options{Size: 4, Linger: time.Millisecond}
)

type issuer struct {
	*node.Node
	claimSize int

	log *follower
	// stored is the head that the key folder held at the start.
	stored   record.Checkpoint
	caughtUp chan struct{}
	// shares holds this issuer's share of each class's key. It is set after caughtUp.
	shares *admission.Awaited[[]dkg.Scalar]

	// signs ends, with the reason, when halt is called.
	signs context.Context
	halt  context.CancelCauseFunc

	answering *batch.Queue[request, answer]
	signing   *batch.Queue[[]claim, []signed]
	channels  []node.Channel // by issuer
	others    *hedge.Pool
}

// Run takes part in generating the credential keys, and serves POST /claim until ctx ends.
func Run(ctx context.Context, n *node.Node) error {
	e := n.Election
	is := &issuer{
		Node: n, caughtUp: make(chan struct{}), channels: make([]node.Channel, len(e.Issuers)),
		claimSize: len(e.Encode(&election.Claim{Versions: make([]byte, len(e.Registrars))})),
		shares:    admission.NewAwaited[[]dkg.Scalar]("this issuer is reading the log, or the issuers have not finished generating their key"),
		others:    hedge.NewPool(len(e.Issuers), 100*time.Millisecond, time.Second),
	}
	is.log, is.stored = newFollower(e, n.Board, is.warner("cannot read the board's log")), is.loadHead()
	is.signs, is.halt = context.WithCancelCause(context.Background())
	is.answering, is.signing = batch.New(answerOptions, is.answerBatch), batch.New(signOptions, is.signGroups)
	for i := range is.channels {
		var err error
		if is.channels[i], err = n.Channel(issuerParty(i)); err != nil {
			return err
		}
	}
	handler := admission.New(n, election.KindClaim, is.claimSize, "application/octet-stream", is.answer)
	n.Public.Handle("POST /claim", handler)
	n.Public.HandleFunc("POST /shares", is.serveShares)
	n.Public.HandleFunc("GET /checkpoint", is.serveHead)
	n.Health = func() error {
		return cmp.Or(context.Cause(is.signs), is.shares.Ready(), is.log.health(), handler.Health())
	}
	return n.Serve(ctx, is.follow, is.saveHeads, is.generateKeys)
}

// warner returns a function that logs a failure which may repeat many times a second.
func (is *issuer) warner(message string) func(error) {
	seldom := &rate.Sometimes{Interval: 10 * time.Second}
	return func(err error) { seldom.Do(func() { is.Log.Warn(message, "error", err) }) }
}

func (is *issuer) answer(ctx context.Context, entry *election.Claim, raw []byte) ([]byte, error) {
	if err := is.awaitReady(ctx); err != nil {
		return nil, err
	}
	r := request{claim: claim{entry, raw}}
	var err error
	if r.checkpoint, err = is.submit(ctx, r.claim); err != nil {
		return nil, err
	}
	a, err := is.answering.Do(ctx, r)
	return a.body, cmp.Or(err, a.err)
}

// submit puts a claim on the board, and returns a checkpoint that covers it. An
// earlier claim that differs only in its proof will do as well.
func (is *issuer) submit(ctx context.Context, c claim) (record.Checkpoint, error) {
	receipt, err := is.Board.Submit(ctx, c.raw)
	if taken, ok := errors.AsType[*record.TakenError](err); ok && is.log.digestOf(claim{raw: taken.Earlier.Entry}) == is.log.digestOf(c) {
		receipt, err = taken.Earlier, nil
	}
	if err != nil {
		return record.Checkpoint{}, err
	}
	return receipt.Checkpoint, nil
}
