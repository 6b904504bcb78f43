package verifier

import (
	"context"
	"errors"
	"slices"
	"sync"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// job is one pass over some lists, on all cores.
type job struct {
	mix *Mix
	// items are successive completions, or decryptions of one list.
	items []item
	// count says that the decryptions suffice to open the list.
	count bool
	// prepare, in a job without items, is the number of ballots to derive generators for.
	prepare int
}

// supersedes reports whether a running job should give way to j. Items that could
// only have joined its batch are no reason to start again.
func (j *job) supersedes(running *job) bool {
	sameEntry := func(a, b item) bool { return a.key == b.key }
	switch {
	case len(running.items) == 0:
		return false
	case j == nil || j.count != running.count:
		return true
	case j.count:
		return !slices.EqualFunc(j.items, running.items, sameEntry)
	}
	return !slices.ContainsFunc(j.items, func(it item) bool { return sameEntry(it, running.items[0]) })
}

// plan returns the most urgent work on items, or nil if there is none.
func (e *Verifier) plan(items []item) *job {
	if !e.closed {
		if e.ballots-e.prepared < ballotsPerSignal {
			return nil
		}
		return &job{mix: e.mix, prepare: e.ballots}
	}
	r := e.replay(items)
	if batch := e.unknownRun(r.links); batch != nil {
		return &job{mix: e.mix, items: batch}
	}
	if r.complete() && e.config.Scope >= ScopeCount {
		chosen, missing := r.decryptions(items, func(it item) bool { return !e.verdicts.wrong(it) })
		if missing == nil && e.count == nil {
			for i := range chosen {
				chosen[i].verified = e.verdicts.known(chosen[i]) && !e.verdicts.wrong(chosen[i])
			}
			return &job{mix: e.mix, items: chosen, count: true}
		}
		// Until all have come, the pass that opens the list cannot start. This
		// shortens it, and a wrong decryption must not wait to be named.
		if batch := slices.DeleteFunc(chosen, func(it item) bool { return e.verdicts.known(it) || it.Index == previewed }); len(batch) > 0 {
			return &job{mix: e.mix, items: batch}
		}
	}
	if it, ok := e.sideShuffle(r); ok {
		return &job{mix: e.mix, items: []item{it}}
	}
	return nil
}

// unknownRun returns the first run of links without a verdict. A preview's chunks
// may never come, so it joins no batch.
func (e *Verifier) unknownRun(links []item) []item {
	first := slices.IndexFunc(links, func(it item) bool { return !e.verdicts.known(it) })
	if first < 0 {
		return nil
	}
	end := first + 1
	for end < len(links) && !e.verdicts.known(links[end]) && links[end].Index != previewed {
		end++
	}
	return links[first:end]
}

// sideShuffle picks an unchecked completion outside the chain, whose input is in
// the record. Short of ScopeAll it must be one that could still join the chain.
func (e *Verifier) sideShuffle(r *replay) (best item, found bool) {
	inRecord := map[election.Hash]bool{e.input.Index: true}
	alive := map[election.Hash]bool{}
	completions := slices.DeleteFunc(slices.Clone(e.logged), func(it item) bool { return it.shuffle == nil })
	position := func(it item) int { return it.shuffle.Position }
	slices.SortStableFunc(completions, func(a, b item) int { return position(a) - position(b) })
	for _, it := range completions {
		inRecord[it.shuffle.Output.Index] = true
	}
	for _, it := range completions {
		c := it.shuffle
		mayJoin := c.Position > len(r.links) && (alive[c.Input] || !inRecord[c.Input]) && !e.verdicts.wrong(it)
		alive[c.Output.Index] = alive[c.Output.Index] || mayJoin
		switch {
		case e.verdicts.known(it) || !inRecord[c.Input]:
		case mayJoin:
			return it, true
		case e.config.Scope == ScopeAll && !found:
			best, found = it, true
		}
	}
	return best, found
}

// Run does the checking, until ctx ends or a chunk cannot be read. It returns
// nil in the first case.
func (e *Verifier) Run(ctx context.Context) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	working, stop := context.WithCancel(ctx)
	defer stop()

	src := e.config.Chunks
	if e.config.Gate != nil {
		src = gatedSource{src, e.config.Gate}
	}
	if e.config.Store != nil {
		wg.Go(func() { e.decodeAhead(working, src) })
	}
	var (
		running *job
		cancel  = func() {}
		ended   = make(chan error, 1)
		fetched int
		passed  = e.config.Gate == nil
	)
	for {
		e.mu.Lock()
		next, changed, fresh := e.plan(slices.Concat(e.logged, e.previews)), e.changed.Next(), e.logged[fetched:]
		e.mu.Unlock()
		fetched += len(fresh)
		e.fetch(working, &wg, fresh)

		switch {
		case running == nil && next != nil && !passed:
			// A job is chosen only once it may run, since a longer batch is cheaper.
			running, passed = &job{}, true
			wg.Go(func() { ended <- e.config.Gate(working) })
		case running == nil && next != nil:
			passed = e.config.Gate == nil
			jobCtx, cancelJob := context.WithCancel(working)
			running, cancel = next, cancelJob
			wg.Go(func() {
				defer cancelJob()
				ended <- e.judge(jobCtx, next, src)
			})
		case running != nil && next.supersedes(running):
			cancel()
		}
		select {
		case <-changed:
		case err := <-ended:
			if running = nil; err != nil && !errors.Is(err, context.Canceled) && ctx.Err() == nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// fetch asks for the blobs of new entries ahead of their turn.
func (e *Verifier) fetch(ctx context.Context, wg *sync.WaitGroup, items []item) {
	for _, it := range items {
		if it.decryption != nil && e.config.Scope < ScopeCount {
			continue
		}
		for _, b := range election.Blobs(it.Entry) {
			// A failure comes up again when the blob is checked.
			wg.Go(func() { _, _ = chunk.Open(ctx, e.config.Chunks, b) })
		}
	}
}

// judge runs a job and keeps its verdicts. An error means that it reached none.
func (e *Verifier) judge(ctx context.Context, j *job, src chunk.Source) error {
	if len(j.items) == 0 {
		j.mix.Params.Prepare(j.prepare)
		e.update(func() { e.prepared = j.prepare })
		return nil
	}
	ctx, cancel := context.WithCancel(ctx) // Ends the fetching that the job starts.
	defer cancel()
	var (
		count *Count
		err   error
	)
	switch work := e.work(j); {
	case j.count:
		count, err = j.mix.count(ctx, src, j.items, work)
	case j.items[0].decryption != nil:
		err = j.mix.verifyDecryptions(ctx, src, j.items, work)
	default:
		err = j.mix.verifyShuffles(ctx, src, j.items, work)
	}
	verdict, valid := verdictOf(err), j.items
	switch {
	case err != nil && verdict == nil:
		return err
	case errors.As(err, new(unchecked)):
		valid = nil
	case verdict != nil:
		valid = j.items[:verdict.Index]
	}
	e.update(func() {
		for _, it := range valid {
			e.verdicts[it.key] = nil
		}
		if verdict != nil {
			e.verdicts[j.items[verdict.Index].key] = verdict
		}
		if count != nil {
			e.count = count
		}
	})
	return nil
}

func (e *Verifier) work(j *job) shuffle.Work {
	if e.config.Progress == nil {
		return shuffle.Work{}
	}
	authors := make([]election.Party, len(j.items))
	for i, it := range j.items {
		authors[i] = it.author
	}
	step := "the " + noun(j.items[0]) + " of " + JoinParties(authors)
	return shuffle.Work{Progress: func(fraction float64) { e.config.Progress(step, fraction) }}
}
