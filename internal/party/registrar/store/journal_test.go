package store

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/testkit/planttest"
	"hustings/internal/util/journal"
	"hustings/internal/util/journal/journaltest"
)

// Three copies make every kind of change, while the store drops, delays and loses replies, and copies go back to snapshots or lose their files.
// In the end every copy, and one that is built from the journal alone, has the same rows, with each confirmed change once.
func TestEveryCopyHasEveryConfirmedChange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWalk(t, seed)
			for step := range 120 {
				w.step(step)
			}
			w.check()
		})
	}
}

type walk struct {
	*rand.Rand
	t       *testing.T
	journal *journal.Journal
	faults  *journaltest.Faulty
	copies  []*DB
	// snapshots holds the folders of closed copies.
	snapshots []string
	confirmed []string
}

func newWalk(t *testing.T, seed uint64) *walk {
	w := &walk{Rand: rand.New(rand.NewPCG(seed, 0)), t: t}
	w.journal, w.faults = journaltest.NewFaulty(journaltest.New(t))
	w.expect(Create(filepath.Join(t.TempDir(), "members.db"), "owner", w.journal, Change{Added: namesakes(5, "Ann Lee")}))
	for range 3 {
		w.copies = append(w.copies, w.open(t.TempDir()))
	}
	return w
}

func (w *walk) expect(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *walk) open(dir string) *DB {
	d, err := Open(filepath.Join(dir, "members.db"), "owner", w.journal)
	w.expect(err)
	w.t.Cleanup(func() { _ = d.Close() }) // It may be closed already.
	return d
}

func (w *walk) step(step int) {
	i := w.IntN(len(w.copies))
	d := w.copies[i]
	switch w.IntN(12) {
	case 0:
		w.expect(d.Close())
		snapshot := w.t.TempDir()
		w.expect(os.CopyFS(snapshot, os.DirFS(filepath.Dir(d.path))))
		w.snapshots = append(w.snapshots, snapshot)
		w.copies[i] = w.open(filepath.Dir(d.path))
	case 1:
		dir := w.t.TempDir()
		if len(w.snapshots) > 0 && w.IntN(3) > 0 {
			w.expect(os.CopyFS(dir, os.DirFS(w.snapshots[w.IntN(len(w.snapshots))])))
		}
		w.copies[i] = w.open(dir)
	case 2:
		w.faults.Deliver()
	default:
		if w.IntN(3) > 0 {
			w.expect(d.CatchUp())
		}
		w.change(d, fmt.Sprint("step ", step))
	}
}

func (w *walk) change(d *DB, name string) {
	facts, ev := must(d.Facts()), event.Event{Slot: event.NoSlot, Kind: "step", Detail: name}
	unowned := facts.Size - facts.Owned
	write := func(c Change) func() error {
		c.Events = append(c.Events, ev)
		return func() error { return d.Write(c) }
	}
	lasting := []func() error{
		write(Change{Updated: []members.Row{row(w.IntN(5), name)}, Tested: true}),
		write(Change{Owed: []Duty{{Slot: w.IntN(3)}}, Cleared: []Duty{{Slot: w.IntN(3)}}, Owned: max(0, facts.Size-2)}),
		write(Change{First: facts.Size, Added: InSlots(facts.Size, members.Member{ID: name}.Row()), Events: []event.Event{{Slot: facts.Size}}}),
		write(Change{First: facts.Owned, Dropped: unowned, LastSeen: must(d.LastEvent())}),
		func() error {
			return errorOf(d.AddEnvelope(Envelope{Codes: name, Clerk: "Bo"}, event.Event{Slot: event.NoSlot}))
		},
		func() error {
			return d.SetNotes(map[string][]byte{name: bytes.Repeat([]byte(name), 1+w.IntN(2)*manyBytes/4), "last": nil})
		},
	}
	others := []func() error{
		d.DropKeyings,
		func() error { return d.AddKeying(Keying{Paper: w.IntN(3), Marks: name}) },
		func() error { return d.SaveRegister(slices.Repeat([]string{name}, w.IntN(3))) },
		func() error { return d.SetNotes(map[string][]byte{"last": []byte(name)}) },
	}
	fault := []journaltest.Fault{journaltest.Drop, journaltest.LoseReply, journaltest.Late, 11: journaltest.None}[w.IntN(12)]
	w.faults.Set(func(op journaltest.Op) journaltest.Fault {
		if op.Method == "Create" {
			return fault
		}
		return journaltest.None
	})
	defer w.faults.Set(nil)
	kind := w.IntN(len(lasting) + len(others))
	switch err := append(lasting, others...)[kind](); {
	case err == nil && kind < len(lasting):
		w.confirmed = append(w.confirmed, name)
	case err != nil && !errors.Is(err, ErrOvertaken) && !errors.Is(err, journal.ErrUnavailable):
		w.t.Fatal(err)
	}
}

func errorOf[T any](_ T, err error) error { return err }

