package service

import "io/fs"

// ownerOf is never reached, since ThisMachine finds no systemd.
func ownerOf(fs.FileInfo) uint32 { return 0 }
