// Package reading is the side of a replica that answers questions about its log. It
// changes nothing, and serves no entry, tile or receipt beyond a standing checkpoint.
// docs/specification/http.md gives the requests.
package reading

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/overload"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	// pollWait is how long GET /checkpoint?after= waits for a larger checkpoint.
	pollWait = 10 * time.Second
	// lookupWait is how long a look-up waits for a checkpoint over what it found.
	lookupWait = 2 * time.Second
	// tileWait is the same for a tile.
	tileWait = 250 * time.Millisecond
	// A reader who waits for more than the log's next entry looks again after these pauses.
	firstPause, longestPause = 5 * time.Millisecond, time.Second
	// entryTime is less than any board needs for an entry.
	entryTime = 5 * time.Microsecond
)

// ErrNotJoined is the answer of a replica whose log may be out of date.
var ErrNotJoined = remote.Problemf(remote.Busy, "this replica has not joined the others yet")

// Replica is all that a Server sees of its replica.
type Replica struct {
	Election *election.Election
	Log      *logstore.Store
	State    *election.State
	// Checkpoint is the latest that stands, or nil.
	Checkpoint *wait.Value[*record.Checkpoint]
	Joined     func() bool
	// Applied gives the size of the log.
	Applied func() int64
	// Report gives the replica's own count as JSON, or nil until it matches the log's result.
	Report func() []byte
	// Parts gives the same in parts, or nil if its form has none.
	Parts func() *count.Parts
}

// Server answers a replica's readers.
type Server struct {
	Replica
	listing listing
}

// New returns the server of a replica.
func New(r Replica) *Server {
	return &Server{r, listing{byKind: map[election.Kind][]election.Notice{}}}
}

// Routes returns the handler for each pattern, apart from ServeCheckpoint.
func (s *Server) Routes() map[string]node.Handler {
	return map[string]node.Handler{
		"GET /tile/":               s.serveTile,
		"GET /entries":             s.serveEntries,
		"GET /slot/{slot}":         s.serveSlot,
		"GET /ballot/{credential}": s.serveBallot,
		"GET /entry/{index}":       s.serveEntry,
		"GET /result":              s.serveResult,
		"GET /result/{part}":       s.serveResult,
	}
}

// number reads a whole number from a request. An empty text gives fallback.
func number(name, text string, fallback int64) (int64, error) {
	if text == "" {
		return fallback, nil
	}
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, remote.Problemf(election.Malformed, "%s must be a whole number below 2^32", name)
	}
	return int64(n), nil
}

// latest returns the checkpoint that the replica serves. It waits up to patience
// for one of at least size entries, and otherwise gives a smaller one.
func (s *Server) latest(ctx context.Context, size int64, patience time.Duration) (*record.Checkpoint, error) {
	if !s.Joined() {
		return nil, ErrNotJoined
	}
	c := s.Checkpoint.Load()
	if c == nil || c.N < size {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		// Thousands may wait for a size that is far off, and must not all wake at each checkpoint.
		for pause := min(firstPause+time.Duration(size-s.Applied())*entryTime, longestPause); size > s.Applied()+1 && wait.Sleep(ctx, pause); {
			pause = min(2*pause, longestPause)
		}
		c, _ = s.Checkpoint.Until(ctx, func(c *record.Checkpoint) bool { return c != nil && c.N >= size })
	}
	if c == nil {
		return nil, remote.Problemf(remote.Busy, "too few replicas have signed a checkpoint yet")
	}
	return c, nil
}

// ServeCheckpoint answers GET /checkpoint, which no throttle may hold up.
func (s *Server) ServeCheckpoint(w http.ResponseWriter, req *http.Request) error {
	after, err := number("after", req.FormValue("after"), -1)
	if err != nil {
		return err
	}
	patience := pollWait
	if after < 0 {
		patience = lookupWait
	}
	c, err := s.latest(req.Context(), after+1, patience)
	if err != nil {
		return err
	}
	return node.Reply(w, node.TextType, c.Note)
}

