package intake

import (
	"context"
	"net/http"

	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/internal/transport/testvote"
)

// serveTest answers a replica's test vote. It passes the line of ballots, since being kept waiting is no failure.
func (in *intake) serveTest(w http.ResponseWriter, r *http.Request) error {
	ticket, err := testvote.TicketOf(in.Election, r)
	if err != nil {
		return err
	}
	if crowd := in.Crowd(); crowd.Unserved {
		return remote.Problemf(remote.Busy, "%v", crowd.Err())
	}
	if err := in.checking.Ready(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), testvote.Timeout)
	defer cancel()
	fresh, err := ticket.Checkpoint(ctx, in.Board)
	if err != nil {
		return err
	}
	return node.Reply(w, node.TextType, fresh.Note)
}
