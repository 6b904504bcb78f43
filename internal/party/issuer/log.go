package issuer

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"hustings/internal/crypto/schnorr"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/replay"
	"hustings/internal/util/hedge"
	"hustings/internal/util/wait"
)

const (
	// idlePoll is how long a follower waits for a voter's checkpoint before it asks for one itself.
	idlePoll = 250 * time.Millisecond
	// slowRead is the longest that one read takes for a follower that keeps up.
	slowRead = 2 * time.Second
)

// A follower reads the one log that an issuer believes, and knows the first claim
// of each slot in it.
//
// It checks only what a signature rests on. Parties' entries are checked in full,
// and so is each claim's place in the roll. Ballots are merely hashed. A claim's
// proof waits until somebody asks for its signature, so that a start has no
// proofs to check for the members who have voted.
type follower struct {
	e      *election.Election
	chunks chunk.Source
	tail   *record.Tail
	// warn is told of each failure that the follower will try to get past.
	warn func(error)
	// state has applied every entry but the ballots, so its indexes are not the log's.
	state *election.State

	// head is the checkpoint that has been read to its end, and wanted the longest that anyone waits for.
	head, wanted wait.Value[record.Checkpoint]
	// size is the size of head, or the largest number once the poll has closed.
	size wait.Value[int64]

	// reading is when the read in progress began, and zero between reads.
	reading wait.Value[time.Time]

	// salt is secret, so that nobody can search for two claims of one digest.
	salt    [16]byte
	mu      sync.RWMutex
	digests []*[digestPage]digest // by slot
}

// A digest stands for what a claim asks for. It is zero for a slot without a claim.
type digest [10]byte

const digestPage = 1 << 15

func newFollower(e *election.Election, board *record.Client, warn func(error)) *follower {
	f := &follower{e: e, chunks: board.Chunks(), tail: board.NewTail(), warn: warn, state: election.NewState(e)}
	_, _ = rand.Read(f.salt[:]) // It never fails.
	return f
}

// digestOf covers all of a claim but the proof at its end, which has more than one valid form.
func (f *follower) digestOf(c claim) digest {
	var buffer [128]byte
	sum := sha256.Sum256(append(append(buffer[:0], f.salt[:]...), c.raw[:len(c.raw)-schnorr.ProofSize]...))
	return digest(sum[:])
}

// isFirst reports whether the slot's first claim in the log asks for what this one does.
func (f *follower) isFirst(c claim) bool {
	page, d := c.Slot/digestPage, f.digestOf(c)
	f.mu.RLock()
	defer f.mu.RUnlock()
	return page < len(f.digests) && f.digests[page][c.Slot%digestPage] == d
}

func (f *follower) noteFirst(c claim) {
	page, d := c.Slot/digestPage, f.digestOf(c)
	f.mu.Lock()
	defer f.mu.Unlock()
	for page >= len(f.digests) {
		f.digests = append(f.digests, new([digestPage]digest))
	}
	f.digests[page][c.Slot%digestPage] = d
}

// reach waits until the follower has read as many entries as a checkpoint has.
func (f *follower) reach(ctx context.Context, c record.Checkpoint) error {
	if f.size.Load() >= c.N {
		return nil
	}
	f.wanted.Update(func(wanted record.Checkpoint) record.Checkpoint {
		if c.N > wanted.N {
			return c
		}
		return wanted
	})
	if _, ok := f.size.Until(ctx, func(size int64) bool { return size >= c.N }); !ok {
		return record.Problemf(record.Busy, "this issuer cannot read the board's log")
	}
	return nil
}

// health fails while the follower is far behind, as when it loads the roll.
func (f *follower) health() error {
	if began := f.reading.Load(); !began.IsZero() && time.Since(began) > slowRead {
		return errors.New("this issuer is catching up with the log")
	}
	return nil
}

// errClosed ends the reading at the close, after which no claim comes.
var errClosed = errors.New("the poll has closed")

// errInvalidLog marks a log with an entry that the rules refuse.
var errInvalidLog = errors.New("the replicas signed a log that breaks the election's rules")

// retry repeats a read until it succeeds, or shows that trying again cannot help.
func (f *follower) retry(ctx context.Context, read func() error) error {
	for try := 0; ; try++ {
		err := read()
		if err == nil || errors.Is(err, errClosed) || errors.Is(err, errInvalidLog) || errors.As(err, new(*record.Fork)) || hedge.Pause(ctx, try) != nil {
			return err
		}
		f.warn(err)
	}
}

// run reads a log that agrees with the known checkpoints. It calls caughtUp once it
// is at the end of them all and of the board's own, and then keeps up until the close.
func (f *follower) run(ctx context.Context, known []record.Checkpoint, caughtUp func()) error {
	var target record.Checkpoint
	err := f.retry(ctx, func() error {
		latest, err := f.tail.Latest(ctx)
		for _, c := range append([]record.Checkpoint{latest}, known...) {
			if err == nil {
				target, err = f.tail.Require(ctx, c)
			}
		}
		return err
	})
	for caughtUp = sync.OnceFunc(caughtUp); err == nil; target, err = f.next(ctx, target.N) {
		f.reading.Set(time.Now())
		err := f.retry(ctx, func() error {
			return f.tail.Advance(ctx, target, func(entries [][]byte) error { return f.apply(ctx, entries) })
		})
		f.reading.Set(time.Time{})
		size, closed := target.N, errors.Is(err, errClosed)
		if closed {
			size = math.MaxInt64
		} else if err != nil {
			return err
		}
		f.head.Set(target)
		f.size.Set(size)
		if caughtUp(); closed {
			return nil
		}
	}
	return err
}

// next waits for a checkpoint of more than size entries.
func (f *follower) next(ctx context.Context, size int64) (record.Checkpoint, error) {
	for ctx.Err() == nil {
		idle, cancel := context.WithTimeout(ctx, idlePoll)
		c, ok := f.wanted.Until(idle, func(c record.Checkpoint) bool { return c.N > size })
		if cancel(); ok {
			return c, nil
		}
		// A voter's checkpoint may come meanwhile, and must not wait long for this.
		asking, cancel := context.WithTimeout(ctx, 2*idlePoll)
		c, err := f.tail.Latest(asking)
		if cancel(); err == nil && c.N > size {
			return c, nil
		} else if err != nil && ctx.Err() == nil {
			f.warn(err)
		}
	}
	return record.Checkpoint{}, ctx.Err()
}

// apply takes in the next entries of the log.
func (f *follower) apply(ctx context.Context, entries [][]byte) error {
	is := func(kind election.Kind) func([]byte) bool {
		return func(raw []byte) bool { return len(raw) > 0 && election.Kind(raw[0]) == kind }
	}
	var after error
	// At the close the state would drop the code keys, which a retry still needs.
	if end := slices.IndexFunc(entries, is(election.KindClose)); end >= 0 {
		entries, after = entries[:end], errClosed
	}
	applier := replay.Applier{
		State: f.state, Chunks: f.chunks,
		Trusts: func(_ int64, kind election.Kind) bool { return kind == election.KindClaim },
		Applied: func(_ int64, c election.Checked) error {
			if entry, ok := c.Entry.(*election.Claim); ok {
				f.noteFirst(claim{entry, c.Raw})
			}
			return nil
		},
	}
	err := applier.Run(ctx, func(_ context.Context, add func([][]byte) error) error {
		return add(slices.DeleteFunc(slices.Clone(entries), is(election.KindBallot)))
	})
	if err != nil {
		return fmt.Errorf("%w: %w", errInvalidLog, err)
	}
	return after
}
