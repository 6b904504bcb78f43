package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"hustings/internal/party/registrar/members"
	"hustings/internal/testkit/disktest"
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

func create(t testing.TB, dir string, n int) string {
	var first Change
	for i := range n {
		first.Added = append(first.Added, row(i, "Ann Lee"))
	}
	path := filepath.Join(dir, "a #1?.db")
	if err := Create(path, "owner", first); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestEachConfirmedChangeSurvivesAPowerCut(t *testing.T) {
	const clerks = 6
	// The last cut comes after the log has been copied into the database and begun again.
	for _, cutAfter := range []int64{1, 40, 500} {
		disk := disktest.New(t)
		path := create(t, disk.Dir, 250)
		processes := []*DB{must(Open(path, "owner")), must(Open(path, "owner"))}
		var confirmed [clerks]int
		var total atomic.Int64
		var working sync.WaitGroup
		for i := range clerks {
			working.Go(func() {
				for n := 1; total.Load() < cutAfter+clerks && processes[i%2].Write(Change{Updated: []members.Row{row(i, fmt.Sprint(n))}, Events: []Event{{Slot: i, Number: n}}}) == nil; n++ {
					if confirmed[i] = n; total.Add(1) == cutAfter {
						disk.Cut()
					}
				}
			})
		}
		working.Wait()
		d := must(Open(filepath.Join(disk.Reboot().Dir, filepath.Base(path)), "owner"))
		for i := range clerks {
			events := 0
			err := d.EventsOf(i, func(Event) { events++ })
			found, _, _ := d.Find(fmt.Sprint("m", i))
			if err != nil || total.Load() < cutAfter || events < confirmed[i] || found.Slot != i || events > 0 && found.Row != row(i, fmt.Sprint(events)) {
				t.Errorf("clerk %d had %d changes confirmed, and there are %d events and %q: %v", i, confirmed[i], events, found.Row, err)
			}
		}
		for _, d := range append(processes, d) {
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
		d := must(Open(path, "owner"))
		defer d.Close()
		working.Go(func() {
			for range changes {
				if err := d.commit([]Change{{Events: []Event{{Detail: strings.Repeat("x", 100_000)}}}}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	working.Wait()
	d, events := must(Open(path, "owner")), 0
	if err := errors.Join(d.EventsOf(0, func(Event) { events++ }), d.Close()); err != nil || events != writers*changes {
		t.Errorf("there are %d events: %v", events, err)
	}
}

func TestDamageGivesAnErrorAndNotAnotherMember(t *testing.T) {
	path := create(t, t.TempDir(), 250)
	if err := os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte("m17\tAnn"), []byte("m17\tAnt"), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	d := must(Open(path, "owner"))
	defer d.Close()
	if found, _, err := d.Find("m17"); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("got %q, %v", found.Row, err)
	}
}

func TestMembersGoOnlyIntoTheNextSlots(t *testing.T) {
	d := must(Open(create(t, t.TempDir(), 2), "owner"))
	defer d.Close()
	for _, c := range []Change{{First: 1, Added: []members.Row{row(5, "")}}, {First: 2, Added: []members.Row{row(5, ""), row(1, "")}}} {
		if err := d.Write(c); err == nil || must(d.Facts()).Size != 2 {
			t.Errorf("%+v was taken", c)
		}
	}
}

func FuzzSearch(f *testing.F) {
	d := must(Open(create(f, f.TempDir(), 30), "owner"))
	defer d.Close()
	if err := errors.Join(d.Index(func() {}), d.Write(Change{First: 30, Added: []members.Row{row(30, "Zoë O'Lee")}})); err != nil {
		f.Fatal(err)
	}
	for text, want := range map[string]int{"LEE ann": 20, "o'lee zoe": 1, "m7": 1, `ann" OR "zoe`: 0, "row:ann": 0, "": 0, "\x00-": 0} {
		if f.Add(text); len(must(d.Search(text, 20))) != want {
			f.Errorf("%q does not find %d", text, want)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := d.Search(text, 20); err != nil {
			t.Fatal(err)
		}
	})
}
