package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The garbage that may gather between collections is heapHeadroom, within these
	// percentages of the live heap.
	heapHeadroom = 128 << 20
	minGCPercent = 30
	maxGCPercent = 800
	// Each goroutine adds goroutineHeadroom. A collection scans every connection, which would
	// otherwise take a quarter of a front's time while members think.
	goroutineHeadroom = 32 << 10
)

// TuneCollector keeps the garbage collector's pace in step with the heap until
// ctx ends, unless GOGC is set. Go's default collects a small heap many times a
// second under load, and lets a large one double, though tables without
// pointers cost almost nothing to collect.
func TuneCollector(ctx context.Context) {
	ticker := time.NewTicker(250 * time.Millisecond)
	defer ticker.Stop()
	held := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for last := 0; os.Getenv("GOGC") == "" && ctx.Err() == nil; <-ticker.C {
		metrics.Read(held)
		percent := gcPercent(held[0].Value.Uint64()+held[1].Value.Uint64(), runtime.NumGoroutine())
		// Each change stops the world for a moment, so small ones are not made.
		if 4*percent < 3*last || 3*percent > 4*last {
			debug.SetGCPercent(percent)
			last = percent
		}
	}
}

func gcPercent(live uint64, goroutines int) int {
	headroom := heapHeadroom + goroutineHeadroom*uint64(goroutines)
	return int(min(max(100*headroom/max(live, 1), minGCPercent), maxGCPercent))
}
