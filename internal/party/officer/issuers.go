package officer

import (
	"context"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/hedge"
)

// issuerPatience is about twice what an issuer needs to fetch a roll of millions.
const issuerPatience = 30 * time.Second

// awaitIssuers gives the issuers a while to read a log of size entries, so that a poll
// which opens at once does not keep its first voters waiting while they load the roll.
// It passes over an issuer that is down, since the poll can open without it.
func awaitIssuers(ctx context.Context, id *node.Identity, size int64) {
	patience := issuerPatience
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var asking sync.WaitGroup
	for i := range id.Election.Issuers {
		issuer := id.PublicPeer(election.Party{Role: election.Issuer, Index: i})
		asking.Go(func() {
			for try, behind := 0, true; behind && hedge.Pause(ctx, min(try, 2)) == nil; try++ {
				note, err := record.Call(ctx, issuer.Client, issuer.URL+"/checkpoint", nil, record.MaxCheckpointSize, 2*time.Second)
				if err != nil {
					return
				}
				head, err := id.Board.Checkpoint(note)
				behind = err == nil && head.N < size
			}
		})
	}
	asking.Wait()
}
