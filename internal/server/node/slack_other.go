//go:build !linux

package node

import "time"

// spareWakings does something only on Linux.
func spareWakings(time.Duration) error { return nil }
