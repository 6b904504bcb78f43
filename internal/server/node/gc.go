package node

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"hustings/internal/util/wait"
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
	// No more may gather than the process makes in garbageSeconds, so an idle one stays small.
	garbageSeconds = 8
)

// TuneServer suits the process to a node's work, until ctx ends.
func TuneServer(ctx context.Context) {
	go TuneCollector(ctx)
	go func() {
		if err := followLoad(ctx); err != nil {
			slog.Warn("cannot measure its load, and keeps its threads as they are", "error", err)
		}
	}()
}

// TuneCollector keeps the garbage collector's pace in step with the heap until
// ctx ends, unless GOGC is set. Go's default collects a small heap many times a
// second under load, and lets a large one double, though tables without
// pointers cost almost nothing to collect.
func TuneCollector(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var allocated uint64
	perSecond := uint64(heapHeadroom) // The recent peak of allocations. A start is busy.
	for last := 0; os.Getenv("GOGC") == "" && ctx.Err() == nil; wait.ForBeat(ctx, time.Second) {
		metrics.Read(samples)
		perSecond = max(perSecond/2, samples[2].Value.Uint64()-allocated)
		allocated = samples[2].Value.Uint64()
		headroom := min(heapHeadroom+goroutineHeadroom*uint64(runtime.NumGoroutine()), garbageSeconds*perSecond)
		live := samples[0].Value.Uint64() + samples[1].Value.Uint64()
		percent := int(min(max(100*headroom/max(live, 1), minGCPercent), maxGCPercent))
		// Each change stops the world for a moment, so small ones are not made.
		if 4*percent < 3*last || 3*percent > 4*last {
			debug.SetGCPercent(percent)
			last = percent
		}
	}
}
