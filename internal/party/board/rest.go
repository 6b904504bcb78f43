package board

import (
	"context"
	"net/http"
	"slices"
	"time"

	"hustings/internal/party/board/health"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	// wakingTime is how long after a rest the slowest probe may take to fail: 3 s until it begins, and 5 s for its answer.
	wakingTime = 8 * time.Second
	// watchedTime is how long one question at /can-vote keeps the board awake, so that a monitor waits only for its first answer.
	watchedTime = 5 * time.Minute
	wakingLook  = 100 * time.Millisecond
)

// A calm is a time in which a replica sees faults late. The zero value lies long ago.
type calm struct {
	lasts bool
	ended time.Time
}

// serveCanVote answers a monitor's question whether a member could finish voting now.
// It tells of a fault at once, and says "ok" only when every probe has had its time since the last calm.
func (r *replica) serveCanVote(w http.ResponseWriter, req *http.Request) error {
	for {
		last := r.calm.Load()
		isAwake := !last.lasts && time.Since(last.ended) >= wakingTime
		if err := r.health.CannotVote(); err != nil {
			return remote.Problemf(remote.Busy, "%v", err)
		}
		r.watchedAt.Set(time.Now())
		if isAwake {
			return node.Reply(w, node.TextType, []byte("ok\n"))
		}
		if !wait.Sleep(req.Context(), wakingLook) {
			return remote.Problemf(remote.Busy, "the board is waking from a rest")
		}
	}
}

// followRest makes the node rest while the agreement does.
func (r *replica) followRest(ctx context.Context) error {
	for {
		state, changed := r.member.State()
		if lasts := state.Calm || state.Resting; lasts != r.calm.Load().lasts {
			r.calm.Set(calm{lasts, time.Now()})
		}
		r.node.Rest.Set(state.Resting)
		if !wait.For(ctx, changed) {
			return nil
		}
	}
}

// keepAwake ends the board's rest when a party has moved, failed or come back, so that all nodes soon know.
// It allows none while test votes time the close, or just before, or while a monitor asks /can-vote, since those need prompt word of every fault.
func (r *replica) keepAwake(ctx context.Context) error {
	const notice = 10 // seconds
	var knownDown []election.Party
	for knownBook := r.node.Addresses(); wait.ForBeat(ctx, node.RestLook); {
		book, down := r.node.Addresses(), r.services.Down()
		for _, replica := range r.mesh.Unheard() {
			down = append(down, health.Replica(replica))
		}
		isWatched := time.Since(r.watchedAt.Load()) < watchedTime
		if isWatched || book != knownBook || !slices.Equal(down, knownDown) || r.keeper.Schedule().Testing(r.now().Unix()+notice) {
			r.member.Rouse()
		}
		knownBook, knownDown = book, down
	}
	return nil
}
