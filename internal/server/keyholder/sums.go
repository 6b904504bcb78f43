package keyholder

import (
	"context"
	"net/url"
	"strconv"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/node"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// nextReplica is how long a request for sums waits before it goes to another replica too. The quickest should answer.
const nextReplica = 100 * time.Millisecond

// AskReplicas returns the way in which a party asks for window sums.
func AskReplicas(id *node.Identity) verifier.AskSums {
	replicas := id.Peers(election.Board)
	pool := hedge.NewPool(len(replicas), nextReplica, nextReplica)
	return func(ctx context.Context, box int, sides []election.Hash, limit int, timeout time.Duration) ([]byte, error) {
		query := url.Values{"box": {strconv.Itoa(box)}}
		for _, side := range sides {
			query.Add("side", side.String())
		}
		answer, _, err := hedge.Do(ctx, pool, id.Self.Index%len(replicas), func(i int) ([]byte, error) {
			return remote.Call(ctx, replicas[i].Client, replicas[i].URL+"/sums?"+query.Encode(), nil, int64(limit), timeout)
		})
		return answer, err
	}
}
