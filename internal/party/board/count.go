package board

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// feedGap is how often the verifier is given new ballots while the poll is open.
const feedGap = 100 * time.Millisecond

// counted is the count that this replica made itself.
type counted struct {
	entry  *election.Result
	report []byte // the count as JSON
}

// runCounter checks the mix and counts, apart from the applying of entries. Once the result is final
// it drops the chunks that are no part of the record, and copies the middle lists.
func (r *replica) runCounter(ctx context.Context) error {
	if r.loadResult() {
		return r.copyMiddleLists(ctx)
	}
	status, err := r.runVerifier(ctx)
	if err != nil {
		return err
	}
	report, err := json.Marshal(status.Count.Result)
	if err != nil {
		return err
	}
	own := &election.Result{List: status.ChainEnds(), Count: status.Count.Result.Digest()}
	r.counted.Set(&counted{own, report})
	r.wakeEndorser.Raise()
	r.log.Info("checked the mix and counted", "ballots", status.Count.Result.Ballots)

	if _, ok := r.applied.Until(ctx, func(applied) bool { return r.finalResult() != nil }); !ok {
		return nil
	}
	if *r.finalResult() != *own {
		return errors.New("a majority of replicas signed another result than this replica's own count")
	}
	if err := r.prune(ctx); err != nil {
		return err
	}
	if err := durable.WriteFile(r.path(resultFile), report, 0o600); err != nil {
		return err
	}
	return r.copyMiddleLists(ctx)
}

// runVerifier runs the verifier on the log until it has a count.
func (r *replica) runVerifier(ctx context.Context) (verifier.Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	g, running := errgroup.WithContext(ctx)
	g.Go(func() error { return r.verifier.Run(running) })
	g.Go(func() error { return r.feedVerifier(running) })
	status, err := r.verifier.Wait(running, func(s verifier.Status) bool { return s.Count != nil })
	cancel()
	_ = g.Wait() // A failure before the count is the cause that Wait returned.
	return status, err
}

// feedVerifier gives the verifier the entries from the stored log. Handing them over as they
// are applied would let the verifier's writes to disk delay voters.
func (r *replica) feedVerifier(ctx context.Context) error {
	for next := int64(0); ; {
		now, ok := r.applied.Until(ctx, func(a applied) bool { return a.N > next })
		if !ok || ctx.Err() != nil {
			return nil
		}
		raws, err := r.store.Entries(next, min(now.N, next+replayStep))
		if err != nil {
			return r.failIfDamaged(err)
		}
		for _, raw := range raws {
			if err := r.feed(next, raw); err != nil {
				return err
			}
			next++
		}
		if next == now.N && r.state.Summary().Phase <= election.Voting {
			wait.Sleep(ctx, feedGap)
		}
	}
}

func (r *replica) feed(index int64, raw []byte) error {
	if election.Kind(raw[0]) == election.KindClaim {
		return nil
	}
	entry, err := r.e.Parse(raw)
	if err != nil {
		return err
	}
	if err := r.verifier.Add(index, entry); err != nil || entry.Kind() != election.KindClose {
		return err
	}
	status, _ := r.verifier.Status()
	r.blobs.swarm.Prefetch(status.Inputs()...)
	return nil
}

// finalResult returns the log's Result entry, or nil.
func (r *replica) finalResult() *election.Result {
	summary := r.state.Summary()
	if summary.Phase != election.Final {
		return nil
	}
	return r.state.Notices(summary.Size - 1)[0].Entry.(*election.Result)
}

// loadResult reports whether an earlier run left the count that the log's Result names.
func (r *replica) loadResult() bool {
	final := r.finalResult()
	stored, err := durable.ReadFile(r.path(resultFile), record.MaxResultSize)
	var result count.Result
	if final == nil || err != nil || json.Unmarshal(stored, &result) != nil || result.Digest() != final.Count {
		return false
	}
	report, err := json.Marshal(&result)
	r.counted.Set(&counted{final, report})
	return err == nil
}

func (r *replica) prune(ctx context.Context) error {
	var blobs []election.Blob
	for _, notice := range r.state.Notices(0) {
		blobs = append(blobs, election.Blobs(notice.Entry)...)
	}
	named, err := chunk.Named(ctx, r.blobs.swarm, blobs)
	if err != nil {
		return err
	}
	keep := map[election.Hash]bool{}
	for _, h := range named {
		keep[h] = true
	}
	return r.blobs.store.Prune(func(h election.Hash) bool { return keep[h] })
}
