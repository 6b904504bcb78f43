package issuer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/replay"
	"hustings/internal/server/node"
	"hustings/internal/server/node/savedlog"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	// idlePoll is how long a follower waits to be given a newer checkpoint before it asks a replica for one.
	idlePoll = 250 * time.Millisecond
	// slowRead is the longest that one read takes for a follower that keeps up.
	slowRead = 2 * time.Second
	// storeAgain is how long the log may stand still before the head is stored once more. Only a write shows that the disk has hung.
	storeAgain = time.Second
)

// A follower reads the log for an issuer, and remembers the first claim of each slot.
//
// It checks only what a signature depends on. It checks parties' entries in full, and
// that each claim fits the roll. It only hashes ballots. A claim's proof is checked
// when somebody asks for its signature, so a restarting issuer need not check the
// proofs of millions of members who have already voted.
type follower struct {
	tail *remote.Tail
	rest *wait.Rest
	// chunks gives the roll.
	chunks chunk.Source
	saved  *savedlog.Log
	// store makes a checkpoint durable.
	store func(record.Checkpoint) error
	// warn is told of each failure that the follower will try to get past.
	warn func(error)
	// state has applied every entry but the ballots, so its indexes are not the log's.
	state *election.State

	// stamped and crowds hear of each claim.
	stamped stampedSlots
	crowds  crowds

	// head is the latest checkpoint whose entries have all been read, and which is stored.
	// wanted is the largest checkpoint that any request is waiting for.
	head, wanted wait.Value[record.Checkpoint]
	// size is the size of head, or math.MaxInt64 once the poll has closed.
	size wait.Value[int64]

	// readStarted is when the current read began. It is zero between reads.
	readStarted wait.Value[time.Time]
	// outgrown says why the first reading waits, if the board shows less than a known checkpoint.
	outgrown wait.Value[error]

	// salt is secret, so that nobody can search for two claims with the same digest.
	salt    [16]byte
	mu      sync.RWMutex
	digests []*[digestPage]digest // by slot
	// unstored holds the slots that were claimed after head. It is nil until there is a head, since nothing is signed before then.
	unstored map[int]bool
}

// A digest is a short keyed hash of a claim. It is zero for a slot without a claim.
type digest [10]byte

const digestPage = 1 << 15

// digestOf hashes a claim without its proof and its terms, since one claim can be signed many times.
func (f *follower) digestOf(c claim) digest {
	var buffer [192]byte
	sum := sha256.Sum256(f.state.Election().AppendRequest(append(buffer[:0], f.salt[:]...), c.raw))
	return digest(sum[:])
}

// isFirst reports whether the slot's first claim in the log equals this one, apart from
// its proof and terms, and lies within the stored head.
func (f *follower) isFirst(c claim) bool {
	page, d := c.Slot/digestPage, f.digestOf(c)
	f.mu.RLock()
	defer f.mu.RUnlock()
	return page < len(f.digests) && f.digests[page][c.Slot%digestPage] == d && !f.unstored[c.Slot]
}

func (f *follower) recordFirst(slot int, d digest) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.setDigest(slot, d)
	if f.unstored != nil {
		f.unstored[slot] = true
	}
}

// setDigest needs the lock.
func (f *follower) setDigest(slot int, d digest) {
	for slot/digestPage >= len(f.digests) {
		f.digests = append(f.digests, new([digestPage]digest))
	}
	f.digests[slot/digestPage][slot%digestPage] = d
}

// waitFor waits until the follower has read as many entries as a checkpoint has.
func (f *follower) waitFor(ctx context.Context, c record.Checkpoint) error {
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
		return remote.Problemf(remote.Busy, "this issuer cannot read the board's log")
	}
	return nil
}

func (f *follower) closed() bool { return f.size.Load() == math.MaxInt64 }

