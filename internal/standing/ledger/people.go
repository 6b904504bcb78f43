package ledger

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"hustings/internal/util/durable"
)

// A club's journal also has each version of the file that says who may use its desk. An old copy of the folder would otherwise bring revoked links back.

// HasOldPeople reports whether such a file is missing, or is an earlier version than the journal's last.
func (l *Ledger) HasOldPeople(path string) (bool, error) {
	versions := l.State().People
	held, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return versions != nil, nil
	}
	isHeld := func(v []byte) bool { return bytes.Equal(v, held) }
	return slices.ContainsFunc(versions, isHeld) && !isHeld(versions[len(versions)-1]), err
}

// RecallPeople replaces the file if it is old.
func (l *Ledger) RecallPeople(path string) error {
	if isOld, err := l.HasOldPeople(path); !isOld {
		return err
	}
	versions := l.State().People
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, versions[len(versions)-1], 0o600)
}

// StorePeople adds the file to the journal, if it has changed.
func (l *Ledger) StorePeople(ctx context.Context, path string) error {
	change := func(s *State) (*Fact, error) {
		held, err := os.ReadFile(path)
		if err != nil || s.People != nil && bytes.Equal(s.People[len(s.People)-1], held) {
			return nil, err
		}
		return &Fact{People: held}, nil
	}
	if fact, err := change(l.State()); fact == nil {
		return err
	}
	return l.Change(ctx, change) // It reads the file again in its turn, so that no older version is stored after a newer.
}
