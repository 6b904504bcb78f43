package voter

import (
	"context"
	"time"
)

// SuspendInPause makes the wallet's wait between claim and cast last an hour, in which meanwhile runs.
func (w *Wallet) SuspendInPause(meanwhile func()) {
	w.sleep = func(context.Context, time.Duration) bool {
		meanwhile()
		w.now = func() time.Time { return time.Now().Add(time.Hour) }
		return true
	}
}
