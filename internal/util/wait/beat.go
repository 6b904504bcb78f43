package wait

import (
	"context"
	"time"
)

// UntilBeat returns the time until the wall clock next shows a multiple of period, which is never more than that.
//
// Waking a process costs more than most periodic jobs do. Jobs that keep to such beats share one
// waking, and so do the messages that they send to other machines.
func UntilBeat(period time.Duration) time.Duration {
	return period - time.Duration(uint64(time.Now().UnixNano())%uint64(period))
}

// Beat is [time.After] for the next beat.
func Beat(period time.Duration) <-chan time.Time { return time.After(UntilBeat(period)) }

// ForBeat is [Sleep] until the next beat.
func ForBeat(ctx context.Context, period time.Duration) bool { return Sleep(ctx, UntilBeat(period)) }
