package journal

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"hustings/internal/util/durable"
)

// folder is the Store in a folder, which it never makes: if the folder is gone, its disk may only be unmounted.
type folder string

var errNoFolder = errors.New("its folder is gone, so check that its disk is attached")

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) Create(_ context.Context, name string, object []byte) error {
	err := durable.LinkFile(f.path(name), object, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		return errNoFolder
	}
	return err
}

func (f folder) Get(_ context.Context, name string) ([]byte, error) {
	// Asking the folder that was opened, and not its path, means that a disk which is unmounted meanwhile cannot pass for a missing object.
	dir, err := os.OpenRoot(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoFolder
	} else if err != nil {
		return nil, err
	}
	defer dir.Close()
	if _, err := dir.Lstat(name); err != nil {
		return nil, err
	}
	object, err := durable.ReadFile(f.path(name), maxObject)
	if err == nil {
		// Its writer may have been killed before it made the name durable.
		err = durable.SyncDir(string(f))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoFolder
	}
	return object, err
}

func (f folder) List(_ context.Context, prefix string) ([]string, error) {
	dir, err := os.Open(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoFolder
	} else if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), err
}

func (f folder) Delete(_ context.Context, name string) error {
	if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := durable.SyncDir(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return errNoFolder
	}
	return err
}
