// Package web holds the voting page, the public board page, the officer's page and the officers' desk.
//
// `make build` bundles each from the TypeScript in this folder into one HTML file. The
// voting page's languages other than English are files of their own, which it names
// by hash. A plain `go build` has none of these, and says so.
//
// The voting page holds no election's data, and an election's manifest names it by hash.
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

// Hash returns the value of a manifest's page field for this program's voting
// page: its SHA-256, or zeros if the program has none.
func Hash() [sha256.Size]byte {
	page, err := VotingPage()
	if err != nil {
		return [sha256.Size]byte{}
	}
	return sha256.Sum256(page)
}
