package registrar

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"

	"hustings/internal/party/registrar/members"
	"hustings/internal/server/signin"
)

// Clerks is who may use the help desk.
type Clerks struct{ book *Book }

// clerksNote has a heading, and for each clerk the hash of their credential, a space and their name.
const clerksNote = "clerks"

// Clerks returns the book's.
func (b *Book) Clerks() *Clerks { return &Clerks{b} }

func (c *Clerks) heading() string {
	return fmt.Sprintf("hustings-clerks 1 %s\n", c.book.id.Election.ID)
}

// read returns the hash of each clerk's credential, by name. It catches up first, so a clerk who was removed at any copy is gone.
func (c *Clerks) read() (map[string]string, error) {
	if err := c.book.CatchUp(); err != nil {
		return nil, err
	}
	data, err := c.book.Note(clerksNote)
	hashes := map[string]string{}
	// An earlier release's file that was damaged gives nobody access.
	if lines, ok := strings.CutPrefix(string(data), c.heading()); ok {
		for line := range strings.Lines(lines) {
			hash, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
			hashes[name] = hash
		}
	}
	return hashes, err
}

func (c *Clerks) encode(hashes map[string]string) []byte {
	data := []byte(c.heading())
	for name, hash := range hashes {
		data = fmt.Appendf(data, "%s %s\n", hash, name)
	}
	return data
}

// edit fails if another command is doing the same.
func (c *Clerks) edit(change func(hashes map[string]string) error) error {
	turn, err := c.book.TakeTurn(changingClerks)
	if err != nil {
		return err
	}
	defer turn.Close()
	hashes, err := c.read()
	if err == nil {
		err = change(hashes)
	}
	if err != nil {
		return err
	}
	return c.book.SetNotes(map[string][]byte{clerksNote: c.encode(hashes)})
}

// AddClerk returns a new credential for the clerk with a name, which must be one line. Any earlier one stops working.
func (c *Clerks) AddClerk(name string) (credential string, err error) {
	credential = rand.Text()
	return credential, c.edit(func(hashes map[string]string) error {
		dropClerk(hashes, name)
		hashes[name] = signin.Hash(credential)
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
		if hash == signin.Hash(credential) {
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
