package core

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/mod/sumdb/tlog"
)

// MaxMessage is the size in bytes of the largest message.
const MaxMessage = MaxBatch + 1<<10

// A message is its kind's byte followed by its fields.
type message interface {
	structure
	tag() byte
}

const (
	tagRaft byte = iota + 1
	tagProposal
	tagReport
	tagAdmission
	tagFetch
	tagFetchReply
	tagSnapshotOffer
)

// A raftMessage has the fields of the library's messages that replicas use.
type raftMessage struct {
	kind     pb.MessageType
	term     uint64
	at       Position
	commit   uint64
	hint     uint64
	reject   bool
	transfer bool
	entries  []*pb.Entry
}

var raftKinds = []pb.MessageType{
	pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp,
	pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow,
}

func (*raftMessage) tag() byte { return tagRaft }

func (m *raftMessage) fields(c *codec) {
	kind := []byte{byte(m.kind)}
	c.fixed(kind)
	m.kind = pb.MessageType(kind[0])
	c.numbers(&m.term, &m.commit, &m.hint)
	c.position(&m.at)
	c.flags(&m.reject, &m.transfer)
	if m.kind == pb.MsgApp {
		c.entries(m.at.Index, &m.entries)
	}
	c.require(m.term > 0 && slices.Contains(raftKinds, m.kind))
}

// A proposal carries a batch to the leader.
type proposal struct{ batch []byte }

func (*proposal) tag() byte { return tagProposal }

func (m *proposal) fields(c *codec) {
	c.bytes(&m.batch, MaxBatch)
	c.require(len(m.batch) > 0)
}

// A report goes to every peer several times a second. While its sender waits,
// it asks for a marker and takes part in any exchange. Afterwards only its flags,
// current term, accusations and complaint change. The rest stays as it was, because peers
// may not have finished that exchange yet.
type report struct {
	waiting     bool
	leading     bool
	last        Position
	term        uint64
	knownCommit uint64  // the highest index that the sender has known to be committed
	seen        []nonce // each replica's latest nonce, the sender's own included

	// The rest is sent only on a board with witnesses.
	witnessed bool
	tree      tlog.Tree // the sender's signed log
	applied   Position  // where in the replicated log that tree is
	contains  []bool    // for each replica, whether the sender's Raft log contains that one's applied position
	behind    bool      // it knows of a longer standing checkpoint
	extends   []bool    // for each replica, whether tree extends the one in its report
	heads     uint64    // how many witnesses' heads tree extends, asked since seen last changed
	accused   []bool    // for each replica, whether the sender knows that it lied
	complaint uint64    // a term whose leader does not order the sender's proposals, or 0

	currentTerm uint64 // the sender's term now, where term is the one in which it waited

	// These serve the search of split.go.
	sharedSize int64     // the longest prefix that enough replicas are known to share
	searched   bool      // the search has ended
	outvoted   bool      // so many witnesses hold another log that this one cannot win
	question   tlog.Tree // the prefix that the sender asks the others about
	answers    []answer  // to each replica's question
}

func (*report) tag() byte { return tagReport }

func (m *report) fields(c *codec) {
	c.flags(&m.waiting, &m.leading)
	c.position(&m.last)
	c.numbers(&m.term, &m.knownCommit)
	count := []byte{byte(len(m.seen))}
	c.fixed(count)
	if c.reading {
		m.seen = make([]nonce, count[0])
	}
	for i := range m.seen {
		c.fixed(m.seen[i][:])
	}
	if c.reading && len(c.data) > 0 {
		m.witnessed, m.extends, m.accused = true, make([]bool, len(m.seen)), make([]bool, len(m.seen))
		m.contains, m.answers = make([]bool, len(m.seen)), make([]answer, len(m.seen))
	}
	if !m.witnessed {
		return
	}
	c.numbers(&m.currentTerm)
	c.tree(&m.tree)
	c.position(&m.applied)
	c.tree(&m.question)
	c.size(&m.sharedSize)
	c.flags(&m.behind, &m.searched, &m.outvoted)
	for i := range m.answers {
		c.size(&m.answers[i].size)
		c.flags(&m.answers[i].extends, &m.contains[i])
	}
	c.numbers(&m.heads, &m.complaint)
	for i := range m.seen {
		c.flags(&m.extends[i], &m.accused[i])
	}
}

// An admission says that the marker for a nonce is committed.
type admission struct {
	nonce  nonce
	marker Position
}

func (*admission) tag() byte { return tagAdmission }

func (m *admission) fields(c *codec) {
	c.fixed(m.nonce[:])
	c.position(&m.marker)
}

// A fetch asks for the entries that follow an index in the log that leads to goal.
type fetch struct {
	goal  Position
	after uint64
}

func (*fetch) tag() byte { return tagFetch }

func (m *fetch) fields(c *codec) {
	c.position(&m.goal)
	c.numbers(&m.after)
}

// A fetchReply answers a fetch with entries.
type fetchReply struct {
	goal    Position
	prev    Position
	entries []*pb.Entry
}

func (*fetchReply) tag() byte { return tagFetchReply }

func (m *fetchReply) fields(c *codec) {
	c.position(&m.goal)
	c.position(&m.prev)
	c.entries(m.prev.Index, &m.entries)
}

// A snapshotOffer says that the sender has no entries up to base, and names its
// snapshot. It answers a fetch for goal, or comes from the leader of term.
type snapshotOffer struct {
	goal     Position
	term     uint64
	base     uint64
	snapshot Snapshot
}

func (*snapshotOffer) tag() byte { return tagSnapshotOffer }

func (m *snapshotOffer) fields(c *codec) {
	c.position(&m.goal)
	c.numbers(&m.term, &m.base)
	c.position(&m.snapshot.Position)
	c.bytes(&m.snapshot.Descriptor, MaxDescriptor)
	c.require(m.base <= m.snapshot.Index)
}

// isBulk reports whether a message goes on the stream for large messages. Empty appends
// go there too, because Raft slows down when they overtake full ones.
func isBulk(m message) bool {
	if r, ok := m.(*raftMessage); ok {
		return r.kind == pb.MsgApp
	}
	return m.tag() == tagProposal || m.tag() == tagFetchReply
}

func encodeMessage(m message) []byte { return encode([]byte{m.tag()}, m) }

func parseMessage(data []byte) (message, error) {
	if len(data) == 0 {
		return nil, errors.New("empty message")
	}
	var m message
	switch data[0] {
	case tagRaft:
		m = &raftMessage{}
	case tagProposal:
		m = &proposal{}
	case tagReport:
		m = &report{}
	case tagAdmission:
		m = &admission{}
	case tagFetch:
		m = &fetch{}
	case tagFetchReply:
		m = &fetchReply{}
	case tagSnapshotOffer:
		m = &snapshotOffer{}
	}
	if m == nil || !decode(data[1:], m) {
		return nil, fmt.Errorf("malformed message of kind %d", data[0])
	}
	return m, nil
}
