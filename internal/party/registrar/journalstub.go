package registrar

import (
	"context"
	"errors"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/journal"
)

// This file stands in until the book has its journal.

var ErrOldCopy = errors.New("old copy")

func LocatorPath(keyDir string, e *election.Election) string {
	return filepath.Join(keyDir, e.ID.String()+".journal")
}

func BeginJournal(context.Context, string, string, *node.Identity, journal.Place) error { return nil }

func ReplaceJournal(context.Context, string, string, *node.Identity, journal.Place) error { return nil }
