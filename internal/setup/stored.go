package setup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
)

// Files are a party's files, in the folder where the other commands look for them.
var Files = node.Files{Manifest: "manifest.json", Network: "network.json", KeyDir: "keys"}

// FilesIn returns Files as they are in another folder.
func FilesIn(dir string) node.Files {
	return node.Files{Manifest: filepath.Join(dir, Files.Manifest), Network: filepath.Join(dir, Files.Network), KeyDir: filepath.Join(dir, Files.KeyDir)}
}

const storedVersion, maxStoredSize = 1, 16 << 20

// stored is the form of this package's files.
type stored[T any] struct {
	Version int `json:"version"`
	Content T   `json:"content"`
}

// ReadStored reads a file from WriteStored. It returns the zero value if there is none,
// and appends advice to its error if the file is damaged.
func ReadStored[T any](path, advice string) (none T, _ error) {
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

// WriteStored writes a file of JSON that states its version.
func WriteStored[T any](path string, content T, perm fs.FileMode) error {
	data, err := json.MarshalIndent(stored[T]{storedVersion, content}, "", " ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, perm)
}

// sourceFile stands beside the officer's manifest, and holds the path from there to the election file.
const sourceFile = "manifest-source.json"

// NoteElectionFile remembers the election file from which a manifest is made.
func NoteElectionFile(manifest, file string) error {
	dir, errDir := filepath.Abs(filepath.Dir(manifest))
	file, errFile := filepath.Abs(file)
	if err := errors.Join(errDir, errFile); err != nil {
		return err
	}
	if relative, err := filepath.Rel(dir, file); err == nil { // There is none between two drives.
		file = relative
	}
	return WriteStored(filepath.Join(dir, sourceFile), file, 0o644)
}

// CheckElectionFile returns an error if the election file has been edited since the manifest was made from it.
func CheckElectionFile(manifest string, e *election.Election) error {
	file, err := ReadStored[string](filepath.Join(filepath.Dir(manifest), sourceFile), "delete it")
	if err != nil {
		return err
	}
	file = cmp.Or(file, "election.toml")
	if !filepath.IsAbs(file) {
		file = filepath.Join(filepath.Dir(manifest), file)
	}
	return officer.CheckUnedited(file, e)
}
