package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/ledger"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff"
	"hustings/internal/server/hotstuff/catchup"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/server/partykey"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
	"hustings/internal/util/wal"
)

// patience only ends a test that would hang.
const patience = 2 * time.Minute

// certificate stands for the signatures of the replicas that hold an entry's blobs.
var certificate = []byte("held")

func check(t testing.TB, errs ...error) {
	t.Helper()
	if errors.Join(errs...) != nil {
		t.Fatal(errors.Join(errs...))
	}
}

// ledgerConfig connects a ledger to a poll's blobs, and to no peer.
func ledgerConfig(e *election.Election, chunks chunk.Source, dir string, store *logstore.Store) ledger.Config {
	return ledger.Config{
		State: election.NewState(e), Store: store, Dir: dir, Chunks: chunks,
		Peers:      catchup.Peers{Logger: slog.New(slog.DiscardHandler)},
		FetchBlobs: func(context.Context, election.Entry, int) error { return nil },
		Certifies:  func(_ *election.Election, given, _ []byte) bool { return bytes.Equal(given, certificate) },
		Decided:    func(core.Ref, []election.Outcome) {},
		Installed:  func() {},
		Reached:    func(int64) {},
		Check:      (*election.State).CheckIn,
	}
}

// A cluster is a board's members, each with its own folder, and sockets on loopback.
type cluster struct {
	*election.Election
	key    func(election.Role, int) *partykey.Key
	chunks chunk.Source
	t      testing.TB
	ctx    context.Context
	cancel context.CancelFunc
	nodes  []*node
}

type node struct {
	c        *cluster
	id       int
	dir      string
	listener net.Listener
	ranges   *httptest.Server
	head     tlog.Tree // a mixer's, from an earlier release
	running  wait.Value[*process]
	stop     func()
	decided  sync.Map // by a batch's hash, a channel for its outcomes
}

type process struct {
	*hotstuff.Member
	ledger *ledger.Ledger
	store  *logstore.Store
	state  *election.State
}

func newCluster(t testing.TB, p *electiontest.Poll) *cluster {
	e := p.Election
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	c := &cluster{Election: e, key: p.Key, chunks: p.Chunks, t: t, ctx: ctx, cancel: cancel}
	q := record.QuorumOf(e)
	for id := range q.Replicas + q.Witnesses {
		n := &node{c: c, id: id, dir: t.TempDir(), stop: func() {}}
		var err error
		n.listener, err = net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		n.ranges = httptest.NewServer(http.HandlerFunc(n.serveRange))
		t.Cleanup(n.ranges.Close)
		go n.accept()
		c.nodes = append(c.nodes, n)
	}
	t.Cleanup(func() {
		for _, n := range c.nodes {
			n.stop()
			check(t, n.listener.Close())
		}
	})
	return c
}

func (c *cluster) replicas() []*node { return c.nodes[:len(c.Replicas)] }

func start(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
}

func stop(nodes ...*node) {
	for _, n := range nodes {
		n.stop()
	}
}

func (n *node) wipe() { n.dir = n.c.t.TempDir() }

// bound reports whether the earlier releases refuse the member's folder.
func (n *node) bound() bool {
	log, _, err := wal.Open(filepath.Join(n.dir, "raft"))
	if err == nil {
		check(n.c.t, log.Close())
	}
	return err != nil && strings.Contains(err.Error(), "hustings 5, which has voted here")
}

// tlsHandshake is the first byte from another test's node, whose peer once had the same port. No member has that number.
const tlsHandshake = 22

// accept takes a stream's first byte for the member that has dialled it.
func (n *node) accept() {
	for {
		conn, err := n.listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			var peer [1]byte
			_, err := io.ReadFull(conn, peer[:])
			p := n.running.Load()
			if err != nil || p == nil || peer[0] == tlsHandshake {
				return
			}
			err = p.Accept(int(peer[0]), conn)
			if err != nil {
				n.c.t.Errorf("member %d, of member %d: %v", n.id, peer[0], err)
			}
		}()
	}
}

