package health

import (
	"fmt"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff/core"
)

const (
	// commitTimeout is the longest that a board which works commits no block. An idle one commits more than one a second, until it is calm.
	commitTimeout = 2 * time.Second
	// behindAfter is how long a replica lacks what the board has ordered before it counts as catching up. Every replica does so for moments.
	behindAfter = time.Second
	// lostAfter is how long it must also have come no further, before it says that nobody supplies what it lacks.
	lostAfter = 5 * time.Second
)

// A Loss is a reason for a halt that no waiting ends.
type Loss int

// The losses.
const (
	NoLoss Loss = iota
	// LostBatches were ordered, but no checkpoint is known to cover them.
	LostBatches
	// LostEntries lie under a standing checkpoint, so they may have receipts.
	LostEntries
	// Forked says that a standing checkpoint contradicts the replica's log.
	Forked
)

// progress is what the monitor has seen of the agreement, and since when.
type progress struct {
	core.State
	size    int64 // of the log, or of one that is being replayed
	fetched int64
	// committedAt is zero before the first commit. whole is when the replica last lacked nothing, and moved when it last came further.
	committedAt, whole, moved time.Time
	loss                      Loss
}

// A sighting is one look at a replica.
type sighting struct {
	core.State
	at            time.Time
	size, fetched int64
	// heard says that it hears as many replicas as hold each entry, and could store what they supply. With fewer, the holders may merely be out of reach.
	heard bool
}

func (p progress) after(s sighting) progress {
	// Looks are rare while a replica is calm, so its waits count from the first one after that.
	if s.Committed != p.Committed || s.Calm || p.Calm {
		p.committedAt = s.at
	}
	if !s.Lost || p.whole.IsZero() || p.Calm && !s.Calm {
		p.whole = s.at
	}
	if p.whole.Equal(s.at) || !s.heard || s.size != p.size || s.fetched != p.fetched {
		p.moved = s.at
	}
	p.State = s.State
	p.size = s.size
	p.fetched = s.fetched
	p.loss = p.lossAt(s.at)
	return p
}

func (p progress) lossAt(now time.Time) Loss {
	switch {
	case p.Forked:
		return Forked
	case now.Sub(p.moved) < lostAfter:
		return NoLoss
	case now.Sub(p.committedAt) < lostAfter:
		return NoLoss // The others go on, so they hold it.
	case p.Longest != nil && p.Longest.Tree().N > p.size:
		return LostEntries
	case p.Committed > 0:
		return LostBatches
	}
	return NoLoss // The board has yet to choose the log that it begins with.
}

// follow looks at the agreement, and logs a loss when it begins.
func (m *Monitor) follow() {
	s := sighting{at: time.Now(), size: m.State.Summary().Size, fetched: m.Fetched()}
	s.State, _ = m.Member.State()
	s.heard = s.Lost && !m.Member.Hung() && m.Heard(m.Member.Awaited()).Replicas >= m.Quorum.Signers
	before := m.progress.Load()
	now := before.after(s)
	m.progress.Set(now)
	if now.loss != before.loss && now.loss != NoLoss {
		m.Log.Error(now.explain())
	}
}

// Heard counts the members that are not awaited.
func (m *Monitor) Heard(awaited core.Awaited) core.Tally {
	var absent core.Tally
	for _, member := range awaited.Members {
		absent = m.Quorum.Add(absent, member)
	}
	return core.Tally{Replicas: m.Quorum.Replicas - absent.Replicas, Mixers: m.Quorum.Witnesses - absent.Mixers}
}

// Loss says why the replica cannot go on until its operators act, and what they must do. The words are empty if there is no loss.
func (m *Monitor) Loss() (loss Loss, words string) {
	p := m.progress.Load()
	return p.loss, p.explain()
}

func (p progress) explain() string {
	const findThem = "Start every replica that is down, mend the network between them, or start one from a data folder that holds those entries."
	switch p.loss {
	case Forked:
		return "The board has forked: it has signed a log that contradicts this replica's, so this replica takes no more part. " +
			"Keep every data folder as evidence, and tell the officer, since the election must be held again."
	case LostEntries:
		return fmt.Sprintf("The board has stopped, since going on could lose saved ballots. The log was once longer: it had %d entries, "+
			"this replica has %d, and no other has supplied the rest. %s If there is none, the election must be held again.", p.Longest.Tree().N, p.size, findThem)
	case LostBatches:
		return "The board has stopped, since it has ordered entries that this replica lacks, and no other has supplied them. " + findThem +
			" This replica knows of no receipt for them. If there is no such folder, 'hustings board --help' says how to give them up with --new-epoch."
	}
	return ""
}

// Commits reports whether the board has just committed a block, or has no more use for any.
func (m *Monitor) Commits() bool {
	finished := m.State.Summary().Phase == election.Final && m.Signed() >= m.Applied()
	return finished || time.Since(m.progress.Load().committedAt) < commitTimeout
}

// CatchingUp reports whether the replica has lacked what the board has ordered for more than a moment.
func (m *Monitor) CatchingUp() bool {
	p := m.progress.Load()
	return p.Lost && time.Since(p.whole) >= behindAfter
}
