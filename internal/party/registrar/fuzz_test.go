package registrar_test

import (
	"os"
	"path/filepath"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/testkit/electiontest"
)

// FuzzBook gives a registrar any members file and journal.
func FuzzBook(f *testing.F) {
	id, dir := offlineIdentity(electiontest.New(f, electiontest.Config{}), 0), f.TempDir()
	book := must(registrar.Open(dir, id))
	must(book.Import(list(numbered(0, 3)), registrar.ImportOptions{}))
	check(book.Close())
	members, journal := filepath.Join(dir, "members"), filepath.Join(dir, "journal")
	f.Add(must(os.ReadFile(members)), must(os.ReadFile(journal)))
	f.Fuzz(func(t *testing.T, rows, events []byte) {
		write(members, string(rows))
		write(journal, string(events))
		if book, err := registrar.OpenShared(dir, id); err == nil && book.Len() != 3 {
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
