package rehearsal

import (
	"testing"

	"hustings/internal/rehearsal/workload"
)

// From the last fault on, every checkpoint needs five mixers, also while they mix.
func TestAnElectionFinishesAfterFourReplicasRestartAndOneMoreIsLost(t *testing.T) {
	t.Parallel()
	rehearse(t, newWorkload(t, 200, 8, misbehaviour, `"faults": [
		{"at": "voting+1s", "do": "destroy", "node": "board:5"},
		{"at": "voting+1s", "do": "kill", "node": "board:1", "for_seconds": 0.5},
		{"at": "voting+1s", "do": "kill", "node": "board:2", "for_seconds": 0.5},
		{"at": "voting+1s", "do": "kill", "node": "board:3", "for_seconds": 0.5},
		{"at": "voting+1s", "do": "kill", "node": "board:4", "for_seconds": 0.5},
		{"at": "close+0s", "do": "destroy", "node": "board:leader"}]`),
		workload.Standard, testSuite, newOptions(t))
}
