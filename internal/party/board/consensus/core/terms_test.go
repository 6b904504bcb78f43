package core

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestEveryTermThatAReplicaCouldAdoptIsChecked(t *testing.T) {
	absurd := Position{Index: 1, Term: maxNumber}
	late := []*pb.Entry{{Term: new(uint64(2))}}
	c := &Core{cfg: Config{Witnessed: &Witnessed{}}}
	for _, m := range []message{
		&report{term: maxNumber}, &report{last: absurd}, &admission{marker: absurd},
		&snapshotOffer{term: maxNumber}, &snapshotOffer{snapshot: Snapshot{Position: absurd}},
		&raftMessage{term: maxNumber}, &raftMessage{term: 1, entries: late}, &fetchReply{goal: Position{1, 1}, entries: late},
	} {
		if c.believes(highestTerm(m)) {
			t.Errorf("the replica believes %+v", m)
		}
	}
}

func TestALoneReplicaFarAheadIsBelievedInTime(t *testing.T) {
	c, term := &Core{cfg: Config{Witnessed: &Witnessed{}}}, uint64(firstAllowance+longestJump)
	if c.believes(term) {
		t.Error("the term is believed at once")
	}
	if c.now = 1024; !c.believes(term) {
		t.Error("one more jump is not believed after 1,024 ticks")
	}
}
