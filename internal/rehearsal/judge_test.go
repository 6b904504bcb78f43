package rehearsal

import (
	"testing"

	"hustings/audit"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/fault"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
)

func TestOnlyAVoidRoundExcusesAnUnnamedCheat(t *testing.T) {
	counted, void, unknown := election.Hash{1}, election.Hash{2}, election.Hash{}
	cheat := []workload.Fault{{Do: workload.Cheat, Node: "mixer:1"}}
	for name, c := range map[string]struct {
		poll       election.Hash
		rejected   []*audit.Finding
		violations int
	}{
		"named":                      {counted, []*audit.Finding{{Party: "mixer:1"}}, 0},
		"unnamed":                    {counted, nil, 1},
		"unnamed in a void round":    {void, nil, 0},
		"unnamed in an unknown poll": {unknown, nil, 1},
	} {
		var r report.Report
		JudgeFaults(&r, cheat, []fault.Firing{{Poll: c.poll}}, c.rejected, map[election.Hash]bool{counted: true, void: false})
		if len(r.Violations) != c.violations {
			t.Errorf("%s: the violations are %q", name, r.Violations)
		}
	}
}
