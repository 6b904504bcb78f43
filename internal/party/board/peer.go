package board

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"hustings/internal/party/board/blobs"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// only refuses a request from a party of any other role.
func (r *replica) only(handler http.HandlerFunc, roles ...election.Role) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		if caller, ok := r.node.Caller(req); !ok || !slices.Contains(roles, caller.Role) {
			boardapi.WriteProblem(w, remote.Problemf(election.Forged, "only a party of the roles %v may use this path", roles))
			return
		}
		handler(w, req)
	}
}

// serveHold answers with this replica's signature for the blobs of the entry in the request.
func (r *replica) serveHold(w http.ResponseWriter, req *http.Request) error {
	raw, err := readBody(w, req, election.MaxEntrySize)
	if err != nil {
		return err
	}
	entry, err := r.e.Authenticate(raw)
	if err != nil {
		return err
	}
	if refusal := r.state.Peek(entry).Refusal; refusal != nil {
		return refusal
	}
	r.counter.Verifier.Preview(raw)
	ctx, cancel := context.WithTimeout(req.Context(), blobs.HoldWait)
	defer cancel()
	signature, err := r.blobs.Hold(ctx, raw, entry)
	if errors.Is(err, context.DeadlineExceeded) { // A long roll takes several tries.
		return remote.Problemf(remote.Busy, "this replica is still fetching the entry's blobs")
	}
	if err != nil {
		return err
	}
	return node.Reply(w, node.BinaryType, signature)
}
