package verifier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// Stack follows one stack of a closed poll: its list of ballots, its chain and its decryption. It is all
// that stands between the log and that stack's mix. It takes entries and chunks, and its Status
// gives the findings, whom it awaits, and in the end the LastList.
type Stack struct {
	*election.Stack
	v     *Verifier
	mix   *Mix
	input election.Blob
	// obligations holds what each proof that was read requires of its lists. Only the running job uses it.
	obligations map[string]*shuffle.Obligation

	// The Verifier's lock guards the fields below.
	changed  wait.Broadcast
	status   *StackStatus // nil while it is out of date
	outlook  *outlook     // likewise
	logged   []item
	previews []item // at most one of each kind for each party
	// resultLogged says that the log has ended with the election's result.
	resultLogged bool
	// previewed counts each party's previews so far.
	previewed map[election.Party]int
	verdicts  verdicts
	weighed   map[string]int             // how many sides of a check have passed
	sums      map[election.Hash]weighing // by the name of each side
	// atHand holds the middle lists that can be read, though the record need not hold them.
	atHand []election.Hash
	folded *foldedSlices
	opened *openedStack // from full decryptions, which may be previews
}

func newStack(v *Verifier, mix *Mix, input election.Blob) *Stack {
	return &Stack{
		Stack: mix.Stack, v: v, mix: mix, input: input,
		verdicts: verdicts{}, weighed: map[string]int{}, obligations: map[string]*shuffle.Obligation{}, previewed: map[election.Party]int{},
		sums: map[election.Hash]weighing{},
	}
}

func (b *Stack) update(change func()) { b.v.update(change, b) }

// log adds an entry of the log that concerns the stack.
func (b *Stack) log(it item) {
	b.logged = append(b.logged, it)
	b.previews = slices.DeleteFunc(b.previews, func(old item) bool { return old.key == it.key })
}

// CheckAlone says that a middle list can now be read. Under ScopeAll, its partners' links are
// then checked alone too.
func (b *Stack) CheckAlone(middle election.Blob) {
	b.update(func() { b.atHand = append(b.atHand, middle.Index) })
}

func (b *Stack) chain(items []item) *chain {
	return newChain(b.v.election, b.input, items, b.verdicts)
}

// run does one job after another, and drops one that is no longer needed.
func (b *Stack) run(ctx context.Context, src chunk.Source) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var (
		running *job
		cancel  = func() {}
		ended   = make(chan error, 1)
		fetched int
	)
	for {
		b.v.mu.Lock()
		next, changed, fresh := b.plan(), b.changed.Next(), b.logged[fetched:]
		b.v.mu.Unlock()
		fetched += len(fresh)
		b.fetch(ctx, &wg, fresh)

		if running == nil && next != nil {
			jobCtx, cancelJob := context.WithCancel(ctx)
			running = next
			cancel = cancelJob
			wg.Go(func() {
				defer cancelJob() // Ends the fetching that the job starts.
				ended <- b.start(jobCtx, next, src)
			})
		} else if running != nil && next.supersedes(running) {
			cancel()
		}
		select {
		case <-changed:
		case err := <-ended:
			running = nil
			if err != nil && !errors.Is(err, context.Canceled) {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// start waits until the job may run, and runs it. If more entries have come meanwhile,
// it returns without running it, so that the stack plans again: one job for all of them
// is cheaper than two.
func (b *Stack) start(ctx context.Context, j *job, src chunk.Source) error {
	if err := b.linger(ctx, j); err != nil {
		return err
	}
	// A preview's chunks may never come, so its job must not keep another stack waiting.
	if !j.previews() {
		select {
		case b.v.jobs <- struct{}{}:
			defer func() { <-b.v.jobs }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if pause := b.v.config.Pause; pause != nil {
		if err := pause(ctx); err != nil {
			return err
		}
	}
	b.v.mu.Lock()
	now := b.plan()
	b.v.mu.Unlock()
	if now == nil || len(now.items) != len(j.items) {
		return nil
	}
	return j.run(ctx, src)
}

// fetch starts to download the blobs of new entries, before any job needs them.
func (b *Stack) fetch(ctx context.Context, wg *sync.WaitGroup, items []item) {
	for _, it := range items {
		if it.shuffle == nil && b.v.config.Scope < ScopeCount {
			continue
		}
		for _, blob := range election.Blobs(it.Entry) {
			// A failure comes up again when the blob is checked.
			wg.Go(func() { _, _ = chunk.Open(ctx, b.v.config.Chunks, blob) })
		}
	}
}

// progress returns the hooks of the work on some items.
func (b *Stack) progress(items ...item) lists.Work {
	report := b.v.config.Progress
	if report == nil {
		return lists.Work{}
	}
	authors := make([]election.Party, len(items))
	for i, it := range items {
		authors[i] = it.author
	}
	step := "the " + items[0].noun() + b.mix.Suffix() + " of " + JoinParties(authors)
	return lists.Work{Progress: func(fraction float64) { report(step, fraction) }}
}

// Suffix names the stack for a message, as in " in box 3", unless it is the only one.
func (m *Mix) Suffix() string {
	switch len(m.Stack.Parts) {
	case len(m.Election.Boxes):
		return ""
	case 1:
		return fmt.Sprint(" in box ", m.Stack.Index+1)
	}
	return fmt.Sprint(" in the stack of box ", m.Stack.Index+1)
}
