// Package web holds the voting page and the public board page, and serves them.
//
// Each page is one HTML file, which `make build` bundles from the TypeScript in
// this folder. A plain `go build` has neither, and says so.
//
// The voting page holds no election's data, and an election's manifest names it
// by hash. A server never hands a voter any other page.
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

func built(name string) ([]byte, error) {
	page, err := dist.ReadFile("dist/" + name)
	if err != nil {
		return nil, ErrNoPage
	}
	return page, nil
}

// VotingPage returns this program's voting page, or ErrNoPage.
func VotingPage() ([]byte, error) { return built("vote.html") }

// Hash returns the value of a manifest's page field for this program's voting
// page: its SHA-256, or zeros if the program has none.
func Hash() [sha256.Size]byte {
	page, err := VotingPage()
	if err != nil {
		return [sha256.Size]byte{}
	}
	return sha256.Sum256(page)
}
