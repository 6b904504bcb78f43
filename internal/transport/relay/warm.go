package relay

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/sha3"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

// A cold link needs about eight round trips to carry a short list: its connections must be opened, and TCP's
// windows and the Swarm's must find its speed. A warm one needs one. So a link can be warmed up ahead of need.

// A warm-up fetches each filler warmPasses times. It ends after warmTime, so a narrow link loses no more than that.
const warmPasses, warmTime = 2, 2 * time.Second

// fillers holds a chunk of noise for each column of a narrow list. They are the same everywhere.
var fillers = sync.OnceValue(func() map[election.Hash][]byte {
	all := map[election.Hash][]byte{}
	for column := range byte(2) {
		data := sha3.SumSHAKE128([]byte{column}, election.ChunkSize)
		all[sha256.Sum256(data)] = data
	}
	return all
})

// LendFillers lets the election's parties warm up their links from this node, until ctx ends.
func (s *Server) LendFillers(ctx context.Context) {
	for h, data := range fillers() {
		s.Lend(ctx, h, bytes.NewReader(data))
	}
}

// Warm gets the link from a peer ready for urgent data.
func (s *Swarm) Warm(ctx context.Context, from remote.Peer) {
	ctx, cancel := context.WithTimeout(ctx, warmTime)
	defer cancel()
	var wg sync.WaitGroup
	for h := range fillers() {
		wg.Go(func() {
			for range warmPasses {
				_, _ = s.Borrow(from).At(First).Get(ctx, h) // A link that stays cold is only slower.
			}
		})
	}
	wg.Wait()
}
