package node

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// A node that takes members' connections has no peer listener and serves no chunks, so they get those files too.
	memberFiles = publicFiles + partyFiles + chunkFiles
	// They may be counted at one part in memberParts of the memory. With their stacks and garbage, they take about four times that.
	memberParts = 32
)

// memberMemory returns the bound on a listener that takes members, who keep their connections while they think.
// It is no more than the connections need with a request each, since only a flood could use the rest.
func memberMemory(machine uint64, connections int) int {
	needed := uint64(connections) * (connectionMemory + requestMemory)
	return int(max(min(machine/memberParts, needed), publicMemory))
}

// newMemberLimiter sizes a limiter by the memory of the node's container, or else of its machine.
func (n *Node) newMemberLimiter() *limiter {
	machine, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		n.Log.Warn("cannot tell how much memory it has, and keeps few connections", "error", err)
	}
	return newLimiter(memberMemory(machine, share(memberFiles)), memberFiles)
}
