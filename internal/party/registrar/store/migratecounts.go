package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/util/durable"
)

// Releases 5 and 6 had no journal. They counted a database's commits, envelopes and attestations in files of the key folder,
// which showed an old copy. This file reads those counts for the migration.

// ErrOldCopy is the error of a database of an earlier release that may lack changes which were confirmed.
var ErrOldCopy = errors.New("may lack the latest changes")

// The files of a folder of counts. Each other one has the name of a database, and counts its commits.
const (
	EnvelopeCount    = "envelopes"
	AttestationCount = "attestations"
	mendsFolder      = "mended"
	// migratedName is the name of every database from before the fifth release.
	migratedName = "migrated"
)

// ReadCount returns the count in a file. One that is missing or damaged is not known.
func ReadCount(dir, name string) (count int64, isKnown bool, err error) {
	data, err := durable.ReadFile(filepath.Join(dir, name), 512)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	var sum int64
	_, errForm := fmt.Sscanf(string(data), "hustings-commits 1 %020d %010d\n", &count, &sum)
	if isDamaged := errForm != nil || sum != checksum(count); isDamaged {
		return 0, false, nil
	}
	return count, true, nil
}

// Commits returns the known counts of commits in a folder, by their databases' names.
func Commits(dir string) (map[string]int64, error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	counts := map[string]int64{}
	for _, file := range files {
		name := file.Name()
		if name == EnvelopeCount || name == AttestationCount || name == mendsFolder || durable.IsTemp(name) || filepath.Ext(name) == ".lock" {
			continue
		}
		count, isKnown, err := ReadCount(dir, name)
		if err != nil {
			return nil, err
		}
		if isKnown {
			counts[name] = count
		}
	}
	return counts, nil
}

// CheckUnjournalled changes nothing. It fails if a database has ever had a journal, or has fewer commits than the folder counts has counted.
func CheckUnjournalled(path, owner, counts string) (err error) {
	d, err := openCache(path, owner)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	if d.version == version {
		at, err := d.Position()
		if err != nil {
			return err
		}
		if at.Segments > 0 {
			return fmt.Errorf("%s %w", path, ErrHasJournal)
		}
	}
	name, own := migratedName, int64(0)
	if d.version >= 5 {
		var sum int64
		if err := d.scan("SELECT name, count, sum FROM commits", nil, []any{&name, &own, &sum}, nil); err != nil {
			return err
		}
		if own != sum || !filepath.IsLocal(name) {
			return d.explain(errSum)
		}
	}
	switch held, isKnown, err := ReadCount(counts, name); {
	case err != nil:
		return err
	case !isKnown && own > 0:
		return fmt.Errorf("%s %w, since their count in %s is missing or damaged", path, ErrOldCopy, counts)
	case own < held:
		return fmt.Errorf("%s %w: it has %d, and %s counts %d. It is an old copy, or was damaged in a crash", path, ErrOldCopy, own, counts, held)
	}
	return nil
}

// ErrHasJournal is the error of migrating a database that needs no migration.
var ErrHasJournal = errors.New("is the cache of a journal")

// HasEnvelopesUpTo reports whether the database has each of the first envelopes, or has written it off.
func (d *DB) HasEnvelopesUpTo(highest int64) (hasAll bool, err error) {
	err = d.scan("SELECT count(*) = ?1 FROM envelopes WHERE n <= ?1", []any{highest}, []any{&hasAll}, nil)
	return hasAll, err
}

// FormerClerks returns the hash of each clerk's credential, by name, as the third release kept them here.
func (d *DB) FormerClerks() (map[string][]byte, error) {
	var name string
	var hash []byte
	clerks := map[string][]byte{}
	return clerks, d.scan("SELECT name, credential FROM clerks", nil, []any{&name, &hash}, func() error {
		clerks[name] = hash
		return nil
	})
}

// CreateMigrated makes a database with no journal yet, for what the first two releases kept in other files.
func CreateMigrated(path, owner string, first Change) error {
	return createFile(path, owner, func(c *sqlite3.Conn) error {
		if err := first.apply(c); err != nil {
			return err
		}
		return noteUpgrade(c)
	})
}
