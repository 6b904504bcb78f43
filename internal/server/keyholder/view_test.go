package keyholder

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
)

// The board answers nothing, and entries of one kind queue up, as attempts do among thousands of boxes.
func TestKindsOfEntryQueueApart(t *testing.T) {
	t.Parallel()
	const queued = 16 * maxSending
	c := clustertest.New(t, electiontest.Config{Replicas: 1})
	arrived := make(chan election.Kind, 2*queued)
	c.StartNode(election.Party{Role: election.Board}, func(ctx context.Context, n *node.Node) error {
		n.Private.HandleFunc("POST /submit", func(_ http.ResponseWriter, r *http.Request) {
			bundle, err := io.ReadAll(r.Body)
			if err == nil {
				arrived <- election.Kind(bundle[2])
				<-r.Context().Done()
			}
		})
		return n.Serve(ctx)
	})
	v := &View{Identity: c.Identity(election.Party{Role: election.Mixer})}
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, stop := context.WithCancel(c.Ctx)
	defer stop()
	for i := range queued {
		sending.Go(func() { _ = v.send(ctx, &election.Abandon{Number: i + 1}) })
	}
	for ahead := range queued / 2 {
		if ahead == maxSending {
			sending.Go(func() { _ = v.send(ctx, &election.Move{Target: 1}) })
		}
		select {
		case kind := <-arrived:
			if kind == election.KindMove {
				return
			}
		case <-ctx.Done():
			t.Fatal("too few entries arrived")
		}
	}
	t.Error("an entry waits behind those of another kind")
}
