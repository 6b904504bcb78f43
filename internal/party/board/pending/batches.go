package pending

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/board/ledger"
	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

const (
	// batchPace is the least time between two batches of voters' entries.
	batchPace = 10 * time.Millisecond
	// A batch waits for the other clients that have sent on the same beat, until none has come for linger, or for lingers times that.
	linger, lingers = 2 * time.Millisecond, 5
	// quietAfter is longer than any beat. An entry that comes later than that after the last claim or ballot waits for nothing.
	quietAfter = 250 * time.Millisecond
	// sweepGap is how often tickets are looked at for their age.
	sweepGap = 200 * time.Millisecond
)

// A flight is the tickets of one of the replica's own batches: one for each entry, in order, and any barriers.
type flight struct {
	entries, barriers []*ticket
	launched          time.Time
}

func (f flight) all() []*ticket { return slices.Concat(f.entries, f.barriers) }

// Run makes batches until ctx ends, or a blob cannot be stored.
func (q *Queue) Run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return q.sweep(ctx) })
	for crowded := (time.Time{}); wait.For(ctx, q.tickets.news); {
		started := time.Now()
		if started.Sub(crowded) < quietAfter {
			q.gather(ctx)
		}
		var voters flight
		var notices []*ticket
		for _, t := range q.dropDecided(q.tickets.take(ledger.MaxEntries)) {
			switch {
			case t.entry == nil:
				voters.barriers = append(voters.barriers, t)
			case t.entry.Kind().Author() == "":
				voters.entries = append(voters.entries, t)
			default:
				notices = append(notices, t)
			}
		}
		q.sendVoters(ctx, voters)
		q.sendNotices(ctx, g, notices)
		if len(voters.entries) > 0 {
			crowded = started
		}
		if len(voters.entries)+len(voters.barriers) > 0 {
			wait.Sleep(ctx, q.Pace(batchPace)-time.Since(started))
		}
	}
	return g.Wait()
}

// gather waits while more entries keep coming.
func (q *Queue) gather(ctx context.Context) {
	for range lingers {
		wait.Sleep(ctx, linger)
		select {
		case <-q.tickets.news:
		default:
			return
		}
	}
}

// sweep gives up the tickets that have expired, and looks up those that have waited since the last sweep. Another replica's copy
// may have overtaken one, which then gets no certificate for its blobs. And once the log has its result, no batch is decided any more.
func (q *Queue) sweep(ctx context.Context) error {
	for q.Rest.ForBeat(ctx, sweepGap, node.RestLook) {
		q.dropDecided(q.tickets.age(time.Now()))
	}
	return nil
}

// dropDecided settles the tickets that the log has decided for good, such as those whose entry it has already, or another ballot
// under the same credential. They need no check. It returns the rest.
func (q *Queue) dropDecided(batch []*ticket) []*ticket {
	phase := q.State.Summary().Phase
	return slices.DeleteFunc(batch, func(t *ticket) bool {
		var outcome election.Outcome
		decided := phase == election.Final
		if t.entry != nil {
			outcome = q.State.Peek(t.entry)
			decided = outcome.Refusal != nil && !mayBeStale(outcome.Refusal, phase)
		}
		if decided {
			q.tickets.settle(t, outcome)
		}
		return decided
	})
}

func rawsOf(batch []*ticket) [][]byte {
	raws := make([][]byte, len(batch))
	for i, t := range batch {
		raws[i] = t.raw
	}
	return raws
}

// sendVoters checks claims and ballots, and sends those that pass. Any batch will do for the barriers, even an empty one.
func (q *Queue) sendVoters(ctx context.Context, rest flight) {
	for len(rest.entries)+len(rest.barriers) > 0 {
		batch, refusals := q.Prepare(rawsOf(rest.entries))
		f := flight{barriers: rest.barriers}
		for i, refusal := range refusals {
			if refusal == nil {
				f.entries = append(f.entries, rest.entries[i])
			} else {
				q.tickets.settle(rest.entries[i], election.Outcome{Refusal: refusal})
			}
		}
		q.send(ctx, batch, f)
		rest = flight{entries: rest.entries[len(refusals):]}
	}
}

