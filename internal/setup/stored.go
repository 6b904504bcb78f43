package setup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

const storedVersion, maxStoredSize = 1, 16 << 20

// stored is the form of this package's files.
type stored[T any] struct {
	Version int `json:"version"`
	Content T   `json:"content"`
}

// readStored returns the zero value if there is no file. Its error for a damaged one ends in advice.
func readStored[T any](path, advice string) (none T, _ error) {
	data, err := durable.ReadFile(path, maxStoredSize)
	if errors.Is(err, fs.ErrNotExist) {
		return none, nil
	} else if err != nil {
		return none, err
	}
	if err := election.RefuseLater(data, storedVersion); err != nil {
		return none, fmt.Errorf("%s: %w", path, err)
	}
	var file stored[T]
	if json.Unmarshal(data, &file) != nil || file.Version != storedVersion {
		return none, fmt.Errorf("%s is damaged: %s", path, advice)
	}
	return file.Content, nil
}

func writeStored[T any](path string, content T) error {
	data, err := json.MarshalIndent(stored[T]{storedVersion, content}, "", " ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}
