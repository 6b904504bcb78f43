package sizetest

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/procfs"

	"hustings/internal/util/cputime"
)

// Begin forgets the memory that the benchmark has used so far. It needs Linux.
func (p *Poll) Begin() {
	runtime.GC() // Cleanups keep some memory for one more collection.
	debug.FreeOSMemory()
	p.Check(os.WriteFile("/proc/self/clear_refs", []byte("5"), 0o600))
}

// Time reports the seconds that a step takes, on the clock and on the processors.
func (p *Poll) Time(name string, step func() error) {
	before, err := cputime.Used()
	p.Check(err)
	began := time.Now()
	p.Check(step())
	p.b.ReportMetric(time.Since(began).Seconds(), name+"-s")
	after, err := cputime.Used()
	p.Check(err)
	p.b.ReportMetric((after - before).Seconds(), name+"-cpu-s")
}

// ReportMemory reports the live heap, and the most resident memory since Begin.
func (p *Poll) ReportMemory() {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	p.b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	p.b.ReportMetric(float64(memory.HeapAlloc)/float64(p.Members), "heap-B/member")
	self, err := procfs.Self()
	p.Check(err)
	status, err := self.NewStatus()
	p.Check(err)
	p.b.ReportMetric(float64(status.VmHWM)/1e6, "resident-MB")
}

// ReportDisk reports the size of a folder's files.
func (p *Poll) ReportDisk(dir string) {
	var size int64
	p.Check(filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	}))
	p.b.ReportMetric(float64(size)/1e6, "disk-MB")
}
