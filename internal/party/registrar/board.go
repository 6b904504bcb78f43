package registrar

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// follower keeps a book's view of the board. A view is never changed once others can see it.
type follower struct {
	current atomic.Pointer[View]
	// reading lets one goroutine at a time read the board, and guards saved.
	reading *semaphore.Weighted
	saved   time.Time
	// following says that Follow keeps the view fresh.
	following atomic.Bool
	// reportDue asks Follow to tell the board how many codes have gone out.
	reportDue atomic.Bool
}

// ErrNoBoard is the error of a reading of the board that failed.
var ErrNoBoard = errors.New("reading the board, whose state 'hustings status' shows")

// View returns the view as of the last sync.
func (b *Book) View() *View {
	if b.current.Load() == nil {
		b.current.CompareAndSwap(nil, b.loadBoard())
	}
	return b.current.Load()
}

// maxBoardViewSize allows for tens of millions of struck slots and reissued codes.
const maxBoardViewSize = 1 << 30

// loadBoard returns the saved view, or an empty one if that is missing, damaged or of an earlier release.
func (b *Book) loadBoard() *View {
	e := b.id.Election
	log := remote.NewLog(e, b.id.Peers(election.Board)).Log
	fresh := &View{Deadline: e.Closes, Lengths: make([]int, len(e.Registrars)), Struck: map[int]bool{}, Removals: map[int]int{}, Versions: map[int]int{},
		Draws: map[int]election.Draw{}, Self: b.id.Self.Index, log: log}
	data, _ := durable.ReadFile(b.path(boardFile), maxBoardViewSize)
	if end := bytes.LastIndexByte(data, '\n'); end >= 0 && bytes.Equal(data, seal(slices.Clone(data[:end]))) {
		saved := &View{Self: b.id.Self.Index, log: log}
		if body, ok := bytes.CutPrefix(data[:end], []byte(b.heading(boardFile))); ok && json.Unmarshal(body, saved) == nil {
			if checkpoint, err := record.OpenCheckpoint(e, saved.Checkpoint); err == nil {
				log.Recall(checkpoint)
				// A view with no draws is an earlier release's, which also passed over corrections and the officer's stop.
				if saved.Draws != nil {
					return saved
				}
				maps.Copy(fresh.Struck, saved.Struck)
			}
		}
	}
	return fresh
}

// seal appends a checksum.
func seal(data []byte) []byte { return fmt.Appendf(data, "\n%x", sha256.Sum256(data)) }

// Sync brings the book up to date, and the view too, at least as far as some receipts, and checks that the book agrees with it.
func (b *Book) Sync(ctx context.Context, receipts ...*record.Receipt) error {
	if err := b.CatchUp(); err != nil {
		return err
	}
	if err := b.ReadBoard(ctx, receipts...); err != nil {
		return err
	}
	v := b.View()
	facts, err := b.Facts()
	if err != nil {
		return err
	}
	return b.CheckKnown(v, min(facts.Owned, facts.Size))
}

// CheckKnown refuses a book that knows the members of fewer slots than this registrar has published.
func (b *Book) CheckKnown(v *View, known int) error {
	if published := v.Lengths[v.Self]; published > known {
		return fmt.Errorf("the board has %d slots from %s that %s does not know of, so its codes would go to the wrong members: "+
			"this registrar's journal has them, so run 'hustings restore' with your backup in an empty folder. "+
			"If that journal is lost, ask a registrar who has published for a new slot file, and import with --slots", published, b.id.Self, b.dir)
	}
	return nil
}

// ReadBoard brings the view up to date, at least as far as some receipts. It needs no members.
func (b *Book) ReadBoard(ctx context.Context, receipts ...*record.Receipt) error {
	called, least := time.Now(), int64(0)
	for _, r := range receipts {
		least = max(least, r.Checkpoint.N)
	}
	if err := b.reading.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: %w", ErrNoBoard, err)
	}
	defer b.reading.Release(1)
	v := *b.View()
	if v.ReadAt.After(called) && v.Read >= least {
		return nil // Another goroutine has read it for this one too.
	}
	v.ReadAt = time.Now()
	v.Claims = slices.Clone(v.Claims)
	v.Lengths = slices.Clone(v.Lengths)
	v.Struck = maps.Clone(v.Struck)
	v.Removals = maps.Clone(v.Removals)
	v.Versions = maps.Clone(v.Versions)
	v.Draws = maps.Clone(v.Draws)
	checkpoint, err := b.latest(ctx, v.log, least)
	if err == nil {
		err = v.log.Read(ctx, checkpoint, v.Read, func(_ int64, entries [][]byte) error { return v.apply(b.id.Election, entries) })
	}
	if err != nil {
		// What was read has been checked, and need not be read again.
		v.ReadAt = b.View().ReadAt
		b.current.Store(&v)
		return fmt.Errorf("%w: %w", ErrNoBoard, err)
	}
	if err := b.findHolds(&v); err != nil {
		return err
	}
	// The other members need their codes all the same, and the next reading tries again.
	if err := b.findDisputes(ctx, &v); err != nil && ctx.Err() == nil {
		b.WarnOf(fmt.Errorf("cannot tell whether the registrars agree on each member's class: %w", err))
	}
	same := bytes.Equal(v.Checkpoint, checkpoint.Note) && v.Compared == b.View().Compared
	if same || b.following.Load() && time.Since(b.saved) < followEvery {
		b.current.Store(&v)
		return nil
	}
	v.Checkpoint = checkpoint.Note
	b.saved = time.Now()
	b.current.Store(&v)
	body, _ := json.Marshal(v) // Every field can be marshalled.
	return durable.WriteFile(b.path(boardFile), seal(append([]byte(b.heading(boardFile)), body...)), 0o600)
}

