package setup

import (
	"context"
	"maps"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/server/checklist"
)

// Checklist returns the replicas' checklist, with the facts added that only this server
// knows. Until a replica answers, it holds those facts alone.
func (s *Server) Checklist(ctx context.Context) *checklist.List {
	s.mu.Lock()
	guests, fixed, clocks := s.guests, s.fixed, maps.Clone(s.clocks)
	s.mu.Unlock()

	self := checklist.Row{Party: election.Party{Role: election.Officer}, Name: s.key.Card().Name, State: checklist.Preparing, Next: checklist.MakeManifest}
	var manifest election.Hash
	if fixed != nil {
		manifest = fixed.Election.ID
		self.Next = checklist.StartElection
	}
	own := &checklist.List{Rows: []checklist.Row{self}}
	own.Rows = append(own.Rows, guestRows(guests, manifest)...)
	clocks[self.Party] = 0
	own.SetClocks(clocks)
	if fixed == nil {
		return own
	}
	board, err := checklist.Source{Replicas: fixed.Peers(election.Board), Election: fixed.Election.ID}.List(ctx)
	if err != nil {
		for _, stray := range s.survey.Strays(fixed.Election) {
			if i := slices.IndexFunc(own.Rows, func(row checklist.Row) bool { return row.Party == stray.Party }); i >= 0 && own.Rows[i].State != checklist.Reused {
				own.Rows[i] = stray
			}
		}
		return own
	}
	for _, known := range own.Rows {
		i := slices.IndexFunc(board.Rows, func(row checklist.Row) bool { return row.Party == known.Party })
		if i < 0 {
			continue
		}
		row := &board.Rows[i]
		notBegun := board.Phase <= election.Setup && (row.State == checklist.Down || row.State == checklist.Preparing) && row.Next != checklist.SendCodes
		if known.State == checklist.Reused || known.State == checklist.Joined && notBegun {
			*row = known
		} else if row.ClockMS == nil && row.State != checklist.Down {
			row.ClockMS = known.ClockMS
		}
	}
	return board
}

// StoredChecklist returns what the server with a folder has stored of each party. The manifest's hash is zero until there is one.
func StoredChecklist(dir string, manifest election.Hash) (*checklist.List, error) {
	guests, err := readGuests(dir)
	return &checklist.List{Rows: guestRows(guests, manifest)}, err
}

func guestRows(guests []guest, manifest election.Hash) (rows []checklist.Row) {
	for _, g := range guests {
		row := checklist.Row{Party: g.Party, Name: g.Name}
		switch {
		case g.inDoubt():
			row.State = checklist.Reused
			row.Next = checklist.Settle
		case g.Card == "":
			row.State = checklist.Invited
			row.Next = checklist.Join
		case manifest == election.Hash{}:
			row.State = checklist.Joined
			row.Next = checklist.AwaitManifest
		case g.Confirmed != manifest:
			row.State = checklist.Joined
			row.Next = checklist.Compare
		default:
			row.State = checklist.Confirmed
		}
		rows = append(rows, row)
	}
	return rows
}
