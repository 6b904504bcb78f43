package board

import (
	"context"
	"errors"
	"net/http"
	"time"

	"hustings/internal/party/board/reading"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// servedSite is the site as the replica serves it now. It is built again when a missing page comes.
type servedSite struct {
	build func(site.Page) node.Handler
	page  wait.Value[site.Page]
	files wait.Value[node.Handler]
}

// addSite serves the board page, and the files that the fronts and other hosts copy. A replica is no host of the voting page.
func (r *replica) addSite(source site.Source, readRate int) error {
	r.site.build = func(page site.Page) node.Handler {
		return site.NewOrigin(r.e, r.node.Addresses, page, source).Handler(readRate)
	}
	files := r.handle(func(w http.ResponseWriter, req *http.Request) error { return r.site.files.Load()(w, req) })
	for _, pattern := range site.Patterns {
		r.node.HandleFunc("GET /"+pattern, files)
	}
	r.node.Public.HandleFunc("GET /board", r.handle(site.ServeBoardPage))
	page, _ := site.FindPage(r.e.Page, r.path(site.PageFile)) // If it is missing, lacksPage says so.
	return r.usePage(page)
}

// usePage serves the site with a page, which may be zero, and keeps a copy of that page.
func (r *replica) usePage(page site.Page) error {
	r.site.files.Set(r.site.build(page))
	r.site.page.Set(page)
	if page.HTML == nil {
		return nil
	}
	return page.Save(r.path(site.PageFile))
}

// needsPage reports whether members will load a voting page.
func (r *replica) needsPage() bool { return r.e.Page != (election.Hash{}) && r.e.Rules().TakesVotes }

// lacksPage says so if the fronts cannot get that page from this replica.
func (r *replica) lacksPage() error {
	if r.needsPage() && r.site.page.Load().HTML == nil {
		return errors.New("this replica lacks the election's voting page: unless another supplies it, its operator must " +
			"put it in the data folder as " + site.PageFile + " and restart")
	}
	return nil
}

// fetchPage asks the replicas for the voting page until one supplies it, if this one lacks any of
// it. That happens when a newer release than the election's starts on an empty data folder.
func (r *replica) fetchPage(ctx context.Context) error {
	if page := r.site.page.Load(); !r.needsPage() || page.HTML != nil && page.Whole() {
		return nil
	}
	for pause := time.Second; ; pause = min(2*pause, time.Minute) {
		var failures error
		for _, peer := range r.node.Peers(election.Board) {
			page, err := site.FetchPage(ctx, r.e, peer)
			if err == nil {
				r.log.Info("fetched the voting page from another replica")
				return r.usePage(page)
			}
			failures = errors.Join(failures, err)
		}
		r.log.Warn("no replica supplies the whole voting page: put it in the data folder as "+site.PageFile+", with its folder 'file' beside it, and restart", "error", failures)
		if !wait.Sleep(ctx, pause) {
			return nil
		}
	}
}

// siteSource implements site.Source.
type siteSource struct {
	*reading.Server
	chunks *chunk.Store
}

func (s siteSource) Picture(ctx context.Context, hash election.Hash) ([]byte, error) {
	data, err := s.chunks.Get(ctx, hash)
	if errors.Is(err, chunk.ErrMissing) {
		return nil, remote.Problemf(remote.NotFound, "this replica does not have the picture yet")
	}
	return data, err
}