// busyPatience is how long a reading waits for replicas that ask it to, as they do until they have joined each other.
const busyPatience = time.Minute

// latest returns the board's checkpoint, of at least some entries.
func (b *Book) latest(ctx context.Context, log *record.Log, least int64) (record.Checkpoint, error) {
	for try, began := 0, time.Now(); ; try++ {
		least = max(least, longestLog(ctx, b.id, lastReplicaWait))
		checkpoint, err := log.Latest(ctx)
		for err == nil && checkpoint.N < least {
			checkpoint, err = log.Next(ctx)
		}
		problem, answered := errors.AsType[*remote.Problem](err)
		if !answered || problem.Code != remote.Busy || time.Since(began) > busyPatience || hedge.Pause(ctx, try) != nil {
			return checkpoint, err
		}
	}
}

const (
	followEvery = time.Second
	// readingTime bounds one of the readings that go on beside other work.
	readingTime = 30 * time.Second
	// ClerksWait is how long work for a clerk waits for a reading.
	ClerksWait = 10 * time.Second
)

// Follow reads the board until ctx ends, so that History and Search need not wait for it. Meanwhile no work waits long for the board.
func (b *Book) Follow(ctx context.Context) {
	b.following.Store(true)
	defer b.following.Store(false)
	var chores sync.WaitGroup
	defer chores.Wait()
	chores.Go(func() { b.reportWhenDue(ctx) })
	chores.Go(func() { b.keepIndex(ctx) })
	chores.Go(func() {
		b.learnMoves(ctx)
		b.FollowMoves(ctx)
	})
	b.KeepUp(ctx, followEvery, func() {})
}

// KeepUp reads the board at an interval until ctx ends, and calls then after each reading.
// Members need their codes even while the board is out of reach, so a failure is only a warning.
func (b *Book) KeepUp(ctx context.Context, every time.Duration, then func()) {
	for failing := false; wait.Sleep(ctx, every); then() {
		brief, cancel := context.WithTimeout(ctx, readingTime)
		err := b.Sync(brief)
		cancel()
		if err != nil && !failing && ctx.Err() == nil {
			b.WarnOf(err)
		}
		failing = err != nil
	}
}

// learnMoves lets letters lead to the new address of a replica that has moved.
func (b *Book) learnMoves(ctx context.Context) {
	if err := b.id.SwapMoves(ctx); err != nil {
		b.WarnOf(fmt.Errorf("letters may name a replica's old address: %w", err))
	}
}

// FollowMoves repeats that until ctx ends.
func (b *Book) FollowMoves(ctx context.Context) {
	for wait.Sleep(ctx, SyncEvery) {
		b.learnMoves(ctx)
	}
}

// SyncAndLearn is Sync before a letter is written.
func (b *Book) SyncAndLearn(ctx context.Context) error {
	if !b.following.Load() {
		b.learnMoves(ctx)
		return b.Sync(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, ClerksWait)
	defer cancel()
	return b.Sync(ctx)
}

// Glance is Sync for a look-up.
func (b *Book) Glance(ctx context.Context) error {
	if b.following.Load() {
		return nil
	}
	return b.Sync(ctx)
}

// lastReplicaWait is how long the other replicas may take, once a majority have answered.
const lastReplicaWait = 500 * time.Millisecond

// longestLog returns the longest signed size that a replica shows. Any one may lag, and hide a claim or a reissue.
// For a moment after a receipt, only the replica that gave it need have its checkpoint, so a majority is not enough.
func longestLog(ctx context.Context, id *node.Identity, linger time.Duration) (longest int64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := id.Peers(election.Board)
	sizes := make(chan int64, len(replicas))
	for i := range replicas {
		go func() {
			checkpoint, _ := remote.NewLog(id.Election, replicas[i:i+1]).Latest(ctx) // A failure counts as no answer.
			sizes <- checkpoint.N
		}()
	}
	heard := 0
	for range replicas {
		size := <-sizes
		if size > 0 {
			longest = max(longest, size)
			heard++
			if heard == election.Majority(len(replicas)) {
				time.AfterFunc(linger, cancel)
			}
		}
	}
	return longest
}

// ErrTooLate is the error of sending or replacing a code once the poll is closed or stopped.
var ErrTooLate = errors.New("a code would come too late")

// CodeOf returns a version of the code of the member in a slot.
func (b *Book) CodeOf(slot int, row members.Row, version int) election.Code {
	code := b.Codes.salted(b.votingSalt(slot, version, b.View().drawAt(slot))).Code(slot, version)
	code.Class = b.classOf(row)
	return code
}

// SyncEvery is how often a mailing reads the board again. Millions of mails take
// hours, in which members claim, codes are reissued, and the officer may stop the poll.
const SyncEvery = 5 * time.Second