func (n *node) dial(ctx context.Context, member int) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.c.nodes[member].listener.Addr().String())
	if err == nil {
		_, err = conn.Write([]byte{byte(n.id)})
	}
	return conn, err
}

func (n *node) serveRange(w http.ResponseWriter, r *http.Request) {
	var log tlog.Tree
	var index int64
	var root, answer []byte
	_, err := fmt.Sscanf(r.URL.Path, "/%d/%d/%x", &log.N, &index, &root)
	copy(log.Hash[:], root)
	p := n.running.Load()
	if err == nil && p != nil {
		answer, err = p.ledger.Serve(log, index)
	}
	if answer == nil {
		http.Error(w, fmt.Sprint(err), http.StatusNotFound)
	}
	_, _ = w.Write(answer)
}

func (n *node) getRange(ctx context.Context, replica int, log tlog.Tree, index int64) ([]byte, error) {
	server := n.c.nodes[replica].ranges
	return remote.Call(ctx, server.Client(), fmt.Sprintf("%s/%d/%d/%x", server.URL, log.N, index, log.Hash[:]), nil, catchup.MaxAnswer, patience)
}

// start runs the member, and starts it again whenever it asks for that, as the program would.
func (n *node) start() {
	n.stop()
	ctx, cancel := context.WithCancel(n.c.ctx)
	done := make(chan struct{})
	n.stop = func() {
		cancel()
		<-done
	}
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			err := n.run(ctx)
			if errors.Is(err, ledger.ErrReplaced) {
				err = os.Rename(filepath.Join(n.dir, ledger.NextFile), filepath.Join(n.dir, logstore.FileName))
			}
			if err != nil && !errors.Is(err, hotstuff.ErrNewEpoch) && ctx.Err() == nil {
				n.c.t.Errorf("member %d: %v", n.id, err)
				n.c.cancel()
				return
			}
		}
	}()
}

func (n *node) run(ctx context.Context) (err error) {
	c, p := n.c, new(process)
	cfg := hotstuff.Config{
		Election: c.Election, Self: n.id, Dir: filepath.Join(n.dir, "votes"), Dial: n.dial, Logger: slog.New(slog.DiscardHandler), Head: n.head,
	}
	if n.id >= len(c.Replicas) {
		cfg.Key = c.key(election.Mixer, n.id-len(c.Replicas)).Signing()
	} else {
		cfg.Key = c.key(election.Board, n.id).Signing()
		p.store, err = logstore.Open(filepath.Join(n.dir, logstore.FileName), c.ID)
		if err != nil {
			return err
		}
		defer p.store.Close()
		config := n.ledgerConfig(p.store)
		p.state = config.State
		p.ledger = ledger.New(config)
		err = p.ledger.Load(ctx)
		if err != nil {
			return err
		}
		defer p.ledger.Close()
		cfg.Board = p.ledger
		cfg.Bind = p.ledger.Bind
	}
	p.Member, err = hotstuff.New(cfg)
	if err != nil {
		return err
	}
	p.Load()
	p.IssuersAnswered()
	n.running.Set(p)
	defer n.running.Set(nil)
	return p.Run(ctx)
}

func (n *node) ledgerConfig(store *logstore.Store) ledger.Config {
	cfg := ledgerConfig(n.c.Election, n.c.chunks, n.dir, store)
	cfg.Peers.Get = n.getRange
	for _, other := range n.c.replicas() {
		if other != n {
			cfg.Peers.Replicas = append(cfg.Peers.Replicas, other.id)
		}
	}
	cfg.Decided = func(batch core.Ref, outcomes []election.Outcome) {
		waiter, ok := n.decided.LoadAndDelete(batch.Hash)
		if ok {
			waiter.(chan []election.Outcome) <- outcomes
		}
	}
	return cfg
}

// await returns the running process once its state satisfies ok, or nil if the test has run out of patience.
func (n *node) await(ok func(*process, core.State) bool) (*process, core.State) {
	for n.c.ctx.Err() == nil {
		p, restarted := n.running.Watch()
		var changed <-chan struct{}
		if p != nil {
			var s core.State
			s, changed = p.State()
			if ok(p, s) {
				return p, s
			}
		}
		select {
		case <-changed:
		case <-restarted:
		case <-n.c.ctx.Done():
		}
	}
	return nil, core.State{}
}

