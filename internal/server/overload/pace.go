package overload

import (
	"context"
	"time"

	"hustings/internal/util/wait"
)

// Pace sends a large public answer in its turn, which needs the link for the time cost. Together such answers then
// cannot fill the link, whose queue would delay everything else and lose its packets. An answer that its client
// does not take costs nothing, so asking and leaving holds nobody up. A connection has one turn at a time, so answers
// that it leaves unread hold up only its own.
func Pace(ctx context.Context, cost time.Duration, send func() error) error {
	request, ok := ctx.Value(requestKey{}).(*queueItem)
	if !ok {
		return send()
	}
	select {
	case request.conn.pacing <- struct{}{}:
		defer func() { <-request.conn.pacing }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	g := &request.limiter.gate
	book := func(cost time.Duration) (turn time.Duration) {
		g.mu.Lock()
		defer g.mu.Unlock()
		turn = max(time.Until(g.linkFree), -linkQueue)
		g.linkFree = time.Now().Add(turn + cost)
		return turn
	}
	defer func() {
		if ctx.Err() != nil {
			book(-cost)
		}
	}()
	if !wait.Sleep(ctx, book(cost)) {
		return context.Cause(ctx)
	}
	return send()
}
