package verifier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/replay"
	"hustings/internal/util/wait"
)

// pause lets entries gather while the poll is open, since a large batch is several times cheaper to check for each of its members.
// A close that comes meanwhile is seen late. That matters most if the poll is small, or has no grace period.
func pause(e *election.Election, s election.Summary) time.Duration {
	const long, short, smallPoll = 500 * time.Millisecond, 100 * time.Millisecond, 1 << 12
	switch {
	case s.Phase != election.Voting || s.Deadline == 0: // After a stop, the close is near.
		return 0
	case s.Ballots < smallPoll || e.GraceSeconds == 0:
		return short
	}
	return long
}

// Each class in a batch costs a pairing. So among many classes, claims and ballots are held back until there
// are heldPerClass for each class, or the first has waited for longestHeld, or any other entry follows them.
const (
	heldPerClass = 8
	longestHeld  = 30 * time.Second
)

// entriesPerReport is how often Progress hears of the log.
const entriesPerReport = 1 << 12

// Reader takes a log through the state machine and into a verifier.
type Reader struct {
	Log      *record.Log
	Verifier *Verifier
	// Observe, if set, sees each entry after the verifier.
	Observe func(index int64, c election.Checked)
	// Checked is the number of entries at the start of the log that the caller
	// verified in an earlier run. Log must have recalled a checkpoint over them.
	Checked int64
	// OnRead, if set, hears of each checkpoint that has been read to its end.
	OnRead func(record.Checkpoint)
	// Checkpoint is the latest one that was read to its end.
	Checkpoint record.Checkpoint

	// held has the entries that follow those in the state, as far as they have been read. The first came at heldSince.
	held      [][]byte
	heldSince time.Time
}

// Follow reads a live log from where the verifier's State has got to, checks and
// applies every entry, and adds it to the verifier. It returns nil after the Result
// entry. A *Finding or a *record.Fork says that the board has broken its rules.
func (r *Reader) Follow(ctx context.Context) error {
	r.Log.Patient = true
	// After a restart, the log's saved checkpoint may cover entries that have not been read
	// yet. They are read only once the board's own checkpoint has been compared with it.
	next := r.Log.Next
	if r.Log.Seen().N > 0 {
		next = r.Log.Latest
	}
	for state := r.Verifier.config.State; !state.Summary().Over(); next = r.Log.Next {
		checkpoint, err := next(ctx)
		if err != nil {
			return err
		}
		began := time.Now()
		if !r.holdBack(ctx, checkpoint) {
			if err := r.Read(ctx, checkpoint); err != nil {
				return err
			}
		}
		wait.Sleep(ctx, pause(r.Verifier.election, state.Summary())-time.Since(began))
	}
	return nil
}

// holdBack reports whether the entries that a checkpoint adds can wait to be checked with later ones.
func (r *Reader) holdBack(ctx context.Context, c record.Checkpoint) bool {
	e, state := r.Verifier.election, r.Verifier.config.State.Summary()
	if r.held == nil {
		r.heldSince = time.Now()
	}
	if !e.HasSheets() || state.Phase != election.Voting || c.N-state.Size >= int64(heldPerClass*len(e.Classes)) || time.Since(r.heldSince) > longestHeld {
		return false
	}
	err := r.Log.Read(ctx, c, state.Size+int64(len(r.held)), func(_ int64, entries [][]byte) error {
		r.held = append(r.held, entries...)
		return nil
	})
	isNotice := func(raw []byte) bool { return len(raw) == 0 || election.Kind(raw[0]).Author() != "" }
	return err == nil && !slices.ContainsFunc(r.held, isNotice) // Read meets a lasting error again, and names it.
}

// Read takes in the entries that a checkpoint adds.
func (r *Reader) Read(ctx context.Context, c record.Checkpoint) error {
	config := r.Verifier.config
	applier := replay.Applier{
		State: config.State, Chunks: config.Chunks,
		Trusts:  func(index int64, _ election.Kind) bool { return index < r.Checked },
		Applied: func(index int64, checked election.Checked) error { return r.add(index, checked, c.N) },
	}
	held := r.held
	from := config.State.Summary().Size + int64(len(held))
	r.held = nil
	err := applier.Run(ctx, func(ctx context.Context, add func([][]byte) error) error {
		if err := add(held); err != nil {
			return err
		}
		err := r.Log.Read(ctx, c, from, func(_ int64, entries [][]byte) error { return add(entries) })
		if err != nil && ctx.Err() == nil && !errors.Is(err, record.ErrUnavailable) {
			return Unreadable(CheckTiles, err)
		}
		return err
	})
	if invalid, ok := errors.AsType[*replay.InvalidError](err); ok && invalid.Refusal != nil {
		return Failf(CheckEntry, TheBoard, "the replicas signed an entry that is not allowed (%s): %v", invalid.Refusal.Reason, invalid.Refusal).At(invalid.Index)
	} else if ok {
		author, _ := r.Verifier.election.Author(invalid.Roll)
		return Failf(CheckRoll, author.String(), "its roll is a %v", invalid.Unwrap()).At(invalid.Index)
	} else if err != nil {
		return err
	}
	r.Checkpoint = c
	if r.OnRead != nil {
		r.OnRead(c)
	}
	return nil
}

// add passes on an entry that was applied, from a log of the given size.
func (r *Reader) add(index int64, c election.Checked, size int64) error {
	config := r.Verifier.config
	if c.Entry.Kind() == election.KindClose {
		config.State.ForgetVoters()
	}
	if err := r.Verifier.Add(index, c.Entry); err != nil {
		return err
	}
	if r.Observe != nil {
		r.Observe(index, c)
	}
	if read := index + 1; config.Progress != nil && (read == size || read%entriesPerReport == 0) {
		s := config.State.Summary()
		config.Progress(fmt.Sprintf("the log (%s, %d ballots)", s.Phase, s.Ballots), float64(read)/float64(size))
	}
	return nil
}
