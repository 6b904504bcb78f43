package board

import (
	"context"
	"slices"
	"time"

	"hustings/internal/party/board/health"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

// restAfter is how long the agreement must have rested before the nodes do.
const restAfter = 4 * time.Second

// followRest lulls the replica's own jobs whenever the agreement rests, and makes the node rest once that has lasted.
// No node rests in the set-up, in which parties wait for one another, or while test votes time the close, since those need prompt word of every fault.
func (r *replica) followRest(ctx context.Context) error {
	const notice = 10 // seconds
	for since := time.Now(); ; {
		state, changed := r.member.State() // It changes with each view.
		if !r.lull.Resting() || !state.Resting {
			since = time.Now()
		}
		r.lull.Set(state.Resting)
		r.node.Rest.Set(time.Since(since) >= restAfter && r.state.Summary().Phase >= election.Voting && !r.keeper.Schedule().Testing(r.now().Unix()+notice))
		if !wait.For(ctx, changed) {
			return nil
		}
	}
}

// keepAwake ends the board's rest when a party has moved, failed or come back, so that all nodes soon know.
func (r *replica) keepAwake(ctx context.Context) error {
	var knownDown []election.Party
	for knownBook := r.node.Addresses(); wait.ForBeat(ctx, node.RestLook); {
		book, down := r.node.Addresses(), r.services.Down()
		for _, replica := range r.mesh.Unheard() {
			down = append(down, health.Replica(replica))
		}
		if book != knownBook || !slices.Equal(down, knownDown) {
			r.member.Rouse()
		}
		knownBook, knownDown = book, down
	}
	return nil
}
