package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/util/durable"
)

// An old copy of the database may hold an agreed reading that clerks have mended since. So a folder beside the count of
// commits has a file for each mended paper, with the first commit that can hold the mending.

const mendsFolder = "mended"

func (d *DB) mendsDir() string { return filepath.Join(filepath.Dir(string(d.count)), mendsFolder) }

// NoteMending must come before a keying that changes an agreed paper.
func (d *DB) NoteMending(paper int) error {
	_, count, err := d.commits()
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(d.mendsDir(), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(d.mendsDir(), strconv.Itoa(paper)), countText(count+1), 0o600)
}

// dropOutdatedKeyings deletes those of each paper that may have been mended after a number of commits.
func (d *DB) dropOutdatedKeyings(c *sqlite3.Conn, commits int64) error {
	// A key folder that has lost the count has lost these notes too.
	if _, err := d.count.read(); errors.Is(err, fs.ErrNotExist) {
		return c.Exec(dropKeyings)
	}
	files, err := os.ReadDir(d.mendsDir())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var outdated []int
	for _, file := range files {
		paper, errName := strconv.Atoi(file.Name())
		if isStray := errName != nil; isStray {
			continue
		}
		mended, err := countFile(filepath.Join(d.mendsDir(), file.Name())).read()
		switch {
		case errors.Is(err, errSum) || mended > commits:
			outdated = append(outdated, paper)
		case err != nil:
			return err
		}
	}
	return execute(c, "DELETE FROM keyings WHERE paper = ?", outdated, 1, func(s *sqlite3.Stmt, _ int, paper int) error {
		return s.BindInt(1, paper)
	})
}
