package board

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"hustings/internal/party/board/reading"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/site"
)

// PageFile is the data folder's copy of the election's voting page. With it, the
// replica still serves that page after an upgrade of the program.
const PageFile = "page.html"

// addSite serves the board page, the one voting page that the manifest names, and the
// files that it loads. given is Options.Page.
func (r *replica) addSite(source site.Source, given string, readRate int) error {
	copies := []string{r.path(PageFile)}
	if given != "" {
		html, err := record.ReadFile(given, site.MaxPageSize)
		if err != nil {
			return err
		}
		if sum := sha256.Sum256(html); sum != r.e.Page {
			return fmt.Errorf("the voting page has the hash %x, but the manifest names %s", sum, r.e.Page)
		}
		copies = append(copies, given)
	}
	page, missing := site.FindPage(r.e.Page, copies...)
	files := r.handle(site.New(r.e, r.node.Addresses, page, source).Handler(readRate))
	for _, pattern := range []string{"GET /" + record.ManifestFile, "GET /" + site.NetworkPath, "GET /file/", "GET /keys/"} {
		r.node.HandleFunc(pattern, files)
	}
	r.node.Public.HandleFunc("GET /board", r.handle(site.ServeBoardPage))
	if missing != nil {
		if r.e.Page != (election.Hash{}) {
			r.log.Warn("serving no voting page", "reason", missing)
		}
		r.node.Public.HandleFunc("GET /{$}", r.handle(site.NoPage(missing)))
		return nil
	}
	if !page.Whole() {
		r.log.Warn("some of the voting page's languages are missing: give --page a file that has its folder 'file' beside it")
	}
	r.node.Public.HandleFunc("GET /{$}", files)
	return page.Save(r.path(PageFile))
}

// siteSource implements site.Source.
type siteSource struct {
	*reading.Server
	chunks *chunk.Store
}

func (s siteSource) Picture(ctx context.Context, hash election.Hash) ([]byte, error) {
	data, err := s.chunks.Get(ctx, hash)
	if errors.Is(err, chunk.ErrMissing) {
		return nil, record.Problemf(record.NotFound, "this replica does not have the picture yet")
	}
	return data, err
}
