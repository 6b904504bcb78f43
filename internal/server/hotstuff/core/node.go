package core

import (
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// Config describes one member.
type Config struct {
	Quorum
	Self   int
	Crypto Crypto
	// Log is nil for a mixer.
	Log Log
	// Nonce is drawn afresh for each start of a replica, and is not 0.
	Nonce uint64
	// Without lists replicas that are gone for good, which count as heard in a hearing and an adoption.
	// It gives up whatever they alone hold, so only an operator sets it.
	Without []int
	// AcceptRisk ends the wait for mixers and issuers that guards against three lost disks. Only an operator sets it.
	AcceptRisk bool
	// MayRest lets an idle board slow down. Release 6 cannot read the status of a calm replica.
	MayRest bool
}

// Log answers questions about the logs that a replica holds: its own, and any that it holds apart for [Node.Candidates].
type Log interface {
	// Extends reports whether the replica holds the log long, checked and synced, and that begins with the log short.
	Extends(long, short tlog.Tree) bool
	// Prove returns the proof that the first long entries of its own log begin with the first short.
	Prove(long, short int64) tlog.TreeProof
}

// Memory is what a member syncs before anyone hears of its votes.
type Memory struct {
	Epoch, View, Lock uint64
	// Began opened the epoch, unless that is the first. One of the next three opened the view, unless that is the first.
	Began                  *Cert
	High, Commit, Timeouts *Cert
	// Votes holds, by kind, the blocks that it has voted for in View. A timeout names none.
	Votes [Proposed]struct {
		Cast bool
		Hash tlog.Hash
	}
	// Standing is the longest standing checkpoint that it knows, and Head the longest tree that a mixer has cosigned or seen to stand.
	Standing *Cert
	Head     tlog.Tree
}

// A Save is one sync.
type Save struct {
	Memory
	Batches []*Batch
	// Serial numbers the saves. Once this one is synced, those before Oldest may be deleted.
	Serial, Oldest uint64
}

// Disk is what a member starts from. It may be old, or nothing.
type Disk struct {
	// Save is the last one, with the batches of all that are left.
	Save
	Log   Point
	Phase Phase
}

// Output is what the driver must do, besides sending what [Node.StatusFor] and [Node.BatchFor] give.
type Output struct {
	// Save goes back to [Node.Synced] once it is on disk. There is one at a time.
	Save *Save
	// Task goes back to [Node.Applied]. Tasks are done in order.
	Task *Task
	// Restart says that a new epoch is on disk. The driver gives up its tasks, and starts a new Node with new streams.
	Restart bool
}

// A Node is one start of a member. It is not safe for concurrent use.
type Node struct {
	Config
	now   time.Duration
	peers []peer // by member, itself included

	mem, stored Memory
	epoch       uint64           // in which it started
	serial      uint64           // of the last save
	synced      uint64           // of the last that is on disk
	votes       [Proposed]Signed // those of stored
	leave       Leave

	pacemaker
	stopwatch
	rester
	rejoiner
	pool
	ledger
	notary
}

// New starts a member.
func New(cfg Config, disk Disk, now time.Duration) *Node {
	if disk.Epoch == 0 {
		disk.Memory = firstMemory(1, disk.Memory)
	}
	n := &Node{Config: cfg, now: now, peers: make([]peer, cfg.Members()), mem: disk.Memory, epoch: disk.Epoch, serial: disk.Serial, synced: disk.Serial}
	n.startedAt = now
	n.enteredAt = now
	n.busyAt = now
	n.publish(disk.Memory)
	if n.isReplica() {
		n.nonces[n.Self] = n.Nonce
		n.loadBatches(disk.Save)
		n.loadLog(disk)
		n.cover()
	} else {
		n.joined = true // A mixer that forgets a vote counts as bad.
		n.heads = []tlog.Tree{disk.Head}
	}
	return n
}

func firstMemory(epoch uint64, old Memory) Memory {
	return Memory{Epoch: epoch, View: 1, High: Genesis, Commit: Genesis, Standing: old.Standing, Head: old.Head}
}

func (n *Node) isReplica() bool { return n.Self < n.Replicas }

func (n *Node) saving() bool { return n.serial != n.synced }

// leaving reports whether the member has learnt of a later epoch, and only waits to sync that.
func (n *Node) leaving() bool { return n.mem.Epoch != n.epoch }

// Step applies every rule.
func (n *Node) Step(now time.Duration) (out Output) {
	n.now = now
	switch {
	case n.leaving():
		out.Restart = n.stored.Epoch == n.mem.Epoch
	case n.isReplica():
		out.Task = n.stepReplica()
	default:
		n.cosign()
		n.vote()
		n.followTimeouts()
	}
	out.Save = n.save()
	return out
}

func (n *Node) stepReplica() *Task {
	n.notarize()
	n.settle()
	n.hearSelf()
	if !n.finished() {
		n.tally()
		n.rejoin()
		n.propose()
		n.vote()
		n.timeOut()
		n.timeReplicas()
		n.measure()
		n.chase()
	}
	task := n.nextTask()
	n.hearSelf()
	n.changeEpoch()
	return task
}

// save begins a sync if there is anything to sync. A replica's checkpoint waits for the next, unless there will be none.
func (n *Node) save() *Save {
	old := n.stored
	if n.isReplica() && !n.finished() {
		old.Standing = n.mem.Standing
	}
	if n.saving() || n.mem == old {
		return nil
	}
	n.serial++
	s := &Save{Memory: n.mem, Serial: n.serial, Oldest: n.serial}
	n.saveBatches(s)
	return s
}

// Synced says that a Save is on disk.
func (n *Node) Synced(s *Save) {
	n.synced = s.Serial
	n.publish(s.Memory)
}

// publish signs the votes of a memory that is on disk.
func (n *Node) publish(m Memory) {
	for kind, v := range m.Votes {
		switch {
		case !v.Cast:
			n.votes[kind] = Signed{}
		case n.votes[kind].Signature == "" || m.View != n.stored.View:
			n.votes[kind] = Signed{v.Hash, n.Crypto.Sign(Claim{Kind(kind), m.Epoch, m.View, v.Hash})}
		}
	}
	n.stored = m
}
