//go:build unix

package durable

import "syscall"

// Space returns how many bytes this user may still write to a folder's disk, and the disk's size.
func Space(dir string) (free, size float64, err error) {
	var disk syscall.Statfs_t
	err = syscall.Statfs(dir, &disk)
	return float64(disk.Bavail) * float64(disk.Bsize), float64(disk.Blocks) * float64(disk.Bsize), err
}

// SameDisk reports whether two folders are known to lie on one file system.
func SameDisk(a, b string) bool {
	var first, second syscall.Stat_t
	return syscall.Stat(a, &first) == nil && syscall.Stat(b, &second) == nil && first.Dev == second.Dev
}
