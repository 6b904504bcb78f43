package logstore

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// HasKind reports whether the log in a replica's data folder has an entry of a kind. It searches from the end.
// A log that is missing or damaged has none, since a replica would fetch it from the others.
func HasKind(dataDir string, id election.Hash, kind election.Kind) (bool, error) {
	log, err := OpenReadOnly(filepath.Join(dataDir, FileName), id)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer log.Close()
	for end := log.Size(); end > 0; end -= record.TileWidth {
		entries, err := log.Entries(max(0, end-record.TileWidth), end)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(entries, func(raw []byte) bool { return election.Kind(raw[0]) == kind }) {
			return true, nil
		}
	}
	return false, nil
}