// rowsOf does not go by the list of tables that are journalled, so that it shows one which is missing there.
func rowsOf(d *DB) (text string) {
	var names []string
	var name string
	must(0, d.scan("SELECT name FROM sqlite_schema WHERE type = 'table' AND name != 'journal' ORDER BY name", nil, []any{&name}, func() error {
		names = append(names, name)
		return nil
	}))
	var rows strings.Builder
	for _, name := range names {
		must(0, d.step("SELECT * FROM "+name, nil, func(s *sqlite3.Stmt) error {
			rows.WriteString("\n" + name)
			for i := range s.ColumnCount() {
				fmt.Fprintf(&rows, " %v:%.40q", s.ColumnType(i), s.ColumnText(i))
			}
			return nil
		}))
	}
	return rows.String()
}

func (w *walk) check() {
	w.faults.Deliver()
	rebuilt := w.open(w.t.TempDir())
	want := rowsOf(rebuilt)
	for _, d := range w.copies {
		w.expect(d.CatchUp())
		if got := rowsOf(d); got != want {
			w.t.Fatalf("a copy has%s\nand the journal%s", got, want)
		}
	}
	times := map[string]int{}
	w.expect(rebuilt.EventsOf(event.NoSlot, func(e event.Event) { times[e.Detail]++ }))
	for _, e := range must(rebuilt.Envelopes()) {
		times[e.Codes]++
	}
	for _, name := range w.confirmed {
		if must(rebuilt.Note(name)) != nil {
			times[name]++
		}
		if times[name] != 1 {
			w.t.Errorf("%s was confirmed, and is there %d times", name, times[name])
		}
	}
	if len(w.confirmed) < 10 {
		w.t.Errorf("only %d changes were confirmed", len(w.confirmed))
	}
}

// A command has read the envelopes. Another copy then records one, and a desk beside the command catches up with it.
func TestAGuardedWriteMissesNoChangeOfAnotherCopy(t *testing.T) {
	path := create(t, t.TempDir(), 1)
	command, desk, twin := must(openBeside(path)), must(openBeside(path)), must(Open(filepath.Join(t.TempDir(), "members.db"), "owner", journalBeside(path)))
	attest := func() error { return command.SetNotes(map[string][]byte{"attestations": []byte("1")}) }
	guard := must(command.Guard())
	must(0, errors.Join(desk.Write(Change{Tested: true}), attest(), twin.CatchUp(), errorOf(twin.AddEnvelope(Envelope{Codes: "A"}, event.Event{})), desk.CatchUp()))
	if err := attest(); !errors.Is(err, ErrOvertaken) {
		t.Errorf("got %v", err)
	}
	must(0, errors.Join(guard.Close(), attest(), command.Close(), desk.Close(), twin.Close()))
}

func TestALargeChangeReachesAnotherCopy(t *testing.T) {
	t.Parallel()
	path := create(t, t.TempDir(), 2)
	d, twin := must(openBeside(path)), must(Open(filepath.Join(t.TempDir(), "members.db"), "owner", journalBeside(path)))
	must(0, errors.Join(twin.Index(func() {}), d.Write(Change{Dropped: 2, Added: namesakes(manyRows, "Bo Quay")}), twin.CatchUp()))
	if found := must(twin.Search("m9876 quay", 9)); len(found) != 1 || must(twin.Facts()).Size != manyRows {
		t.Errorf("got %v", found)
	}
	must(0, errors.Join(d.Close(), twin.Close()))
}

func TestPlantedBugs(t *testing.T) {
	t.Parallel()
	for name, bug := range map[string]planttest.Bug{
		"a failed append is confirmed": {File: "journal.go", Right: "data.Bytes(), bulk)\n\tif err != nil {\n\t\treturn err", Wrong: "data.Bytes(), bulk)\n\tif err != nil {\n\t\treturn nil"},
		"deletions are left out":       {File: "effects.go", Right: "if change.Op != sqlite3.AUTH_INSERT {", Wrong: "if false {"},
		"a table is left out":          {File: "effects.go", Right: "\t{\"register\", []string{\"n\", \"envelope\", \"sum\"}},\n", Wrong: ""},
		"no guard":                     {File: "journal.go", Right: "g.(*guard).replays < replays", Wrong: "g.(*guard).replays < 0"},
	} {
		t.Run(name, func(t *testing.T) { bug.Fails(t, "-failfast", "-run", "TestAGuardedWrite|TestEveryCopyHas") })
	}
}

func FuzzEffects(f *testing.F) {
	d := must(openBeside(create(f, f.TempDir(), 2)))
	defer d.Close()
	var whole bytes.Buffer
	must(0, d.connected(func(c *sqlite3.Conn) error {
		w := bufio.NewWriter(&whole)
		return errors.Join(w.WriteByte(effectsVersion), everything(c).write(w), w.Flush())
	}))
	f.Add(whole.Bytes())
	f.Add([]byte{effectsVersion, deleteRow, 1, 2, putRow, 3, integerValue, 2, textValue, 0xff, 0xff, 0xff, 0x7f})
	before, errUndo := rowsOf(d), errors.New("undo")
	f.Fuzz(func(t *testing.T, data []byte) {
		err := d.transact(func(c *sqlite3.Conn) error {
			r := newReplayer(c)
			if err := r.apply(bytes.NewReader(data)); err != nil && bytes.Equal(data, whole.Bytes()) {
				t.Error(err)
			}
			_ = r.close() // It repeats the error of a statement that has failed.
			return errUndo
		})
		if !errors.Is(err, errUndo) || rowsOf(d) != before {
			t.Errorf("the database has changed: %v", err)
		}
	})
}
