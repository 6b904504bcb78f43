package partykey

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestBackupRestoresOnlyWithItsPassphrase(t *testing.T) {
	live, file := t.TempDir(), filepath.Join(t.TempDir(), "key.backup")
	key := Generate("North")
	if err := key.Save(live); err != nil {
		t.Fatal(err)
	}
	if _, err := (Ring{AnyRole: key}).Backup("too short"); err == nil {
		t.Error("a short passphrase was accepted")
	}
	backup, err := Ring{AnyRole: key}.Backup("caf\u00e9 horse battery")
	if err != nil || bytes.Contains(backup, []byte(key.stored.Seed.String())) {
		t.Fatalf("%v: %s", err, backup)
	}
	read := func(content []byte, passphrase string) (*Key, error) {
		if err := os.WriteFile(file, content, 0o644); err != nil {
			t.Fatal(err)
		}
		return ReadBackup(file, live, func() (string, error) { return passphrase, nil })
	}
	// Another system may change the line ends, and spell an accent in another way.
	restored, err := read(bytes.ReplaceAll(backup, []byte("\n"), []byte("\r\n")), "cafe\u0301 horse battery")
	if err != nil || !bytes.Equal(restored.Bytes(), key.Bytes()) {
		t.Fatalf("the backup does not restore the key: %v", err)
	}
	if _, err := read(backup, "another passphrase"); err == nil || !strings.Contains(err.Error(), "passphrase is wrong") {
		t.Errorf("with a wrong passphrase: %v", err)
	}
	if _, err := read(backup[:100], "caf\u00e9 horse battery"); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("with half a backup: %v", err)
	}
	if _, err := read(key.Bytes(), ""); err != nil {
		t.Errorf("with a plain copy: %v", err)
	}
	if _, err := ReadBackup(live, live, nil); err == nil {
		t.Error("the live key passed as its own backup")
	}
}

func TestKeyThatOthersCanReadIsRefused(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no such permissions")
	}
	dir := t.TempDir()
	if err := Generate("North").Save(dir); err != nil {
		t.Fatal(err)
	}
	for mode, private := range map[os.FileMode]bool{0o600: true, 0o400: true, 0o640: false, 0o604: false} {
		if err := os.Chmod(filepath.Join(dir, KeyFile), mode); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(dir); (err == nil) != private {
			t.Errorf("mode %o: %v", mode, err)
		}
	}
}
