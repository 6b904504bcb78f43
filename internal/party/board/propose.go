package board

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"hustings/internal/party/board/consensus"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/wait"
)

const (
	// maxWaiting bounds the voters' entries that wait at one replica: about a
	// second's work for eight cores. Parties' entries may pass it by a margin.
	maxWaiting  = 1 << 15
	partyMargin = 1 << 12
	// maxProposal is the most entries that are checked and proposed at once.
	maxProposal = 1 << 12
	// proposalBytes is the size at which a proposal is cut.
	proposalBytes = 1 << 20

	// submitWait is how long a submission waits for its outcome.
	submitWait = 4 * time.Second
	// ticketLife is longer, so that under overload a retry finds its entry still checked.
	ticketLife = 3 * submitWait
	// A proposal that consensus took is made again under a new leader, or after
	// proposalTimeout, which doubles up to maxDoublings times since the cause may
	// be overload. One that consensus did not take is made again after retryGap.
	proposalTimeout = 1500 * time.Millisecond
	maxDoublings    = 3
	retryGap        = 50 * time.Millisecond

	// batchVersion is the first byte of a consensus batch. Entries follow as in a bundle.
	batchVersion = 1
)

// The outcomes that ask for a retry.
var (
	undecided  = busy("the board has not decided on the entry yet; it may still be saved")
	overloaded = busy("this replica has too many entries waiting")
)

func busy(message string) election.Outcome {
	return election.Outcome{Refusal: &election.Refusal{Reason: record.Busy, Message: message}}
}

// These are the least times between two batches that are proposed, and two that are applied.
// Applying a batch costs pairings, signatures
// and a sync whatever its size, and sets off a round of requests at every issuer.
const proposePace, applyPace = 10 * time.Millisecond, 25 * time.Millisecond

// decide returns what becomes of submitted entries, in this replica's log.
func (r *replica) decide(ctx context.Context, raws [][]byte) []election.Outcome {
	outcomes := make([]election.Outcome, len(raws))
	pending := make([]*ticket, len(raws))
	var doubted []int
	for i, raw := range raws {
		if outcomes[i], pending[i] = r.enter(raw); mayBeStale(outcomes[i].Refusal) {
			doubted = append(doubted, i)
		}
	}
	if len(doubted) > 0 {
		current := r.barrier(ctx)
		for _, i := range doubted {
			if outcomes[i] = undecided; current {
				outcomes[i], pending[i] = r.enter(raws[i])
			}
		}
	}
	for i, t := range pending {
		if t != nil {
			outcomes[i] = t.wait(ctx)
		}
	}
	return outcomes
}

// mayBeStale reports whether a replica that lags could give a refusal wrongly. For
// example, it would refuse a claim as too early if it had not yet applied the opening.
func mayBeStale(refusal *election.Refusal) bool {
	if refusal == nil {
		return false
	}
	switch refusal.Reason {
	case election.Taken, election.TooLate, election.Malformed, election.TooLarge, record.Busy:
		return false
	}
	return true
}

// enter returns either an entry's outcome, if the log so far decides it, or its ticket.
func (r *replica) enter(raw []byte) (election.Outcome, *ticket) {
	entry, err := r.e.Parse(raw)
	if refusal, ok := errors.AsType[*election.Refusal](err); ok {
		return election.Outcome{Refusal: refusal}, nil
	}
	if outcome := r.state.Peek(entry); outcome.Refusal != nil {
		return outcome, nil
	}
	// The state machine has no clock, so the replica must refuse an End that comes
	// before the deadline. It would take away the grace period for outages that have
	// not happened yet.
	if end, ok := entry.(*election.End); ok && r.now().Unix() < end.Deadline {
		return election.Outcome{Refusal: &election.Refusal{Reason: election.TooEarly, Message: "the poll cannot be ended before its closing time"}}, nil
	}
	life, limit := ticketLife, maxWaiting
	if entry.Kind().Author() != "" {
		limit += partyMargin
	}
	if election.Blobs(entry) != nil {
		life = holdWait
	}
	if t := r.tickets.submit(raw, entry, time.Now().Add(life), limit); t != nil {
		return election.Outcome{}, t
	}
	return overloaded, nil
}

