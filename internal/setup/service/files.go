package service

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"hustings/internal/util/durable"
)

// copyAll copies those of some files and folders that exist from one folder to another.
func copyAll(to, from string, roots ...string) error {
	for _, root := range roots {
		err := eachFile(filepath.Join(from, root), func(path string) error {
			name, err := filepath.Rel(from, path)
			if err != nil {
				return err
			}
			return copyFile(filepath.Join(to, name), path)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// eachFile visits the file root, or the files under the folder root, if there is one.
func eachFile(root string, visit func(path string) error) error {
	if _, err := os.Lstat(root); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return visit(path)
	})
}

func copyFile(to, from string) error {
	source, err := durable.Open(from, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := durable.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	return durable.WriteStream(to, 0o600, func(w io.Writer) error {
		_, err := io.Copy(w, source)
		return err
	})
}
