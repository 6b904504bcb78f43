package core

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	maxAppendBytes      = 1 << 20
	maxInflightAppends  = 4096
	maxInflightBytes    = 16 << 20
	maxUncommittedBytes = 64 << 20

	// transferContext marks the vote requests of a candidate that the leader chose.
	transferContext = "CampaignTransfer"
)

// quietLogger drops the library's commentary, but still panics when it must.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any) {}

// The Raft library uses 0 for no replica, so its ids are one above our indexes.
func raftID(replica int) uint64 { return uint64(replica + 1) }
func replicaOf(id uint64) int   { return int(id) - 1 }

// startRaft enters Raft as a follower, from the log, term and vote as they stand.
func (c *Core) startRaft() {
	storage := raftStorage{log: c.log, state: &pb.HardState{Term: new(c.term), Vote: new(c.vote), Commit: new(c.commit)}}
	for i := range c.cfg.Replicas {
		storage.voters = append(storage.voters, raftID(i))
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        raftID(c.cfg.Self),
		ElectionTick:              quorumTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   storage,
		Applied:                   c.commit,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	if err != nil {
		c.out.Err = err
		return
	}
	c.raft, c.leader, c.timer = node, Nobody, electionTimer{}
	c.watch.leaderless, c.watch.proposal = 0, nil
	c.retryLater()
	if len(c.peers) == 0 {
		c.campaign()
	}
}

func (c *Core) leading() bool { return c.leader == c.cfg.Self }

// appendEntry adds an entry to the log, if this replica leads and has room.
func (c *Core) appendEntry(kind byte, body []byte) error {
	if !c.leading() {
		return ErrNoLeader
	}
	if c.overloaded() || c.raft.Propose(append([]byte{kind}, body...)) != nil {
		return ErrBusy
	}
	c.drain()
	return nil
}

// step gives a peer's message to the library.
func (c *Core) step(from int, m *raftMessage) {
	if c.raft == nil {
		return
	}
	if m.term >= c.term {
		// No correct peer names an entry beyond this log, and the library would panic.
		if m.kind == pb.MsgHeartbeat && m.commit > c.log.lastIndex() ||
			m.kind == pb.MsgAppResp && !m.reject && m.at.Index > c.log.lastIndex() {
			return
		}
		if len(m.entries) > 0 && c.overloaded() {
			return
		}
		if m.kind == pb.MsgApp && c.contradictsCommitted(m) {
			c.diverge()
			return
		}
	}
	msg := &pb.Message{
		Type: m.kind.Enum(), From: new(raftID(from)), To: new(raftID(c.cfg.Self)), Term: &m.term,
		Index: &m.at.Index, LogTerm: &m.at.Term, Commit: &m.commit,
		Reject: &m.reject, RejectHint: &m.hint, Entries: m.entries,
	}
	if m.transfer {
		msg.Context = []byte(transferContext)
	}
	_ = c.raft.Step(msg) // It fails only for kinds and senders that do not get this far.
	c.drain()
	if from == c.leader && m.term == c.term && (m.kind == pb.MsgApp || m.kind == pb.MsgHeartbeat) {
		c.heardLeader()
	}
}

// contradictsCommitted reports whether an append has another term at a committed
// index. The library takes that to be impossible, and would acknowledge it.
func (c *Core) contradictsCommitted(m *raftMessage) bool {
	at := m.at
	if at.Index > c.commit {
		return false
	}
	if n := min(uint64(len(m.entries)), c.commit-at.Index); n > 0 {
		at = Position{at.Index + n, m.entries[n-1].GetTerm()}
	}
	return at.Index >= c.log.base.Index && !c.log.contains(at)
}

// drain carries out all that the library has ready. Entries are sent to
// followers while they are being written here, not after.
func (c *Core) drain() {
	for c.raft.HasReady() {
		ready := c.raft.Ready()
		newTerm, committed := ready.GetTerm() > c.term, c.commit
		if ready.HardState != nil {
			c.term, c.vote, c.commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
		}
		if ready.SoftState != nil {
			c.leader = replicaOf(ready.Lead)
		}
		if newTerm {
			c.termBegan()
		}
		if len(ready.Entries) > 0 {
			c.write(c.log.at(ready.Entries[0].GetIndex()-1), ready.Entries)
		} else if newTerm {
			c.write(c.log.last(), nil)
		}
		c.noteProgress(committed)
		for _, m := range ready.Messages {
			if !raft.IsLocalMsgTarget(m.GetTo()) {
				c.dispatch(m)
				continue
			}
			for _, response := range m.Responses {
				if raft.IsLocalMsgTarget(response.GetFrom()) {
					c.dispatch(response) // It says only that c.log has the entries.
				} else {
					c.afterSync(response)
				}
			}
		}
	}
	c.admit()
}

// dispatch sends one of the library's messages on its way.
func (c *Core) dispatch(m *pb.Message) {
	switch to := replicaOf(m.GetTo()); {
	case to == c.cfg.Self:
		_ = c.raft.Step(m) // The library never refuses its own responses.
	case m.GetType() == pb.MsgSnap:
		// A restore takes too long for the library to wait for. Reporting a failure makes
		// it repeat the offer at each heartbeat, until the follower says that it has enough.
		c.send(to, &snapshotOffer{term: m.GetTerm(), base: c.log.base.Index, snapshot: c.log.snapshot})
		c.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	default:
		c.send(to, &raftMessage{
			kind: m.GetType(), term: m.GetTerm(), at: Position{m.GetIndex(), m.GetLogTerm()}, commit: m.GetCommit(),
			reject: m.GetReject(), hint: m.GetRejectHint(), transfer: string(m.Context) == transferContext,
			entries: m.Entries,
		})
	}
}
