package officerpage

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/checklist"
	"hustings/internal/server/identity"
	"hustings/internal/setup"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
)

// A progress is how the election stands, by the replicas' word.
type progress struct {
	// Fingerprint is empty until there is a manifest.
	Fingerprint string `json:"fingerprint,omitempty"`
	// Waiting says what must happen next.
	Waiting  string   `json:"waiting,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
	// Checklist has a row of headings, and one for each party. Notes are the lines under it.
	Checklist [][]string `json:"checklist,omitempty"`
	Notes     string     `json:"notes,omitempty"`
	Turnout   []turnout  `json:"turnout,omitempty"`
}

type turnout struct {
	Class string `json:"class"`
	count.Turnout
}

func (s *Server) progress(ctx context.Context, _ struct{}) (*progress, error) {
	p := new(progress)
	var id election.Hash
	files := setup.FilesIn(s.dir)
	e, err := files.Election()
	if errors.Is(err, fs.ErrNotExist) {
		files = setup.FilesIn(filepath.Join(s.dir, "club")) // That is where `hustings club` keeps its election by default.
		e, err = files.Election()
	}
	if err == nil {
		id = e.ID
		p.Fingerprint = e.Fingerprint()
		p.warn(officer.CheckUnedited(s.file, e))
		p.warn(askBoard(ctx, files.Network, e, p))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	folder := filepath.Join(s.dir, setup.Folder)
	p.warn(setup.CheckReuse(folder))
	if p.Checklist != nil {
		return p, nil
	}
	list, err := setup.StoredChecklist(folder, id)
	if err == nil && len(list.Rows) > 0 {
		p.Checklist = list.Cells()
	}
	return p, err
}

func (p *progress) warn(err error) {
	if err != nil {
		p.Warnings = append(p.Warnings, err.Error())
	}
}

func askBoard(ctx context.Context, book string, e *election.Election, p *progress) error {
	network, err := addressbook.ReadNetwork(book)
	if err != nil {
		return err
	}
	client := identity.OperatorClient(network.Guard())
	defer client.CloseIdleConnections()
	report := checklist.Source{Replicas: remote.Servers(client, network.URLs(e, election.Board)...), Election: e.ID}.Report(ctx)
	if report.List != nil {
		p.Checklist = report.List.Cells()
		p.Notes = report.List.Notes()
	}
	if report.Err != nil {
		return report.Err
	}
	status := report.Status
	p.Waiting = status.Waiting
	for i, figures := range status.Classes[:min(len(status.Classes), len(e.Classes))] {
		p.Turnout = append(p.Turnout, turnout{cmp.Or(e.Classes[i].Title, "All members"), figures})
	}
	p.Warnings = append(p.Warnings, election.ThinWarnings(status.ThinBoxes)...)
	return nil
}
