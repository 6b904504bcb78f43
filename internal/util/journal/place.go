package journal

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"hustings/internal/util/durable"
	"hustings/internal/util/journal/bucket"
)

// PlaceUsage is the help text of a flag that takes a place.
const PlaceUsage = "the `place` where each fact is stored before it is confirmed: local, a folder on other storage, or s3://BUCKET/PREFIX"

// A Place is a folder or a bucket, which can hold several journals.
type Place struct {
	// Local says that Folder is the program's own choice, on the machine that it runs on.
	Local  bool           `json:"local,omitempty"`
	Folder string         `json:"folder,omitempty"`
	Bucket bucket.Address `json:"bucket,omitzero"`
}

// ParsePlace reads "local", a folder, or the address of a bucket. local is the folder that the first stands for, as does an empty text.
func ParsePlace(text, local string) (Place, error) {
	p, err := parsePlace(text, local)
	if err == nil && !utf8.ValidString(p.String()+p.Bucket.Region) {
		return Place{}, fmt.Errorf("%q is not UTF-8 text, so it cannot be stored as a journal's place", p)
	}
	return p, err
}

func parsePlace(text, local string) (Place, error) {
	switch scheme, _, isURL := strings.Cut(text, "://"); {
	case isURL && strings.EqualFold(scheme, "s3"):
		address, err := bucket.Parse(text)
		return Place{Bucket: address}, err
	case isURL || strings.HasPrefix(strings.ToLower(text), "s3:"):
		return Place{}, fmt.Errorf("a journal's place is local, a folder or s3://BUCKET/PREFIX, and cannot begin with %.6q", text)
	case text == "" || strings.EqualFold(text, "local"):
		dir, err := filepath.Abs(local)
		return Place{Local: true, Folder: dir}, err
	}
	dir, err := filepath.Abs(text)
	return Place{Folder: dir}, err
}

// LocalFolder returns the usual folder for "local", which lies among the user's state and so outside any folder that they copy by hand.
func LocalFolder() (string, error) {
	state := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(state) {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("there is no place for a local journal, so name a folder for it: %w", err)
		}
		state = filepath.Join(home, ".local", "state")
	}
	return filepath.Join(state, "hustings", "journals"), nil
}

// String names the place, without its credentials.
func (p Place) String() string {
	if p.Folder != "" {
		return p.Folder
	}
	return p.Bucket.String()
}

// CheckApartFrom returns a warning if a folder that was named for a journal is on the disk of dir, as a mount point is while nothing is mounted there.
func (p Place) CheckApartFrom(dir string) error {
	if p.Folder == "" || p.Local || !durable.SameDisk(p.Folder, dir) {
		return nil
	}
	return fmt.Errorf("the journal in %s is on the same disk as %s, and would be lost with it. If other storage should be mounted there, "+
		"first move the journal elsewhere with 'hustings journal move'", p.Folder, dir)
}

func (p Place) store(name string) Store {
	if p.Folder != "" {
		return folder(filepath.Join(p.Folder, name))
	}
	return bucket.New(p.Bucket, name, maxObject)
}
