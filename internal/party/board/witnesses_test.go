package board

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff/upgrade"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/witness"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/electiontest"
)

// A witnessNode is a mixer that does nothing but witness.
type witnessNode struct {
	net.Listener
	down   atomic.Bool
	conns  sync.Map
	dir    string
	reload func() // has it read its folder again
	wipe   func() // has it begin with an empty folder
}

func (c *cluster) startWitness(i int) {
	w := c.witnesses[i]
	id := must(identity.New(c.Election, c.client.Network, c.Key(election.Mixer, i), election.Mixer))
	var current atomic.Pointer[node.Node]
	stop := func() {}
	w.reload = func() {
		stop()
		inner := node.New(id, slog.New(slog.DiscardHandler))
		inner.DataDir = w.dir
		stop = c.background(must(witness.Mount(inner, func(s upgrade.Stream) net.Conn { return w.track(s.Conn) })).Run)
		current.Store(inner)
	}
	w.wipe = func() {
		stop()
		c.check(errors.Join(os.RemoveAll(w.dir), os.Mkdir(w.dir, 0o700)))
		w.reload()
	}
	w.reload()
	n := node.New(id, slog.New(slog.DiscardHandler))
	n.DataDir = w.dir
	n.PeerListener = w
	for _, path := range []string{"/witness/", "/stream/"} {
		n.Private.HandleFunc(path, func(out http.ResponseWriter, req *http.Request) { current.Load().Private.ServeHTTP(out, req) })
	}
	c.t.Cleanup(c.background(func(ctx context.Context) error { return n.Serve(ctx) }))
	c.t.Cleanup(func() { stop() })
}

// background runs a task, and returns the function that ends it.
func (c *cluster) background(task func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- task(ctx) }()
	return sync.OnceFunc(func() {
		cancel()
		c.check(<-done)
	})
}

// track lets keepWitnesses cut a connection.
func (w *witnessNode) track(conn net.Conn) net.Conn {
	w.conns.Store(conn, nil)
	if w.down.Load() {
		_ = conn.Close()
	}
	return conn
}

func (w *witnessNode) Accept() (net.Conn, error) {
	for {
		conn, err := w.Listener.Accept()
		if err != nil {
			return nil, err
		}
		w.track(conn)
		if !w.down.Load() {
			return conn, nil
		}
	}
}

// keepWitnesses cuts off all witnesses but the first few.
func (c *cluster) keepWitnesses(up int) {
	for i, w := range c.witnesses {
		w.down.Store(i >= up)
		if i >= up {
			for conn := range w.conns.Range {
				_ = conn.(net.Conn).Close()
			}
		}
	}
}

var sevenWitnesses = electiontest.Config{Mixers: 7}

var plainQuorum = electiontest.Config{Mixers: 7, Edit: func(m *election.Manifest) { m.BoardQuorum = election.PlainQuorum }}

// Voting needs five replicas, or three and five mixers.
func TestStrictQuorum(t *testing.T) {
	t.Parallel()
	c := openPoll(t, sevenWitnesses, Options{})
	v := c.newVoters(3)
	c.keepWitnesses(0)
	receipts := c.vote(v[:1], 0)()
	c.keepWitnesses(4)
	c.stop(4)
	c.wantNoAnswer(v[1].claim, others(4)...)
	c.stop(3)
	c.keepWitnesses(5)
	c.audit(append(receipts, c.vote(v[1:], 0)()...)...)
}

