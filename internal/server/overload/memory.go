package overload

import (
	"log/slog"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// A node that takes members' connections has no peer listener and serves no chunks, so they get those files too.
	memberFiles = publicFiles + partyFiles + chunkFiles
	// They may be counted at one part in memberParts of a machine, which the node may share. With their stacks and garbage, they take about four times that.
	memberParts = 32
	// Under GOMEMLIMIT, which bounds the garbage, they may be counted at ownShare of that.
	ownShare = 0.6
	// A flood can make them hold more than they are counted at. So the bound also keeps what is live within liveShare of it.
	liveShare = 0.85
	// refitEvery is the least time between two looks at that.
	refitEvery = 20 * time.Millisecond
)

// memberMemory returns the bound on a listener that takes members, who keep their connections while they think. own is the
// process's own limit, if it has one. The bound is no more than the connections need with a request each, since only a flood could use the rest.
func memberMemory(machine uint64, own int64, connections int) int {
	allowed := machine / memberParts
	if own != math.MaxInt64 {
		allowed = uint64(ownShare * float64(own))
	}
	needed := uint64(connections) * (connectionMemory + requestMemory)
	return int(max(min(allowed, needed), publicMemory))
}

func newMemberLimiter(log *slog.Logger) *Limiter {
	machine, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		log.Warn("cannot tell how much memory it has, and keeps few connections", "error", err)
	}
	own := debug.SetMemoryLimit(-1)
	l := newLimiter(memberMemory(machine, own, share(memberFiles)), memberFiles)
	if own != math.MaxInt64 {
		l.fit = &fit{most: l.maxMemory, room: int(liveShare * float64(own)), measure: liveMemory}
	}
	return l
}

// A fit lowers a limiter's bound while the process is short of its own memory.
type fit struct {
	// most is the highest bound, and room the most that may be live.
	most, room int
	measure    func() (live int, collections uint64)

	looked      time.Time
	collections uint64
}

func liveMemory() (live int, collections uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64() + samples[1].Value.Uint64()), samples[2].Value.Uint64()
}

// refit acts once for each collection, since only the next one shows what it has freed. The caller holds the lock.
func (l *Limiter) refit() {
	f := l.fit
	if f == nil || time.Since(f.looked) < refitEvery {
		return
	}
	f.looked = time.Now()
	if live, collections := f.measure(); collections != f.collections {
		f.collections = collections
		l.maxMemory = min(max(l.memory+f.room-live, publicMemory), f.most)
	}
}
