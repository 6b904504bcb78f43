package durable_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"hustings/internal/testkit/disktest"
	"hustings/internal/util/durable"
)

func TestWhatIsWrittenSurvivesAPowerCut(t *testing.T) {
	for name, write := range map[string]func(string, []byte, os.FileMode) error{"create": durable.CreateFile, "write": durable.WriteFile} {
		disk := disktest.New(t)
		dir := filepath.Join(disk.Dir, "a", "b")
		if err := errors.Join(durable.MkdirAll(dir, 0o700), write(filepath.Join(dir, name), []byte(name), 0o600)); err != nil {
			t.Fatal(err)
		}
		if data, err := os.ReadFile(filepath.Join(disk.Reboot().Dir, "a", "b", name)); string(data) != name {
			t.Errorf("%s: the file holds %q (%v)", name, data, err)
		}
	}
}

func TestWhatAKilledProcessLeftSurvivesAPowerCutOnceTheFolderIsTaken(t *testing.T) {
	disk := disktest.New(t)
	dir := filepath.Join(disk.Dir, "data", "inner")
	if err := errors.Join(durable.MkdirAll(dir, 0o700), durable.WriteFile(filepath.Join(dir, "temporary"), []byte("new"), 0o600),
		os.Rename(filepath.Join(dir, "temporary"), filepath.Join(dir, "file"))); err != nil {
		t.Fatal(err)
	}
	lock, err := durable.Lock(filepath.Dir(dir))
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if data, err := os.ReadFile(filepath.Join(disk.Reboot().Dir, "data", "inner", "file")); string(data) != "new" {
		t.Errorf("the file that the next process could read holds %q (%v)", data, err)
	}
}

// This holds the test's disk to its word.
func TestAPowerCutUndoesAllThatWasNotSynced(t *testing.T) {
	disk := disktest.New(t)
	at := func(name string) string { return filepath.Join(disk.Dir, name) }
	for _, name := range []string{"changed", "renamed", "removed"} {
		if err := durable.WriteFile(at(name), []byte("old"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	err := errors.Join(os.WriteFile(at("changed"), []byte("new"), 0o600), os.WriteFile(at("created"), []byte("new"), 0o600),
		os.Rename(at("renamed"), at("moved")), os.Remove(at("removed")))
	if err != nil {
		t.Fatal(err)
	}
	after := disk.Reboot().Reboot()
	for name, want := range map[string]string{"changed": "old", "renamed": "old", "removed": "old", "created": "", "moved": ""} {
		if data, err := os.ReadFile(filepath.Join(after.Dir, name)); string(data) != want || (want == "") != (err != nil) {
			t.Errorf("%s holds %q (%v), want %q", name, data, err, want)
		}
	}
	if err := durable.WriteFile(at("late"), nil, 0o600); !errors.Is(err, disktest.ErrCut) {
		t.Errorf("a write after the cut: got %v", err)
	}
}
