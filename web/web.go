// Package web holds the voting page, the meeting page, the public board page and the officers' pages.
//
// `make build` bundles each from the TypeScript in this folder into one HTML file. The
// first two keep their languages other than English in files of their own, which they name
// by hash. A plain `go build` has none of these, and says so.
//
// Those two hold no election's data, and a manifest names one of them by hash.
package web

import (
	"crypto/sha256"
	"embed"
	"errors"
)

//go:embed all:dist
var dist embed.FS

// ErrNoPage is the error of a program that was built without the pages.
var ErrNoPage = errors.New("this program was built without the web pages: build it with `make build`")

// File returns a built file by its path, or ErrNoPage.
func File(path string) ([]byte, error) {
	data, err := dist.ReadFile("dist/" + path)
	if err != nil {
		return nil, ErrNoPage
	}
	return data, nil
}

// VotingPage returns this program's voting page, or ErrNoPage.
func VotingPage() ([]byte, error) { return File("vote.html") }

// BoardPage returns this program's public board page, or ErrNoPage.
func BoardPage() ([]byte, error) { return File("board.html") }

// MeetingPage returns the page on which this program's members vote in a meeting, or ErrNoPage.
func MeetingPage() ([]byte, error) { return File("meeting.html") }

// Hash returns the value of a manifest's page field for this program's voting
// page: its SHA-256, or zeros if the program has none.
func Hash() [sha256.Size]byte { return hashOf(VotingPage()) }

// MeetingHash is like Hash, for the manifest of a meeting.
func MeetingHash() [sha256.Size]byte { return hashOf(MeetingPage()) }

func hashOf(page []byte, err error) [sha256.Size]byte {
	if err != nil {
		return [sha256.Size]byte{}
	}
	return sha256.Sum256(page)
}