// health fails while the follower is far behind, as when it loads the roll.
func (f *follower) health() error {
	if began := f.readStarted.Load(); !began.IsZero() && time.Since(began) > slowRead {
		return errors.New("this issuer is catching up with the log, or is waiting for its disk")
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

// run reads a log that agrees with the known checkpoints. It calls caughtUp once it has
// read as far as all of them and as far as the board's latest. It then keeps up until the close.
func (f *follower) run(ctx context.Context, known []record.Checkpoint, caughtUp func()) error {
	var target record.Checkpoint
	err := f.retry(ctx, func() error {
		latest, err := f.tail.Latest(ctx)
		for _, c := range append([]record.Checkpoint{latest}, known...) {
			if err == nil {
				if c.N > latest.N {
					f.outgrown.Set(fmt.Errorf("a replica shows %d entries, and the log was once longer, with %d: this issuer waits for those", latest.N, c.N))
				}
				target, err = f.tail.Require(ctx, c)
			}
		}
		return err
	})
	f.outgrown.Set(nil)
	for caughtUp = sync.OnceFunc(caughtUp); err == nil; target, err = f.nextCheckpoint(ctx, target) {
		f.readStarted.Set(time.Now())
		err := f.retry(ctx, func() error {
			return f.tail.Advance(ctx, target, func(entries [][]byte) error { return f.apply(ctx, entries) })
		})
		size, closed := target.N, errors.Is(err, errClosed)
		if closed {
			size = math.MaxInt64
		} else if err != nil {
			f.readStarted.Set(time.Time{})
			return err
		}
		if err := f.retry(ctx, func() error { return f.store(target) }); err != nil {
			return err
		}
		f.mu.Lock()
		f.unstored = map[int]bool{}
		f.mu.Unlock()
		f.readStarted.Set(time.Time{})
		f.head.Set(target)
		f.size.Set(size)
		caughtUp()
		if closed {
			return nil
		}
		f.readStarted.Set(time.Now()) // If this disk hangs, nothing more is read.
		f.saved.Seal(target)
		f.readStarted.Set(time.Time{})
	}
	return err
}

// nextCheckpoint waits for a checkpoint that is longer than the head. After storeAgain, it returns the head.
func (f *follower) nextCheckpoint(ctx context.Context, head record.Checkpoint) (record.Checkpoint, error) {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < storeAgain; {
		c, wanted := f.wanted.Watch()
		if c.N > head.N {
			return c, nil
		}
		select {
		case <-wanted:
			continue
		case <-f.rest.After(idlePoll, node.RestAsk):
		case <-ctx.Done():
		}
		// The timeout is short because a voter's request that arrives now must wait for this call.
		asking, cancel := context.WithTimeout(ctx, 2*idlePoll)
		c, err := f.tail.Latest(asking)
		cancel()
		if err == nil && c.N > head.N {
			return c, nil
		} else if err != nil && ctx.Err() == nil {
			f.warn(err)
		}
	}
	return head, ctx.Err()
}

// apply takes in the next entries of the log.
func (f *follower) apply(ctx context.Context, entries [][]byte) error {
	is := func(kind election.Kind) func([]byte) bool {
		return func(raw []byte) bool { return len(raw) > 0 && election.Kind(raw[0]) == kind }
	}
	var after error
	// The close is not applied, because the state would drop the code keys that a voter's retry still needs.
	if end := slices.IndexFunc(entries, is(election.KindClose)); end >= 0 {
		entries = entries[:end]
		after = errClosed
	}
	applier := replay.Applier{
		State: f.state, Chunks: f.chunks,
		Trusts: func(_ int64, kind election.Kind) bool { return kind == election.KindClaim },
		Applied: func(_ int64, c election.Checked) error {
			var d digest
			if entry, ok := c.Entry.(*election.Claim); ok {
				d = f.digestOf(claim{entry, c.Raw})
				f.recordFirst(entry.Slot, d)
				f.stamped.claimed(entry.Slot)
				// Counted at the start of their read, old claims fill one second at most, however long it takes to catch up with them.
				f.crowds.note(entry.Class, f.readStarted.Load())
			}
			f.saved.Add(c, d[:]...)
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
