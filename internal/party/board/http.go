package board

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/checklist"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

const (
	// pollWait is how long GET /checkpoint?after= waits for a larger checkpoint.
	pollWait = 10 * time.Second
	// lookupWait is how long a look-up waits for a checkpoint over what it found.
	lookupWait = 2 * time.Second
	// A reader who waits for more than the log's next entry looks again after these pauses.
	firstPause, longestPause = 5 * time.Millisecond, time.Second

	binaryType = "application/octet-stream"
	textType   = "text/plain; charset=utf-8"
	jsonType   = "application/json"
)

// A handler answers a request, or returns the problem to answer it with.
type handler func(http.ResponseWriter, *http.Request) error

func (r *replica) handle(h handler) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		// A page that was left open must not take a later election's answers for its own.
		if wanted := req.URL.Query().Get(record.ElectionQuery); wanted != "" && wanted != r.e.ID.String() {
			r.node.Refuse(w, req, record.Problemf(record.OtherElection, "this replica holds another election, %s", r.e.ID))
		} else if err := h(w, req); err != nil {
			r.node.Refuse(w, req, r.failIfDamaged(err))
		}
	}
}

func (r *replica) addRoutes(readRate int) {
	public, peer := r.node.Public, r.node.Private
	readers := newReaders(r, readRate)
	for pattern, h := range map[string]handler{
		"GET /manifest":            r.serveManifest,
		"GET /tile/":               r.serveTile,
		"GET /entries":             (&listing{replica: r}).serve,
		"GET /slot/{slot}":         r.serveSlot,
		"GET /ballot/{credential}": r.serveBallot,
		"GET /result":              r.serveResult,
	} {
		readers.HandleFunc(pattern, r.handle(h))
		peer.HandleFunc(pattern, r.handle(r.shedBundles(h)))
	}
	r.node.HandleFunc("GET /checkpoint", r.handle(r.serveCheckpoint))
	r.node.HandleFunc("GET /status", r.handle(func(w http.ResponseWriter, req *http.Request) error { return replyJSON(w, req, r.status()) }))
	r.node.HandleFunc("GET "+checklist.Path, r.handle(r.serveChecklist))
	peer.HandleFunc("POST "+checklist.ErasedPath, r.only(r.handle(r.serveErased), election.Mixer, election.Registrar))
	network := r.node.Network.Public().Bytes()
	r.node.HandleFunc("GET /network", r.handle(func(w http.ResponseWriter, _ *http.Request) error { return reply(w, jsonType, network) }))
	public.HandleFunc("/", r.handle(func(http.ResponseWriter, *http.Request) error {
		return record.Problemf(record.NotFound, "a replica has no such path")
	}))

	chunks := chunk.NewServer(r.blobs.store)
	chunks.Public(readers)
	chunks.Peer(partyReaders{newThrottle(r, readRate)})
	peer.HandleFunc(chunk.PutPattern, r.only(r.limitUploads(chunks.ServePut), election.Officer, election.Registrar, election.Custodian))
	peer.HandleFunc("GET /proposal", r.handle(func(w http.ResponseWriter, req *http.Request) error { return replyJSON(w, req, r.state.Proposal()) }))
	peer.HandleFunc("POST /submit", r.handle(r.serveSubmit))
	peer.HandleFunc("POST /hold", r.only(r.handle(r.serveHold), election.Board))
	peer.HandleFunc("GET /log", r.only(newThrottle(r, readRate).limit(requestBytes, r.handle(r.serveRange)), election.Board))
	peer.HandleFunc("GET "+consensusPath, r.only(r.serveConsensus, election.Board))
	peer.HandleFunc("GET "+gossipPath, r.only(r.serveGossip, election.Board))
}

func readBody(w http.ResponseWriter, req *http.Request, limit int64) ([]byte, error) {
	tooLarge := func() error { return record.Problemf(election.TooLarge, "the request has more than %d bytes", limit) }
	if req.ContentLength > limit {
		return nil, tooLarge()
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, req.Body, limit))
	if errors.As(err, new(*http.MaxBytesError)) {
		return nil, tooLarge()
	}
	return body, err
}

func reply(w http.ResponseWriter, contentType string, body []byte) error {
	header := w.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(len(body)))
	if header.Get("Cache-Control") == "" {
		header.Set("Cache-Control", "no-store")
	}
	_, _ = w.Write(body) // A client that has gone needs no answer.
	return nil
}

func replyJSON(w http.ResponseWriter, req *http.Request, v any) error {
	body, err := json.Marshal(v)
	if err != nil {
		return err
	}
	node.Charge(req.Context(), len(body))
	return reply(w, jsonType, append(body, '\n'))
}

// number reads a whole number from a request. An empty text gives fallback.
func number(name, text string, fallback int64) (int64, error) {
	if text == "" {
		return fallback, nil
	}
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, record.Problemf(election.Malformed, "%s must be a whole number below 2^32", name)
	}
	return int64(n), nil
}

