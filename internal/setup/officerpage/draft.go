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

func (e *Editor) edit(ctx context.Context, c change) (_ *draft, err error) {
	for _, edit := range c.Edits {
		c.Text, err = apply(edit, c.Text)
		if err != nil {
			return nil, err
		}
	}
	d := &draft{Text: c.Text}
	mistakes := e.fill(ctx, d)
	var paths map[int]string
	d.Values, err = officer.Settings(c.Text)
	if err == nil {
		paths, err = tomledit.Paths(c.Text)
	}
	d.note(cmp.Or(mistakes, err), e.file, paths)
	for i := range d.Problems {
		d.Problems[i].Text = e.WithoutFolder(d.Problems[i].Text)
	}
	return d, nil
}

// fill adds what a draft's text makes, and returns its mistakes.
func (e *Editor) fill(ctx context.Context, d *draft) error {
	parsed, preview, mistakes := e.read(ctx, d.Text)
	if preview == nil {
		return mistakes
	}
	var text strings.Builder
	err := preview.Write(&text)
	d.Manifest, d.Preview = &parsed.Manifest, text.String()
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, hash := range parsed.Manifest.Images() {
		e.images.Put(hash, parsed.Image(hash))
	}
	return errors.Join(err, mistakes)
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

func (e *Editor) image(_ context.Context, hash election.Hash) ([]byte, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	data := e.images.Get(hash)
	if data == nil {
		return nil, errors.New("no draft has that picture")
	}
	return data, nil
}
