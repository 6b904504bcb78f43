package board

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/witness"
	"hustings/internal/testkit/electiontest"
)

// A witnessNode is a mixer that does nothing but witness.
type witnessNode struct {
	net.Listener
	down  atomic.Bool
	conns sync.Map
}

func (c *cluster) newWitness(i int) *witnessNode {
	network := &record.Network{Nodes: map[election.Party]record.Address{}}
	for _, role := range []election.Role{election.Board, election.Mixer} {
		for i := range c.Cards(role) {
			network.Nodes[election.Party{Role: role, Index: i}] = record.Address{Peer: "never dialled"}
		}
	}
	n := node.New(must(node.NewIdentity(c.Election, network, c.Key(election.Mixer, i), election.Mixer)), slog.New(slog.DiscardHandler))
	w := &witnessNode{Listener: listen()}
	n.DataDir, n.PeerListener = c.t.TempDir(), w
	c.check(witness.Mount(n))
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- n.Serve(ctx) }()
	c.t.Cleanup(func() {
		stop()
		c.check(<-done)
	})
	return w
}

func (w *witnessNode) Accept() (net.Conn, error) {
	for {
		conn, err := w.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if w.conns.Store(conn, nil); !w.down.Load() {
			return conn, nil
		}
		_ = conn.Close()
	}
}

// keepWitnesses cuts off all witnesses but the first few.
func (c *cluster) keepWitnesses(up int) {
	for i, w := range c.witnesses {
		if w.down.Store(i >= up); i >= up {
			for conn := range w.conns.Range {
				_ = conn.(net.Conn).Close()
			}
		}
	}
}

var sevenWitnesses = electiontest.Config{Mixers: 7}

func TestVotingNeedsFourReplicasOrThreeAndFiveWitnesses(t *testing.T) {
	t.Parallel()
	c := openPoll(t, sevenWitnesses, Options{})
	v := c.newVoters(6)
	c.keepWitnesses(0)
	c.stop(4)
	receipts := c.vote(v[:3], 0)()

	c.keepWitnesses(4)
	c.stop(3)
	c.wantNoAnswer(v[3].claim, 0, 1, 2)
	c.awaitWaitingFor(c.leader(), "board:4", "board:5", "mixer:5", "mixer:6", "mixer:7")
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

	// Once the restart is on the record, they need the witnesses no more than before.
	c.keepWitnesses(0)
	c.start(4)
	c.audit()
	c.stop(c.all()...)
	c.start(c.all()...)
	entries := c.audit(append(receipts, c.vote(v[4:], 0)()...)...)
	if !slices.ContainsFunc(entries, func(raw []byte) bool { return election.Kind(raw[0]) == election.KindRestart }) {
		t.Error("the log has no restart entry")
	}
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
	c.eventually("they wait for the absent replica", func() bool {
		s := c.at(0).status()
		return len(s.WaitingFor) > 3 && s.WaitingFor[0].Party == replicaParty(2) && strings.Contains(s.WaitingFor[3].What, "lacks")
	})
	c.wantNoAnswer(v[0].second, others(2)...)
	c.start(2)
	c.audit(append(receipts, c.vote(v[1:], 0)()...)...)
}

func TestReplicaOnADroppedBranchSetsItsLogAside(t *testing.T) {
	t.Parallel()
	c := openPoll(t, sevenWitnesses, Options{})
	v := c.newVoters(3)
	c.forgetOnTwo(func() {
		c.keepWitnesses(0)
		c.eventually("a claim is stored", func() bool {
			c.wantNoAnswer(v[0].claim, 2)
			return c.at(2).state.Summary().Claims == 1 && c.at(2).durable.Load() == c.at(2).applied.Load()
		})
	})
	c.keepWitnesses(7)
	c.start(others(2)...)
	receipts := c.vote(v[1:], 0)()
	c.start(2)
	if err := c.awaitFailure(2); !errors.Is(err, node.ErrRestart) {
		t.Fatalf("the replica stopped with %v", err)
	}
	c.start(2)
	c.audit(append(receipts, c.vote(v[:1], 0)()...)...)
	if evidence := must(filepath.Glob(filepath.Join(c.replicas[2].dir, setAsidePrefix+"*", logFile))); len(evidence) != 1 || must(os.Stat(evidence[0])).Size() == 0 {
		t.Errorf("the evidence is %v", evidence)
	}
}
