package board

import (
	"cmp"
	"errors"
	"io"
	"net/http"

	"hustings/internal/party/board/blobs"
	"hustings/internal/party/board/outlook"
	"hustings/internal/party/board/reading"
	"hustings/internal/party/board/throttle"
	"hustings/internal/protocol/election"
	"hustings/internal/server/checklist"
	"hustings/internal/server/node"
	"hustings/internal/server/risk"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/relay"
	"hustings/internal/transport/remote"
)

func (r *replica) handle(h node.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		if err := r.node.CheckAsked(req); err != nil {
			r.node.Refuse(w, req, err)
		} else if err := h(w, req); err != nil {
			r.node.Refuse(w, req, r.failIfDamaged(err))
		}
	}
}

func (r *replica) addRoutes(options Options) error {
	readRate := cmp.Or(options.ReadRate, DefaultReadRate)
	public, peer := r.node.Public, r.node.Private
	throttled := throttle.Replica{Node: r.node, Strained: r.node.Limiter.Strained, State: r.state, Joined: r.joined.Load, Applied: r.appliedSize}
	readers := throttle.Public(throttled, readRate)
	reads := reading.New(reading.Replica{
		Log: r.store, State: r.state, Election: r.e, Checkpoint: &r.checkpoint,
		Joined: r.joined.Load, Applied: r.appliedSize, Report: r.counter.Report, Parts: r.counter.Parts,
	})
	routes := reads.Routes()
	routes["GET "+boardapi.WholeStatusPath] = func(w http.ResponseWriter, req *http.Request) error {
		return node.ReplyJSON(w, req, r.reporter.WholeStatus())
	}
	for pattern, h := range routes {
		readers.HandleFunc(pattern, r.handle(h))
		peer.HandleFunc(pattern, r.handle(h))
	}
	r.addWords(reads)
	r.node.HandleFunc("GET /checkpoint", r.handle(reads.ServeCheckpoint))
	public.HandleFunc("/", r.handle(func(w http.ResponseWriter, req *http.Request) error {
		if req.URL.Path == "/" {
			http.Redirect(w, req, "board", http.StatusFound)
			return nil
		}
		return remote.Problemf(remote.NotFound, "a replica has no such path")
	}))

	chunks := relay.NewServer(r.blobs.Swarm)
	chunks.Public(readers)
	chunks.Peer(throttle.Parties(throttled, readRate))
	peer.HandleFunc(relay.PutPattern, r.only(r.handle(r.blobs.LimitUploads(chunks.ServePut)), election.Officer, election.Registrar, election.Custodian))
	peer.HandleFunc("GET /proposal", r.handle(func(w http.ResponseWriter, req *http.Request) error {
		return node.ReplyJSON(w, req, r.state.Proposal())
	}))
	peer.HandleFunc("POST /submit", r.handle(r.serveSubmit))
	peer.HandleFunc("POST "+blobs.HoldPath, r.only(r.handle(r.serveHold), election.Board))
	peer.HandleFunc("GET /sums", r.only(r.handle(r.counter.ServeSums), election.Mixer, election.Custodian))
	peer.HandleFunc("GET /log", r.only(throttle.New(throttled, readRate).Limit(r.handle(r.serveRange)), election.Board))
	return r.addSite(siteSource{reads, r.blobs.Store}, readRate)
}

func (r *replica) addReports() {
	r.node.HandleFunc("GET /status", r.handle(func(w http.ResponseWriter, req *http.Request) error {
		return node.ReplyJSON(w, req, r.reporter.Status())
	}))
	r.node.HandleFunc("GET "+checklist.Path, r.handle(r.reporter.ServeChecklist))
	r.node.Private.HandleFunc("POST "+checklist.ErasedPath, r.only(r.handle(r.reporter.ServeErased), election.Mixer, election.Registrar))
	risk.In(r.node.KeyDir, r.e).Serve(r.node)
	r.node.HandleFunc("GET /can-vote", r.handle(r.health.ServeCanVote))
	r.node.HandleFunc("GET /can-cast", r.handle(r.health.ServeCanCast))
	r.outlook = &outlook.Server{State: r.state, Rest: &r.lull, Joined: r.health.Joined, CanCast: func() bool { return r.health.CannotCast() == nil }}
	r.outlook.Slow = r.health.Slow
	r.outlook.BallotsWait = r.services.Intakes.Slow
	r.outlook.ClaimsWait = r.services.Issuers.Slow
	r.node.SpareHandshakes(r.outlook.Wanted)
	r.node.Private.HandleFunc("GET /outlook", r.handle(r.outlook.Serve))
}

func readBody(w http.ResponseWriter, req *http.Request, limit int64) ([]byte, error) {
	if req.ContentLength <= limit {
		if body, err := io.ReadAll(http.MaxBytesReader(w, req.Body, limit)); !errors.As(err, new(*http.MaxBytesError)) {
			return body, err
		}
	}
	return nil, remote.Problemf(election.TooLarge, "the request has more than %d bytes", limit)
}
