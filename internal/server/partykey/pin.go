package partykey

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// OnceVersion is the version of every file that Once writes. Each is a JSON object that names it.
const OnceVersion = 1

const maxOnceSize = 1 << 20

// Once returns a file of the key folder that is written once and never changed. If there is
// none yet, it stores what first returns. Either way the file is durable by then.
func Once(path string, first func() ([]byte, error)) ([]byte, error) {
	data, err := durable.ReadFile(path, maxOnceSize)
	if errors.Is(err, fs.ErrNotExist) {
		if data, err = first(); err != nil {
			return nil, err
		}
		if err = durable.CreateFile(path, data, 0o600); !errors.Is(err, fs.ErrExist) {
			return data, err
		}
		data, err = durable.ReadFile(path, maxOnceSize) // Another call came first.
	}
	if err != nil {
		return nil, err
	}
	if err := election.RefuseLater(data, OnceVersion); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// An earlier run may have died before the file's name was durable.
	return data, durable.SyncDir(filepath.Dir(path))
}

// ErrDamagedPin refuses a pin that cannot be read. Taking it for a missing one could let a party use a second value.
var ErrDamagedPin = errors.New("is damaged")

var pinForm = regexp.MustCompile(`^\{"version": 1, "[a-z]+": "[0-9a-f]{64}"\}\n$`)

// Pin commits a party to one value for good, by writing its hash to a file in the key
// folder. what says in one word what the hash is of. Pinning the same hash again succeeds.
// If the file holds a different one, the error matches the error other.
func Pin(path, what string, h election.Hash, other error) error {
	pin := fmt.Appendf(nil, "{\"version\": %d, %q: %q}\n", OnceVersion, what, h)
	pinned, err := Once(path, func() ([]byte, error) { return pinInJournal(path, pin) })
	switch {
	case err != nil || bytes.Equal(pinned, pin):
		return err
	case !pinForm.Match(pinned):
		return fmt.Errorf("%s %w, so it is not known which %s this party had pinned: see \"A disk is full or damaged\" in the runbook", path, ErrDamagedPin, what)
	}
	return fmt.Errorf("refusing the %s %s: %w (see %s)", what, h, other, path)
}

// PinJournal is the name of a locator in a key folder. If there is one, each pin goes to that journal first,
// so that it outlasts the folder.
const PinJournal = "pins.journal"

// pinInJournal returns the first pin that the key folder's journal has under a file's name, which is this one if it had none.
func pinInJournal(path string, pin []byte) ([]byte, error) {
	locator, err := journal.ReadLocator(filepath.Join(filepath.Dir(path), PinJournal))
	if errors.Is(err, fs.ErrNotExist) {
		return pin, nil
	} else if err != nil {
		return nil, err
	}
	return OnceInJournal(context.Background(), locator, filepath.Base(path), pin)
}

// OnceInJournal returns the first value that a journal has under a name, and stores this one if there is none.
func OnceInJournal(ctx context.Context, locator journal.Locator, name string, value []byte) ([]byte, error) {
	j, err := journal.Open(ctx, locator)
	if err != nil {
		return nil, err
	}
	heading := fmt.Appendf(nil, "hustings-once %d %s\n", OnceVersion, name)
	for at := (journal.Position{}); ; {
		var held []byte
		at, err = j.Read(ctx, at, func(s journal.Segment) error {
			if rest, found := bytes.CutPrefix(s.Data, heading); found {
				held = bytes.Clone(rest)
			}
			return nil
		})
		if err != nil || held != nil {
			return held, err
		}
		if _, err = j.Append(ctx, at, append(heading, value...), journal.Bulk{}); !errors.Is(err, journal.ErrFenced) {
			return value, err
		}
	}
}

// AllInJournal returns every value that OnceInJournal has stored, by name.
func AllInJournal(ctx context.Context, locator journal.Locator) (map[string][]byte, error) {
	j, err := journal.Open(ctx, locator)
	if err != nil {
		return nil, err
	}
	held := map[string][]byte{}
	_, err = j.Read(ctx, journal.Position{}, func(s journal.Segment) error {
		heading, value, _ := bytes.Cut(s.Data, []byte("\n"))
		held[string(bytes.TrimPrefix(heading, fmt.Appendf(nil, "hustings-once %d ", OnceVersion)))] = bytes.Clone(value)
		return nil
	})
	return held, err
}
