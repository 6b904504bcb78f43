// Package disktest gives tests a folder whose power can be cut, and a disk that fills up.
//
// A Disk is an ordinary folder, and watches the calls of durable.Sync below it. A
// cut keeps no more than POSIX promises: a file has the bytes that it had when it
// was last synced, and a folder has the names that it had when it was last synced.
// So a write, creation, rename or removal that was never synced is undone.
package disktest

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"hustings/internal/util/durable"
)

// ErrCut is what a sync returns once the power is cut. Nothing that waits for a
// sync can then be confirmed, though the test's goroutines run on.
var ErrCut = errors.New("the power is cut")

// disks holds each Disk of the running tests, as a key.
var disks sync.Map

func init() {
	durable.ReplaceSync(func(f *os.File) error {
		for key := range disks.Range {
			if d := key.(*Disk); strings.HasPrefix(f.Name()+string(filepath.Separator), d.Dir+string(filepath.Separator)) {
				return d.sync(f)
			}
		}
		return f.Sync() //nolint:forbidigo // The file is on no Disk.
	})
}

// Disk is a folder that remembers what has been synced in it.
type Disk struct {
	Dir string

	t       testing.TB
	mu      sync.Mutex
	changed *sync.Cond
	inodes  []*inode // The first is Dir's.
	stalled string
	cut     bool
}

// inode is the synced state of a file or folder, whatever its name.
type inode struct {
	// open keeps the file system from giving its number to another file.
	open  *os.File
	info  fs.FileInfo
	data  []byte
	names map[string]*inode
}

// New returns an empty disk.
func New(t testing.TB) *Disk {
	d := &Disk{Dir: t.TempDir(), t: t}
	d.changed = sync.NewCond(&d.mu)
	_, err := d.inodeAt(d.Dir)
	d.check(err)
	disks.Store(d, nil)
	t.Cleanup(func() {
		d.Cut()
		disks.Delete(d)
		for _, n := range d.inodes {
			n.open.Close()
		}
	})
	return d
}

func (d *Disk) check(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d *Disk) inodeAt(path string) (*inode, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	for _, n := range d.inodes {
		if os.SameFile(n.info, info) {
			return n, f.Close()
		}
	}
	d.inodes = append(d.inodes, &inode{open: f, info: info})
	return d.inodes[len(d.inodes)-1], nil
}

func (d *Disk) sync(f *os.File) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for !d.cut && d.stalled != "" && strings.HasPrefix(f.Name(), d.stalled) {
		d.changed.Wait()
	}
	if d.cut {
		return ErrCut
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	n, err := d.inodeAt(f.Name())
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(n.info, info):
		return nil // The file has lost its name since it was opened.
	case err != nil:
		return err
	case info.IsDir():
		return d.syncNames(n, f.Name())
	}
	n.data, err = io.ReadAll(io.NewSectionReader(n.open, 0, info.Size()))
	return err
}

func (d *Disk) syncNames(folder *inode, path string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	folder.names = map[string]*inode{}
	for _, entry := range entries {
		if n, err := d.inodeAt(filepath.Join(path, entry.Name())); err == nil {
			folder.names[entry.Name()] = n
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Stall holds up every sync at or below a path within the disk, until resume is called.
func (d *Disk) Stall(path string) (resume func()) {
	d.set(func() { d.stalled = filepath.Join(d.Dir, path) })
	return func() { d.set(func() { d.stalled = "" }) }
}

// Cut cuts the power.
func (d *Disk) Cut() { d.set(func() { d.cut = true }) }

func (d *Disk) set(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
	d.changed.Broadcast()
}

// Reboot cuts the power, and returns a new disk that holds what had been synced.
func (d *Disk) Reboot() *Disk {
	d.t.Helper()
	d.Cut()
	next := New(d.t)
	next.restore(next.Dir, d.inodes[0])
	return next
}

func (d *Disk) restore(path string, n *inode) {
	if n.info.IsDir() {
		d.check(os.MkdirAll(path, 0o700))
	} else {
		d.check(os.WriteFile(path, n.data, 0o600))
	}
	for name, child := range n.names {
		d.restore(filepath.Join(path, name), child)
	}
	f, err := os.Open(path)
	d.check(err)
	d.check(errors.Join(d.sync(f), f.Close()))
}
