package club

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/util/durable"
)

// visitedFile holds the URL that a visitor has shown to work. One with no URL asks for another visit.
// Releases up to the fifth wrote no first line.
const (
	visitedFile    = "visited"
	visitedFormat  = "hustings-visited "
	visitedHeader  = visitedFormat + "1\n"
	maxVisitedSize = 1 << 16
)

func readVisit(dir string) (url string, err error) {
	path := filepath.Join(dir, visitedFile)
	data, err := durable.ReadFile(path, maxVisitedSize)
	if err != nil {
		return "", err
	}
	url = strings.TrimPrefix(string(data), visitedHeader)
	if strings.HasPrefix(url, visitedFormat) {
		return "", fmt.Errorf("%s has another version than 1, which this release reads: use a later release", path)
	}
	return url, nil
}

func writeVisit(dir, url string) error {
	return durable.WriteFile(filepath.Join(dir, visitedFile), []byte(visitedHeader+url), 0o600)
}

// voidVisit is for a folder that may be on another machine, of which the visit shows nothing.
func voidVisit(dir string) error {
	_, err := readVisit(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return writeVisit(dir, "")
}

// followVisit asks for a new visit if the club has needed one, and its last start was of another folder or on another machine.
// last is the state before this start.
func (c *club) followVisit(last logjournal.State) error {
	if !last.NeedsVisit {
		return nil
	}
	machine, err := c.machineVisit()
	if err != nil {
		return err
	}
	ranHere, err := readVisit(machine)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if last.Run != c.noted.Run || last.Run != ranHere {
		return writeVisit(c.Dir, "")
	}
	return writeVisit(machine, c.run)
}

// machineVisit returns a folder that is not copied with the club's. Its visitedFile names the last start on this machine, in place of a URL.
func (c *club) machineVisit() (string, error) {
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return "", err
	}
	machine := filepath.Join(localPlace(dir), c.e.ID.String()+"-visit")
	return machine, durable.MkdirAll(machine, 0o700)
}

func (c *club) hasVoidVisit() bool {
	url, err := readVisit(c.Dir)
	return err == nil && url == ""
}
