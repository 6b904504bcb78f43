package node

import (
	"context"
	"net/http"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// The periods of a node's jobs while the board rests. Waking costs more than most of them do, so they share two beats.
const (
	// RestLook is for a job that only looks at the node itself.
	RestLook = time.Second
	// RestAsk is for one that asks another node, or writes.
	RestAsk = 4 * RestLook
)

// restingPath answers true at once if a working replica rests and the caller does not know that, and false if it does not rest.
// For a caller that knows, it waits until the rest ends, or until the next beat.
const restingPath = "/resting"

// restingPace is the least time between two such questions, whatever a replica answers.
const restingPace = 50 * time.Millisecond

func (n *Node) serveResting(w http.ResponseWriter, r *http.Request) error {
	resting, changed := n.Rest.Watch()
	if resting && r.FormValue("known") != "" {
		ctx, cancel := context.WithTimeout(r.Context(), wait.UntilBeat(RestAsk))
		defer cancel()
		wait.For(ctx, changed)
	}
	return ReplyJSON(w, r, n.Rest.Resting() && n.working() == nil)
}

// watchBoard keeps boardUp true to the last second, or to the last few during a rest.
// Asking only when the node is asked would make its answer wait for a silent replica.
func (n *Node) watchBoard(ctx context.Context) error {
	for turn, failures := n.Self.Index, 0; ctx.Err() == nil; turn++ {
		asking, cancel := context.WithTimeout(ctx, hedge.Linger)
		_, err := boardapi.Get(asking, n.Board, workingPath, identity.MaxHealthSize, func(answer []byte) ([]byte, error) { return answer, nil })
		cancel()
		n.boardUp.Store(err == nil)
		if err == nil {
			failures = 0
			n.restWith(ctx, turn)
			wait.ForBeat(ctx, time.Second)
		} else if hedge.Pause(ctx, failures) == nil {
			failures++
		}
	}
	return nil
}

// restWith makes the node rest for as long as the replicas say that they do. It asks them in turn, and needs two to begin.
// So one liar cannot begin a rest, and prolongs one by a single question at most.
func (n *Node) restWith(ctx context.Context, first int) {
	defer n.Rest.Set(false)
	for turn := first; n.Election.Rules().Rests; turn++ {
		path, patience := restingPath, time.Second
		if n.Rest.Resting() {
			path, patience = restingPath+"?known=1", RestAsk+time.Second
		}
		var resting bool
		replica := election.Party{Role: election.Board, Index: turn % len(n.Election.Replicas)}
		err := remote.CallJSON(ctx, n.Peer(replica), path, identity.MaxHealthSize, patience, &resting)
		if err != nil || !resting {
			return // The next question to the board shows whether a failure matters.
		}
		n.Rest.Set(turn > first)
		if !wait.Sleep(ctx, restingPace) {
			return
		}
	}
}
