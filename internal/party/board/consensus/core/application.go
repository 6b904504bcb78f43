package core

import (
	"bytes"
	"fmt"
)

// maxTask bounds the bytes of one task's batches.
const maxTask = 16 << 20

// A Task is work for the application: to apply Batches or, if there are none,
// to restore Snapshot from the replica From. There is one at a time.
type Task struct {
	Batches  []Batch
	Snapshot Snapshot
	From     int
}

// Done confirms the last Task. Only restoring may fail.
func (c *Core) Done(ok bool) {
	task, restoring := c.task, c.restoring()
	c.task = nil
	if !restoring || !ok {
		return
	}
	c.adopt(task.Snapshot)
	if c.raft != nil {
		// The Raft library does not allow its log to be changed from outside, so it is started again.
		c.write(c.log.last(), nil)
		c.startRaft()
	} else if c.goal != nil {
		c.advance(max(c.goal.reached, task.Snapshot.Index))
	}
}

// Stored records that the application's state is durable up to snapshot.
func (c *Core) Stored(snapshot Snapshot) {
	switch {
	case len(snapshot.Descriptor) > MaxDescriptor:
		c.out.Err = fmt.Errorf("a snapshot's descriptor has at most %d bytes, not %d", MaxDescriptor, len(snapshot.Descriptor))
	case snapshot.Index <= c.log.snapshot.Index || snapshot.Index > c.handed:
		// The snapshot is either older than the last one, or a restored state that Done is about to adopt.
	case !c.log.contains(snapshot.Position):
		c.out.Err = fmt.Errorf("the application stored position %v, which it was not given", snapshot.Position)
	default:
		c.setSnapshot(snapshot)
	}
}

// adopt continues from a state that the application loaded or restored. If the
// Raft log does not contain that state's position, the Raft log is discarded.
func (c *Core) adopt(snapshot Snapshot) {
	if !c.log.contains(snapshot.Position) {
		c.log.replace(snapshot.Position, nil)
	}
	c.raiseTerm(snapshot.Term)
	c.handed = snapshot.Index
	c.commit = max(c.commit, snapshot.Index)
	c.setSnapshot(snapshot)
}

func (c *Core) setSnapshot(snapshot Snapshot) {
	c.log.snapshot = Snapshot{snapshot.Position, bytes.Clone(snapshot.Descriptor)}
	c.knownCommit = max(c.knownCommit, snapshot.Index)
	c.log.compact(c.cfg.Retain)
}

// deliver hands the next committed batches to an idle application. It need not
// wait for this replica's disk, because a majority has already synced them.
func (c *Core) deliver() {
	for c.raft != nil && c.task == nil {
		// An exchange's goal may be uncommitted, and be overwritten in a later term.
		term := c.log.at(c.handed).Term
		if (c.handed >= c.goal.Index || term > c.goal.Term) && !c.newEpoch(term, c.term) {
			c.joined, c.suspect, c.attempts = true, Nobody, 0
		}
		if c.handed == c.commit {
			return
		}
		var batches []Batch
		for _, e := range c.log.slice(c.handed, c.commit, maxTask) {
			c.handed++
			if len(e.Data) > 0 && e.Data[0] == entryBatch {
				direct := e.GetTerm() == c.term && c.handed > c.goal.Index
				batches = append(batches, Batch{Position: c.log.at(c.handed), Data: e.Data[1:], Direct: direct})
			} else if c.newEpoch(term, e.GetTerm()) {
				batches = append(batches, Batch{Position: c.log.at(c.handed)})
			}
			term = e.GetTerm()
		}
		if len(batches) > 0 {
			c.assign(&Task{Batches: batches})
		}
	}
}

// newEpoch reports whether two terms lie in different epochs, on a board with witnesses.
func (c *Core) newEpoch(from, to uint64) bool {
	return c.cfg.Witnessed != nil && Epoch(from) != Epoch(to)
}

// assign gives the application a task, unless it has one.
func (c *Core) assign(task *Task) {
	if c.task == nil {
		c.task, c.out.Task = task, task
	}
}

func (c *Core) restoring() bool { return c.task != nil && len(c.task.Batches) == 0 }

// overloaded reports whether taking more entries would let memory grow without bound.
func (c *Core) overloaded() bool {
	return c.unsynced+c.log.sizeAt(c.commit)-c.log.sizeAt(c.log.snapshot.Index) > c.cfg.Backlog
}
