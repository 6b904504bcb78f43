// Command archive packs a release: archive OUT.tar.gz|OUT.zip FILE|FOLDER...
//
// Its bytes depend on the names and contents of the files alone: not on their
// times, owners or order, nor on this machine's tar, zip and gzip. It refuses
// to pack a page that links to something outside the archive.
package main

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing/fstest"
	"time"
)

// epoch is early enough to mean nothing, and late enough for a zip file.
var epoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: archive OUT.tar.gz|OUT.zip FILE|FOLDER...")
	}
	name := filepath.Base(os.Args[1])
	data, err := pack(name, os.Args[2:])
	if err == nil {
		err = os.WriteFile(os.Args[1], data, 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%x  %s\n", sha256.Sum256(data), name)
}

// pack returns an archive with one folder, named after it, that holds the sources.
func pack(name string, sources []string) ([]byte, error) {
	top, files := strings.TrimSuffix(strings.TrimSuffix(name, ".zip"), ".tar.gz"), fstest.MapFS{}
	files[top] = &fstest.MapFile{Mode: fs.ModeDir | 0o755, ModTime: epoch}
	for _, source := range sources {
		parent := os.DirFS(filepath.Dir(source))
		err := fs.WalkDir(parent, filepath.Base(source), func(at string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			file := &fstest.MapFile{Mode: fs.ModeDir | 0o755, ModTime: epoch}
			files[path.Join(top, at)] = file
			if entry.IsDir() {
				return nil
			}
			file.Mode = 0o644
			if at == "hustings" || at == "hustings-lab" || path.Ext(at) == ".sh" {
				file.Mode = 0o755
			}
			file.Data, err = fs.ReadFile(parent, at)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if err := checkLinks(files); err != nil {
		return nil, err
	}
	var out bytes.Buffer
	var err error
	if path.Ext(name) == ".zip" {
		w := zip.NewWriter(&out)
		err = errors.Join(w.AddFS(files), w.Close())
	} else {
		compressed := gzip.NewWriter(&out)
		w := tar.NewWriter(compressed)
		err = errors.Join(w.AddFS(files), w.Close(), compressed.Close())
	}
	return out.Bytes(), err
}
