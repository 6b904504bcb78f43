// Command compress writes the compressed forms of the built pages in a folder, for the program to embed.
// Every node that serves a page would otherwise spend a second on that when it starts.
package main

import (
	"errors"
	"log"
	"os"
	"path/filepath"
	"slices"

	"hustings/internal/util/durable"
	"hustings/internal/util/squeeze"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: compress FOLDER")
	}
	err := run(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
}

func run(dir string) error {
	stale, err := filepath.Glob(filepath.Join(dir, "*.br"))
	if err != nil {
		return err
	}
	for _, page := range []string{"vote.html", "meeting.html", "board.html"} {
		data, err := os.ReadFile(filepath.Join(dir, page))
		if err != nil {
			return err
		}
		path := filepath.Join(dir, squeeze.Name(data))
		place := slices.Index(stale, path)
		if place >= 0 {
			stale = slices.Delete(stale, place, place+1)
			continue
		}
		err = durable.WriteFile(path, squeeze.Brotli(data, true), 0o644)
		if err != nil {
			return err
		}
	}
	for _, path := range stale {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}
