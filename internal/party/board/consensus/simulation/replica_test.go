package simulation

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"hustings/internal/party/board/consensus/core"
)

// A disk is what survives a power cut. The application's state is a number of
// batches: the world checks that they are the first so many of the truth.
type disk struct {
	records []core.Record
	stored  int
}

// A replica is a machine, and the driver and application that run on it.
type replica struct {
	w         *world
	id        int
	disk      disk
	backups   []disk
	stale     bool // it has lost synced data and not been in Raft since
	without   []int
	mayStop   bool // an error that stops it is expected
	stoppedBy error

	tick, syncTime time.Duration
	restoreTime    time.Duration // for each batch
	pausedUntil    time.Duration

	core     *core.Core // nil while it is down
	status   core.Status
	unsynced []core.Record
	compact  uint64
	syncing  bool
	applied  int
	owed     int // batches committed before it began to wait
}

func (w *world) snapshot(batches int) core.Snapshot {
	if batches == 0 {
		return core.Snapshot{}
	}
	return core.Snapshot{Position: w.truth[batches-1].Position, Descriptor: []byte(strconv.Itoa(batches))}
}

func (r *replica) start() {
	if r.core == nil {
		r.startFrom(r.w.snapshot(r.disk.stored))
	}
}

func (r *replica) startFrom(stored core.Snapshot) {
	w := r.w
	w.logf("replica %d starts with %d records and %d batches", r.id, len(r.disk.records), r.disk.stored)
	c, err := core.New(core.Config{
		Self: r.id, Replicas: len(w.replicas), Stored: stored, Without: r.without,
		Retain: w.retain, Backlog: w.backlog, Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)),
	}, r.disk.records)
	if err != nil {
		w.failf("replica %d cannot start: %v", r.id, err)
	}
	r.core, r.applied, r.owed = c, r.disk.stored, len(w.truth)
	var tick func()
	tick = func() {
		c.Tick()
		r.later(r.tick, tick)
	}
	r.later(w.upTo(r.tick), tick)
	r.handle(c, func() {})
}

// crash cuts the power: some of the unsynced records reach the disk, and the rest are lost.
func (r *replica) crash() {
	if r.core == nil {
		return
	}
	kept := pick(r.w, 0, r.w.rand.IntN(len(r.unsynced)+1))
	r.w.logf("replica %d crashes and keeps %d of %d unsynced records", r.id, kept, len(r.unsynced))
	r.disk.records = append(r.disk.records, r.unsynced[:kept]...)
	r.core, r.status, r.unsynced, r.syncing, r.pausedUntil = nil, core.Status{}, nil, false, 0
}

func (r *replica) restart() {
	r.crash()
	r.start()
}

// kill is a crash that the peers notice, because its streams close.
func (r *replica) kill() {
	r.crash()
	for _, peer := range r.w.replicas {
		peer.later(r.w.latency, func() { peer.core.Disconnected(r.id) })
	}
}

// replaceDisk crashes the replica and leaves it with other data.
func (r *replica) replaceDisk(d disk) {
	r.crash()
	r.w.logf("replica %d loses data", r.id)
	r.disk, r.stale = disk{slices.Clone(d.records), d.stored}, true
}

func (r *replica) backUp() disk { return disk{slices.Clone(r.disk.records), r.disk.stored} }

// later schedules an event for this start of the replica.
func (r *replica) later(d time.Duration, event func()) {
	c := r.core
	r.w.after(d, func() { r.handle(c, event) })
}

// handle runs an event if c is still running, and carries out its output.
func (r *replica) handle(c *core.Core, event func()) {
	w := r.w
	if c == nil || c != r.core {
		return
	}
	if w.now < r.pausedUntil {
		r.later(r.pausedUntil-w.now, event)
		return
	}
	event()
	out := c.Output()
	if out.Err != nil {
		if !r.mayStop {
			w.failf("replica %d stopped: %v", r.id, out.Err)
		}
		r.stoppedBy = out.Err
		r.crash()
		return
	}
	for _, e := range out.Send {
		w.send(r.id, e)
	}
	r.unsynced, r.compact = append(r.unsynced, out.Write...), out.Compact
	r.sync()
	if task := out.Task; task != nil && len(task.Batches) > 0 {
		r.apply(task.Batches)
	} else if task != nil {
		r.restore(task.Snapshot, w.replica(task.From))
	}
	r.observe(c.Status())
	if w.afterEvent != nil {
		w.afterEvent(r)
	}
}

func (r *replica) sync() {
	if r.syncing || len(r.unsynced) == 0 {
		return
	}
	r.syncing = true
	n, compact := len(r.unsynced), r.compact
	r.later(r.syncTime/2+r.w.upTo(r.syncTime), func() {
		records := append(r.disk.records, r.unsynced[:n]...)
		for len(records) > 1 && records[0].Index <= compact {
			records = records[1:]
		}
		r.disk.records, r.unsynced, r.syncing = records, r.unsynced[n:], false
		r.core.Synced(n)
	})
}

// apply checks that all applications are handed the same batches in the same order.
func (r *replica) apply(batches []core.Batch) {
	w := r.w
	for _, b := range batches {
		if r.applied == len(w.truth) {
			if last := w.snapshot(r.applied); b.Index <= last.Index {
				w.failf("replica %d was handed index %d after %d", r.id, b.Index, last.Index)
			}
			w.truth = append(w.truth, b)
		}
		if want := w.truth[r.applied]; b.Position != want.Position || !bytes.Equal(b.Data, want.Data) {
			w.failf("fork: replica %d was handed %q at %v in place of %q at %v",
				r.id, b.Data, b.Position, want.Data, want.Position)
		}
		r.applied++
	}
	applied := r.applied
	r.later(w.upTo(ms), func() { r.core.Done(true) })
	r.later(w.upTo(20*r.syncTime), func() {
		r.disk.stored = max(r.disk.stored, applied)
		r.core.Stored(w.snapshot(applied))
	})
}

func (r *replica) restore(snapshot core.Snapshot, from *replica) {
	w := r.w
	batches, _ := strconv.Atoi(string(snapshot.Descriptor))
	if batches <= r.applied || snapshot.Position != w.snapshot(batches).Position {
		w.failf("replica %d, with %d batches, was told to restore %v", r.id, r.applied, snapshot)
	}
	r.later(time.Duration(batches-r.applied)*r.restoreTime, func() {
		ok := from.core != nil && from.disk.stored >= batches && !w.cut[[2]int{from.id, r.id}]
		if ok {
			r.applied, r.disk.stored = batches, batches
			w.restores++
		}
		r.core.Done(ok)
	})
}

// observe checks what a replica says of itself.
func (r *replica) observe(s core.Status) {
	w, old := r.w, r.status
	r.status = s
	if s.Phase != old.Phase || s.Leader != old.Leader || s.Term != old.Term {
		w.logf("replica %d: %+v", r.id, s)
	}
	if s.Phase == core.Waiting && old.Phase != core.Waiting {
		r.owed = len(w.truth)
	}
	if s.Phase == core.Joined && r.applied < r.owed {
		w.failf("replica %d joined with %d batches of %d", r.id, r.applied, r.owed)
	}
	if s.Phase == core.Joined || s.Leader != 0 {
		r.stale = false
	}
	if s.Leader != 0 {
		if other := w.leaders[s.Term]; other != 0 && other != s.Leader {
			w.failf("replicas %d and %d both led term %d", other, s.Leader, s.Term)
		}
		w.leaders[s.Term] = s.Leader
	}
}
