package logjournal

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board"
	"hustings/internal/party/board/ledger"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// A replica's data folder is a cache. It is kept if its log begins with the journal's, since nobody has seen any further entry.

// FolderHolds reports whether the log in a replica's data folder begins with a tree.
func FolderHolds(dataDir string, e *election.Election, tree tlog.Tree) (bool, error) {
	if tree.N == 0 {
		return true, nil
	}
	log, err := logstore.OpenReadOnly(filepath.Join(dataDir, logstore.FileName), e.ID)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, logstore.ErrDamaged) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer log.Close()
	return Holds(log, tree)
}

// IsStale reports whether an error says that the data of a club's nodes must be deleted, and made again from the journal.
func IsStale(err error) bool {
	return errors.Is(err, board.ErrLost) || errors.Is(err, ledger.ErrFork) || errors.Is(err, ErrOtherLog)
}

// Rebuild replays a journal into a data folder that has no log. saveImage takes the images of its base.
func Rebuild(ctx context.Context, j *journal.Journal, head Head, e *election.Election, dataDir string, saveImage func([]byte) error) error {
	if err := durable.MkdirAll(filepath.Join(dataDir, "chunk"), 0o700); err != nil {
		return err
	}
	log, err := logstore.Open(filepath.Join(dataDir, logstore.FileName), e.ID)
	if err != nil {
		return err
	}
	defer log.Close()
	saveChunk := func(data []byte) error {
		return durable.WriteFile(chunk.Folder(dataDir).Path(sha256.Sum256(data)), data, 0o600)
	}
	saveFile := func(file File) error {
		path := filepath.Join(dataDir, site.PageFile)
		switch file.Kind {
		case Image:
			return saveImage(file.Data)
		case Language:
			path = filepath.Join(dataDir, site.FilePath(sha256.Sum256(file.Data)))
		}
		if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		return durable.WriteFile(path, file.Data, 0o600)
	}
	return Replay(ctx, j, head, Sink{Log: log, Chunk: saveChunk, File: saveFile})
}

// PageFiles returns the voting page with its languages, which a later release does not have. The replica reports a page that is missing.
func PageFiles(e *election.Election, dataDir string) (files []File, err error) {
	saved := filepath.Join(dataDir, site.PageFile)
	page, missing := site.FindPage(e.Page, saved)
	if missing != nil {
		return nil, nil //nolint:nilerr // See above.
	}
	if err := page.Save(saved); err != nil {
		return nil, err
	}
	files = []File{{Page, page.HTML}}
	for _, hash := range site.Languages(page.HTML) {
		data, err := durable.ReadFile(filepath.Join(dataDir, site.FilePath(hash)), site.MaxPageSize)
		if err == nil {
			files = append(files, File{Language, data})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

// ReadNote returns the head that a file notes. That may lag, so it saves reading, and shows a journal that has gone back.
// A file that is missing or damaged gives the zero head.
func ReadNote(path string) (head Head, err error) {
	const maxSize = 1 << 20
	data, err := durable.ReadFile(path, maxSize)
	if errors.Is(err, fs.ErrNotExist) {
		return head, nil
	}
	if err != nil {
		return head, err
	}
	if err := election.RefuseLater(data, Version); err != nil {
		return head, fmt.Errorf("%s: %w", path, err)
	}
	if json.Unmarshal(data, &head) != nil || head.Version != Version {
		return Head{}, nil
	}
	return head, nil
}

// WriteNote writes what ReadNote reads.
func WriteNote(path string, head Head) error {
	return durable.WriteJSON(path, head)
}
