package store

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"
)

// A clerk's credential is 128 random bits, so its hash needs no salt and no stretching.
func hashCredential(credential string) []byte {
	sum := sha256.Sum256([]byte(strings.ToUpper(strings.TrimSpace(credential))))
	return sum[:]
}

// AddClerk returns a new credential for the clerk with a name. Any earlier one stops working.
func (d *DB) AddClerk(name string) (credential string, err error) {
	credential = rand.Text()
	_, err = d.db.ExecContext(context.Background(), "REPLACE INTO clerks VALUES (?, ?)", name, hashCredential(credential))
	return credential, d.explain(err)
}

// RemoveClerk ends a clerk's access. Their name stays in the history.
func (d *DB) RemoveClerk(name string) error {
	removed := false
	err := d.scan("DELETE FROM clerks WHERE name = ? RETURNING name", []any{name}, []any{new(string)}, func() { removed = true })
	if err == nil && !removed {
		return fmt.Errorf("no clerk has the name %.80q", name)
	}
	return err
}

// Clerk returns the name of the clerk who has a credential, or nothing.
func (d *DB) Clerk(credential string) (name string, err error) {
	err = d.scan("SELECT name FROM clerks WHERE credential = ?", []any{hashCredential(credential)}, []any{&name}, nil)
	return name, err
}

// Clerks returns the clerks' names.
func (d *DB) Clerks() (names []string, err error) {
	var name string
	err = d.scan("SELECT name FROM clerks ORDER BY name", nil, []any{&name}, func() { names = append(names, name) })
	return names, err
}
