package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The garbage that may gather between collections is heapHeadroom, within these
// percentages of the live heap.
const (
	heapHeadroom = 128 << 20
	minGCPercent = 30
	maxGCPercent = 800
)

// TuneCollector keeps the garbage collector's pace in step with the heap until
// ctx ends, unless GOGC is set. Go's default collects a small heap many times a
// second under load, and lets a large one double, though tables without
// pointers cost almost nothing to collect.
func TuneCollector(ctx context.Context) {
	ticker := time.NewTicker(250 * time.Millisecond)
	defer ticker.Stop()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for last := 0; os.Getenv("GOGC") == "" && ctx.Err() == nil; <-ticker.C {
		metrics.Read(live)
		// Each change stops the world for a moment, so small ones are not made.
		percent := min(max(int(100*heapHeadroom/max(live[0].Value.Uint64(), 1)), minGCPercent), maxGCPercent)
		if 4*percent < 3*last || 3*percent > 4*last {
			debug.SetGCPercent(percent)
			last = percent
		}
	}
}
