package club

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	"hustings/internal/protocol/election"
)

func TestABackupThatHangsHoldsNothingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &club{Config: Config{Backup: t.TempDir()}, e: &election.Election{}, backupTurn: semaphore.NewWeighted(1)}
		if err := os.Mkdir(c.backupFolder(), 0o700); err != nil {
			t.Fatal(err)
		}
		share, calls := make(chan struct{}), 0
		read := func(string) (int, error) {
			calls++
			<-share
			return calls, nil
		}
		for range 3 {
			if _, err := askBackup(t.Context(), c, read); !errors.Is(err, errBackupHangs) {
				t.Errorf("a share that hangs gives %v", err)
			}
		}
		close(share)
		if made, err := askBackup(t.Context(), c, read); made != 2 || err != nil {
			t.Errorf("once it answers, it has had %d calls, and gives %v", made, err)
		}
	})
}
