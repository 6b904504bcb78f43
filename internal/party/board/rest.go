package board

import (
	"context"
	"slices"

	"hustings/internal/party/board/health"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

// followRest makes the node rest while the agreement does.
func (r *replica) followRest(ctx context.Context) error {
	for {
		state, changed := r.member.State()
		r.node.Rest.Set(state.Resting)
		if !wait.For(ctx, changed) {
			return nil
		}
	}
}

// keepAwake ends the board's rest when a party has moved, failed or come back, so that all nodes soon know.
// It allows none while test votes time the close, or just before, since those need prompt word of every fault.
func (r *replica) keepAwake(ctx context.Context) error {
	const notice = 10 // seconds
	var knownDown []election.Party
	for knownBook := r.node.Addresses(); wait.ForBeat(ctx, node.RestLook); {
		book, down := r.node.Addresses(), r.services.Down()
		for _, replica := range r.mesh.Unheard() {
			down = append(down, health.Replica(replica))
		}
		if book != knownBook || !slices.Equal(down, knownDown) || r.keeper.Schedule().Testing(r.now().Unix()+notice) {
			r.member.Rouse()
		}
		knownBook, knownDown = book, down
	}
	return nil
}
