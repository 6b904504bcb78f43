package officerpage

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/util/tomledit"
)

// A change is some edits to a text. With none, it only asks what the text says.
type change struct {
	Text  string          `json:"text"`
	Edits []tomledit.Edit `json:"edits"`
}

// A draft is a text, and all that the page shows of it.
type draft struct {
	Text string `json:"text"`
	// Values are the settings, if the text is TOML.
	Values   map[string]any `json:"values,omitzero"`
	Problems []problem      `json:"problems,omitempty"`
	// Manifest and Preview are there if the ballot has no mistake.
	Manifest *election.Manifest `json:"manifest,omitempty"`
	Preview  string             `json:"preview,omitempty"`
}

type problem struct {
	Text string `json:"text"`
	Line int    `json:"line,omitempty"`
	// Path is that of the setting or table on Line.
	Path string `json:"path,omitempty"`
}

func (s *Server) edit(_ context.Context, c change) (_ *draft, err error) {
	for _, edit := range c.Edits {
		c.Text, err = apply(edit, c.Text)
		if err != nil {
			return nil, err
		}
	}
	d := &draft{Text: c.Text}
	mistakes := s.read(d)
	var paths map[int]string
	d.Values, err = officer.Settings(c.Text)
	if err == nil {
		paths, err = tomledit.Paths(c.Text)
	}
	d.note(cmp.Or(mistakes, err), s.file, paths)
	return d, nil
}

// read fills in what 'hustings preview' shows, and returns all that it complains of.
func (s *Server) read(d *draft) error {
	parsed, err := officer.ParseDraft(s.file, []byte(d.Text))
	if err != nil {
		return err
	}
	cards, unread := parsed.Cards()
	m, network, incomplete := parsed.WithParties(parsed.WithInvited(cards))
	if len(parsed.Groups)+len(cards) == 0 {
		incomplete = nil // A club needs no parties.
	}
	var preview strings.Builder
	err = officer.Preview{Manifest: m, Network: network, Zone: parsed.Zone, Members: parsed.Members()}.Write(&preview)
	d.Manifest = &parsed.Manifest
	d.Preview = preview.String()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, hash := range m.Images() {
		s.images.Put(hash, parsed.Image(hash))
	}
	return errors.Join(err, unread, parsed.CheckExamples(), incomplete)
}

// note adds each of the errors that err joins. paths are those of the lines of the election file.
func (d *draft) note(err error, file string, paths map[int]string) {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		for _, each := range joined.Unwrap() {
			d.note(each, file, paths)
		}
	} else if mistake, ok := errors.AsType[officer.Mistake](err); ok && mistake.File == file {
		d.Problems = append(d.Problems, problem{mistake.Err.Error(), mistake.Line, paths[mistake.Line]})
	} else if err != nil {
		d.Problems = append(d.Problems, problem{Text: err.Error()})
	}
}

func (s *Server) image(_ context.Context, hash election.Hash) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	data := s.images.Get(hash)
	if data == nil {
		return nil, errors.New("no draft has that picture")
	}
	return data, nil
}