func (n *node) mustReach(what string, ok func(core.State) bool) (*process, core.State) {
	n.c.t.Helper()
	p, s := n.await(func(_ *process, s core.State) bool { return ok(s) })
	if p == nil {
		n.c.t.Fatalf("member %d never gets to %s", n.id, what)
	}
	return p, s
}

func (n *node) serving() *process {
	n.c.t.Helper()
	p, _ := n.mustReach("serve", func(s core.State) bool { return s.Serving })
	return p
}

// send submits a batch once there is room, and returns where its outcomes will come.
func (n *node) send(batch []byte) <-chan []election.Outcome {
	outcomes := make(chan []election.Outcome, 1)
	n.decided.Store(core.NewBatch(0, 0, batch).Hash, outcomes)
	n.await(func(p *process, _ core.State) bool {
		_, ok := p.Submit(batch)
		return ok
	})
	return outcomes
}

// covered waits for a standing checkpoint over some outcomes.
func (n *node) covered(outcomes []election.Outcome) *core.Cert {
	var size int64
	for _, o := range outcomes {
		size = max(size, o.Index+1)
	}
	_, s := n.await(func(_ *process, s core.State) bool { return s.Serving && s.Standing.Tree().N >= size })
	return s.Standing
}

func isVoters(raw []byte) bool {
	return election.Kind(raw[0]) == election.KindClaim || election.Kind(raw[0]) == election.KindBallot
}

// post takes entries through the board in order, and checks the receipts of the last batch as a voter would.
func (n *node) post(entries ...[]byte) {
	t := n.c.t
	t.Helper()
	for len(entries) > 0 {
		p := n.serving()
		count, batch := 1, ledger.NoticeBatch(entries[0], certificate)
		if isVoters(entries[0]) {
			for count < len(entries) && isVoters(entries[count]) {
				count++
			}
			var refusals []*election.Refusal
			batch, refusals = p.ledger.Prepare(entries[:count])
			count = len(refusals)
		}
		n.send(batch)
		// The replica may install a log that holds the batch, and then hears of no outcome. So this looks the entries up.
		outcomes := make([]election.Outcome, count)
		for i := range outcomes {
			entry, err := n.c.Parse(entries[i])
			check(t, err)
			n.mustReach("log an entry", func(core.State) bool {
				outcomes[i] = p.state.Peek(entry)
				return outcomes[i].Refusal != nil && outcomes[i].Refusal.Reason == election.Taken
			})
		}
		standing := n.covered(outcomes)
		if standing == nil {
			t.Fatal("no checkpoint stands")
		}
		checkpoint, err := record.OpenCheckpoint(n.c.Election, hotstuff.Checkpoint(n.c.Election, standing).Note)
		check(t, err)
		for i, o := range outcomes {
			proof, err := tlog.ProveRecord(checkpoint.N, o.Index, p.store)
			check(t, err, tlog.CheckRecord(proof, checkpoint.N, checkpoint.Hash, o.Index, tlog.RecordHash(entries[i])))
		}
		entries = entries[count:]
	}
}

func treeOf(entries [][]byte) tlog.Tree {
	return tlog.Tree{N: int64(len(entries)), Hash: logstore.Root(logstore.HashLeaves(entries))}
}

// holds waits until the replica serves exactly these entries.
func (n *node) holds(entries [][]byte) {
	n.c.t.Helper()
	want := treeOf(entries)
	n.mustReach(fmt.Sprintf("serve the %d entries", want.N), func(s core.State) bool { return s.Serving && s.Standing.Tree() == want })
}

// writeOldLog writes a log as an earlier release leaves it.
func writeOldLog(t testing.TB, p *electiontest.Poll, dir string, entries [][]byte) {
	store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
	check(t, err)
	check(t, store.Commit(logstore.Commit{Tree: store.Append(entries), Mark: logstore.Mark{Index: 77, Term: 3 << 32}}), store.Close())
}
