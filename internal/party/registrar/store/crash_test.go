package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"hustings/internal/party/registrar/members"
)

// SQLite drops a damaged write-ahead log after a crash, with the confirmed changes in it. The journal still has them.
func TestDamageAfterACrash(t *testing.T) {
	path := create(t, t.TempDir(), 250)
	desk := must(openBeside(path))
	defer desk.Close()
	if err := desk.Write(Change{Updated: []members.Row{row(17, "Bo Quay")}}); err != nil {
		t.Fatal(err)
	}
	// crash opens the files as a crash would leave them, but with another name in the log.
	crash := func(name string) (members.Row, error) {
		crashed := filepath.Join(t.TempDir(), "members.db")
		log := bytes.Replace(must(os.ReadFile(path+"-wal")), []byte("Bo Quay"), []byte(name), 1)
		if err := errors.Join(os.WriteFile(crashed, must(os.ReadFile(path)), 0o600), os.WriteFile(crashed+"-wal", log, 0o600)); err != nil {
			t.Fatal(err)
		}
		d, err := Open(crashed, "owner", journalBeside(path))
		if err != nil {
			return "", err
		}
		defer d.Close()
		found, _, err := d.Find("m17")
		return found.Row, err
	}
	if got, err := crash("Bo Quay"); err != nil || got != row(17, "Bo Quay") {
		t.Fatalf("with no damage, got %q: %v", got, err)
	}
	if got, err := crash("Jo Quay"); err != nil || got != row(17, "Bo Quay") {
		t.Errorf("a confirmed change is gone: got %q and the error %v", got, err)
	}
}
