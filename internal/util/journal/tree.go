package journal

import (
	"archive/tar"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"hustings/internal/util/durable"
)

// WriteTree makes a copy of a folder the base of a journal.
func (j *Journal) WriteTree(ctx context.Context, dir string) error {
	bulk, err := j.WriteBulk(ctx, func(w io.Writer) error {
		archive := tar.NewWriter(w)
		return errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close())
	})
	if err == nil {
		_, err = j.Append(ctx, Position{}, []byte("hustings-folder 1\n"), bulk)
	}
	return err
}

// ReadTree replaces a folder, all at once, with the one that WriteTree has stored.
func (j *Journal) ReadTree(ctx context.Context, dir string) error {
	staged := dir + ".new"
	if err := errors.Join(os.RemoveAll(staged), os.RemoveAll(dir)); err != nil {
		return err
	}
	_, err := j.Read(ctx, Position{}, func(s Segment) error {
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
