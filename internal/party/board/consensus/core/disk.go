package core

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A Record is one change to a replica's durable state. Each says what the log
// ends with and what precedes that, so whichever records survive on a disk
// replay to a valid log, if perhaps an old or a short one.
type Record struct {
	// Index is that of the log's last entry after the change.
	Index uint64
	Data  []byte
}

// A change is what a Record holds. It holds no vote, because a replica that starts never
// votes in the term that it finds on its disk.
type change struct {
	term        uint64
	knownCommit uint64
	prev        Position
	entries     []*pb.Entry
}

func (ch *change) fields(c *codec) {
	c.numbers(&ch.term, &ch.knownCommit)
	c.position(&ch.prev)
	c.entries(ch.prev.Index, &ch.entries)
}

// A pendingWrite is a record that is not yet synced.
type pendingWrite struct {
	size uint64
	held []*pb.Message // votes and acknowledgements that wait for it
}

func (c *Core) replay(records []Record) error {
	for _, r := range records {
		var ch change
		if !decode(r.Data, &ch) {
			return errors.New("the write-ahead log holds a record that this version cannot read")
		}
		c.term, c.knownCommit = ch.term, ch.knownCommit
		c.log.replace(ch.prev, ch.entries)
	}
	return nil
}

// write makes the log end with prev and then entries, at once in memory and
// soon on disk, where it also stores the term.
func (c *Core) write(prev Position, entries []*pb.Entry) {
	c.log.replace(prev, entries)
	data := encode(nil, &change{term: c.term, knownCommit: c.knownCommit, prev: prev, entries: entries})
	c.out.Write = append(c.out.Write, Record{Index: c.log.lastIndex(), Data: data})
	c.pending = append(c.pending, pendingWrite{size: uint64(len(data))})
	c.unsynced += uint64(len(data))
}

// afterSync dispatches m once everything written so far is synced.
func (c *Core) afterSync(m *pb.Message) {
	if len(c.pending) == 0 {
		c.dispatch(m)
		return
	}
	last := &c.pending[len(c.pending)-1]
	last.held = append(last.held, m)
}

// Synced confirms that the next n records of Output.Write are durable.
func (c *Core) Synced(n int) {
	for i, w := range c.pending[:n] {
		c.unsynced -= w.size
		for _, m := range w.held {
			c.dispatch(m)
		}
		c.pending[i].held = nil
	}
	c.pending = c.pending[n:]
	if c.raft != nil {
		c.drain()
	} else if c.goal != nil {
		c.joinIfReady()
	}
}
