package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
)

// ErrErased is the error of opening a book after Erase.
var ErrErased = errors.New("this registrar's map from slots to members was erased")

// Erase destroys the map from slots to members, and the record of what was sent, in a book's
// folder and in its journal. The log must show the result. That is the board's, unless
// published is that of an exported record. Erase can safely be repeated.
//
// confirm is called once those checks have passed, and its error stops the erasure.
func Erase(ctx context.Context, dir, keyDir string, id *node.Identity, published *record.Log, confirm func() error) error {
	b := newBook(dir, keyDir, id)
	// The folder must be this election's, before anything in it is touched.
	err := b.readFile(erasedFile, func(string, []byte) error { return nil })
	begun := err == nil
	if errors.Is(err, fs.ErrNotExist) {
		err = b.checkErasable()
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
		if err := b.checkOver(ctx, published); err != nil {
			return err
		}
		if err := confirm(); err != nil {
			return err
		}
		if err := durable.WriteFile(b.path(erasedFile), []byte(b.heading(erasedFile)), 0o600); err != nil {
			return err
		}
	}
	// The tombstone comes first, so that no other copy writes anything more. The folder is erased even if the store cannot be reached.
	errJournal := b.eraseJournal(ctx)
	files, err := os.ReadDir(dir)
	for _, f := range files {
		if name := f.Name(); slices.Contains(append(store.Files(databaseFile), membersFile, journalFile, boardFile), name) || durable.IsTemp(name) {
			err = errors.Join(err, durable.Shred(b.path(name)))
		}
	}
	return cmp.Or(errors.Join(err, durable.SyncDir(dir)), errJournal)
}

// checkErasable fails unless the registrar has a book in the folder, however old, or a journal.
func (b *Book) checkErasable() error {
	if b.hasFile(membersFile) {
		return b.readFile(membersFile, func(string, []byte) error { return nil })
	}
	if err := store.CheckOwner(b.path(databaseFile), b.owner()); !errors.Is(err, store.ErrEmpty) {
		return err
	}
	if _, err := os.Stat(b.dir); errors.Is(err, fs.ErrNotExist) {
		return ErrEmpty // A mistyped name must not leave the real folder whole.
	}
	_, err := Locate(b.keyDir, b.id)
	if errors.Is(err, fs.ErrNotExist) {
		return ErrEmpty
	}
	return err
}

// checkOver does not go by the clock, since the poll may have been extended, and an outage holds it open.
func (b *Book) checkOver(ctx context.Context, published *record.Log) (err error) {
	if published == nil {
		err = b.ReadBoard(ctx)
	} else {
		err = b.readRecord(ctx, published)
	}
	switch {
	case b.View().Result:
		return nil
	case err == nil:
		return errors.New("the log shows no result yet, and members may still need their codes")
	}
	return fmt.Errorf("no result can be seen, and the poll may still be open; if the replicas have stopped, give the published record with --record: %w", err)
}

// readRecord brings the view as far as an exported record's last entry. No other goroutine may use the book.
func (b *Book) readRecord(ctx context.Context, log *record.Log) error {
	checkpoint, err := log.Latest(ctx)
	if err != nil {
		return err
	}
	return log.Read(ctx, checkpoint, max(checkpoint.N-1, 0), func(_ int64, entries [][]byte) error { return b.View().apply(b.id.Election, entries) })
}
