//go:build unix

package service

import (
	"io/fs"
	"syscall"
)

func ownerOf(file fs.FileInfo) uint32 { return file.Sys().(*syscall.Stat_t).Uid }
