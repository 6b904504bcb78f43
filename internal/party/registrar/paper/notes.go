package paper

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// Notes is where a signer keeps the papers that they mean to sign for. A registrar's are in its book, and so in its journal.
type Notes interface {
	// Note returns nil, and NotedAt the zero time, if there is none with the name.
	Note(name string) ([]byte, error)
	NotedAt(name string) (time.Time, error)
	// SetNotes deletes those that are given no data.
	SetNotes(notes map[string][]byte) error
}

// The names of a signer's notes.
const (
	IntentionNote = "papers"
	HeldNote      = "held-papers"
)

// KeyFolder returns the notes of an officer, who has no book.
func KeyFolder(e *election.Election, dir string) Notes {
	return keyFolder(filepath.Join(dir, e.ID.String()+"."))
}

// A keyFolder is how the path of each of its notes begins.
type keyFolder string

func (f keyFolder) Note(name string) ([]byte, error) {
	data, err := durable.ReadFile(string(f)+name, maxHeldSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

func (f keyFolder) NotedAt(name string) (time.Time, error) {
	file, err := os.Stat(string(f) + name)
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, nil
	}
	if err != nil {
		return time.Time{}, err
	}
	return file.ModTime(), nil
}

// SetNotes writes the intention first, so that a crash leaves no earlier papers that could still be signed for.
func (f keyFolder) SetNotes(notes map[string][]byte) error {
	for _, name := range []string{IntentionNote, HeldNote} {
		var err error
		if data, isGiven := notes[name]; len(data) > 0 {
			err = durable.WriteFile(string(f)+name, data, 0o600)
		} else if isGiven {
			err = durable.Shred(string(f) + name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
