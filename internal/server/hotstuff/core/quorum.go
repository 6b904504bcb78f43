package core

import (
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// MaxReplicas is the size of the largest new board.
const MaxReplicas = election.MaxReplicas

// MaxOldReplicas is the size of the largest board from before version 5.
const MaxOldReplicas = election.MaxParties

// A Quorum says whose signatures are enough. A checkpoint stands by the record's quorum.
type Quorum struct {
	record.Quorum
	// Strict makes a certificate need one more replica where mixers are lacking.
	// Two certificates of five replicas then share a good member even if any two replicas are bad.
	Strict bool
}

// Members returns the number of replicas and mixers.
func (q Quorum) Members() int { return q.Replicas + q.Witnesses }

// Leader returns the replica that proposes in a view.
func (q Quorum) Leader(view uint64) int { return int(view % uint64(q.Replicas)) }

// A Tally counts a set of members.
type Tally struct{ Replicas, Mixers int }

// Add returns the tally with one more member.
func (q Quorum) Add(t Tally, member int) Tally {
	if member < q.Replicas {
		t.Replicas++
	} else {
		t.Mixers++
	}
	return t
}

// alone returns how many replicas make a certificate without mixers.
func (q Quorum) alone() int { return q.VotersAlone(q.Strict) }

// String says whose votes make a certificate.
func (q Quorum) String() string {
	voters := q.Quorum
	voters.Alone = q.alone()
	return voters.String()
}

func (q Quorum) witnessed(t Tally) bool { return t.Mixers >= q.Cosigners }

// recalled reports whether a set's mixers show what has stood, as a guard against more lost disks than the votes outlast.
// Where a checkpoint needs every mixer, all but one do, so that a count can restart without a mixer that is lost.
func (q Quorum) recalled(t Tally) bool { return t.Mixers >= min(q.Cosigners, max(1, q.Witnesses-1)) }

// Enough reports whether a set's signatures make a certificate of a kind.
func (q Quorum) Enough(kind Kind, t Tally) bool {
	switch {
	case kind == NewEpoch:
		return t.Replicas >= q.Signers
	case t.Replicas >= q.Signers && q.witnessed(t):
		return true
	case kind == Checkpoint:
		return t.Replicas >= q.Alone
	}
	return t.Replicas >= q.alone()
}

// Hears reports whether a set, of whose replicas some have joined, shares with every quorum a member
// that has forgotten nothing. Fewer than half of the replicas are stale at once.
func (q Quorum) Hears(t Tally, joined int) bool {
	if q.Strict && !q.Enough(First, t) {
		return false
	}
	if joined > q.Replicas-q.Signers || t.Replicas == q.Replicas {
		return true
	}
	return q.witnessed(t) && max(joined, t.Replicas-q.Replicas/2) > q.Replicas-q.alone()
}

// covers reports whether a set's replicas include a good signer of every checkpoint that stands without mixers.
func (q Quorum) covers(t Tally) bool {
	return t.Replicas == q.Replicas || t.Replicas-q.Replicas/2 > q.Replicas-q.Alone
}
