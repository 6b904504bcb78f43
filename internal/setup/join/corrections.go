package join

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"hustings/internal/party/registrar"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

// A registrar's corrections are kept beside its slots, and sealed as those are.
func correctionsPath(id *node.Identity, backup string) string {
	return slotsPath(id, backup) + ".corrections"
}

// BackUpCorrections is BackUpSlots for the corrections alone, which takes little time however large the roll is.
func BackUpCorrections(book *registrar.Book) error {
	return besideEachBackup(book, func(backup string, own node.Channel) error { return writeCorrections(book, backup, own) })
}

// CompareWithBackups refuses a book that an attached backup shows to have gone back unnoticed. Any other failure is only a warning.
func CompareWithBackups(book *registrar.Book) error {
	if book.Owned() == 0 {
		return nil
	}
	steps, err := ReadSteps(".")
	for _, backup := range steps.Backups {
		file, errFile := backedUpCorrections(book.Identity(), backup)
		err = errors.Join(err, errFile, book.CheckLastCorrection(file))
	}
	if errors.Is(err, registrar.ErrWentBack) {
		return registrar.ErrWentBack
	}
	if err := errors.Join(err, backUpOldCorrections(book, steps.Backups)); err != nil {
		book.Warn(err)
	}
	return nil
}

// backUpOldCorrections saves them beside each attached backup of an earlier release, which saved only the slots.
func backUpOldCorrections(book *registrar.Book, backups []string) error {
	lacksThem := func(backup string) bool {
		_, errSlots := os.Stat(slotsPath(book.Identity(), backup))
		_, err := os.Stat(correctionsPath(book.Identity(), backup))
		return errSlots == nil && errors.Is(err, fs.ErrNotExist)
	}
	if !slices.ContainsFunc(backups, lacksThem) {
		return nil
	}
	return BackUpCorrections(book)
}

// KeepCorrections backs them up within a second of each, and once more when ctx ends. No clerk waits for it.
func KeepCorrections(ctx context.Context, book *registrar.Book) {
	for saved, goesOn := 0, true; goesOn; {
		goesOn = wait.Sleep(ctx, time.Second)
		count, err := book.CountCorrections()
		if err == nil && count > saved {
			saved = count
			err = BackUpCorrections(book)
		}
		if err != nil {
			book.Warn(err)
		}
	}
}

func writeCorrections(book *registrar.Book, backup string, own node.Channel) error {
	earlier, err := checkCorrections(book, backup)
	if err != nil {
		return err
	}
	// Without it, a slow writer could replace a later file.
	lock := flock.New(filepath.Join(book.Dir(), "saving-corrections.lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	err = writeSlots(correctionsPath(book.Identity(), backup), own, func(w io.Writer) error { return book.RewriteCorrections(w, earlier) })
	if err != nil {
		err = fmt.Errorf("the corrections were not saved beside the backup, which 'hustings roll publish' tries again: %w", err)
	}
	return errors.Join(err, lock.Close())
}

// CheckCorrections fails if a restored book lacks a correction that is saved beside a backup which is attached.
func CheckCorrections(book *registrar.Book) error {
	steps, err := ReadSteps(".")
	for _, backup := range steps.Backups {
		if err == nil {
			_, err = checkCorrections(book, backup)
		}
	}
	return err
}

// checkCorrections returns the saved ones, unless the book needs no confirming.
func checkCorrections(book *registrar.Book, backup string) ([]byte, error) {
	if err := book.CheckConfirmed(); !errors.Is(err, registrar.ErrNotConfirmed) {
		return nil, err
	}
	// A file that cannot be read shows nothing. The book cannot compare the corrections of members whom it lacks.
	if held, err := backedUpSlots(book.Identity(), backup).Count(); err == nil && held > book.Len() {
		return nil, fmt.Errorf("this folder lacks %d of the slots that were saved beside its backup, so import the latest list first", held-book.Len())
	}
	file, err := backedUpCorrections(book.Identity(), backup)
	if err != nil {
		return nil, err
	}
	return file, book.CheckCorrections(file)
}

// backedUpCorrections returns nothing for the backup of an earlier release.
func backedUpCorrections(id *node.Identity, backup string) ([]byte, error) {
	var file bytes.Buffer
	err := sealedFile(id, correctionsPath(id, backup))(&file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w\nTo go on without it, move it away, and make its corrections again afterwards", err)
	}
	return file.Bytes(), nil
}
