package boardapi

import (
	"context"
	"sync"
	"sync/atomic"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// WaitQuery makes a replica hold a request for a list for a while, unless the list has an entry.
const WaitQuery = "wait"

// Follow gives use the checked receipts for entries of some kinds as they come, from each replica, and so several times over and from several goroutines.
// The kinds must include every one that can end the log. It returns once ctx has ended, or a majority of the replicas have given the last entry.
func (c *Client) Follow(ctx context.Context, kinds []election.Kind, use func([]*record.Receipt)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var following sync.WaitGroup
	var finished atomic.Int64
	for replica := range c.replicas {
		following.Go(func() {
			if c.only(replica).followToEnd(ctx, kinds, use) && finished.Add(1) >= int64(c.Majority) {
				cancel()
			}
		})
	}
	following.Wait()
}

func (c *Client) followToEnd(ctx context.Context, kinds []election.Kind, use func([]*record.Receipt)) bool {
	for from, failures := int64(0), 0; ctx.Err() == nil; {
		receipts, err := c.list(ctx, "&"+WaitQuery+"=1", from, 0, kinds)
		if err != nil { // The other replicas are asked too.
			_ = hedge.Pause(ctx, failures) // The loop sees that ctx has ended.
			failures++
			continue
		}
		failures = 0
		if len(receipts) == 0 {
			wait.Sleep(ctx, watchPace)
			continue
		}
		use(receipts)
		last := receipts[len(receipts)-1]
		if election.Kind(last.Entry[0]).Ends() {
			return true
		}
		from = last.Index + 1
	}
	return false
}

// AwaitEnd returns the receipt of the entry that ends the log, as soon as any replica has it.
func (c *Client) AwaitEnd(ctx context.Context) (*record.Receipt, error) {
	following, cancel := context.WithCancel(ctx)
	defer cancel()
	var last atomic.Pointer[record.Receipt]
	c.Follow(following, election.Endings, func(receipts []*record.Receipt) {
		last.Store(receipts[0])
		cancel()
	})
	if last.Load() == nil {
		return nil, context.Cause(ctx)
	}
	return last.Load(), nil
}
