package results

import (
	"context"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/boardapi"
	"hustings/internal/util/wait"
)

// AskClosing returns when a finished poll really closed, or zeros if the replicas did not see it.
// A small count can end before they have noted the time, so it asks for a few seconds.
func AskClosing(ctx context.Context, replicas []chunk.Peer) (record.Closing, error) {
	const tries, pause = 10, 500 * time.Millisecond
	for try := 1; ; try++ {
		closing, err := boardapi.AskClosing(ctx, replicas)
		if err != nil || closing.ClosedAt != 0 || try == tries || !wait.Sleep(ctx, pause) {
			return closing, err
		}
	}
}
