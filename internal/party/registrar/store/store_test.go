package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/members"
	"hustings/internal/testkit/disktest"
	"hustings/internal/util/journal"
	"hustings/internal/util/journal/journaltest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func row(i int, name string) members.Row {
	return members.Member{ID: fmt.Sprint("m", i), Name: name}.Row()
}

// namesakes returns the first members of a book.
func namesakes(n int, name string) Additions {
	var rows []members.Row
	for i := range n {
		rows = append(rows, row(i, name))
	}
	return InSlots(0, rows...)
}

func create(t testing.TB, dir string, n int) string {
	first := Change{Added: namesakes(n, "Ann Lee")}
	path := filepath.Join(dir, "a #1?.db")
	if err := Create(path, "owner", journalBeside(path), first); err != nil {
		t.Fatal(err)
	}
	return path
}

// journalBeside returns the journal in a database's own folder, which it begins if need be.
func journalBeside(path string) *journal.Journal {
	ctx, place := context.Background(), journal.Place{Folder: filepath.Dir(path)}
	if l, err := journal.ReadLocator(path + ".journal"); err == nil {
		l.Place = place
		return must(journal.Open(ctx, l))
	}
	j := must(journal.Create(ctx, place, "book"))
	return must(j, j.Locator().Write(path+".journal"))
}

func openBeside(path string) (*DB, error) { return Open(path, "owner", journalBeside(path)) }

func TestEachConfirmedChangeSurvivesAPowerCut(t *testing.T) {
	const clerks = 6
	// The last cut comes after the log has been copied into the database and begun again.
	for _, cutAfter := range []int64{1, 40, 500} {
		disk := disktest.New(t)
		path := create(t, disk.Dir, 250)
		impatient, _ := journaltest.NewFaulty(journalBeside(path))
		processes := []*DB{must(Open(path, "owner", impatient)), must(Open(path, "owner", impatient))}
		var confirmed [clerks]int
		var total atomic.Int64
		var working sync.WaitGroup
		for i := range clerks {
			working.Go(func() {
				for n := 1; total.Load() < cutAfter+clerks && processes[i%2].Write(Change{Updated: []members.Row{row(i, fmt.Sprint(n))}, Events: []event.Event{{Slot: i, Number: n}}}) == nil; n++ {
					confirmed[i] = n
					if total.Add(1) == cutAfter {
						disk.Cut()
					}
				}
			})
		}
		working.Wait()
		// Both have every change, so either can be lost.
		rebooted := filepath.Join(disk.Reboot().Dir, filepath.Base(path))
		left := []*DB{must(openCache(rebooted, "owner")), must(Open(filepath.Join(t.TempDir(), "members.db"), "owner", journalBeside(rebooted)))}
		for n := range clerks * len(left) {
			d, i, events := left[n/clerks], n%clerks, 0
			err := d.EventsOf(i, func(event.Event) { events++ })
			found, _, _ := d.Find(fmt.Sprint("m", i))
			if err != nil || total.Load() < cutAfter || events < confirmed[i] || found.Slot != i || events > 0 && found.Row != row(i, fmt.Sprint(events)) {
				t.Errorf("clerk %d had %d changes confirmed, and there are %d events and %q: %v", i, confirmed[i], events, found.Row, err)
			}
		}
		for _, d := range append(processes, left...) {
			_ = d.Close() // Two have lost their power.
		}
	}
}

// With the library's own files, a checkpoint panics if another connection has just written.
func TestCheckpointsAmongSeveralWriters(t *testing.T) {
	const writers, changes = 8, 150
	path := create(t, t.TempDir(), 10)
	var working sync.WaitGroup
	for range writers {
		d := must(openBeside(path))
		defer d.Close()
		working.Go(func() {
			for range changes {
				if err := d.commit([]Change{{Events: []event.Event{{Detail: strings.Repeat("x", 100_000)}}}})[0]; err != nil {
					t.Error(err)
				}
			}
		})
	}
	working.Wait()
	d, events := must(openBeside(path)), 0
	if err := errors.Join(d.EventsOf(0, func(event.Event) { events++ }), d.Close()); err != nil || events != writers*changes {
		t.Errorf("there are %d events: %v", events, err)
	}
}

func TestDamageGivesAnErrorAndNotAnotherMember(t *testing.T) {
	path := create(t, t.TempDir(), 250)
	if err := os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte("m17\tAnn"), []byte("m17\tAnt"), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	d := must(openBeside(path))
	defer d.Close()
	if found, _, err := d.Find("m17"); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("got %q, %v", found.Row, err)
	}
}

