package front

import (
	"bytes"
	"context"
	"encoding/base64"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/protocol/election"
	"hustings/internal/server/admission"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

var errNoIssuer = remote.Problemf(remote.Busy, "this front does not hear its issuer")

// Front answers devices on a node's public listener.
type Front struct {
	// ReadRate paces the page and its pictures, as site.Site.Handler says. It may be changed before Run.
	ReadRate int

	node       *node.Node
	e          *election.Election
	backend    Backend
	claims     *admission.Handler[*election.Claim]
	room       *admission.Room
	challenger *boardapi.Challenger
	sieve      *boardapi.Sieve
	// view is nil while the backend does not answer. latest is then the last one that it gave.
	view, latest wait.Value[*view]
	files        wait.Value[*files]
}

// A view is a snapshot, with the answers that have been made of it.
type view struct {
	*Snapshot
	network *addressbook.Network
	starts  *starts
}

// files is the site as the front serves it now.
type files struct {
	*site.Site
	serve node.Handler
}

// New adds a front's routes to a node. They answer once Run has begun.
func New(n *node.Node, backend Backend) *Front {
	f := &Front{ReadRate: site.DefaultRate, node: n, e: n.Election, backend: backend, challenger: boardapi.NewChallenger(backend.Latest)}
	f.sieve = boardapi.NewSieve(f.e)
	_, claimSize := f.e.ClaimSizes()
	f.claims = admission.New(n, election.KindClaim, claimSize, node.BinaryType, func(ctx context.Context, _ *election.Claim, raw []byte) ([]byte, error) {
		return backend.Claim(ctx, raw)
	})
	f.claims.Split = f.splitWords
	f.room = f.claims.NewRoom(f.window)
	n.Crowd = func() identity.Crowd { return f.room.With(f.claims.Crowd()) }
	n.HoldHandshakes(f.room.Full)
	n.SpareHandshakes(func() float64 { return f.wanted(n.Limiter.Connections()) })

	n.Public.Handle("POST /claim", f.claims)
	f.handle("GET /start", f.serveStart)
	f.handle("GET /ready", f.serveReady)
	if f.e.HasStamps() {
		f.handle("POST "+frontapi.StampPath, f.serveStamp)
		f.handle("GET "+frontapi.DoorPath, ServeDoor(backend))
	}
	f.handle("GET /entries", f.serveEntries)
	f.handle("GET "+boardapi.LatestPath, f.serveLatest)
	f.handle("GET /slot/{slot}", f.serveSlot)
	for _, path := range append([]string{"{$}"}, site.Patterns...) {
		f.handle("GET /"+path, func(w http.ResponseWriter, r *http.Request) error { return f.files.Load().serve(w, r) })
	}
	return f
}

// splitWords moves the issuers' words on the crowd, which follow the shares, into a header.
func (f *Front) splitWords(header http.Header, answer []byte) []byte {
	end := f.e.IssuerThreshold * (1 + len(blindsig.Share{}))
	if len(answer) <= end {
		return answer
	}
	header.Set(frontapi.CrowdHeader, base64.StdEncoding.EncodeToString(answer[end:]))
	header.Set("Access-Control-Expose-Headers", frontapi.CrowdHeader)
	return answer[:end]
}

func (f *Front) handle(pattern string, serve node.Handler) {
	f.node.Public.HandleFunc(pattern, f.node.Answer(func(w http.ResponseWriter, r *http.Request) error {
		if err := f.node.CheckAsked(r); err != nil {
			return err
		}
		if f.files.Load() == nil {
			return errNoIssuer
		}
		return serve(w, r)
	}))
}

// Health says why the front cannot serve members.
func (f *Front) Health() error {
	if f.view.Load() == nil {
		return errNoIssuer
	}
	return nil
}

// Run does the front's own work until ctx ends.
func (f *Front) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{f.follow, f.loadSite, f.room.Run} {
		tasks.Go(func() error { return task(ctx) })
	}
	return tasks.Wait()
}

// follow keeps the view up to date.
func (f *Front) follow(ctx context.Context) error {
	for failures := 0; ctx.Err() == nil; {
		last := f.view.Load()
		next, err := f.nextView(ctx, last)
		if err == nil {
			f.latest.Set(next)
			f.view.Set(next)
			failures = 0
			continue
		}
		f.view.Set(nil)
		failures++
		if hedge.Pause(ctx, failures) == nil && last != nil {
			f.node.Log.Warn("has lost its issuer", "error", err)
		}
	}
	return nil
}

// nextView waits for the view after last, which may be nil. It returns last itself if there is only a heartbeat.
func (f *Front) nextView(ctx context.Context, last *view) (*view, error) {
	ctx, cancel := context.WithTimeout(ctx, hedge.NewsTime)
	defer cancel()
	if last == nil {
		last = &view{Snapshot: new(Snapshot)}
	}
	snapshot, err := f.backend.Snapshot(ctx, last.Serial)
	switch {
	case err != nil:
		return nil, err
	case snapshot.Serial == last.Serial:
		return last, nil
	}
	next := &view{Snapshot: snapshot, network: last.network, starts: last.starts}
	if !f.sameStart(snapshot, last.Snapshot) {
		next.starts = new(starts)
	}
	if !bytes.Equal(snapshot.Network, last.Network) {
		next.network, err = addressbook.ParseNetwork(snapshot.Network)
	}
	return next, err
}

// loadSite serves the site. If this release lacks any of the election's page, it then asks for that until it has it.
func (f *Front) loadSite(ctx context.Context) error {
	_, heard := f.latest.Until(ctx, func(v *view) bool { return v != nil })
	if !heard {
		return nil
	}
	if f.e.Page == (election.Hash{}) {
		f.usePage(site.Page{})
		return nil
	}
	page, err := site.FindPage(f.e.Page)
	f.usePage(page)
	if err == nil && page.Whole() {
		return nil
	}
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = time.Second {
		page, err = site.Relayed(f.e, f.backend.File).Page(ctx)
		if err == nil {
			f.usePage(page)
			break
		}
		if pause == 0 {
			f.node.Log.Warn("lacks the election's voting page, and keeps asking for it", "error", err)
		}
	}
	return nil
}

func (f *Front) usePage(page site.Page) {
	network := func() *addressbook.Network { return f.latest.Load().network }
	s := site.New(f.e, network, page, site.Relayed(f.e, f.backend.File))
	go s.CompressPage()
	f.files.Set(&files{s, s.Handler(f.ReadRate)})
}
