package rehearsal

import (
	"context"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
)

// Demo holds a small election on production groups, in which a few voters
// misbehave, the board's leader is killed and a mixer cheats.
func Demo(ctx context.Context, o Options) (*report.Report, error) {
	w := &workload.Workload{
		Name: "demo", Seed: 1, Members: 1000,
		Contests: []workload.Contest{
			{ID: "board", Rule: count.ScottishSTV, Seats: 3, Candidates: len(demoCandidates), Zipf: 0.7, MeanMarks: new(4.0)},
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
	s.Edit = describeDemo
	o.Export = true
	return Rehearse(ctx, w, workload.Standard, s, o)
}

var demoCandidates = []election.Candidate{
	{Name: "Harbour Pilots"}, {Name: "Net Menders"}, {Name: "Oyster Growers"}, {Name: "Ferry Crews"},
	{Name: "Boat Builders"}, {Name: "Fish Market"}, {Name: "Chandlers"}, {Name: "Lighthouse Trust"},
}

func describeDemo(m *election.Manifest) {
	board, ferry := &m.Contests[0], &m.Contests[1]
	m.Title = "Harbourline Cooperative Federation: a demonstration"
	m.Closes = time.Now().AddDate(0, 0, 3).Truncate(time.Hour).Unix()
	board.Title = "Three member groups to sit on the board"
	board.Candidates = demoCandidates
	board.Shuffle = true
	for _, cards := range [][]election.Card{m.Replicas, m.Mixers} {
		for i := range cards {
			cards[i].Name = demoCandidates[i].Name
		}
	}
	ferry.Title = "Buy a second ferry"
	ferry.Text = "That the Federation buy a second ferry for the island route, from its reserves."
}
