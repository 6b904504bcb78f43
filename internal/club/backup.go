package club

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// The backup may be on a share that hangs, where no call can be cut short. The club then goes on as if it were unplugged.

const backupPatience = 10 * time.Second

var errBackupHangs = errors.New("its storage does not answer")

func (c *club) backupFolder() string { return filepath.Join(c.Backup, c.e.Fingerprint()) }

// atBackup does some work with the backup's folder, if that is attached. It stops waiting when ctx ends. Work that hangs keeps its turn, so no more piles up.
func atBackup[T any](ctx context.Context, c *club, work func(folder string) (T, error)) (none T, err error) {
	if c.Backup == "" {
		return none, nil
	}
	if err := c.backupTurn.Acquire(ctx, 1); err != nil {
		return none, errBackupHangs
	}
	var outcome T
	done := make(chan error, 1)
	go func() {
		defer c.backupTurn.Release(1)
		var err error
		if _, unplugged := os.Stat(c.backupFolder()); unplugged == nil {
			outcome, err = work(c.backupFolder())
		}
		done <- err
	}()
	select {
	case err := <-done:
		return outcome, err
	case <-ctx.Done():
		return none, errBackupHangs
	}
}

// askBackup is atBackup for a small file.
func askBackup[T any](ctx context.Context, c *club, work func(folder string) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	return atBackup(ctx, c, work)
}
