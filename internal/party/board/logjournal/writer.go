package logjournal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/semaphore"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/journal"
	"hustings/internal/util/wait"
)

const (
	// patience is how long a store may take to answer before it counts as failing.
	patience = 3 * time.Second
	retryGap = 250 * time.Millisecond
)

// ErrOtherLog refuses a checkpoint of a log that does not begin with the journal's.
var ErrOtherLog = errors.New("the folder's log does not extend the journal's")

// A Writer is the one running copy of a club. Its methods wait for a store that fails, and
// return journal.ErrFenced once another copy has started. It is safe for concurrent use.
type Writer struct {
	j *journal.Journal
	e *election.Election
	// turn guards unsure, and each change of head.
	turn *semaphore.Weighted
	head wait.Value[Head]
	// unsure is a segment that the store may or may not have taken. It must be settled before any other is sent.
	unsure  *draft
	trouble wait.Value[error]
}

// Fence takes a journal over from any other copy. It begins at a head that ReadHead gave, and returns the last one that another start wrote.
func Fence(ctx context.Context, j *journal.Journal, e *election.Election, from Head, run string) (*Writer, Head, error) {
	for {
		state := from.State
		state.Run = run
		d, err := compose(ctx, j, state, noItems)
		if err != nil {
			return nil, from, err
		}
		at, err := j.Append(ctx, from.At, d.data, d.bulk)
		if !errors.Is(err, journal.ErrFenced) {
			w := &Writer{j: j, e: e, turn: semaphore.NewWeighted(1)}
			w.head.Set(Head{at, d.state})
			return w, from, err
		}
		from, err = readOn(ctx, j, from)
		if err != nil {
			return nil, from, err
		}
	}
}

func noItems(io.Writer, *State) error { return nil }

// Head returns the last segment that is known to be stored.
func (w *Writer) Head() Head { return w.head.Load() }

// Trouble says why the store takes nothing now, or is nil.
func (w *Writer) Trouble() error { return w.trouble.Load() }

var errEnded = errors.New("the election has ended")

// Store returns nil once the journal covers a checkpoint of a log. Once the election has ended, it only waits for ctx to end.
func (w *Writer) Store(ctx context.Context, checkpoint tlog.Tree, log *logstore.Store, chunks chunk.Source) error {
	err := w.store(ctx, checkpoint, log, chunks)
	if errors.Is(err, errEnded) {
		<-ctx.Done()
	}
	return err
}

func (w *Writer) store(ctx context.Context, checkpoint tlog.Tree, log *logstore.Store, chunks chunk.Source) error {
	return w.inTurn(ctx, func(state State) error {
		if state.Ended != "" {
			return errEnded
		}
		extends, err := Holds(log, state.Log)
		if err != nil {
			return err
		}
		if !extends {
			return ErrOtherLog
		}
		if checkpoint.N <= state.Log.N {
			return nil
		}
		from := state.Log.N
		state.Log = checkpoint
		return w.append(ctx, state, func(out io.Writer, state *State) error {
			final, err := Source{log, chunks}.writeEntries(ctx, out, w.e, from, checkpoint.N)
			state.Final = state.Final || final
			return err
		})
	})
}

// Amend stores a change to the state.
func (w *Writer) Amend(ctx context.Context, change func(*State)) error {
	return w.inTurn(ctx, func(state State) error {
		change(&state)
		return w.append(ctx, state, noItems)
	})
}

// Look shows an idle club whether the store works, and whether another copy has started.
func (w *Writer) Look(ctx context.Context) error {
	return w.inTurn(ctx, func(State) error {
		return w.persist(ctx, func() error {
			defer w.watch()()
			_, err := w.j.Read(ctx, w.Head().At, func(journal.Segment) error { return journal.ErrFenced })
			return err
		})
	})
}

func (w *Writer) inTurn(ctx context.Context, do func(State) error) error {
	if err := w.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.turn.Release(1)
	if err := w.settle(ctx); err != nil {
		return err
	}
	return do(w.Head().State)
}

func (w *Writer) append(ctx context.Context, state State, items func(io.Writer, *State) error) error {
	d, err := compose(ctx, w.j, state, items)
	if errors.Is(err, journal.ErrUnavailable) {
		w.trouble.Set(err)
		err = w.persist(ctx, func() (err error) {
			d, err = compose(ctx, w.j, state, items)
			return err
		})
	}
	if err != nil {
		return err
	}
	w.unsure = &d
	return w.settle(ctx)
}

func (w *Writer) settle(ctx context.Context) error {
	if w.unsure == nil {
		return nil
	}
	return w.persist(ctx, func() error {
		defer w.watch()()
		at, err := w.j.Append(ctx, w.Head().At, w.unsure.data, w.unsure.bulk)
		if err != nil {
			return err
		}
		w.head.Set(Head{at, w.unsure.state})
		w.unsure = nil
		return nil
	})
}

// persist repeats a request for as long as the store fails.
func (w *Writer) persist(ctx context.Context, request func() error) error {
	for {
		err := request()
		if err == nil {
			w.trouble.Set(nil)
		}
		if !errors.Is(err, journal.ErrUnavailable) {
			return err
		}
		if ctx.Err() == nil {
			w.trouble.Set(err)
		}
		if !wait.Sleep(ctx, retryGap) {
			return context.Cause(ctx)
		}
	}
}

// watch notes trouble unless its result is called soon. A share that hangs gives no error.
func (w *Writer) watch() (answered func()) {
	noted := make(chan struct{})
	timer := time.AfterFunc(patience, func() {
		defer close(noted)
		if w.Trouble() == nil {
			w.trouble.Set(fmt.Errorf("the journal's store, %s, does not answer", w.j.Locator().Place))
		}
	})
	return func() {
		if !timer.Stop() {
			<-noted
		}
	}
}
