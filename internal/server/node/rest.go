package node

import (
	"context"
	"net/http"
	"time"

	"hustings/internal/protocol/election"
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
		_, err := boardapi.Get(asking, n.Board, workingPath, maxHealthSize, func(answer []byte) ([]byte, error) { return answer, nil })
		cancel()
		n.boardUp.Store(err == nil)
		if err == nil {
			failures = 0
			n.restWith(ctx, election.Party{Role: election.Board, Index: turn % len(n.Election.Replicas)})
			wait.ForBeat(ctx, time.Second)
		} else if hedge.Pause(ctx, failures) == nil {
			failures++
		}
	}
	return nil
}

// restWith makes the node rest for as long as a replica says that it does. A liar can only make its jobs rarer by that, and no member waits for those.
func (n *Node) restWith(ctx context.Context, replica election.Party) {
	defer n.Rest.Set(false)
	for path, patience := restingPath, time.Second; n.Election.Rules().Rests; path, patience = restingPath+"?known=1", RestAsk+time.Second {
		var resting bool
		err := remote.CallJSON(ctx, n.Peer(replica), path, maxHealthSize, patience, &resting)
		if err != nil || !resting {
			return // The next question to the board shows whether a failure matters.
		}
		n.Rest.Set(true)
		if !wait.Sleep(ctx, restingPace) {
			return
		}
	}
}
