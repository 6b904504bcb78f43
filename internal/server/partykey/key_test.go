package partykey

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/util/journal"
)

func TestKeyIsPrivateAndNeverReplaced(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "keys")
	key := Generate("North branch")
	if err := key.Save(dir); err != nil {
		t.Fatal(err)
	}
	if err := Generate("South branch").Save(dir); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("a second key: %v", err)
	}
	loaded, err := Load(dir)
	if err != nil || loaded.Card() != key.Card() || loaded.Secret(election.Hash{1}, "a") != key.Secret(election.Hash{1}, "a") {
		t.Fatalf("the key did not come back: %v", err)
	}
	if info, err := os.Stat(filepath.Join(dir, KeyFile)); err != nil || runtime.GOOS != "windows" && info.Mode().Perm() != 0o600 {
		t.Fatalf("mode %v, %v", info.Mode(), err)
	}
}

func TestSecretsDifferByElectionAndPurpose(t *testing.T) {
	key := Generate("a")
	secret := key.Secret(election.Hash{1}, "a")
	if secret == key.Secret(election.Hash{2}, "a") || secret == key.Secret(election.Hash{1}, "b") {
		t.Fatal("two secrets are equal")
	}
}

func TestDamagedSeedIsNoticed(t *testing.T) {
	key := Generate("a")
	other := Generate("a")
	if _, err := Parse(bytes.Replace(key.Bytes(), []byte(key.stored.Seed.String()), []byte(other.stored.Seed.String()), 1)); err == nil {
		t.Fatal("accepted")
	}
}

func FuzzKeyFile(f *testing.F) {
	f.Add(Generate("a").Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if key, err := Parse(data); err == nil {
			if again, err := Parse(key.Bytes()); err != nil || again.Card() != key.Card() {
				t.Fatalf("the key did not come back: %v", err)
			}
		}
	})
}

func TestLaterKeyFileIsRefusedForItsVersion(t *testing.T) {
	if _, err := Parse([]byte(`{"version": 3, "seed": ["of another type"]}`)); err == nil || !strings.Contains(err.Error(), "has version 3") {
		t.Errorf("got %v", err)
	}
}

func TestAFreshSecretChangesNoCardAndEverySecret(t *testing.T) {
	standing := Generate("North")
	stored, err := Parse(standing.With(election.Hash{1}).Bytes())
	if err != nil || stored.Card() != standing.Card() {
		t.Fatalf("the key did not come back with its card: %v", err)
	}
	secrets := map[[32]byte]bool{}
	for _, key := range []*Key{standing, stored, standing.With(election.Hash{1}), standing.With(election.Hash{2})} {
		secrets[key.Secret(election.Hash{}, "ballot key/0")] = true
	}
	if len(secrets) != 3 {
		t.Errorf("a standing key and two fresh secrets give %d secrets", len(secrets))
	}
}

func TestAPinInAJournalOutlastsItsFolder(t *testing.T) {
	j, err := journal.Create(t.Context(), journal.Place{Folder: t.TempDir()}, "pins")
	if err != nil {
		t.Fatal(err)
	}
	errOther := errors.New("another list is pinned")
	pin := func(file string, list byte) error {
		dir := t.TempDir()
		return cmp.Or(j.Locator().Write(filepath.Join(dir, PinJournal)), Pin(filepath.Join(dir, file), "list", election.Hash{list}, errOther))
	}
	if err := errors.Join(pin("a.pin", 1), pin("b.pin", 2), pin("a.pin", 1)); err != nil {
		t.Fatal(err)
	}
	if err := pin("a.pin", 2); !errors.Is(err, errOther) {
		t.Errorf("a new folder pins a second list: %v", err)
	}
}
