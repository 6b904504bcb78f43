package club

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// keepResultBackedUp goes on trying until ctx ends, since the backup may be attached later. It calls tried after the first try.
func (c *club) keepResultBackedUp(ctx context.Context, tried func()) {
	var warned, told sync.Once
	for again := true; again; again = wait.Sleep(ctx, time.Second) {
		if err := c.backUpResult(ctx); err != nil && ctx.Err() == nil {
			warned.Do(func() { c.Say("warning: the backup takes no copy of the record: %v", err) })
		}
		told.Do(tried)
	}
}

// backUpResult notes the result in the backup. The record goes first, since no copy can be counted afterwards.
func (c *club) backUpResult(ctx context.Context) error {
	if note, err := askBackup(ctx, c, readNote); !note.isAttached || note.isDeclared {
		return err
	}
	_, err := atBackup(ctx, c, func(folder string) (any, error) {
		kept := filepath.Join(folder, "record")
		if err := os.RemoveAll(kept); err != nil {
			return nil, err
		}
		if err := copyFiles(c.path("record"), kept); err != nil {
			return nil, fmt.Errorf("copy the record: %w", err)
		}
		return nil, durable.WriteFile(filepath.Join(folder, declaredFile), []byte(declaredText), 0o600)
	})
	return err
}

// copyFiles makes a durable copy of a folder.
func copyFiles(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return durable.MkdirAll(filepath.Join(to, name), 0o700)
		}
		file, err := durable.Open(filepath.Join(from, name), os.O_RDONLY)
		if err != nil {
			return err
		}
		defer file.Close()
		return durable.CreateStream(filepath.Join(to, name), 0o600, func(w io.Writer) error {
			_, err := io.Copy(w, file)
			return err
		})
	})
}
