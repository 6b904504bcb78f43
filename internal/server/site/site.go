// Package site is what is the same for every voter: the voting page, the files that it
// loads, and the hosts from which members get them.
//
// Every file has one path, relative to the page, on a replica and on any web server.
// The page checks each against the election's identity, so a host is trusted for the
// page alone. docs/specification/site.md gives the paths.
package site

import (
	"strconv"

	"hustings/internal/protocol/election"
)

// NetworkPath is the address book's. It is the one file that may change during a poll.
const NetworkPath = "network"

// FilePath is that of the manifest, a picture or one of the page's languages, by its SHA-256.
func FilePath(hash election.Hash) string { return "file/" + hash.String() }

// KeysPath is that of the receipts for the keys of the class with an index.
func KeysPath(e *election.Election, class int) string {
	return "keys/" + e.ID.String() + "/" + strconv.Itoa(class)
}
