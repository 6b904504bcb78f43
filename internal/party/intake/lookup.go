package intake

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"golang.org/x/sync/semaphore"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// The groups that run replicas also take claims, and so know which address had which slot. A device
// therefore looks a ballot up here, and the replicas see only this node ask.

// maxLookups is the most look-ups that a node has at the replicas at once, so that they cannot crowd ballots out.
const maxLookups = 8

// A finder makes the look-ups in one election.
type finder struct {
	board   *boardapi.Client
	lookups *semaphore.Weighted
}

var errNoEntry = remote.Problemf(remote.NotFound, "most replicas have no such entry")

func (f finder) serveBallot(w http.ResponseWriter, r *http.Request) error {
	credential, err := election.ParseHash(r.PathValue("credential"))
	if err != nil {
		return remote.Problemf(election.Malformed, "the credential: %v", err)
	}
	return f.serve(w, r, func(ctx context.Context) (*record.Receipt, error) {
		return f.board.Ballot(ctx, group.Element(credential))
	})
}

func (f finder) serveEntry(w http.ResponseWriter, r *http.Request) error {
	index, err := strconv.ParseUint(r.PathValue("index"), 10, 32)
	if err != nil {
		return remote.Problemf(election.Malformed, "the index must be a whole number below 2^32")
	}
	return f.serve(w, r, func(ctx context.Context) (*record.Receipt, error) { return f.board.Entry(ctx, int64(index)) })
}

func (f finder) serve(w http.ResponseWriter, r *http.Request, find func(context.Context) (*record.Receipt, error)) error {
	receipt, err := f.lookUp(r, find)
	if err != nil {
		return err
	}
	return node.Reply(w, node.TextType, receipt.Text())
}

func (f finder) lookUp(r *http.Request, find func(context.Context) (*record.Receipt, error)) (*record.Receipt, error) {
	if err := node.CheckAsked(f.board.Election(), r); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), hedge.Linger)
	defer cancel()
	if err := f.lookups.Acquire(ctx, 1); err != nil {
		return nil, remote.Problemf(remote.Busy, "this node has too many look-ups under way")
	}
	defer f.lookups.Release(1)
	receipt, err := find(ctx)
	switch {
	case errors.Is(err, boardapi.ErrNone):
		return nil, errNoEntry
	case err != nil: // Its text would name the replicas' peer addresses.
		return nil, remote.Problemf(remote.Busy, "too few replicas answer this node")
	}
	return receipt, nil
}
