package board

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/blobs"
	"hustings/internal/party/board/health"
	"hustings/internal/party/board/ledger"
	"hustings/internal/party/board/pending"
	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff"
	"hustings/internal/server/hotstuff/catchup"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/server/hotstuff/upgrade"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	// rangeTimeout only ends a request on a connection that has died. Another replica is asked long before.
	rangeTimeout = 5 * time.Minute
	// abandonAfter is how long a replica must have been lost, before Options.NewEpoch takes effect.
	abandonAfter = 3 * time.Second
)

// openAgreement joins the ledger, the member that drives it, and the queue that feeds it. It reads nothing yet.
func (r *replica) openAgreement() error {
	peers := catchup.Peers{Get: r.fetchRange, Logger: r.log}
	for replica := range r.e.Replicas {
		if replica != r.self {
			peers.Replicas = append(peers.Replicas, replica)
		}
	}
	r.ledger = ledger.New(ledger.Config{
		State: r.state, Store: r.store, Dir: r.node.DataDir, Peers: peers, Check: r.checkIn,
		Chunks: r.blobs.Swarm, FetchBlobs: r.blobs.Fetch, Certifies: blobs.Certifies, Reached: r.applied.Set,
		Decided: func(batch core.Ref, outcomes []election.Outcome) { r.pending.Decided(batch, outcomes) },
		Installed: func() {
			r.pending.Installed()
			r.installed.Raise()
		},
	})
	streams := upgrade.At(r.node, upgrade.Agreement, r.options.WrapStream)
	var err error
	r.member, err = hotstuff.New(hotstuff.Config{
		Election: r.e, Self: r.self, Key: r.key, Dir: r.path(hotstuff.VotesDir), Dial: streams.Dial, Logger: r.log,
		Board: r.ledger, Bind: r.ledger.Bind, Without: r.options.Without, AcceptRisk: r.options.AcceptRisk,
	})
	if err != nil {
		return err
	}
	streams.Serve(r.member.Accept)
	r.pending = pending.New(pending.Config{
		Election: r.e, State: r.state, Agreement: r.member, Rest: &r.lull, Now: r.now, Pace: r.node.Limiter.BatchTime, Prepare: r.ledger.Prepare,
		MayLackClaims: r.mayLackClaims,
		Check:         func(raws [][]byte) []election.Checked { return r.checkIn(r.state, election.Prompt, raws) },
		Certify: func(ctx context.Context, raw []byte, entry election.Entry) ([]byte, error) {
			r.counter.Verifier.Preview(raw)
			return r.blobs.Certify(ctx, raw, entry)
		},
	})
	return nil
}

// load replays the log, and then reads the votes and the checkpoints that the log must reach.
func (r *replica) load(ctx context.Context) error {
	err := r.loadLog(ctx)
	if err != nil {
		return err
	}
	r.member.Load()
	r.replayed.Store(true)
	return r.recall(ctx)
}

// abandonIfLost carries out Options.NewEpoch. A replica that comes to serve has lost nothing, and asks for none.
func (r *replica) abandonIfLost(ctx context.Context) error {
	const look = 50 * time.Millisecond
	for since := time.Now(); r.options.NewEpoch && wait.Sleep(ctx, look); {
		state, _ := r.member.State()
		switch {
		case state.Serving:
			return nil
		case !state.Lost:
			since = time.Now()
		case time.Since(since) >= abandonAfter:
			r.log.Warn("asking for a new epoch, which begins once enough replicas do", "needed", r.quorum.Signers)
			r.member.Abandon()
			return nil
		}
	}
	return nil
}

func (r *replica) fetchRange(ctx context.Context, replica int, log tlog.Tree, index int64) ([]byte, error) {
	peer := r.node.Peer(health.Replica(replica))
	url := fmt.Sprintf("%s/log?size=%d&root=%x&range=%d", peer.URL, log.N, log.Hash[:], index)
	answer, err := remote.Call(ctx, peer.Client, url, nil, catchup.MaxAnswer, rangeTimeout)
	if err == nil {
		r.fetched.Add(1)
	}
	return answer, err
}

// serveRange gives another replica a range of a log. It needs no checkpoint, since after a power cut there may be none.
func (r *replica) serveRange(w http.ResponseWriter, req *http.Request) error {
	size, errSize := strconv.ParseInt(req.FormValue("size"), 10, 64)
	root, errRoot := hex.DecodeString(req.FormValue("root"))
	index, errIndex := strconv.ParseInt(req.FormValue("range"), 10, 64)
	if errors.Join(errSize, errRoot, errIndex) != nil || size < 0 || len(root) != tlog.HashSize {
		return remote.Problemf(election.Malformed, "size and root must name a log, and range one of its ranges")
	}
	answer, err := r.ledger.Serve(tlog.Tree{N: size, Hash: tlog.Hash(root)}, index)
	if errors.Is(err, catchup.ErrNoRange) {
		return remote.Problemf(remote.NotFound, "this replica holds no such range")
	}
	if err != nil {
		return err
	}
	return node.Reply(w, node.BinaryType, answer)
}
