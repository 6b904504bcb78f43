package join

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
)

// A registrar that last published under release 3 or 4 has only this file beside its backup.
func TestSlotsOfTheFirstVersionStillOpen(t *testing.T) {
	p := votertest.StartWithoutRoll(t, election.TestSmall)
	id, backup := p.Registrar(0), filepath.Join(t.TempDir(), "backup")
	own, err := id.Channel(id.Self)
	if err != nil {
		t.Fatal(err)
	}
	open := func(sealed []byte) (string, error) {
		var slots strings.Builder
		err := errors.Join(os.WriteFile(backup+".slots", sealed, 0o600), savedSlots(backup, id)(&slots))
		return slots.String(), err
	}
	published := fmt.Sprintf("hustings-slots 3 %s 2\nb\na\n", p.ID)
	for _, held := range []string{fmt.Sprintf("hustings-slots 2 %s\nb\na\n", p.ID), published} {
		sealed := own.Seal(nil, []byte(held), nil)
		if got, err := open(sealed); err != nil || got != published {
			t.Errorf("%q opens as %q: %v", held, got, err)
		}
		if got, err := open(sealed[:len(sealed)-1]); err == nil || got != "" {
			t.Errorf("a file that is cut short opens as %q", got)
		}
	}
}
