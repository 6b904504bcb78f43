package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

var oldEvent = Event{N: 1, Slot: 7, Time: 1_800_000_000, Kind: "failed", Number: 2, Detail: "550 Zoë", Clerk: "Bo"}

// releasedIndex is the index of words that the fourth release made.
const releasedIndex = `
CREATE VIRTUAL TABLE words USING fts5 (row, content = members, content_rowid = key, columnsize = 0, tokenize = 'unicode61 remove_diacritics 2');
INSERT INTO words (words, rank) VALUES ('hashsize', 16777216);
INSERT INTO words (words) VALUES ('rebuild');
CREATE TRIGGER index_added AFTER INSERT ON members BEGIN
	INSERT INTO words (rowid, row) VALUES (new.key, new.row);
END;
CREATE TRIGGER index_updated AFTER UPDATE ON members BEGIN
	INSERT INTO words (words, rowid, row) VALUES ('delete', old.key, old.row);
	INSERT INTO words (rowid, row) VALUES (new.key, new.row);
END;
CREATE TRIGGER index_dropped AFTER DELETE ON members BEGIN
	INSERT INTO words (words, rowid, row) VALUES ('delete', old.key, old.row);
END;`

// released returns a database of version 3, 4 or 5, whose members have a name. It has that version's tables, and no later one's.
func released(t *testing.T, version, size int, name string) string {
	path, first := filepath.Join(t.TempDir(), "members.db"), Change{Owned: 20, Tested: true, Events: []Event{oldEvent}}
	first.Added = namesakes(size, name)
	back := ""
	if version < 5 {
		back += "ALTER TABLE events DROP was; DROP TABLE commits; DROP TABLE superseded; DROP TABLE duties; DROP TABLE envelopes; DROP TABLE keyings;" + releasedIndex
	}
	if version < 4 {
		back += "DROP TRIGGER index_dropped; ALTER TABLE book DROP sum; ALTER TABLE members DROP sum; ALTER TABLE events DROP sum;"
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	c := must(sqlite3.Open(must(address(path))))
	err := errors.Join(c.Exec("PRAGMA page_size = 16384"), c.EnableChecksums("main"), prepare(c),
		c.Exec("BEGIN;"+schema+"INSERT INTO book VALUES ('owner', 0, 0, 0, 0);"+toVersion5), first.apply(c),
		c.Exec(fmt.Sprint(back, "PRAGMA user_version = ", version, "; COMMIT; PRAGMA journal_mode = WAL")), c.Close())
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func wantWhole(t *testing.T, d *DB, size int) {
	t.Helper()
	var got Event
	n := 0
	err := errors.Join(d.Members(func(Entry) { n++ }), d.EventsOf(7, func(e Event) { got = e }))
	if err != nil || n != size || got != oldEvent || must(d.Facts()) != (Facts{size, 20, true}) {
		t.Errorf("there are %d members, and the event %+v: %v", n, got, err)
	}
}

func TestEarlierVersions(t *testing.T) {
	for _, version := range []int{3, 4, 5} {
		path := released(t, version, 30, "Ann Lee")
		for range 2 {
			d := must(openBeside(path))
			wantWhole(t, d, 30)
			var notes []Event
			err := d.EventsOf(NoSlot, func(e Event) { notes = append(notes, e) })
			if err != nil || len(notes) != 1 || notes[0].Kind != Upgraded || notes[0].Number != 20 {
				t.Errorf("the upgrade of version %d is noted as %+v: %v", version, notes, err)
			}
			if err := d.Index(func() {}); err != nil || len(must(d.Search("m7", 9))) != 1 || d.Close() != nil {
				t.Errorf("version %d cannot be searched: %v", version, err)
			}
		}
	}
}

// The members take more than twice the memory that SQLite is allowed.
func TestTablesLargerThanMemory(t *testing.T) {
	t.Parallel()
	const size = 25_000
	path := released(t, 3, size, strings.Repeat("-", 900))
	d := must(open(sqlite3.WithMaxMemory(context.Background(), 10<<20), path, "owner", t.TempDir(), nil))
	defer d.Close()
	wantWhole(t, d, size)
	if err := errors.Join(d.Index(func() {}), d.Write(Change{First: 20, Dropped: size - 20, LastSeen: 1})); err != nil {
		t.Fatal(err)
	}
	wantWhole(t, d, 20)
}

// The first process is stopped after one transaction of sums.
func TestMigrationResumes(t *testing.T) {
	t.Parallel()
	const size = rangeRows*rangesPerCommit + 50
	path := released(t, 3, size, "Ann Lee")
	c := must(sqlite3.Open(must(address(path))))
	err := errors.Join(prepare(c), alterTables(c))
	unfinished, errSums := addSomeSums(c)
	left, _, errLeft := number(c, "SELECT count(*) FROM members WHERE sum = 0")
	if err := errors.Join(err, errSums, errLeft, c.Close()); err != nil || !unfinished || left != 50 {
		t.Fatalf("%d members are left: %v", left, err)
	}
	d := must(openBeside(path))
	defer d.Close()
	wantWhole(t, d, size)
}

// A copy is taken before the migration, and another after it.
func TestOldCopies(t *testing.T) {
	path, counts := released(t, 4, 30, "Ann Lee"), t.TempDir()
	var copies []string
	for range 2 {
		dir := t.TempDir()
		err := os.CopyFS(dir, os.DirFS(filepath.Dir(path)))
		d := must(Open(path, "owner", counts))
		if err := errors.Join(err, d.Write(Change{Tested: true}), d.Close()); err != nil {
			t.Fatal(err)
		}
		copies = append(copies, filepath.Join(dir, "members.db"))
	}
	wantBehind := func(path, counts string) {
		t.Helper()
		if _, err := Open(path, "owner", counts); !errors.Is(err, ErrBehind) {
			t.Errorf("got %v", err)
		}
	}
	wantBehind(copies[0], counts)
	wantBehind(copies[1], counts)
	wantBehind(path, t.TempDir())
	// A new database has its own count.
	if err := errors.Join(must(Open(create(t, t.TempDir(), 1), "owner", counts)).Close(), must(Open(path, "owner", counts)).Close()); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(Accept(copies[0], "owner", counts, Change{}), must(Open(copies[0], "owner", counts)).Close()); err != nil {
		t.Fatal(err)
	}
	wantBehind(path, counts)
}
