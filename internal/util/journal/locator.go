package journal

import (
	"encoding/json"
	"fmt"
	"regexp"

	"hustings/internal/util/durable"
)

// A Locator is all that is needed to find and read a journal. It holds the journal's key, which is random, so that destroying every copy
// of the locator makes any remains of the journal unreadable.
type Locator struct {
	Place Place
	// Name tells the journal from others in its place.
	Name string

	key               [32]byte
	generation, epoch uint64
}

type locatorFile struct {
	Version    int    `json:"version"`
	Place      Place  `json:"place"`
	Name       string `json:"name"`
	Key        []byte `json:"key"`
	Generation uint64 `json:"generation"`
	Epoch      uint64 `json:"epoch"`
}

const (
	maxLocator   = 64 << 10
	locatorLabel = "locator"
)

var validName = regexp.MustCompile(`^[a-z0-9-]{1,100}$`)

// String keeps the key out of logs.
func (l Locator) String() string { return l.Name + " in " + l.Place.String() }

// Replaces reports whether l is of a journal that was begun after the other's had been given up for lost.
func (l Locator) Replaces(other Locator) bool { return l.key == other.key && l.epoch > other.epoch }

func (l Locator) encode() []byte {
	data, err := json.MarshalIndent(locatorFile{version, l.Place, l.Name, l.key[:], l.generation, l.epoch}, "", "  ")
	if err != nil {
		panic(err) // It has only strings and numbers.
	}
	return append(data, '\n')
}

func decodeLocator(data []byte) (Locator, error) {
	var file locatorFile
	err := json.Unmarshal(data, &file)
	if file.Version > version {
		return Locator{}, errLaterVersion
	}
	onePlace := (file.Place.Folder == "") != (file.Place.Bucket.Name == "")
	if err != nil || file.Version != version || len(file.Key) != 32 || !validName.MatchString(file.Name) || !onePlace {
		return Locator{}, errDamaged
	}
	return Locator{file.Place, file.Name, [32]byte(file.Key), file.Generation, file.Epoch}, nil
}

// ReadLocator reads what Write stored.
func ReadLocator(path string) (Locator, error) {
	data, err := durable.ReadFile(path, maxLocator)
	if err != nil {
		return Locator{}, err
	}
	l, err := decodeLocator(data)
	if err != nil {
		return Locator{}, fmt.Errorf("%s %w", path, err)
	}
	return l, nil
}

// Write stores the locator in the clear, for its owner alone to read.
func (l Locator) Write(path string) error { return durable.WriteFile(path, l.encode(), 0o600) }

// Seal encrypts the locator, for a copy that leaves its owner's key folder.
func (l Locator) Seal(secret [32]byte) []byte { return seal(secret, locatorLabel, l.encode()) }

// Unseal reads what Seal returned.
func Unseal(data []byte, secret [32]byte) (l Locator, err error) {
	content, err := unseal(secret, locatorLabel, data)
	if err == nil {
		l, err = decodeLocator(content)
	}
	if err != nil {
		return Locator{}, fmt.Errorf("the file that locates the journal %w", err)
	}
	return l, nil
}
