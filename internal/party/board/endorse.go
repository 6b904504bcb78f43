package board

import (
	"context"
	"time"

	"hustings/internal/protocol/election"
)

const (
	// clockTick is how often a replica looks at the time.
	clockTick = 50 * time.Millisecond
	// outage is the shortest time without service that earns voters a fresh grace period.
	outage = 2 * time.Second
)

// A timetable says when the poll opens and closes, by one replica's clock.
//
// The last call and the close are each due once the deadline has passed and the
// board has served voters, in the current phase, for a grace period without an
// outage. So the two lie a grace period apart, and a board that was down near
// the end stays open for a grace period after it returns.
type timetable struct {
	opens time.Time
	grace time.Duration

	phase       election.Phase
	since, last time.Time // the current stretch of service
}

func newTimetable(e *election.Election) *timetable {
	return &timetable{opens: time.Unix(e.Opens, 0), grace: time.Duration(e.GraceSeconds) * time.Second}
}

// due notes that the board is serving at the time now, and returns the entry
// that is due, or nil.
func (t *timetable) due(now time.Time, s election.Summary) election.Entry {
	if s.Phase != t.phase || now.Sub(t.last) > outage {
		t.phase, t.since = s.Phase, now
	}
	t.last = now
	over := now.Unix() >= s.Deadline && now.Sub(t.since) >= t.grace
	switch {
	case s.Phase == election.Approved && !now.Before(t.opens):
		return &election.Open{}
	case s.Phase == election.Voting && over:
		return &election.LastCall{Deadline: s.Deadline}
	case s.Phase == election.Closing && over:
		return &election.Close{Deadline: s.Deadline}
	}
	return nil
}

// runEndorser signs the entry that this replica thinks is due, and submits it
// once a majority of replicas have signed the same.
func (r *replica) runEndorser(ctx context.Context) error {
	ticker := time.NewTicker(clockTick)
	defer ticker.Stop()
	timetable := newTimetable(r.e)
	for {
		select {
		case <-ticker.C:
		case <-r.endorsing:
		case <-ctx.Done():
			return nil
		}
		if !r.serving() {
			continue
		}
		summary := r.state.Summary()
		entry := timetable.due(r.now(), summary)
		if counted := r.counted.Load(); counted != nil && summary.Phase == election.Mixing && r.unchecked.Load().size() == 0 {
			entry = counted.entry
		}
		r.endorse(entry)
	}
}

// serving reports whether the board can give receipts, as far as this replica can tell.
func (r *replica) serving() bool {
	status, _ := r.consensus.Status()
	return status.Leader != 0 && r.health() == nil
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
		r.enter(raw) // Whatever becomes of it, the next tick looks again.
	}
}