// sendNotices checks parties' entries, and sends each that passes in a batch of its own.
func (q *Queue) sendNotices(ctx context.Context, g *errgroup.Group, notices []*ticket) {
	for i, checked := range q.Check(rawsOf(notices)) {
		switch t := notices[i]; {
		case checked.Refusal != nil:
			q.tickets.settle(t, election.Outcome{Refusal: checked.Refusal})
		case election.Blobs(t.entry) != nil:
			g.Go(func() error { return q.sendOnceHeld(ctx, t) })
		default:
			q.send(ctx, ledger.NoticeBatch(t.raw, nil), flight{entries: []*ticket{t}})
		}
	}
}

// sendOnceHeld sends an entry when a quorum of replicas have signed for its blobs.
func (q *Queue) sendOnceHeld(ctx context.Context, t *ticket) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		wait.For(ctx, t.done)
		cancel()
	}()
	certificate, err := q.Certify(ctx, t.raw, t.entry)
	refusal, refused := errors.AsType[*election.Refusal](err)
	switch {
	case err == nil:
		q.awaitInput(ctx, t.entry)
		q.send(ctx, ledger.NoticeBatch(t.raw, certificate), flight{entries: []*ticket{t}})
	case refused:
		q.tickets.settle(t, election.Outcome{Refusal: refusal})
	case ctx.Err() == nil:
		return fmt.Errorf("store a blob: %w", err)
	}
	return nil
}

// awaitInput holds a shuffle back until the one that made its input is in the log, or in one of this replica's
// batches. Those are ordered as they were made, so a whole chain of shuffles can go into one block.
func (q *Queue) awaitInput(ctx context.Context, entry election.Entry) {
	for {
		q.mu.Lock()
		moved, fed := q.moved.Next(), false
		for _, f := range q.flights {
			fed = fed || len(f.entries) == 1 && election.Feeds(f.entries[0].entry, entry)
		}
		q.mu.Unlock()
		if fed || !q.State.LacksInput(entry) || !wait.For(ctx, moved) {
			return
		}
	}
}

// send gives the agreement a batch once that has room, unless nobody waits for it any longer. Meanwhile a larger one gathers.
func (q *Queue) send(ctx context.Context, batch []byte, f flight) {
	for waiting := f.all(); slices.ContainsFunc(waiting, (*ticket).open); {
		_, changed := q.Agreement.State()
		if q.launch(batch, f) || !wait.For(ctx, changed) {
			return
		}
	}
}

// launch holds the lock throughout, so that a batch cannot be decided before its flight is known.
func (q *Queue) launch(batch []byte, f flight) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	f.launched = q.Now()
	ref, taken := q.Agreement.Submit(batch)
	if taken {
		q.flights[ref] = f
		q.moved.Raise()
	}
	return taken
}

// Decided is [ledger.Config.Decided]. If a batch of the replica's own is void, as when the close overtakes it, its entries begin again.
func (q *Queue) Decided(batch core.Ref, outcomes []election.Outcome) {
	q.mu.Lock()
	f, own := q.flights[batch]
	delete(q.flights, batch)
	q.moved.Raise()
	if f.launched.After(q.currentAt) {
		q.currentAt = f.launched
	}
	q.mu.Unlock()
	switch {
	case !own:
	case len(outcomes) == len(f.entries):
		q.tickets.settleAll(f.entries, outcomes)
		q.tickets.settleAll(f.barriers, make([]election.Outcome, len(f.barriers)))
	default:
		q.tickets.requeue(f.all())
	}
}

// Installed is [ledger.Config.Installed]. The log may have passed over the replica's own batches, so their entries begin again.
func (q *Queue) Installed() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, f := range q.flights {
		q.tickets.requeue(f.all())
	}
	clear(q.flights)
	q.moved.Raise()
}
