package link

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/semaphore"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/admission"
	"hustings/internal/server/front"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/transport/testvote"
)

// An Issuer is a Backend that takes claims in batches.
type Issuer interface {
	front.Backend
	// Claims returns once it has delivered an outcome for each claim. It may call deliver from several goroutines.
	Claims(ctx context.Context, raws [][]byte, deliver func(...Outcome))
}

// passedOn are the requests of other parties that a front hands to its issuer. Each is sealed or signed, or is public.
var passedOn = []string{"POST /shares", "POST /head", "GET /checkpoint", "GET /risks/issuer", "GET " + testvote.ClaimPath, "POST " + testvote.SignPath}

type server struct {
	issuer    Issuer
	claimSize int
	// claims is the group's quota: it has a place for each claim that the fronts have under way.
	claims *semaphore.Weighted
}

// Serve lets an issuer's fronts use it.
func Serve(n *node.Node, issuer Issuer) {
	s := &server{issuer: issuer, claims: semaphore.NewWeighted(admission.Limit)}
	_, s.claimSize = n.Election.ClaimSizes()
	n.AcceptLinks()
	for pattern, handler := range map[string]node.Handler{
		"POST /claims": s.serveClaims, "POST /slots": s.serveSlots, "GET /snapshot/{serial}": s.serveSnapshot,
		"GET /catch-up": s.serveCatchUp, "GET /site/{path...}": s.serveFile, "POST " + boardapi.LatestPath: node.Answering(boardapi.MaxChallengeSize, issuer.Latest),
		"POST /stamps": s.serveStamps, "GET " + frontapi.DoorPath: front.ServeDoor(issuer),
		"GET /pulse": func(http.ResponseWriter, *http.Request) error { return nil },
	} {
		n.Fronts.HandleFunc(pattern, n.Answer(handler))
	}
	for _, pattern := range passedOn {
		n.Fronts.Handle(pattern, n.Public)
	}
}

func (s *server) serveClaims(w http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, int64(MaxBatch*(2+s.claimSize))))
	raws, rest := record.SplitBundle(body, MaxBatch)
	if err != nil || len(rest) > 0 || len(raws) == 0 {
		return remote.Problemf(election.Malformed, "a batch is 1 to %d claims, each behind its two-byte length", MaxBatch)
	}
	if !s.claims.TryAcquire(int64(len(raws))) {
		return remote.Problemf(remote.Busy, "this front's issuer is at its limit: try another, or again in a moment")
	}
	defer s.claims.Release(int64(len(raws)))
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), hedge.WorkTime)
	defer cancel()
	w.Header().Set("Content-Type", node.BinaryType)
	var writing sync.Mutex
	s.issuer.Claims(ctx, raws, func(outcomes ...Outcome) {
		var data []byte
		for _, o := range outcomes {
			data = appendOutcome(data, o)
		}
		writing.Lock()
		defer writing.Unlock()
		// The members of a front that has gone will ask again.
		_, _ = w.Write(data)
		_ = http.NewResponseController(w).Flush()
	})
	return nil
}

func (s *server) serveSlots(w http.ResponseWriter, r *http.Request) error {
	const maxNumberSize = 16
	var slots []int
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, MaxBatch*maxNumberSize)).Decode(&slots)
	if err != nil || len(slots) == 0 || len(slots) > MaxBatch || slices.Min(slots) < 0 {
		return remote.Problemf(election.Malformed, "a batch is a list of 1 to %d slots", MaxBatch)
	}
	sure := r.URL.Query().Has("sure")
	statuses := make([]boardapi.SlotStatus, len(slots))
	for i, slot := range slots {
		statuses[i], err = s.issuer.Slot(r.Context(), slot, sure)
		if err != nil {
			return err
		}
	}
	return node.ReplyJSON(w, r, statuses)
}

func (s *server) serveSnapshot(w http.ResponseWriter, r *http.Request) error {
	serial, err := strconv.ParseUint(r.PathValue("serial"), 10, 64)
	if err != nil {
		return remote.Problemf(election.Malformed, "the serial must be a whole number")
	}
	snapshot, err := s.issuer.Snapshot(r.Context(), serial)
	if err != nil {
		return err
	}
	if snapshot.Serial == serial {
		snapshot = &front.Snapshot{Serial: serial} // The front has the rest.
	}
	return node.ReplyJSON(w, r, snapshot)
}

func (s *server) serveCatchUp(w http.ResponseWriter, r *http.Request) error {
	count, err := s.issuer.CatchUp(r.Context())
	if err != nil {
		return err
	}
	return node.ReplyJSON(w, r, count)
}

func (s *server) serveFile(w http.ResponseWriter, r *http.Request) error {
	file, err := s.issuer.File(r.Context(), r.PathValue("path"))
	if err != nil {
		return err
	}
	return node.Reply(w, node.BinaryType, file)
}
