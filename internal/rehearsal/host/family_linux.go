package host

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// familyMemory adds up what a process and those that it has started hold now.
func familyMemory(leader int) (size int64) {
	all, _ := os.ReadDir("/proc") // Without it there is no figure.
	for _, dir := range all {
		if pid, err := strconv.Atoi(dir.Name()); err == nil {
			if group, err := unix.Getpgid(pid); err == nil && group == leader {
				size += memory(pid, "VmRSS:")
			}
		}
	}
	return size
}
