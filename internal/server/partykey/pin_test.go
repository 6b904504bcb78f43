package partykey

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
)

// Two calls that each went on with their own value could prove one seed under two salts.
func TestOnceGivesTheValueOfACallThatCameFirst(t *testing.T) {
	const theirs = `{"version": 1, "value": "theirs"}`
	path := filepath.Join(t.TempDir(), "pin")
	got, err := Once(path, func() ([]byte, error) {
		return []byte(`{"version": 1, "value": "ours"}`), os.WriteFile(path, []byte(theirs), 0o600)
	})
	if err != nil || string(got) != theirs {
		t.Errorf("it gave %s, %v", got, err)
	}
}

func TestADamagedPinIsRefusedAndNotCalledAFork(t *testing.T) {
	fork := errors.New("a fork")
	for _, damage := range []string{"", "\x00\x00", `{"version": 1, "list": "01`, `{"version": 1}`} {
		path := filepath.Join(t.TempDir(), "pin")
		err := errors.Join(os.WriteFile(path, []byte(damage), 0o600), Pin(path, "list", election.Hash{1}, fork))
		if err == nil || errors.Is(err, fork) || !strings.Contains(err.Error(), "is damaged") {
			t.Errorf("%q gives %v", damage, err)
		}
	}
}
