package verifier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/wait"
)

const (
	// pollPause lets entries gather while the poll is open, since a large batch
	// is several times cheaper to check for each of its members.
	pollPause = 200 * time.Millisecond
	// batchesAhead is how many batches are checked ahead of the one being applied,
	// so that no core idles at the end of a batch.
	batchesAhead = 2
)

// Reader takes a log through the state machine and into an engine.
type Reader struct {
	Log      *record.Log
	Verifier *Verifier
	// Observe, if set, sees each entry after the engine.
	Observe func(index int64, entry election.Entry)
	// Checked is the number of entries at the start of the log that the caller
	// verified in an earlier run. Log must have recalled a checkpoint over them.
	Checked int64
	// OnRead, if set, hears of each checkpoint that has been read to its end.
	OnRead func(record.Checkpoint)
	// Checkpoint is the latest one that was read to its end.
	Checkpoint record.Checkpoint
}

// Follow reads a live log from where the engine's State has got to, checks and
// applies every entry, and adds it to the engine. It returns nil after the Result
// entry. A *Finding or a *record.Fork says that the board has broken its rules.
func (r *Reader) Follow(ctx context.Context) error {
	r.Log.Patient = true
	for state := r.Verifier.config.State; state.Summary().Phase != election.Final; {
		// A checkpoint that the log was told to recall may have entries left to read.
		checkpoint, err := r.Log.Seen(), error(nil)
		if checkpoint.N <= state.Summary().Size {
			checkpoint, err = r.Log.Next(ctx)
		}
		if err != nil {
			return err
		}
		pause := time.After(pollPause)
		if err := r.Read(ctx, checkpoint); err != nil {
			return err
		}
		if state.Summary().Phase == election.Voting {
			wait.For(ctx, pause)
		}
	}
	return nil
}

// batch is a run of entries on its way through the checks.
type batch struct {
	first   int64
	checked chan []election.Checked
	applied chan struct{}
}

// Read takes in the entries that a checkpoint adds. Fetching, checking and
// applying run side by side.
func (r *Reader) Read(ctx context.Context, c record.Checkpoint) error {
	state, queue := r.Verifier.config.State, make(chan batch, batchesAhead)
	from := state.Summary().Size
	g, running := errgroup.WithContext(ctx)
	enqueue := func(first int64, entries [][]byte) error {
		for len(entries) > 0 {
			// Later entries are checked under these keys, so they wait for them.
			end := slices.IndexFunc(entries, bringsKeys) + 1
			barrier := end > 0
			if !barrier {
				end = len(entries)
			}
			b, part := batch{first, make(chan []election.Checked, 1), make(chan struct{})}, entries[:end]
			select {
			case queue <- b:
			case <-running.Done():
				return running.Err()
			}
			g.Go(func() error {
				b.checked <- r.check(b.first, part)
				return nil
			})
			if first, entries = first+int64(end), entries[end:]; barrier {
				wait.For(running, b.applied)
			}
		}
		return nil
	}
	g.Go(func() error {
		defer close(queue)
		err := r.Log.Read(running, c, from, enqueue)
		if err != nil && running.Err() == nil && !errors.Is(err, record.ErrUnavailable) {
			return Failf(CheckTiles, ThePublisher, "%v", err)
		}
		return err
	})
	g.Go(func() error {
		for b := range queue {
			if err := r.apply(running, b.first, <-b.checked, c.N); err != nil {
				return err
			}
			close(b.applied)
		}
		return nil
	})
	if err := g.Wait(); err != nil {
		return err
	}
	if r.Checkpoint = c; r.OnRead != nil {
		r.OnRead(c)
	}
	return nil
}

func (r *Reader) check(first int64, entries [][]byte) []election.Checked {
	known := min(max(r.Checked-first, 0), int64(len(entries)))
	checked := make([]election.Checked, known, len(entries))
	for i := range checked {
		checked[i] = r.Verifier.election.Vouch(entries[i])
	}
	return append(checked, r.Verifier.config.State.Check(entries[known:])...)
}

func bringsKeys(raw []byte) bool {
	if len(raw) == 0 {
		return false
	}
	kind := election.Kind(raw[0])
	return kind == election.KindConfirm || kind == election.KindMixerKey || kind == election.KindRoll
}

func (r *Reader) apply(ctx context.Context, first int64, checked []election.Checked, size int64) error {
	config := r.Verifier.config
	for i, c := range checked {
		index := first + int64(i)
		if refusal := config.State.Apply(c).Refusal; refusal != nil {
			return Failf(CheckEntry, TheBoard, "the replicas signed an entry that is not allowed (%s): %v", refusal.Reason, refusal).At(index)
		}
		switch entry := c.Entry.(type) {
		case *election.Roll:
			if err := r.loadRoll(ctx, index, entry); err != nil {
				return err
			}
		case *election.Close:
			config.State.ForgetVoters()
		}
		if err := r.Verifier.Add(index, c.Entry); err != nil {
			return err
		}
		if r.Observe != nil {
			r.Observe(index, c.Entry)
		}
	}
	if s := config.State.Summary(); config.Progress != nil {
		config.Progress(fmt.Sprintf("the log (%s, %d ballots)", s.Phase, s.Ballots), float64(s.Size)/float64(size))
	}
	return nil
}

func (r *Reader) loadRoll(ctx context.Context, index int64, entry *election.Roll) error {
	err := chunk.Stream(ctx, r.Verifier.config.Chunks, entry.Keys, r.Verifier.config.State.LoadRoll)
	if errors.Is(err, chunk.ErrMalformed) {
		author, _ := r.Verifier.election.Author(entry)
		return Failf(CheckRoll, author.String(), "its roll is a %v", err).At(index)
	}
	return err
}
