package partykey

import (
	"os"
	"path/filepath"
	"testing"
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
