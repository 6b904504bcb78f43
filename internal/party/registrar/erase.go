package registrar

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"hustings/internal/party/registrar/store"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
)

// ErrErased is the error of opening a book after Erase.
var ErrErased = errors.New("this registrar's map from slots to members was erased")

// Erase destroys the map from slots to members in a book's folder, and the record
// of what was sent. The board must show the result. If it no longer answers, the
// poll's last known closing time must have passed. Erase can safely be repeated.
//
// confirm is called once those checks have passed, and its error stops the erasure.
func Erase(ctx context.Context, dir string, id *node.Identity, confirm func() error) error {
	b := &Book{folder: &folder{dir: dir, id: id}}
	// The folder must be this election's, before anything in it is touched.
	err := b.readFile(erasedFile, func(string, []byte) error { return nil })
	begun := err == nil
	if errors.Is(err, fs.ErrNotExist) {
		err = checkBook(dir, id)
	}
	if err != nil {
		return err
	}
	lock, err := durable.Lock(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !begun {
		if err := b.checkOver(ctx); err != nil {
			return err
		}
		if err := confirm(); err != nil {
			return err
		}
		if err := durable.WriteFile(b.path(erasedFile), []byte(b.heading(erasedFile)), 0o600); err != nil {
			return err
		}
	}
	files, err := os.ReadDir(dir)
	for _, f := range files {
		if name := f.Name(); slices.Contains(append(store.Files(databaseFile), membersFile, journalFile, boardFile), name) || durable.IsTemp(name) {
			err = errors.Join(err, durable.Shred(b.path(name)))
		}
	}
	return errors.Join(err, durable.SyncDir(dir))
}

func checkBook(dir string, id *node.Identity) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return errEmpty
	}
	b, err := Open(dir, id)
	if err != nil {
		return err
	}
	_, err = b.facts()
	return errors.Join(err, b.Close())
}

func (b *Book) checkOver(ctx context.Context) error {
	err := b.readBoard(ctx)
	switch v := b.view(); {
	case v.Result:
		return nil
	case err == nil:
		return errors.New("the board shows no result yet, and members may still need their codes")
	case time.Now().Unix() > v.Deadline+b.id.Election.GraceSeconds:
		return nil
	}
	return fmt.Errorf("the poll's closing time has not passed, and no result can be seen: %w", err)
}
