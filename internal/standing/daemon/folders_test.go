package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/standing/ledger"
)

func TestAnAbandonedMeetingKeepsItsRounds(t *testing.T) {
	d := &daemon{ledger: &ledger.Ledger{Dir: t.TempDir()}}
	c := ledger.Case{Called: &charter.Called{Name: "annual-1"}, Progress: ledger.Progress{Phase: election.Voting}}
	if err := os.CopyFS(dataOf(d.ledger.Dir, c.Name, election.Board), fstest.MapFS{"r/1/checkpoint": {}}); err != nil {
		t.Fatal(err)
	}
	for range 2 { // The folder is cleared at every start.
		if err := d.keepRounds(c); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(filepath.Join(d.ledger.Dir, "records", "annual-1-rounds", "1", "checkpoint")); err != nil {
			t.Error(err)
		}
	}
}