func TestMembersGoOnlyIntoTheNextSlots(t *testing.T) {
	d := must(openBeside(create(t, t.TempDir(), 2)))
	defer d.Close()
	for _, c := range []Change{{First: 1, Added: InSlots(1, row(5, ""))}, {First: 2, Added: InSlots(2, row(5, ""), row(1, ""))}} {
		if err := d.Write(c); err == nil || must(d.Facts()).Size != 2 {
			t.Errorf("%+v was taken", c)
		}
	}
}

func FuzzSearch(f *testing.F) {
	d := must(openBeside(create(f, f.TempDir(), 30)))
	defer d.Close()
	if err := errors.Join(d.Index(func() {}), d.Write(Change{First: 30, Added: InSlots(30, row(30, "Zoë O'Lee"))})); err != nil {
		f.Fatal(err)
	}
	for text, want := range map[string]int{"LEE ann": 20, "o'lee zoe": 1, "m7": 1, `ann" OR "zoe`: 0, "row:ann": 0, "": 0, "\x00-": 0} {
		f.Add(text)
		if len(must(d.Search(text, 20))) != want {
			f.Errorf("%q does not find %d", text, want)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := d.Search(text, 20); err != nil {
			t.Fatal(err)
		}
	})
}

func TestDamageInTheWriteAheadLogGivesNoOtherMember(t *testing.T) {
	path := create(t, t.TempDir(), 250)
	desk := must(openBeside(path))
	if err := desk.Write(Change{Updated: []members.Row{row(17, "Bo Quay")}}); err != nil {
		t.Fatal(err)
	}
	at := bytes.Index(must(os.ReadFile(path+"-wal")), []byte("Bo Quay"))
	log := must(os.OpenFile(path+"-wal", os.O_WRONLY, 0))
	_, err := log.WriteAt([]byte("J"), int64(at))
	if err := errors.Join(err, log.Close(), desk.Close()); err != nil {
		t.Fatal(err)
	}
	d := must(openBeside(path))
	defer d.Close()
	if found, _, err := d.Find("m17"); err == nil && found.Row != row(17, "Bo Quay") {
		t.Errorf("got %q, and no error", found.Row)
	}
}

func TestDamageToAnyColumnGivesAnError(t *testing.T) {
	for _, damage := range []string{
		"members SET slot = slot + 1", "members SET key = key + 1", "members SET row = row || 'x'", "book SET owned = 1", "book SET size = 3",
		"events SET slot = 0", "events SET number = 2", "events SET time = 2", "events SET kind = 'x'", "events SET detail = 'x'", "events SET clerk = 'x'", "events SET was = 'x'",
	} {
		d := must(openBeside(create(t, t.TempDir(), 2)))
		if err := errors.Join(d.Write(Change{Events: []event.Event{{Slot: 1}}}), d.scan("UPDATE "+damage, nil, nil, nil)); err != nil {
			t.Fatal(err)
		}
		_, err := d.Facts()
		if err = errors.Join(err, d.Members(func(Entry) {}), d.EventsAfter(0, func(event.Event) {}), d.Close()); !errors.Is(err, errSum) {
			t.Errorf("%s: got %v", damage, err)
		}
	}
}

func TestOnlySlotsThatAreNotOwnedCanBeDropped(t *testing.T) {
	d := must(openBeside(create(t, t.TempDir(), 4)))
	defer d.Close()
	if d.Write(Change{Owned: 2, Events: []event.Event{{Slot: 1}, {Slot: 2}}}) != nil || d.Index(func() {}) != nil || d.Write(Change{First: 1, Dropped: 3}) == nil {
		t.Fatal("an owned slot was dropped")
	}
	events := 0
	err := errors.Join(d.Write(Change{First: 2, Dropped: 2, LastSeen: 2, Added: InSlots(2, row(3, "Bo"))}), d.EventsAfter(0, func(event.Event) { events++ }))
	if found, _, _ := d.Find("m3"); err != nil || found.Slot != 2 || events != 1 || must(d.Facts()).Size != 3 || len(must(d.Search("ann", 9))) != 2 {
		t.Errorf("got %v and %d events: %v", found, events, err)
	}
}

func TestAChangeFromDetailsThatAreOutOfDateIsRefused(t *testing.T) {
	d := must(openBeside(create(t, t.TempDir(), 2)))
	defer d.Close()
	for i, want := range []error{nil, ErrChanged} {
		if err := d.Write(Change{Expected: []members.Row{row(0, "Ann Lee"), row(1, "Ann Lee")}, Updated: []members.Row{row(1, fmt.Sprint(i))}}); !errors.Is(err, want) {
			t.Errorf("change %d: got %v", i, err)
		}
	}
}
