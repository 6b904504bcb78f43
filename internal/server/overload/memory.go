package overload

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