func (s *Server) serveTile(w http.ResponseWriter, req *http.Request) error {
	tile, err := record.ParseTilePath(strings.TrimPrefix(req.URL.Path, "/"))
	if err != nil {
		return remote.Problemf(remote.NotFound, "%v", err)
	}
	c, err := s.latest(req.Context(), 0, lookupWait)
	if err != nil {
		return err
	}
	if !logstore.Covers(c.N, tile) {
		// The reader may have its checkpoint from a replica that is a moment ahead.
		ctx, cancel := context.WithTimeout(req.Context(), tileWait)
		defer cancel()
		if _, ok := s.Checkpoint.Until(ctx, func(c *record.Checkpoint) bool { return logstore.Covers(c.N, tile) }); !ok {
			return remote.Problemf(remote.NotFound, "the log does not reach this tile yet")
		}
	}
	data, err := s.Log.Tile(tile)
	if err != nil {
		return err
	}
	overload.Charge(req.Context(), len(data))
	skip, err := strconv.ParseUint(cmp.Or(req.URL.Query().Get(remote.SkipQuery), "0"), 10, 31)
	if err != nil {
		return remote.Problemf(election.Malformed, "%s is no number of bytes", remote.SkipQuery)
	}
	data = data[min(int(skip), len(data)):]
	if req.URL.Query().Get(remote.ElectionQuery) != "" {
		w.Header().Set("Cache-Control", node.CacheForEver)
	}
	return node.Reply(w, node.BinaryType, data)
}

// checkpointOver returns a checkpoint that covers the entry at index.
func (s *Server) checkpointOver(ctx context.Context, index int64) (*record.Checkpoint, error) {
	c, err := s.latest(ctx, index+1, lookupWait)
	if err == nil && c.N <= index {
		return nil, remote.Problemf(remote.Busy, "too few replicas have signed the entry yet")
	}
	return c, err
}

// receipt returns the text of an entry's receipt.
func (s *Server) receipt(ctx context.Context, index int64) ([]byte, error) {
	c, err := s.checkpointOver(ctx, index)
	if err != nil {
		return nil, err
	}
	text, err := receiptText(s.Log, c, index)
	overload.Charge(ctx, len(text))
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

func (s *Server) serveSlot(w http.ResponseWriter, req *http.Request) error {
	n, err := number("the slot", req.PathValue("slot"), 0)
	if err != nil {
		return err
	}
	if !s.Joined() {
		return ErrNotJoined
	}
	slot := s.State.Slot(int(n))
	status := boardapi.SlotStatus{OnRoll: slot.OnRoll, Struck: slot.Struck, Versions: append([]int{}, slot.Versions...)}
	status.CodeKey, err = s.State.ClubCodeKey(int(n))
	if err != nil {
		return err
	}
	fewest := s.State.FewestBallots(slot.Class)
	if slot.OnRoll && fewest < election.EnoughBallots {
		status.FewBallots = &fewest
	}
	if slot.Claim != 0 {
		text, err := s.receipt(req.Context(), slot.Claim)
		if err != nil {
			return err
		}
		status.Receipt = string(text)
	}
	return node.ReplyJSON(w, req, status)
}

func (s *Server) serveBallot(w http.ResponseWriter, req *http.Request) error {
	credential, err := election.ParseHash(req.PathValue("credential"))
	if err != nil {
		return remote.Problemf(election.Malformed, "the credential: %v", err)
	}
	if !s.Joined() {
		return ErrNotJoined
	}
	index, ok := s.State.Ballot(group.Element(credential))
	if !ok {
		return remote.Problemf(remote.NotFound, "this replica has no ballot under that credential")
	}
	text, err := s.receipt(req.Context(), index)
	if err != nil {
		return err
	}
	return node.Reply(w, node.TextType, text)
}

func (s *Server) serveEntry(w http.ResponseWriter, req *http.Request) error {
	index, err := number("the index", req.PathValue("index"), 0)
	if err != nil {
		return err
	}
	if !s.Joined() {
		return ErrNotJoined
	}
	if index >= s.Applied() {
		return remote.Problemf(remote.NotFound, "this replica's log does not reach that entry")
	}
	text, err := s.receipt(req.Context(), index)
	if err != nil {
		return err
	}
	return node.Reply(w, node.TextType, text)
}

func (s *Server) serveResult(w http.ResponseWriter, req *http.Request) error {
	if s.State.Summary().Phase != election.Final && s.Joined() {
		return remote.Problemf(remote.NotFound, "there is no result yet")
	}
	if _, err := s.checkpointOver(req.Context(), s.State.Summary().Size-1); err != nil {
		return err
	}
	report := s.Report()
	if report == nil {
		return remote.Problemf(remote.Busy, "this replica is still checking the result")
	}
	if req.PathValue("part") == "" {
		return node.Reply(w, node.JSONType, report)
	}
	index, err := number("the part", req.PathValue("part"), 0)
	if err != nil {
		return err
	}
	parts := s.Parts()
	if parts == nil || index >= int64(parts.Len()) {
		return remote.Problemf(remote.NotFound, "the result has no such part")
	}
	text, path := parts.Part(int(index))
	return node.Reply(w, node.JSONType, fmt.Appendf(nil, `{"path":"%x","part":%s}`, path, text))
}
