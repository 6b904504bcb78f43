package board

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"hustings/internal/party/board/health"
	"hustings/internal/party/board/reading"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// maxWordAge is how far behind the board a replica may be when it gives its word. Otherwise one liar could
// bring the words of two that are cut off. With no allowance, a board that is merely slow would give no word in time.
const maxWordAge = 30 * time.Second

// mostAsks is how many requests for its word may be under way to one replica. Each holds a connection, and one that times out
// costs a new handshake. Without a bound, a crowd that asks a slow board how the poll stands would fill its cores with those.
const mostAsks = 8

var errMayLag = remote.Problemf(remote.Busy, "this replica cannot tell whether its log is up to date")

// words gives this replica's word on how the poll stands, and gathers the others'. Package boardapi says what those are for.
type words struct {
	*replica
	reads   *reading.Server
	signers *hedge.Pool
	// asking has the places of the requests to each replica.
	asking  []*semaphore.Weighted
	devices *boardapi.Challenger
}

func (r *replica) newWords(reads *reading.Server) *words {
	w := &words{replica: r, reads: reads, signers: hedge.NewPool(len(r.e.Replicas), 100*time.Millisecond, 500*time.Millisecond)}
	for range r.e.Replicas {
		w.asking = append(w.asking, semaphore.NewWeighted(mostAsks))
	}
	w.devices = boardapi.NewChallenger(w.gather)
	return w
}

func (r *replica) addWords(reads *reading.Server) {
	w := r.newWords(reads)
	r.node.Public.HandleFunc("GET "+boardapi.LatestPath, r.handle(w.serveDevice))
	r.node.Private.HandleFunc("POST "+boardapi.LatestPath, r.only(r.handle(node.Answering(boardapi.MaxChallengeSize, w.gather)), election.Issuer))
	r.node.Private.HandleFunc("POST "+boardapi.WordPath, r.only(r.handle(node.Answering(boardapi.MaxChallengeSize, w.own)), election.Board))
}

func (w *words) serveDevice(out http.ResponseWriter, req *http.Request) error {
	latest, err := w.devices.Ask(req.Context(), req.FormValue("nonce"))
	if err != nil {
		return err
	}
	return node.ReplyJSON(out, req, latest)
}

func (w *words) own(ctx context.Context, challenge []byte) (boardapi.Word, error) {
	if !w.joined.Load() {
		return boardapi.Word{}, reading.ErrNotJoined
	}
	if !w.pending.CurrentWithin(ctx, maxWordAge) {
		return boardapi.Word{}, errMayLag
	}
	entries, changed := w.reads.PollEntries()
	return boardapi.NewWord(w.e, w.self, w.key, challenge, entries, changed...), nil
}

func (w *words) gather(ctx context.Context, challenge []byte) (boardapi.Latest, error) {
	ctx, cancel := context.WithTimeout(ctx, hedge.OutcomeTime)
	defer cancel()
	plan := hedge.Plan{First: w.self, Need: election.Majority(len(w.e.Replicas))}
	given, _ := hedge.Gather(ctx, w.signers, plan, func(replica int) (boardapi.Word, error) { return w.ask(ctx, replica, challenge) })
	if len(given) < plan.Need {
		return boardapi.Latest{}, boardapi.ErrFewWords
	}
	byReplica := func(a, b boardapi.Word) int { return a.Replica - b.Replica }
	return boardapi.Latest{Challenge: challenge, Words: slices.SortedFunc(maps.Values(given), byReplica)}, nil
}

// ask returns one replica's word. One that counts more entries than this replica can prove would leave the device waiting for them.
func (w *words) ask(ctx context.Context, replica int, challenge []byte) (word boardapi.Word, err error) {
	if replica == w.self {
		return w.own(ctx, challenge)
	}
	if err := w.asking[replica].Acquire(ctx, 1); err != nil {
		return word, err
	}
	defer w.asking[replica].Release(1)
	peer := w.node.Peer(health.Replica(replica))
	// A call that loses the race runs on, since ending it may cost its connection.
	data, err := remote.Call(context.WithoutCancel(ctx), peer.Client, peer.URL+boardapi.WordPath, challenge, boardapi.MaxLatestSize, hedge.OutcomeTime)
	if err != nil {
		return word, err
	}
	if err := json.Unmarshal(data, &word); err != nil {
		return word, err
	}
	if word.Replica != replica || !word.Answers(w.e, challenge) || !word.IsWithin(w.reads.PollEntries()) {
		return word, errors.New("its word is forged, or counts entries that this replica lacks")
	}
	return word, nil
}
