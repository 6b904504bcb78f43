package registrar_test

import (
	"path/filepath"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/testkit/electiontest"
)

// FuzzBook gives a registrar any members file and journal of an earlier release.
func FuzzBook(f *testing.F) {
	id := offlineIdentity(electiontest.New(f, electiontest.Config{}), 0)
	rows, events := releasedFiles(id, 2, "a\tA\t\t\nb\tB\t\t\nc\tC\t\t\n", "owned@1 3 0 ", "failed@1 2 1 550 no")
	f.Add(rows, events)
	f.Fuzz(func(t *testing.T, rows, events string) {
		dir := t.TempDir()
		write(filepath.Join(dir, "members"), rows)
		write(filepath.Join(dir, "journal"), events)
		if book, err := registrar.Open(dir, id); err == nil && (book.Close() != nil || book.Len() != 3) {
			t.Fatalf("a book of 3 members now has %d", book.Len())
		}
	})
}

// FuzzSlotFile gives the second registrar any slots from the first.
func FuzzSlotFile(f *testing.F) {
	id := offlineIdentity(electiontest.New(f, electiontest.Config{}), 1)
	f.Add("m2\nm0\nm1\n")
	f.Fuzz(func(t *testing.T, slots string) {
		book, path := must(registrar.Open(t.TempDir(), id)), filepath.Join(t.TempDir(), "slots")
		defer book.Close()
		write(path, "hustings-slots 1 "+id.Election.ID.String()+"\n"+slots)
		if _, err := book.Import(list(numbered(0, 3)), registrar.ImportOptions{Slots: path}); (err == nil) != (book.Len() == 3) {
			t.Fatalf("3 members have %d slots, with the error %v", book.Len(), err)
		}
	})
}
