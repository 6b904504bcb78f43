// Package site is what is the same for every voter: the voting page, the files that it
// loads, and the hosts from which members get them.
//
// Every file has one path, relative to the page, on a front or any web server.
// The page checks each against the election's identity, so a host is trusted for the
// page alone. No host hands out any other page than the one that the manifest names.
// docs/specification/site.md gives the paths.
package site

import (
	"cmp"
	"context"
	_ "embed" // for nginx.conf
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/remote"
)

// NetworkPath is the address book's. It is the one file that may change during a poll.
const NetworkPath = "network"

// FilePath is that of the manifest, the page, a picture or one of the page's languages, by its SHA-256.
func FilePath(hash election.Hash) string { return "file/" + hash.String() }

// KeysPath is that of the receipts for the keys of the class with an index.
func KeysPath(e *election.Election, class int) string {
	return "keys/" + e.ID.String() + "/" + strconv.Itoa(class)
}

// HeadPath is that of the head of an election that has sheets.
const HeadPath = "head"

// SheetPath is that of the sheet of the class with an index.
func SheetPath(e *election.Election, class int) string {
	return "sheet/" + e.ID.String() + "/" + strconv.Itoa(class)
}

// Patterns are the paths of the files, and the folders that hold more, as a ServeMux takes them.
var Patterns = []string{record.ManifestFile, HeadPath, NetworkPath, "file/", "keys/", "sheet/"}

// A Source gives the files that come from the board. For one that the board does not
// have yet, the error is a problem with the code remote.NotFound.
type Source interface {
	// Keys returns the file that boardapi.ReadKeys reads.
	Keys(ctx context.Context, class int) ([]byte, error)
	// Picture returns one of the manifest's images.
	Picture(ctx context.Context, hash election.Hash) ([]byte, error)
}

// Site holds the static files of one election.
type Site struct {
	// files gives each file by its path. The page's is empty.
	files map[string]loader
	page  *file // nil if there is none
}

// CompressPage takes about a second for another release's page. Its first reader would otherwise wait for that.
func (s *Site) CompressPage() {
	if s.page != nil {
		s.page.compressed[0].data()
	}
}

type loader func(context.Context) (*file, error)

// New returns an election's site. It has no page if page is zero.
func New(e *election.Election, network func() *addressbook.Network, page Page, source Source) *Site {
	s := NewOrigin(e, network, page, source)
	if e.HasSheets() { // A page that is opened without a link asks for the manifest, and needs no more than this.
		s.files[record.ManifestFile] = s.files[HeadPath]
	}
	if page.HTML != nil {
		s.page = newFile(page.HTML, htmlType, cachePage)
		s.add("", s.page)
	}
	return s
}

func (s *Site) add(path string, f *file) {
	s.files[path] = func(context.Context) (*file, error) { return f, nil }
}

// addTwice adds a file under its hash, and under a path at which a later election has another.
func (s *Site) addTwice(path string, hash election.Hash, data []byte) {
	named := newFile(data, node.JSONType, node.CacheForEver)
	unnamed := *named
	unnamed.cacheControl = "no-store"
	s.add(FilePath(hash), named)
	s.add(path, &unnamed)
}

// NewOrigin returns the site as a replica has it for the hosts to copy. The page is there only under its hash, as bytes that no browser runs.
func NewOrigin(e *election.Election, network func() *addressbook.Network, page Page, source Source) *Site {
	s := &Site{files: map[string]loader{}}
	if page.HTML != nil {
		s.add(FilePath(e.Page), newFile(page.HTML, node.BinaryType, node.CacheForEver))
	}
	for hash, data := range page.languages {
		s.add(FilePath(hash), newFile(data, node.JSONType, node.CacheForEver))
	}
	s.addTwice(record.ManifestFile, e.ManifestHash(), e.Bytes)
	if e.HasSheets() {
		s.addTwice(HeadPath, e.ID, e.Head)
		for class := range e.Classes {
			s.files[SheetPath(e, class)] = kept(func(context.Context) (*file, error) { return newClassFile(e.Sheet(class), node.BinaryType), nil })
		}
	}
	s.files[NetworkPath] = addressBook(network)
	for class := range e.Classes {
		s.files[KeysPath(e, class)] = kept(func(ctx context.Context) (*file, error) {
			data, err := source.Keys(ctx, class)
			return newClassFile(data, node.JSONType), err
		})
	}
	for _, hash := range e.Images() {
		s.files[FilePath(hash)] = kept(func(ctx context.Context) (*file, error) {
			data, err := source.Picture(ctx, hash)
			return newPicture(data), err
		})
	}
	return s
}

func (s *Site) load(ctx context.Context, path string) (*file, error) {
	load, ok := s.files[path]
	if !ok {
		return nil, errNoFile
	}
	return load(ctx)
}

var errNoFile = remote.Problemf(remote.NotFound, "this election has no such file")

// Read returns one of the site's files.
func (s *Site) Read(ctx context.Context, path string) ([]byte, error) {
	f, err := s.load(ctx, path)
	if err != nil {
		return nil, err
	}
	return f.plain, nil
}

// addressBook makes the file again whenever a party has moved.
func addressBook(network func() *addressbook.Network) loader {
	type made struct {
		from *addressbook.Network
		*file
	}
	var last atomic.Pointer[made]
	return func(context.Context) (*file, error) {
		held, now := last.Load(), network()
		if held == nil || held.from != now {
			held = &made{now, newFile(now.Public().Bytes(), node.JSONType, "no-store")}
			last.Store(held)
		}
		return held.file, nil
	}
}

// kept remembers a loader's first success.
func kept(load loader) loader {
	var held atomic.Pointer[file]
	return func(ctx context.Context) (*file, error) {
		if held.Load() == nil {
			f, err := load(ctx)
			if err != nil {
				return nil, err
			}
			held.CompareAndSwap(nil, f)
		}
		return held.Load(), nil
	}
}

//go:embed nginx.conf
var nginx []byte

// Write puts the site into a folder, which a web server may be serving meanwhile, with a sample nginx.conf.
// It returns the paths of the files that the board does not have yet.
func (s *Site) Write(ctx context.Context, dir string) (missing []string, err error) {
	// The page's path sorts first, and the page is written last.
	for _, path := range slices.Backward(slices.Sorted(maps.Keys(s.files))) {
		f, err := s.files[path](ctx)
		if problem, ok := errors.AsType[*remote.Problem](err); ok && problem.Code == remote.NotFound {
			missing = append(missing, path)
			continue
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if err := f.write(filepath.Join(dir, cmp.Or(path, "index.html"))); err != nil {
			return nil, err
		}
	}
	return missing, update(filepath.Join(dir, "nginx.conf"), nginx)
}
