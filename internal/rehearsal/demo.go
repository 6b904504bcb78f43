package rehearsal

import (
	"context"

	"hustings/internal/count"
	"hustings/internal/election"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
)

// Demo holds a small election on production groups, in which a few voters
// misbehave, the board's leader is killed and a mixer cheats.
func Demo(ctx context.Context, o Options) (*report.Report, error) {
	candidates := []string{
		"Harbour Pilots", "Net Menders", "Oyster Growers", "Ferry Crews",
		"Boat Builders", "Fish Market", "Chandlers", "Lighthouse Trust",
	}
	w := &workload.Workload{
		Name: "demo", Seed: 1, Members: 1000,
		Contests: []workload.Contest{
			{ID: "board", Rule: count.ScottishSTV, Seats: 3, Candidates: len(candidates), Zipf: 0.7, MeanMarks: new(4.0)},
			{ID: "ferry", Rule: count.Motion, Zipf: 0.6},
		},
		Arrivals: []workload.Segment{{Seconds: 6, PerSecond: 100}},
		Behaviour: workload.Behaviour{
			RetrySame: 0.05, SecondBallot: 0.02, SecondCredential: 0.02, Abandon: 0.01,
			Ineligible: 0.01, ForgedCredential: 0.01, Blank: 0.01,
		},
		Faults: []workload.Fault{
			{At: "voting+2s", Do: workload.Kill, Node: workload.Leader, ForSeconds: 2},
			{At: "shuffle:50%", Do: workload.Cheat, Node: "mixer:3"},
		},
	}
	s := DefaultSettings
	s.Edit = func(m *election.Manifest) {
		m.Title = "Harbourline Cooperative Federation: a demonstration"
		m.Contests[0].Title, m.Contests[1].Title = "Three member groups to sit on the board", "Buy a second ferry"
		for i, name := range candidates {
			m.Contests[0].Candidates[i].Name = name
		}
	}
	o.Export = true
	return Rehearse(ctx, w, workload.Standard, s, o)
}
