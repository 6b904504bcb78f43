package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"hustings/internal/party/registrar/members"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/disktest"
)

func rename(t *testing.T, d *DB, member int, name string) {
	t.Helper()
	if err := d.Write(Change{Updated: []members.Row{row(member, name)}}); err != nil {
		t.Fatal(err)
	}
}

// whileReading calls do once, in the middle of a reading of all the members.
func whileReading(t *testing.T, d *DB, do func()) {
	t.Helper()
	if err := d.Members(func(e Entry) {
		if e.Slot == 0 {
			do()
		}
	}); err != nil {
		t.Fatal(err)
	}
}

// crashWithDamage opens the files as a crash would leave them, but with one letter of a member's new name changed in the log.
func crashWithDamage(t *testing.T, path string, member int, name string) {
	t.Helper()
	log := must(os.ReadFile(path + "-wal"))
	log[bytes.Index(log, []byte(name))]++
	crashed := filepath.Join(t.TempDir(), "members.db")
	if err := errors.Join(os.WriteFile(crashed, must(os.ReadFile(path)), 0o600), os.WriteFile(crashed+"-wal", log, 0o600)); err != nil {
		t.Fatal(err)
	}
	d := must(Open(crashed, "owner"))
	defer d.Close()
	if found, _, err := d.Find(row(member, name).ID()); err != nil || found.Row != row(member, name) {
		t.Errorf("a confirmed change is gone: got %q, %v", found.Row, err)
	}
}

func TestDamageInTheWriteAheadLogAfterACrashLosesNoChange(t *testing.T) {
	path := create(t, t.TempDir(), 250)
	d := must(Open(path, "owner"))
	defer d.Close()
	for i, name := range []string{"Bo Quay", "Cy Reed", "Di Shaw"} {
		rename(t, d, i, name)
		crashWithDamage(t, path, i, name)
	}
}

func TestDamageAfterACrashLosesNoChangeThatWasMadeDuringAReading(t *testing.T) {
	bugtest.Expect(t, "journal/damaged-log-after-a-crash.md", "a confirmed change is gone")
	path := create(t, t.TempDir(), 250)
	d := must(Open(path, "owner"))
	defer d.Close()
	whileReading(t, d, func() { rename(t, d, 17, "Bo Quay") })
	crashWithDamage(t, path, 17, "Bo Quay")
}

// A reader keeps the change out of the main file, so only the log's own sync saves it.
func TestAChangeDuringAReadingSurvivesAPowerCut(t *testing.T) {
	disk := disktest.New(t)
	path := create(t, disk.Dir, 250)
	before := must(Open(path, "owner"))
	defer before.Close()
	whileReading(t, before, func() {
		rename(t, before, 17, "Bo Quay")
		disk.Cut()
	})
	d := must(Open(filepath.Join(disk.Reboot().Dir, filepath.Base(path)), "owner"))
	defer d.Close()
	if found, _, err := d.Find("m17"); err != nil || found.Row != row(17, "Bo Quay") {
		t.Errorf("got %q, %v", found.Row, err)
	}
}
