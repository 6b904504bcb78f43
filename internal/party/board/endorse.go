package board

import (
	"cmp"
	"context"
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
		if !r.serving() {
			continue
		}
		summary := r.state.Summary()
		served := r.lackingServices() == nil && time.Since(awaitedSince) < signingTimeout
		entry := timetable.due(moment{time.Now(), r.now(), summary, served})
		if counted := r.counted.Load(); counted != nil && summary.Phase == election.Mixing && r.unchecked.Load().size() == 0 {
			entry = counted.entry
		}
		r.endorse(cmp.Or(r.dueRestart(), entry))
	}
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

func (r *replica) endorse(entry election.Entry) {
	own := frame{kind: frameIdle}
	if entry != nil {
		own = frame{kind: frameEndorsement, signature: r.e.Endorse(entry, r.self, r.key).Signature}
	}
	if own != r.peers[r.self].Load().endorsement {
		r.peers[r.self].Set(peerView{endorsement: own})
	}
	if entry == nil {
		return
	}
	var endorsements []election.Endorsement
	for replica := range r.peers {
		f := r.peers[replica].Load().endorsement
		if by := (election.Endorsement{Replica: replica, Signature: f.signature}); f.kind == frameEndorsement && r.e.Endorses(entry, by) {
			endorsements = append(endorsements, by)
		}
	}
	if raw, ok := r.e.Assemble(entry, endorsements); ok {
		r.enter(raw) // If the entry is lost or refused, the next tick submits whatever is due then.
	}
}
