package store

import (
	"errors"
	"os"

	"github.com/ncruces/go-sqlite3/vfs"

	"hustings/internal/util/durable"
)

// fileSystem names the library's own VFS with two changes. Its files sync through package
// durable, as all the program's do. And they cannot be mapped into memory: the library offers
// that when it opens a file, withdraws it on finding checksums, and then panics in a checkpoint.
const fileSystem = "hustings"

func init() { vfs.Register(fileSystem, plainFiles{vfs.Find("os").(vfs.VFSFilename)}) }

type plainFiles struct{ vfs.VFSFilename }

func (p plainFiles) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	file, flags, err := p.VFSFilename.OpenFilename(name, flags)
	if err != nil {
		return nil, flags, err
	}
	return plainFile{file.(walFile), name.String()}, flags, nil
}

// walFile is all that a database with a write-ahead log needs of a file.
type walFile interface {
	vfs.FileSharedMemory
	vfs.FilePersistWAL
}

type plainFile struct {
	walFile
	path string
}

// Sync may open the file again, since the library's locks belong to a handle and not to the process.
func (f plainFile) Sync(vfs.SyncFlag) error {
	file, err := durable.Open(f.path, os.O_RDWR)
	if err != nil {
		return err
	}
	return errors.Join(durable.Sync(file), file.Close())
}
