package node

import (
	"context"
	"net/http"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// Routes are a node's handlers for its public and its peer listener.
type Routes struct{ Public, Private http.Handler }

// InRound returns a meeting's node as it is in one of the rounds, with its data in a folder. It has no listeners.
// Its Serve gives mount the routes instead, for the meeting's node to serve.
func (n *Node) InRound(round *election.Election, dataDir string, mount func(Routes)) (*Node, error) {
	id, err := n.Identity.InRound(round)
	if err != nil {
		return nil, err
	}
	inRound := New(id, n.Log)
	inRound.Log = n.Log.With("round", round.Round.Number)
	inRound.KeyDir, inRound.DataDir, inRound.mount = n.KeyDir, dataDir, mount
	return inRound, durable.MkdirAll(dataDir, 0o700)
}

// within ends each request when running does, as a server of the node's own would.
func within(running context.Context, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(running, cancel)()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}