func TestVotingNeedsFourReplicasOrThreeAndFiveWitnesses(t *testing.T) {
	t.Parallel()
	c := openPoll(t, plainQuorum, Options{})
	v := c.newVoters(6)
	c.keepWitnesses(0)
	c.stop(4)
	receipts := c.vote(v[:3], 0)()

	c.keepWitnesses(4)
	c.stop(3)
	c.wantNoAnswer(v[3].claim, 0, 1, 2)
	c.awaitWaitingFor(0, "board:4", "board:5", "mixer:5", "mixer:6", "mixer:7")
	c.keepWitnesses(5)
	receipts = append(receipts, c.vote(v[3:], 0)()...)
	if last := must(record.ParseNote(c.Election, receipts[len(receipts)-1].Checkpoint.Note)); record.Count(last.Cosignatures) != 5 {
		t.Errorf("the last receipt has the checkpoint %s", last.Note(c.Election))
	}
	c.audit(receipts...)
}

func TestFourReplicasRestartOnceWitnessesAnswer(t *testing.T) {
	t.Parallel()
	c := openPoll(t, sevenWitnesses, Options{})
	v := c.newVoters(6)
	receipts := c.vote(v[:2], 0)()
	c.stop(c.all()...)
	c.keepWitnesses(4)
	c.start(others(4)...)
	c.awaitWaitingFor(0, "board:5", "mixer:5", "mixer:6", "mixer:7")
	c.wantNoAnswer(v[2].claim, 0)
	c.keepWitnesses(5)
	receipts = append(receipts, c.vote(v[2:4], 0)()...)

	// From then on they need the witnesses no more than before.
	c.keepWitnesses(0)
	c.start(4)
	c.audit()
	c.stop(0, 1)
	c.start(0, 1)
	receipts = append(receipts, c.vote(v[4:5], 0)()...)

	// When all five restart they need no cosignature. With no witness to ask they cannot tell that from the loss of three
	// disks, so they must wait unless their operators accept the risk.
	c.audit()
	c.stop(c.all()...)
	c.options.AcceptRisk = true
	c.start(c.all()...)
	c.audit(append(receipts, c.vote(v[5:], 0)()...)...)
}

// forgetOnTwo has the first three replicas commit a claim, then rolls two of them back and stops all.
func (c *cluster) forgetOnTwo(commit func()) {
	c.audit()
	backups := []string{c.backup(0), c.backup(1)}
	c.partition([]int{3, 4})
	commit()
	c.stop(c.all()...)
	c.replace(0, backups[0])
	c.replace(1, backups[1])
	c.partition()
}

func TestFourReplicasWaitForTheOneThatHoldsAReceipt(t *testing.T) {
	t.Parallel()
	c := openPoll(t, sevenWitnesses, Options{})
	v := c.newVoters(2)
	var receipts []*record.Receipt
	c.forgetOnTwo(func() { receipts = c.vote(v[:1], 0)() })
	c.start(others(2)...)
	c.wantOutgrown(v[0].second, others(2)...)
	c.awaitWaitingFor(0, "board:3")
	c.start(2)
	c.audit(append(receipts, c.vote(v[1:], 0)()...)...)
}

func TestFourReplicasBeginAnElectionWithoutTheFifth(t *testing.T) {
	t.Parallel()
	c := newCluster(t, sevenWitnesses, Options{})
	for i := range c.replicas {
		c.replace(i, "")
	}
	c.start(others(4)...)
	c.Open()
	c.publish(0)
	c.awaitPhase(election.Voting, others(4)...)
	receipts := c.vote(c.newVoters(2), 0)()
	c.start(4)
	c.audit(receipts...)
}

// The plain quorum lets four replicas vote without mixers, but not two of them rejoin.
func TestTwoRestartsBesideADeadReplica(t *testing.T) {
	bugtest.Expect(t, "journal/board/two-restarts-beside-a-dead-replica.md", "four replicas run, and give no receipt")
	c := openPoll(t, plainQuorum, Options{})
	c.keepWitnesses(4)
	c.stop(2, 3, 4)
	c.start(2, 3)
	ctx, cancel := context.WithTimeout(t.Context(), 2*brief)
	defer cancel()
	_, err := c.client.Board.Submit(ctx, c.newVoters(1)[0].claim)
	if err != nil {
		t.Error("four replicas run, and give no receipt")
	}
}