// barrier reports true once this replica has applied all that was committed before
// the call. It proposes random bytes that do not parse as an entry, and waits until
// they come back from consensus.
func (r *replica) barrier(ctx context.Context) bool {
	t := r.tickets.submit([]byte("\x00"+rand.Text()), nil, time.Now().Add(submitWait), maxWaiting+partyMargin)
	return t != nil && t.wait(ctx) != undecided
}

// runProposer checks submitted entries in batches, and proposes those that pass.
//
// Ballots are not checked here, but only just before they are applied. Intake nodes
// keep most forged ones out, and checking them in a separate batch would cost a pairing more.
func (r *replica) runProposer(ctx context.Context) error {
	for wait.For(ctx, r.tickets.news) && r.awaitLeader(ctx) {
		started := time.Now()
		var passed, suspect []*ticket
		for _, t := range r.dropTaken(r.tickets.take(maxProposal)) {
			if t.entry == nil || t.entry.Kind() == election.KindBallot {
				passed = append(passed, t)
			} else {
				suspect = append(suspect, t)
			}
		}
		r.tickets.check(suspect, r.check)
		for _, t := range suspect {
			switch {
			case t.checked.Refusal != nil:
				r.tickets.settle(t, election.Outcome{Refusal: t.checked.Refusal})
			case election.Blobs(t.entry) != nil:
				r.tasks.Go(func() { r.proposeOnceHeld(ctx, t) })
			default:
				passed = append(passed, t)
			}
		}
		r.propose(r.dropTaken(passed)) // Another replica's copy may have overtaken one.
		wait.Sleep(ctx, proposePace-time.Since(started))
	}
	return nil
}

// awaitLeader waits until there is a leader, so that checking entries does not slow the
// election of one. It reports false if ctx ends first.
func (r *replica) awaitLeader(ctx context.Context) bool {
	for {
		status, changed := r.consensus.Status()
		if status.Leader != consensus.Nobody {
			return true
		}
		if !wait.For(ctx, changed) {
			return false
		}
	}
}

// dropTaken settles the tickets whose place in the log is taken, and returns the rest.
func (r *replica) dropTaken(batch []*ticket) []*ticket {
	rest := batch[:0]
	for _, t := range batch {
		if outcome, taken := r.taken(t.entry); taken {
			r.tickets.settle(t, outcome)
		} else {
			rest = append(rest, t)
		}
	}
	return rest
}

// taken reports whether the log already has this entry, or one that excludes it, such
// as another ballot under the same credential. That never changes, so the entry needs
// no check.
func (r *replica) taken(entry election.Entry) (election.Outcome, bool) {
	if entry == nil {
		return election.Outcome{}, false
	}
	outcome := r.state.Peek(entry)
	return outcome, outcome.Refusal != nil && outcome.Refusal.Reason == election.Taken
}

func (r *replica) check(raws [][]byte) []election.Checked { return r.checkIn(r.state, raws) }

func (r *replica) checkIn(state *election.State, raws [][]byte) []election.Checked {
	checked, parsed := state.Check(raws), 0
	for _, c := range checked {
		if c.Entry != nil {
			parsed++
		}
	}
	r.metrics.checked.Add(float64(parsed))
	return checked
}

// propose hands tickets to consensus, and schedules the next try.
func (r *replica) propose(batch []*ticket) {
	for len(batch) > 0 {
		data, n := []byte{batchVersion}, 0
		for ; n < len(batch) && len(data) < proposalBytes; n++ {
			if certificate := batch[n].certificate; certificate != nil {
				data = record.AppendBundle(data, certificate)
			}
			data = record.AppendBundle(data, batch[n].raw)
		}
		r.tickets.proposed(batch[:n], time.Now(), r.consensus.Propose(data) == nil)
		batch = batch[n:]
	}
}

// runRetries proposes again what consensus may have lost.
func (r *replica) runRetries(ctx context.Context) error {
	ticker := time.NewTicker(retryGap)
	defer ticker.Stop()
	var last consensus.Status
	for {
		status, changed := r.consensus.Status()
		now := time.Now()
		due := now
		if status.Leader != last.Leader || status.Term != last.Term {
			due = now.Add(proposalTimeout << maxDoublings)
		}
		last = status
		r.propose(r.dropTaken(r.tickets.overdue(now, due)))
		select {
		case <-ticker.C:
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}
