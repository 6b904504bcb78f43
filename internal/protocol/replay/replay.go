// Package replay takes entries through the state machine, for everyone who follows
// a log: the checker, mixers, issuers, and replicas reading their own.
//
// Signatures and proofs are checked in batches, on all cores, while earlier entries are
// still being applied. Some entries add keys that later entries are checked under: a
// roll, an issuer's confirmation or restore, and a mixer's key. Such an entry ends its batch, and
// the next batch is not checked until it has been applied.
package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// batchesAhead is how many batches are checked ahead of the one being applied, so
// that no core idles at the end of a batch.
const batchesAhead = 2

// Applier applies entries to a state.
type Applier struct {
	State *election.State
	// Chunks gives the blobs of the roll. If it is a chunk.Filer, the code keys stay in its files.
	Chunks chunk.Source
	// Trusts, if set, picks the entries whose signatures and proofs are not checked,
	// as when the caller has checked them before.
	Trusts func(index int64, kind election.Kind) bool
	// Check, if set, takes the place of State.Check, for example in order to time it.
	Check func(entries [][]byte) []election.Checked
	// FetchRoll, if set, is called before a Roll that the rules allow is applied. An
	// *election.Refusal from it refuses the entry.
	FetchRoll func(context.Context, *election.Roll) error
	// Applied, if set, sees each entry that Run has applied.
	Applied func(index int64, c election.Checked) error
}

// InvalidError says that a log holds an entry which it must not hold.
type InvalidError struct {
	Index int64
	// Refusal is why the state machine refused the entry. If it is nil, the entry is
	// Roll, whose blob is malformed.
	Refusal *election.Refusal
	Roll    *election.Roll
	cause   error
}

func (e *InvalidError) Error() string { return fmt.Sprintf("entry %d: %v", e.Index, e.cause) }

func (e *InvalidError) Unwrap() error { return e.cause }

// BringsKeys reports whether the checks on later entries may depend on this one.
func BringsKeys(raw []byte) bool {
	return len(raw) > 0 && slices.Contains([]election.Kind{election.KindConfirm, election.KindTableConfirm, election.KindMixerKey, election.KindRoll, election.KindRestore}, election.Kind(raw[0]))
}

// Apply applies one checked entry if the state accepts it, and loads the keys of a Roll.
func (a *Applier) Apply(ctx context.Context, c election.Checked) (election.Outcome, error) {
	roll, isRoll := c.Entry.(*election.Roll)
	if isRoll && a.FetchRoll != nil && c.Refusal == nil && a.State.Peek(roll).Refusal == nil {
		err := a.FetchRoll(ctx, roll)
		if refusal, refused := errors.AsType[*election.Refusal](err); refused {
			return election.Outcome{Refusal: refusal}, nil
		} else if err != nil {
			return election.Outcome{}, err
		}
	}
	outcome := a.State.Apply(c)
	if outcome.Refusal != nil && !c.Proved() && a.State.Err() != nil {
		return election.Outcome{}, a.State.Err()
	}
	if !isRoll || outcome.Refusal != nil {
		return outcome, nil
	}
	err := chunk.StreamTables(ctx, a.Chunks, roll.Keys, func(rows []byte, table *chunk.Table) { a.State.LoadStoredRoll(rows, table) })
	if errors.Is(err, chunk.ErrMalformed) {
		err = &InvalidError{Index: outcome.Index, Roll: roll, cause: err}
	}
	return outcome, err
}

// A batch is a run of entries that are checked together.
type batch struct {
	checked chan []election.Checked
	applied chan struct{}
}

// Run calls read, which passes the log's next entries to add, and applies those
// entries. It returns an *InvalidError if the state refuses one. Reading, checking and
// applying all run at the same time.
func (a *Applier) Run(ctx context.Context, read func(ctx context.Context, add func(entries [][]byte) error) error) error {
	queue, next := make(chan batch, batchesAhead), a.State.Summary().Size
	g, ctx := errgroup.WithContext(ctx)
	add := func(entries [][]byte) error {
		for len(entries) > 0 {
			end := slices.IndexFunc(entries, BringsKeys) + 1
			bringsKeys := end > 0
			if !bringsKeys {
				end = len(entries)
			}
			b, first, part := batch{make(chan []election.Checked, 1), make(chan struct{})}, next, entries[:end]
			select {
			case queue <- b:
			case <-ctx.Done():
				return ctx.Err()
			}
			g.Go(func() error {
				b.checked <- a.check(first, part)
				return nil
			})
			next += int64(end)
			entries = entries[end:]
			if bringsKeys && !wait.For(ctx, b.applied) {
				return ctx.Err()
			}
		}
		return nil
	}
	g.Go(func() error {
		defer close(queue)
		return read(ctx, add)
	})
	g.Go(func() error {
		for b := range queue {
			if err := a.applyAll(ctx, <-b.checked); err != nil {
				return err
			}
			close(b.applied)
		}
		return nil
	})
	return g.Wait()
}

func (a *Applier) check(first int64, entries [][]byte) []election.Checked {
	checked := make([]election.Checked, len(entries))
	var trusted, others []int
	var raws [][]byte
	for i, raw := range entries {
		if a.Trusts != nil && len(raw) > 0 && a.Trusts(first+int64(i), election.Kind(raw[0])) {
			trusted = append(trusted, i)
		} else {
			others = append(others, i)
			raws = append(raws, raw)
		}
	}
	parallel.Do(len(trusted), 2048, func(lo, hi int) {
		for _, i := range trusted[lo:hi] {
			checked[i] = a.State.Election().Vouch(entries[i])
		}
	})
	check := a.State.Check
	if a.Check != nil {
		check = a.Check
	}
	for i, c := range check(raws) {
		checked[others[i]] = c
	}
	return checked
}

func (a *Applier) applyAll(ctx context.Context, checked []election.Checked) error {
	for i, c := range checked {
		if i%election.PrefetchSize == 0 {
			a.State.Prefetch(checked[i:min(i+election.PrefetchSize, len(checked))])
		}
		outcome, err := a.Apply(ctx, c)
		if outcome.Refusal != nil {
			return &InvalidError{Index: a.State.Summary().Size, Refusal: outcome.Refusal, cause: outcome.Refusal}
		}
		if err == nil && a.Applied != nil {
			err = a.Applied(outcome.Index, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
