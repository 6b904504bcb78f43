package board

import (
	"cmp"
	"context"
	"slices"
	"time"

	"hustings/internal/party/board/consensus"
	"hustings/internal/protocol/election"
)

const (
	// clockTick is how often a replica looks at the time.
	clockTick = 50 * time.Millisecond
	// signingTimeout is how long an entry may wait for a checkpoint on a board that is working.
	signingTimeout = 2 * time.Second
)

// runEndorser signs the entry that this replica thinks is due, and submits it
// once a majority of replicas have signed the same.
func (r *replica) runEndorser(ctx context.Context) error {
	ticker := time.NewTicker(clockTick)
	defer ticker.Stop()
	timetable := newTimetable(r.e, r.lastTurnoutTime())
	// To notice a board that gives no receipts, note the size of the log and the time, and
	// see how long it takes until a checkpoint covers that size.
	awaited, awaitedSince := int64(0), time.Now()
	for {
		select {
		case <-ticker.C:
		case <-r.wakeEndorser:
		case <-ctx.Done():
			return nil
		}
		if r.signedSize() >= awaited {
			awaited, awaitedSince = r.applied.Load().N, time.Now()
		}
		r.stalled.Store(time.Since(awaitedSince) >= signingTimeout)
		var entry election.Entry
		if r.serving() {
			entry = r.due(timetable)
		}
		r.endorse(entry, timetable.backlogAt(time.Now()))
	}
}

// due returns the entry that this replica thinks is due, or nil.
func (r *replica) due(timetable *timetable) election.Entry {
	summary := r.state.Summary()
	outage, _ := r.outage()
	entry := timetable.due(moment{time.Now(), r.now(), summary, outage == nil})
	timetable.backlog = min(timetable.backlog, r.majorityBacklog())
	r.held.Set(timetable.held)
	// The officer's stop takes effect at once, so an outage that began just before it would go unseen.
	if summary.Phase == election.Voting && summary.Deadline == 0 && !summary.Ended {
		if timetable.stopped = cmp.Or(timetable.stopped, time.Now()); !r.probedSince(timetable.stopped) {
			entry = nil
		}
	}
	if counted := r.counted.Load(); counted != nil && summary.Phase == election.Mixing && r.unchecked.Load().size() == 0 {
		entry = counted.entry
	}
	return cmp.Or(r.dueRestart(), entry)
}

// majorityBacklog returns the shortest backlog that a majority of the others do not exceed. That
// majority would close the poll without this replica anyway. So adopting it takes no time from voters,
// and keeps replicas that were away in turn, or whose clocks were wrong, from adding up to an outage.
func (r *replica) majorityBacklog() time.Duration {
	var backlogs []int64
	for replica := range r.peers {
		if told := r.peers[replica].Load().endorsement.size; replica != r.self && r.hears(replica) && told > 0 {
			backlogs = append(backlogs, min(told-1, int64(maxBacklog/time.Second)))
		}
	}
	if slices.Sort(backlogs); len(backlogs) < election.Majority(len(r.peers)) {
		return maxBacklog
	}
	return time.Duration(backlogs[election.Majority(len(r.peers))-1]) * time.Second
}

// serving reports whether the board can give receipts, as far as this replica can tell.
func (r *replica) serving() bool {
	status, _ := r.consensus.Status()
	return status.Leader != consensus.Nobody && r.health() == nil
}

// unheard lists the replicas that have not joined, or cannot be heard from here.
func (r *replica) unheard() (replicas []int) {
	for replica := range r.e.Replicas {
		if !r.hears(replica) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// endorse tells the other replicas what is due, if anything is. The frame's size is one more
// than the backlog in seconds, rounded up, so that a frame of zeros says nothing.
func (r *replica) endorse(entry election.Entry, backlog time.Duration) {
	own := frame{kind: frameIdle, size: 1 + int64((backlog+time.Second-1)/time.Second)}
	if entry != nil {
		own.kind, own.signature = frameEndorsement, r.e.Endorse(entry, r.self, r.key).Signature
	}
	if own != r.peers[r.self].Load().endorsement {
		r.peers[r.self].Set(peerView{endorsement: own})
	}
	if entry == nil {
		return
	}
	var endorsements []election.Endorsement
	for replica := range r.peers {
		// A replica that has fallen silent cannot take back what it signed by a wrong clock.
		f := r.peers[replica].Load().endorsement
		if by := (election.Endorsement{Replica: replica, Signature: f.signature}); f.kind == frameEndorsement && r.hears(replica) && r.e.Endorses(entry, by) {
			endorsements = append(endorsements, by)
		}
	}
	if raw, ok := r.e.Assemble(entry, endorsements); ok {
		r.enter(raw) // If the entry is lost or refused, the next tick submits whatever is due then.
	}
}
