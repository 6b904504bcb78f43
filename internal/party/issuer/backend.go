package issuer

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/front"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/batch"
	"hustings/internal/util/wait"
)

// However many devices want to be sure, the replicas get few questions: those who ask while one is under way share the next.
var catchUpOptions = batch.Options{Size: 1 << 20, Pace: 50 * time.Millisecond, Workers: 1}

// lookEvery is how often an issuer looks at its addresses and its health, which also changes by the mere passing of time.
const lookEvery = 500 * time.Millisecond

// maxLookups is the most claims whose receipts an issuer asks the replicas for at once.
const maxLookups = 8

// A backend is the issuer as its fronts see it. It implements link.Issuer.
type backend struct {
	is       *issuer
	watch    *boardapi.Watch
	snapshot wait.Value[*front.Snapshot]
	files    singleflight.Group
	lookups  *semaphore.Weighted

	catchUps *batch.Queue[struct{}, caughtUp]
	replicas *hedge.Pool
	// pollCount is the number of entries about the poll among the follower's notices before nextNotice. Only catchUp uses the two.
	pollCount  int
	nextNotice int64
}

type caughtUp struct {
	pollCount int
	err       error
}

func newBackend(is *issuer) *backend {
	b := &backend{
		is: is, watch: is.Board.NewWatch(boardapi.PollKinds(is.Election)...), lookups: semaphore.NewWeighted(maxLookups),
		replicas: hedge.NewPool(len(is.Election.Replicas), 100*time.Millisecond, 500*time.Millisecond),
	}
	b.catchUps = batch.New(catchUpOptions, func(askers []struct{}) []caughtUp {
		count, err := b.catchUp()
		return slices.Repeat([]caughtUp{{count, err}}, len(askers))
	})
	b.snapshot.Set(b.takeSnapshot(b.watch.News.Load(), uint64(rand.Uint32())<<20+1))
	return b
}

// unready says why the issuer's log is nothing to go by.
func (b *backend) unready() error { return cmp.Or(context.Cause(b.is.halted), b.is.shares.Ready()) }

// Slot implements front.Backend.
func (b *backend) Slot(ctx context.Context, number int, sure bool) (boardapi.SlotStatus, error) {
	err := b.unready()
	if sure {
		_, err = b.CatchUp(ctx)
	}
	if err != nil {
		return boardapi.SlotStatus{}, err
	}
	slot := b.is.follower.state.Slot(number)
	status := boardapi.SlotStatus{
		OnRoll: slot.OnRoll, Struck: slot.Struck, Versions: append([]int{}, slot.Versions...), Claimed: slot.Claim != 0, Class: slot.Class,
	}
	if sure && status.Claimed {
		status.Receipt, err = b.claimReceipt(ctx, number)
	}
	return status, err
}

func (b *backend) claimReceipt(ctx context.Context, slot int) (string, error) {
	if err := b.lookups.Acquire(ctx, 1); err != nil {
		return "", remote.Problemf(remote.Busy, "this issuer has too many look-ups under way")
	}
	defer b.lookups.Release(1)
	receipt, err := b.is.Board.Claim(ctx, slot)
	if err != nil { // Its text would name the replicas' peer addresses.
		return "", remote.Problemf(remote.Busy, "no replica proves the claim that this issuer has read")
	}
	return string(receipt.Text()), nil
}

// Snapshot implements front.Backend.
func (b *backend) Snapshot(ctx context.Context, serial uint64) (*front.Snapshot, error) {
	beat, cancel := context.WithTimeout(ctx, hedge.Heartbeat)
	defer cancel()
	snapshot, _ := b.snapshot.Until(beat, func(s *front.Snapshot) bool { return s.Serial != serial })
	return snapshot, ctx.Err()
}

// publish replaces the snapshot whenever it would differ.
func (b *backend) publish(ctx context.Context) error {
	ready := b.is.shares.Done()
	for {
		news, changed := b.watch.News.Watch()
		last := b.snapshot.Load()
		next := b.takeSnapshot(news, last.Serial)
		if !reflect.DeepEqual(next, last) {
			next.Serial++
			b.snapshot.Set(next)
		}
		select {
		case <-changed:
		case <-ready:
			ready = nil
		case <-b.is.Rest.Beat(lookEvery, node.RestLook):
		case <-ctx.Done():
			return nil
		}
	}
}

func (b *backend) takeSnapshot(news boardapi.News, serial uint64) *front.Snapshot {
	s := &front.Snapshot{
		Serial: serial, Network: b.is.Addresses().Public().Bytes(),
		Poll: news.Receipts, PollCount: news.Count, CanCast: news.CanCast, FewBallots: news.FewBallots, Cutback: news.Cutback,
		Polling: news.Polling, Unready: b.is.health() != nil || len(b.is.channels)-len(b.is.unreached()) < b.is.Election.IssuerThreshold,
	}
	if news.Heard < election.Majority(len(b.is.Election.Replicas)) {
		s.Behind = errFewReplicas.Message
	}
	return s
}

var errFewReplicas = remote.Problemf(remote.Busy, "this issuer hears too few replicas to know what is new")

// CatchUp implements front.Backend.
func (b *backend) CatchUp(ctx context.Context) (int, error) {
	if err := b.unready(); err != nil {
		return 0, err
	}
	outcome, err := b.catchUps.Do(ctx, struct{}{})
	return outcome.pollCount, cmp.Or(err, outcome.err)
}

func (b *backend) catchUp() (pollCount int, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), hedge.AnswerTime)
	defer cancel()
	follower := b.is.follower
	if !follower.closed() {
		if err := b.readToMajority(ctx); err != nil {
			return 0, err
		}
	}
	for _, notice := range follower.state.Notices(b.nextNotice) {
		b.nextNotice = notice.Index + 1
		if slices.Contains(boardapi.PollKinds(b.is.Election), notice.Entry.Kind()) {
			b.pollCount++
		}
	}
	pollCount = b.pollCount
	if follower.closed() {
		pollCount++ // The follower does not apply the close.
	}
	return min(pollCount, boardapi.MaxListed), nil
}

// readToMajority reads the log as far as a majority of the replicas have it. An issuer that is cut off, or that
// hears only a replica which lags, would otherwise say that there is nothing new.
func (b *backend) readToMajority(ctx context.Context) error {
	is := b.is
	plan := hedge.Plan{First: is.Self.Index, Need: election.Majority(len(is.Election.Replicas))}
	heads, _ := hedge.Gather(ctx, b.replicas, plan, func(replica int) (record.Checkpoint, error) { return is.replicaHead(ctx, replica) })
	if len(heads) < plan.Need {
		return errFewReplicas
	}
	for _, head := range heads {
		if err := is.follower.waitFor(ctx, head); err != nil {
			return err
		}
	}
	return nil
}

// Latest implements front.Backend.
func (b *backend) Latest(ctx context.Context, challenge []byte) (boardapi.Latest, error) {
	return b.watch.Latest(ctx, challenge)
}

// File implements front.Backend. Callers who want the same file share one fetch.
func (b *backend) File(ctx context.Context, path string) ([]byte, error) {
	fetch := func() (any, error) { return site.Fetch(context.WithoutCancel(ctx), b.is.Election, b.is.Board, path) }
	select {
	case <-ctx.Done():
	case result := <-b.files.DoChan(path, fetch):
		if result.Err == nil {
			return result.Val.([]byte), nil
		}
		if errors.Is(result.Err, boardapi.ErrNone) {
			return nil, remote.Problemf(remote.NotFound, "the replicas do not have this file")
		}
	}
	return nil, remote.Problemf(remote.Busy, "no replica supplies this file")
}
