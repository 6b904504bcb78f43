package registrar

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// Clerks is who may use the help desk. They are kept in the registrar's key folder, and not in
// its book, so that an old copy of the book cannot bring back a clerk who was removed.
//
// The file has a heading, and for each clerk the hash of their credential, a space and their name.
type Clerks struct {
	dir     string
	heading string
}

const (
	clerksFile    = "clerks"
	maxClerksSize = 16 << 20
)

func clerksIn(keyDir string, e *election.Election) *Clerks {
	return &Clerks{filepath.Join(keyDir, e.ID.String()+".desk"), fmt.Sprintf("hustings-clerks 1 %s\n", e.ID)}
}

// Clerks returns the clerks of the registrar who has a key folder. The first call moves there those that the book
// holds. It makes their file even if there are none, so that it never takes those of a copy that is put back later.
func (b *Book) Clerks(keyDir string) (*Clerks, error) {
	if _, err := b.facts(); err != nil {
		return nil, err
	}
	c := clerksIn(keyDir, b.id.Election)
	former, err := b.db.FormerClerks()
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(c.dir, clerksFile)); err != nil {
		hashes := map[string]string{}
		for name, hash := range former {
			hashes[name] = hex.EncodeToString(hash)
		}
		if err := c.write(durable.CreateFile, hashes); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	if len(former) == 0 {
		return c, nil
	}
	return c, b.db.DropFormerClerks()
}

// AdoptClerks makes that move for a command that needs no clerk, since it may be the first after an upgrade.
func (b *Book) AdoptClerks(keyDir string) {
	if _, err := b.Clerks(keyDir); err != nil && !errors.Is(err, errEmpty) {
		b.warn(fmt.Errorf("the help desk's clerks were not moved to the key folder: %w", err))
	}
}

// VoidClerks ends every clerk's access, also that of the clerks in a book of the third release.
func VoidClerks(keyDir string, e *election.Election) error {
	return clerksIn(keyDir, e).write(durable.WriteFile, nil)
}

// read returns the hash of each clerk's credential, by name.
func (c *Clerks) read() (map[string]string, error) {
	hashes, path := map[string]string{}, filepath.Join(c.dir, clerksFile)
	data, err := durable.ReadFile(path, maxClerksSize)
	if errors.Is(err, fs.ErrNotExist) {
		return hashes, nil
	} else if err != nil {
		return nil, err
	}
	lines, ok := strings.CutPrefix(string(data), c.heading)
	if !ok {
		return nil, fmt.Errorf("%s is damaged, or is of a later release: delete it, and add the clerks again", path)
	}
	for line := range strings.Lines(lines) {
		hash, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		hashes[name] = hash
	}
	return hashes, nil
}

func (c *Clerks) write(write func(string, []byte, fs.FileMode) error, hashes map[string]string) error {
	if err := durable.MkdirAll(c.dir, 0o700); err != nil {
		return err
	}
	data := []byte(c.heading)
	for name, hash := range hashes {
		data = fmt.Appendf(data, "%s %s\n", hash, name)
	}
	return write(filepath.Join(c.dir, clerksFile), data, 0o600)
}

// edit fails if another command is doing the same.
func (c *Clerks) edit(change func(hashes map[string]string) error) error {
	lock, err := durable.Lock(c.dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	hashes, err := c.read()
	if err == nil {
		err = change(hashes)
	}
	if err != nil {
		return err
	}
	return c.write(durable.WriteFile, hashes)
}

// A clerk's credential is 128 random bits, so its hash needs no salt and no stretching.
func hashCredential(credential string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.ToUpper(strings.TrimSpace(credential)))))
}

// AddClerk returns a new credential for the clerk with a name, which must be one line. Any earlier one stops working.
func (c *Clerks) AddClerk(name string) (credential string, err error) {
	credential = rand.Text()
	return credential, c.edit(func(hashes map[string]string) error {
		dropClerk(hashes, name)
		hashes[name] = hashCredential(credential)
		return nil
	})
}

// dropClerk deletes a clerk under every spelling of their name, and reports whether there was one.
func dropClerk(hashes map[string]string, name string) bool {
	before := len(hashes)
	maps.DeleteFunc(hashes, func(other, _ string) bool { return members.SameWords(other, name) })
	return len(hashes) < before
}

// RemoveClerk ends a clerk's access. Their name stays in the history.
func (c *Clerks) RemoveClerk(name string) error {
	return c.edit(func(hashes map[string]string) error {
		if !dropClerk(hashes, name) {
			return fmt.Errorf("no clerk has the name %.80q", name)
		}
		return nil
	})
}

// Clerk returns the name of the clerk who has a credential, or nothing.
func (c *Clerks) Clerk(credential string) (string, error) {
	hashes, err := c.read()
	for name, hash := range hashes {
		if hash == hashCredential(credential) {
			return name, nil
		}
	}
	return "", err
}

// Names returns the clerks' names.
func (c *Clerks) Names() ([]string, error) {
	hashes, err := c.read()
	return slices.Sorted(maps.Keys(hashes)), err
}
