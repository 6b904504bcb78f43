package overload

import (
	"log/slog"
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// A node that takes members' connections has no peer listener and serves no chunks, so they get those files too.
	memberFiles = publicFiles + partyFiles + chunkFiles
	// They may be counted at one part in memberParts of a machine, which the node may share. With their stacks and garbage, they take about four times that.
	memberParts = 32
	// Under GOMEMLIMIT, which bounds the garbage, they may be counted at ownShare of that.
	ownShare = 0.6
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

func newMemberLimiter(files float64, log *slog.Logger) *Limiter {
	machine, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		log.Warn("cannot tell how much memory it has, and keeps few connections", "error", err)
	}
	return newLimiter(memberMemory(machine, debug.SetMemoryLimit(-1), share(files)), files)
}
