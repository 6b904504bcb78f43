package fault

import (
	"encoding/json"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
)

// Firing says that a fault fired.
type Firing struct {
	// Fault is the fault's place in the workload.
	Fault int
	Node  election.Party
	// After is the time since the start of the first segment.
	After time.Duration
	// PassedOn marks a replica that had the order for OrderPatience, and could not show that it took effect.
	// That does not count as the fault's firing.
	PassedOn bool
	// Poll is the identity of the election or round in which a mixer cheated.
	Poll election.Hash
}

// UnmarshalJSON also takes a front, which is no party of the manifest.
func (f *Firing) UnmarshalJSON(data []byte) error {
	var text struct {
		Fault    int
		Node     string
		After    time.Duration
		PassedOn bool
		Poll     election.Hash
	}
	if err := json.Unmarshal(data, &text); err != nil {
		return err
	}
	node, err := workload.ParseNode(text.Node)
	*f = Firing{text.Fault, node, text.After, text.PassedOn, text.Poll}
	return err
}

// JoinGroups puts one firing at a group in place of those at its processes, provided that every one of them was hit.
func JoinGroups(w *workload.Workload, cluster workload.Counts, firings []Firing) []Firing {
	var joined []Firing
	hits := map[int]int{}
	for _, firing := range firings {
		f := w.Faults[firing.Fault]
		hits[firing.Fault]++
		switch {
		case !f.HitsGroup():
			joined = append(joined, firing)
		case hits[firing.Fault] == len(cluster.Victims(f)):
			firing.Node = election.Party{Role: workload.Group, Index: cluster.Owner(firing.Node).Index}
			joined = append(joined, firing)
		}
	}
	return joined
}
