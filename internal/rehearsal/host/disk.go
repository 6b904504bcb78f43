package host

import (
	"io/fs"
	"path/filepath"
	"time"
)

const (
	diskSampleInterval = 250 * time.Millisecond
	// diskSampleRest is the time between two samples, as a multiple of what one takes.
	diskSampleRest = 100
)

// watchDisk keeps the peak of what the process has in a folder, and in files that it has
// deleted but holds open.
func (p *Process) watchDisk(folder string) {
	for {
		began := time.Now()
		p.peakDisk.Store(max(p.peakDisk.Load(), deletedFiles(p.cmd.Process.Pid)+folderSize(folder)))
		select {
		case <-p.exited:
			return
		case <-time.After(max(diskSampleInterval, diskSampleRest*time.Since(began))):
		}
	}
}

// folderSize adds up the files that can be read. An empty name gives 0.
func folderSize(folder string) int64 {
	var size int64
	_ = filepath.WalkDir(folder, func(_ string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			if info, err := d.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
