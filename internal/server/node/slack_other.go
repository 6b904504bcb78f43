//go:build !linux

package node

// spareWakings does something only on Linux.
func spareWakings() error { return nil }
