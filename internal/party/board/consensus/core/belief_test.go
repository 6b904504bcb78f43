package core

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/consensus/wire"
)

// firstOfFive is a replica that has just started, with an empty disk.
type firstOfFive struct {
	*Core
	t *testing.T
}

func newFirstOfFive(t *testing.T) firstOfFive {
	c, err := New(Config{Replicas: 5, Witnessed: &Witnessed{Log: emptyLog{}}, Rand: rand.New(rand.NewPCG(1, 0))}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return firstOfFive{c, t}
}

func (c firstOfFive) hear(from int, m wire.Message) {
	if err := c.Receive(from, wire.Encode(m)); err != nil {
		c.t.Fatal(err)
	}
}

func (c firstOfFive) report(from int, now wire.Now) {
	c.hear(from, &wire.Report{Witnessed: true, Of: make([]wire.View, 5), Now: now})
}

func TestAnAdmissionCountsOnlyFromALeaderThatAnotherFollows(t *testing.T) {
	c := newFirstOfFive(t)
	led := wire.Now{Term: 2, Leader: 1, Vote: 1}
	admission := &wire.Admission{Nonce: c.own.Of[0].Nonce, Marker: wire.Mark{Position: Position{Index: 1, Term: 2}, Hash: wire.Hash{1}}}
	c.report(1, led)
	if c.hear(1, admission); c.Status().Phase != Waiting {
		t.Fatal("it took a goal on one replica's word")
	}
	c.report(2, led)
	if c.hear(1, admission); c.Status().Phase != CatchingUp {
		t.Error("it took no goal from an elected leader")
	}
}

// A peer that has applied another batch could be part of a majority for another log.
func TestAPeerStandsAsideOnlyIfItHasAppliedNothingElse(t *testing.T) {
	c := newFirstOfFive(t)
	for tree, want := range map[tlog.Tree]bool{{}: true, {N: 1, Hash: tlog.Hash{1}}: false} {
		if c.report(1, wire.Now{Leader: Nobody, Vote: Nobody, Tree: tree}); c.peer(1).aside != want {
			t.Errorf("with %d entries, it stands aside: %v", tree.N, !want)
		}
	}
}

// A lying leader and one pair of followers are a majority, and so are it and the other pair.
func TestThreeOfFiveAreNotEnoughWhileTheOtherTwoFollow(t *testing.T) {
	c := newFirstOfFive(t)
	c.log.replace(c.log.last(), []*pb.Entry{{Index: new(uint64(1)), Term: new(uint64(2)), Data: []byte{wire.EntryBatch, 0}}})
	c.term, c.leader, c.commit = 2, 1, 1
	c.hold(c.log.last())
	for peer := 1; peer < 5; peer++ {
		c.peer(peer).now = &wire.Now{Following: true}
	}
	for follower, want := range []uint64{0, 1} {
		c.hear(2+follower, &c.holding)
		if c.agree(); c.agreed != want {
			t.Errorf("when %d replicas hold the entry, %d entries are agreed", 3+follower, c.agreed)
		}
	}
}