// latest returns the checkpoint that the replica serves. It waits up to patience
// for one of at least size entries, and otherwise gives a smaller one.
func (r *replica) latest(ctx context.Context, size int64, patience time.Duration) (*record.Checkpoint, error) {
	if !r.joined.Load() {
		return nil, errNotJoined
	}
	c := r.checkpoint.Load()
	if c == nil || c.N < size {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		// Thousands may wait for a size that is far off, and must not all wake at each checkpoint.
		for pause := firstPause; size > r.applied.Load().N+1 && wait.Sleep(ctx, pause); {
			pause = min(2*pause, longestPause)
		}
		c, _ = r.covering(ctx, size)
	}
	if c == nil {
		return nil, record.Problemf(record.Busy, "too few replicas have signed a checkpoint yet")
	}
	return c, nil
}

func (r *replica) serveManifest(w http.ResponseWriter, _ *http.Request) error {
	return reply(w, jsonType, r.e.Bytes)
}

func (r *replica) serveCheckpoint(w http.ResponseWriter, req *http.Request) error {
	after, err := number("after", req.FormValue("after"), -1)
	if err != nil {
		return err
	}
	patience := pollWait
	if after < 0 {
		patience = lookupWait
	}
	c, err := r.latest(req.Context(), after+1, patience)
	if err != nil {
		return err
	}
	return reply(w, textType, c.Note)
}

func (r *replica) serveTile(w http.ResponseWriter, req *http.Request) error {
	tile, err := record.ParseTilePath(strings.TrimPrefix(req.URL.Path, "/"))
	if err != nil {
		return record.Problemf(record.NotFound, "%v", err)
	}
	c, err := r.latest(req.Context(), 0, lookupWait)
	if err != nil {
		return err
	}
	if !logstore.Covers(c.N, tile) {
		// The reader may have its checkpoint from a replica that is a moment ahead.
		ctx, cancel := context.WithTimeout(req.Context(), heartbeat)
		defer cancel()
		if _, ok := r.checkpoint.Until(ctx, func(c *record.Checkpoint) bool { return logstore.Covers(c.N, tile) }); !ok {
			return record.Problemf(record.NotFound, "the log does not reach this tile yet")
		}
	}
	data, err := r.store.Tile(tile)
	if err != nil {
		return err
	}
	node.Charge(req.Context(), len(data))
	if req.URL.Query().Get(record.ElectionQuery) != "" {
		w.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	}
	return reply(w, binaryType, data)
}

// checkpointOver returns a checkpoint that covers the entry at index.
func (r *replica) checkpointOver(ctx context.Context, index int64) (*record.Checkpoint, error) {
	c, err := r.latest(ctx, index+1, lookupWait)
	if err == nil && c.N <= index {
		return nil, record.Problemf(record.Busy, "too few replicas have signed the entry yet")
	}
	return c, err
}

// receipt returns the text of an entry's receipt.
func (r *replica) receipt(ctx context.Context, index int64) ([]byte, error) {
	c, err := r.checkpointOver(ctx, index)
	if err != nil {
		return nil, err
	}
	text, err := receiptText(r.store, c, index)
	node.Charge(ctx, len(text))
	return text, err
}

func receiptText(store *logstore.Store, c *record.Checkpoint, index int64) ([]byte, error) {
	prover, err := store.Prover(c.N)
	if err != nil {
		return nil, err
	}
	receipt := record.Receipt{Index: index, Checkpoint: *c}
	if receipt.Entry, receipt.Proof, err = prover.Prove(index); err != nil {
		return nil, err
	}
	return receipt.Text(), nil
}

func (r *replica) serveSlot(w http.ResponseWriter, req *http.Request) error {
	n, err := number("the slot", req.PathValue("slot"), 0)
	if err != nil {
		return err
	}
	if !r.joined.Load() {
		return errNotJoined
	}
	slot := r.state.Slot(int(n))
	status := record.SlotStatus{OnRoll: slot.OnRoll, Struck: slot.Struck, Versions: append([]int{}, slot.Versions...)}
	if slot.Claim != 0 {
		text, err := r.receipt(req.Context(), slot.Claim)
		if err != nil {
			return err
		}
		status.Receipt = string(text)
	}
	return replyJSON(w, req, status)
}

func (r *replica) serveBallot(w http.ResponseWriter, req *http.Request) error {
	credential, err := election.ParseHash(req.PathValue("credential"))
	if err != nil {
		return record.Problemf(election.Malformed, "the credential: %v", err)
	}
	if !r.joined.Load() {
		return errNotJoined
	}
	index, ok := r.state.Ballot(group.Element(credential))
	if !ok {
		return record.Problemf(record.NotFound, "this replica has no ballot under that credential")
	}
	text, err := r.receipt(req.Context(), index)
	if err != nil {
		return err
	}
	return reply(w, textType, text)
}

func (r *replica) serveResult(w http.ResponseWriter, req *http.Request) error {
	final := r.finalResult()
	if final == nil && r.joined.Load() {
		return record.Problemf(record.NotFound, "there is no result yet")
	}
	if _, err := r.checkpointOver(req.Context(), r.state.Summary().Size-1); err != nil {
		return err
	}
	counted := r.counted.Load()
	if counted == nil || final == nil || *counted.entry != *final {
		return record.Problemf(record.Busy, "this replica is still checking the result")
	}
	return reply(w, jsonType, counted.report)
}
