package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/party/registrar/event"

	"github.com/ncruces/go-sqlite3"
)

var oldEvent = event.Event{N: 1, Slot: 7, Time: 1_800_000_000, Kind: "failed", Number: 2, Detail: "550 Zoë", Clerk: "Bo"}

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

// Releases 5 and 6 count every write in this way. One of theirs that went on after the migration would be in no journal.
func TestAnEarlierReleaseThatStillRunsCanWriteNothing(t *testing.T) {
	path := released(t, 6, 30, "Ann Lee")
	running, d := must(openCache(path, "owner")), must(openCache(path, "owner"))
	const count = "UPDATE commits SET count = count + 1, sum = sum + 1"
	if err := errors.Join(running.scan(count, nil, nil, nil), d.migrate(), d.Close()); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(running.scan(count, nil, nil, nil), running.Close()); !strings.Contains(fmt.Sprint(err), "later release") {
		t.Errorf("got %v", err)
	}
}

// released returns a database of version 3 to 6, whose members have a name. It has that version's tables, and no later one's.
func released(t *testing.T, version, size int, name string) string {
	path, first := filepath.Join(t.TempDir(), "members.db"), Change{Owned: 20, Tested: true, Events: []event.Event{oldEvent}}
	first.Added = namesakes(size, name)
	back := ""
	if version == 6 {
		back += toVersion6
	}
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

func inheritNothing(*DB) (Inheritance, error) { return Inheritance{}, nil }

// migrated gives a released database a journal, and returns its path.
func migrated(path string) string {
	return must(path, Rebase(path, "owner", journalBeside(path), inheritNothing))
}

func wantWhole(t *testing.T, d *DB, size int) {
	t.Helper()
	var got event.Event
	n := 0
	err := errors.Join(d.Members(func(Entry) { n++ }), d.EventsOf(7, func(e event.Event) { got = e }))
	if err != nil || n != size || got != oldEvent || must(d.Facts()) != (Facts{size, 20, true}) {
		t.Errorf("there are %d members, and the event %+v: %v", n, got, err)
	}
}

func TestEarlierVersions(t *testing.T) {
	for _, version := range []int{3, 4, 5, 6} {
		path := migrated(released(t, version, 30, "Ann Lee"))
		// The last is built from the journal alone.
		for _, cache := range []string{path, path, filepath.Join(t.TempDir(), "members.db")} {
			d := must(Open(cache, "owner", journalBeside(path)))
			wantWhole(t, d, 30)
			var notes []event.Event
			err := d.EventsOf(event.NoSlot, func(e event.Event) { notes = append(notes, e) })
			isNoted := len(notes) == 1 && notes[0].Kind == event.Upgraded && notes[0].Number == 20
			if err != nil || isNoted == (version == 6) {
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
	d := must(open(sqlite3.WithMaxMemory(context.Background(), 10<<20), path, "owner"))
	defer d.Close()
	d.journal = journalBeside(path)
	if err := errors.Join(d.migrate(), d.transact(func(c *sqlite3.Conn) error { return appendEverything(c, d.journal) })); err != nil {
		t.Fatal(err)
	}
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
	d := must(openBeside(migrated(path)))
	defer d.Close()
	wantWhole(t, d, size)
}

func TestOnlyTheLatestCopyOfAnEarlierReleaseIsMigrated(t *testing.T) {
	counted := func(count int64) string {
		dir := t.TempDir()
		return must(dir, os.WriteFile(filepath.Join(dir, migratedName), fmt.Appendf(nil, "hustings-commits 1 %020d %010d\n", count, checksum(count)), 0o600))
	}
	fourth, sixth := released(t, 4, 30, "Ann Lee"), released(t, 6, 30, "Ann Lee")
	d := must(openCache(sixth, "owner"))
	if err := errors.Join(d.scan("UPDATE commits SET count = 7, sum = 7", nil, nil, nil), d.Close()); err != nil {
		t.Fatal(err)
	}
	for i, c := range []struct {
		path, counts string
		want         error
	}{
		{fourth, t.TempDir(), nil},
		{fourth, counted(1), ErrOldCopy},
		{sixth, counted(6), nil}, // A crash came before the count.
		{sixth, counted(7), nil},
		{sixth, counted(8), ErrOldCopy},
		{sixth, t.TempDir(), ErrOldCopy},
		{create(t, t.TempDir(), 1), t.TempDir(), ErrHasJournal},
	} {
		before := must(os.ReadFile(c.path))
		if err := CheckUnjournalled(c.path, "owner", c.counts); !errors.Is(err, c.want) || !bytes.Equal(before, must(os.ReadFile(c.path))) {
			t.Errorf("case %d: got %v, or the file has changed", i, err)
		}
	}
}
