package ledger

import (
	"archive/tar"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
)

// StoreFolder copies a folder into a further journal, whose name ends in a word.
func (l *Ledger) StoreFolder(ctx context.Context, word, dir string) (Sealed, error) {
	j, sealed, err := l.NewJournal(ctx, word)
	if err != nil {
		return nil, err
	}
	bulk, err := j.WriteBulk(ctx, func(w io.Writer) error {
		archive := tar.NewWriter(w)
		return errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close())
	})
	if err == nil {
		_, err = j.Append(ctx, journal.Position{}, []byte("hustings-folder 1\n"), bulk)
	}
	if err != nil {
		return nil, errors.Join(err, l.Erase(ctx, sealed))
	}
	return sealed, nil
}

// RestoreFolder replaces a folder, all at once, with one that StoreFolder has stored.
func (l *Ledger) RestoreFolder(ctx context.Context, sealed Sealed, dir string) error {
	locator, err := l.Locate(sealed)
	if err != nil {
		return err
	}
	j, err := journal.Open(ctx, locator)
	staged := dir + ".new"
	if err = errors.Join(err, os.RemoveAll(staged), os.RemoveAll(dir)); err != nil {
		return err
	}
	_, err = j.Read(ctx, journal.Position{}, func(s journal.Segment) error {
		return j.ReadBulk(ctx, s.Bulk, func(r io.Reader) error { return unpack(tar.NewReader(r), staged) })
	})
	if err != nil {
		return err
	}
	return os.Rename(staged, dir)
}

func unpack(archive *tar.Reader, dir string) error {
	for {
		file, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if file.Typeflag != tar.TypeReg {
			continue
		}
		name, err := filepath.Localize(file.Name)
		if err != nil {
			return err
		}
		path := filepath.Join(dir, name)
		if err := durable.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := durable.WriteStream(path, 0o644, func(w io.Writer) error { _, err := io.Copy(w, archive); return err }); err != nil {
			return err
		}
	}
}
