package board

import (
	"cmp"
	"context"
	"slices"
	"time"

	"hustings/internal/party/board/consensus"
	"hustings/internal/party/board/gossip"
	"hustings/internal/party/board/timetable"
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
	table := timetable.New(r.e, r.chart.LastTime())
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
			entry = r.due(table, r.counter.Result())
		}
		r.endorse(entry, table.BacklogAt(time.Now()))
	}
}

// due returns the entry that this replica thinks is due, or nil. Its own count, if it has one, is counted.
func (r *replica) due(table *timetable.Timetable, counted *election.Result) election.Entry {
	summary := r.state.Summary()
	outage, _ := r.outage()
	entry := table.Due(timetable.Moment{At: time.Now(), Clock: r.now(), Summary: summary, Served: outage == nil, Probed: r.services.Probed()})
	table.LimitBacklog(r.majorityBacklog())
	r.held.Set(table.Held)
	if counted != nil && summary.Phase == election.Mixing && r.unchecked.Load().size() == 0 {
		entry = counted
	}
	return cmp.Or(r.dueRestart(), entry)
}

// majorityBacklog returns the shortest backlog that a majority of the others do not exceed. That
// majority would close the poll without this replica anyway. So adopting it takes no time from voters,
// and keeps replicas that were away in turn, or whose clocks were wrong, from adding up to an outage.
func (r *replica) majorityBacklog() time.Duration {
	var backlogs []int64
	for replica := range r.e.Replicas {
		if told := r.mesh.Endorsement(replica).Backlog; replica != r.self && r.mesh.Hears(replica) && told > 0 {
			backlogs = append(backlogs, min(told-1, int64(timetable.MaxBacklog/time.Second)))
		}
	}
	if slices.Sort(backlogs); len(backlogs) < election.Majority(len(r.e.Replicas)) {
		return timetable.MaxBacklog
	}
	return time.Duration(backlogs[election.Majority(len(r.e.Replicas))-1]) * time.Second
}

// serving reports whether the board can give receipts, as far as this replica can tell.
func (r *replica) serving() bool {
	status, _ := r.consensus.Status()
	return status.Leader != consensus.Nobody && r.health() == nil
}

// endorse tells the other replicas what is due, if anything is.
func (r *replica) endorse(entry election.Entry, backlog time.Duration) {
	own := gossip.Endorsement{Due: entry != nil, Backlog: 1 + int64((backlog+time.Second-1)/time.Second)}
	if own.Due {
		own.Signature = r.e.Endorse(entry, r.self, r.key).Signature
	}
	r.mesh.Endorse(own)
	if entry == nil {
		return
	}
	var endorsements []election.Endorsement
	for replica := range r.e.Replicas {
		// A replica that has fallen silent cannot take back what it signed by a wrong clock.
		f := r.mesh.Endorsement(replica)
		if by := (election.Endorsement{Replica: replica, Signature: f.Signature}); f.Due && r.mesh.Hears(replica) && r.e.Endorses(entry, by) {
			endorsements = append(endorsements, by)
		}
	}
	if raw, ok := r.e.Assemble(entry, endorsements); ok {
		r.pending.Submit(raw) // If the entry is lost or refused, the next tick submits whatever is due then.
	}
}
