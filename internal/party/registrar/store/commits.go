package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/ncruces/go-sqlite3"

	"hustings/internal/util/durable"
)

// After a crash, SQLite takes a damaged write-ahead log for one that was never finished, and drops the rest of it. So each
// transaction raises a count in the database, and that count is synced to a file in another folder before the write returns.
// A crash can leave the file behind the database. A database that is behind the file has lost changes, or is an old copy.
//
// The file has the database's random name, so that a new database does not make an earlier one look old.

// migratedName is the name of every database from an earlier release, so that an old copy of it is noticed too.
const migratedName = "migrated"

// ErrBehind is the error of opening a database that may lack changes which were confirmed.
var ErrBehind = errors.New("may lack the latest changes")

// countFormat has a fixed length, so that one write to one sector replaces it.
const countFormat = "hustings-commits 1 %020d %010d\n"

// countFile holds the count of a database's commits.
type countFile string

func (f countFile) read() (count int64, err error) {
	data, err := durable.ReadFile(string(f), 512)
	if err != nil {
		return 0, err
	}
	var sum int64
	if _, err := fmt.Sscanf(string(data), countFormat, &count, &sum); err != nil || sum != checksum(count) {
		return 0, errSum
	}
	return count, nil
}

// Commits returns the counts in a folder, by their databases' names. It leaves out any that is damaged, which Open reports.
func Commits(dir string) (map[string]int64, error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	counts := map[string]int64{}
	for _, file := range files {
		name := file.Name()
		if name == EnvelopeCountFile || name == attestationCountFile || name == mendsFolder || durable.IsTemp(name) || filepath.Ext(name) == ".lock" {
			continue
		}
		count, err := countFile(filepath.Join(dir, name)).read()
		if err == nil {
			counts[name] = count
		} else if !errors.Is(err, errSum) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return counts, nil
}

func countText(count int64) []byte { return fmt.Appendf(nil, countFormat, count, checksum(count)) }

// locked calls use while no other process or goroutine uses the file.
func (f countFile) locked(use func() error) error {
	lock := flock.New(string(f) + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	return errors.Join(use(), lock.Close())
}

// raise never lowers the count, since writers may come here in another order than they committed.
func (f countFile) raise(count int64) error {
	return f.locked(func() error {
		if held, err := f.read(); err != nil || held >= count {
			return err
		}
		file, err := durable.Open(string(f), os.O_WRONLY)
		if err != nil {
			return err
		}
		_, err = file.Write(countText(count))
		return errors.Join(err, durable.Sync(file), file.Close())
	})
}

// counted is transact for a change that must not be lost unnoticed.
func (d *DB) counted(write func(*sqlite3.Conn) error) error {
	var count int64
	err := d.transact(func(c *sqlite3.Conn) (err error) {
		if err := write(c); err != nil {
			return err
		}
		count, _, err = number(c, "UPDATE commits SET count = count + 1, sum = sum + 1 RETURNING count")
		return err
	})
	if err != nil {
		return err
	}
	if err := d.count.raise(count); err != nil {
		return fmt.Errorf("the change was made, but could not be counted in %s: %w", d.count, err)
	}
	return nil
}

func (d *DB) commits() (name string, count int64, err error) {
	var sum int64
	err = d.scan("SELECT name, count, sum FROM commits", nil, []any{&name, &count, &sum}, nil)
	if err == nil && (count != sum || !filepath.IsLocal(name)) {
		err = d.explain(errSum)
	}
	return name, count, err
}

// checkCount compares the database with its file in the folder dir. With a change to accept, it makes that change
// to a database that is behind, and puts the database ahead of every other copy.
func (d *DB) checkCount(dir string, accept *Change) error {
	name, _, err := d.commits()
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	d.count = countFile(filepath.Join(dir, name))
	var own, held int64
	var behind error
	err = d.count.locked(func() (err error) {
		if _, own, err = d.commits(); err != nil {
			return err
		}
		held, err = d.count.read()
		switch missing := errors.Is(err, fs.ErrNotExist); {
		case missing && own == 0:
			return durable.WriteFile(string(d.count), countText(0), 0o600)
		case missing || errors.Is(err, errSum):
			behind = fmt.Errorf("%s %w, since their count in %s is missing or damaged", d.path, ErrBehind, d.count)
			return nil
		case err == nil && own < held:
			behind = fmt.Errorf("%s %w: it has %d, and %s counts %d. It is an old copy, or was damaged in a crash", d.path, ErrBehind, own, d.count, held)
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case behind != nil && accept != nil:
		return d.accept(*accept, own, max(own, held)+1)
	case behind == nil && own == 0:
		// From now on, a copy from before the migration is behind.
		return d.counted(func(*sqlite3.Conn) error { return nil })
	}
	return behind
}

// accept takes a database from its own count of commits to a new one.
func (d *DB) accept(change Change, own, count int64) error {
	err := d.transact(func(c *sqlite3.Conn) error {
		if err := d.dropOutdatedKeyings(c, own); err != nil {
			return err
		}
		if err := change.apply(c); err != nil {
			return err
		}
		return c.Exec(fmt.Sprintf("UPDATE commits SET count = %d, sum = %[1]d", count))
	})
	if err != nil {
		return err
	}
	return d.count.locked(func() error { return durable.WriteFile(string(d.count), countText(count), 0o600) })
}
