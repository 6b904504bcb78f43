package durable

import (
	"path/filepath"
	"strings"

	"golang.org/x/sys/windows"
)

// Space returns how many bytes this user may still write to a folder's disk, and the disk's size.
func Space(dir string) (free, size float64, err error) {
	name, err := windows.UTF16PtrFromString(dir)
	if err != nil {
		return 0, 0, err
	}
	var available, total uint64
	err = windows.GetDiskFreeSpaceEx(name, &available, &total, nil)
	return float64(available), float64(total), err
}

// SameDisk reports whether two folders are known to lie on one drive or share.
func SameDisk(a, b string) bool {
	a, errA := filepath.Abs(a)
	b, errB := filepath.Abs(b)
	return errA == nil && errB == nil && strings.EqualFold(filepath.VolumeName(a), filepath.VolumeName(b))
}
