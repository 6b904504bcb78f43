// Package keyholder is what mixers and custodians share: their own verified view
// of the record, their pins, and the one way to decrypt. Package shuffling makes their shuffles.
//
// These rules hold for every party that has a share of the ballot key. To pin a value
// means to write its hash to a file in the party's key folder, which is never changed
// afterwards.
//  1. It releases shares only of the last list of a complete chain that it has verified
//     itself, from the first entry of the log on.
//  2. A mixer decrypts only if that chain holds its own shuffle.
//  3. It pins the stacks, and a stack's list, before decrypting that list. So it decrypts each box in one
//     list only, and it decrypts every list whole.
//  4. It pins a shuffle's proof before releasing it, and never releases another proof
//     from that seed.
//  5. If the election has a seal, it releases nothing before the unseal entry, nor before its own clock shows the end of a hold
//     or, if the paper ballots were given up, their deadline.
//  6. It checks each of its own shares and proofs before releasing it.
package keyholder

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/keyholder/cores"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/relay"
	"hustings/internal/transport/remote"
	"hustings/internal/util/spill"
	"hustings/internal/util/wait"
)

// SharesFolder is in the data folder, and holds the sealed files of View.Shares.
const SharesFolder = "shares"

// sharesInMemory is enough for 8 million ballots of one element, whose shares then wait for no disk.
const sharesInMemory = 256 << 20

// View is a party's own check of the record. Its Tasks must be running.
type View struct {
	*node.Identity
	State    *election.State
	Verifier *verifier.Verifier
	Store    *chunk.Store
	Swarm    *relay.Swarm
	Cores    *cores.Priority
	// Shares holds those that are made ahead, and those that are lent to other mixers.
	Shares *spill.Store

	keyDir string
	logger *slog.Logger
	log    *remote.Log
	// checked is the size of the log that an earlier run verified.
	checked int64
	// read is the latest checkpoint that this run has verified.
	read wait.Value[record.Checkpoint]
	// noted is the note in the key folder, which binds the party to one log through any restart.
	noted wait.Value[savedPoll]
	// ahead holds the sealed steps of DecryptAhead: a spill.Item for each aheadStep.
	ahead sync.Map
	// sending holds a *semaphore.Weighted for each election.Kind, with a place for each such entry on its way to the board.
	sending sync.Map
}

// Open starts a view with the party's key folder, and a data folder that may be
// empty or old. It does not check again what the party has verified before.
func Open(id *node.Identity, keyDir, dataDir string, logger *slog.Logger) (*View, error) {
	store, err := chunk.OpenStore(dataDir)
	if err != nil {
		return nil, err
	}
	shares, err := spill.Open(store.Beside(SharesFolder), sharesInMemory)
	if err != nil {
		return nil, err
	}
	v := &View{
		Identity: id, State: election.NewState(id.Election), keyDir: keyDir, logger: logger,
		Store: store, Swarm: relay.NewSwarm(store, id.ChunkPeers()),
		log: remote.NewLog(id.Election, id.Peers(election.Board)), Cores: cores.New(), Shares: shares,
	}
	seldom := rate.Sometimes{Interval: time.Minute}
	v.log.OnBehind = func(err error) {
		seldom.Do(func() {
			logger.Error("no replica serves the log that this party has verified: the board has lost entries, or has forked", "error", err)
		})
	}
	saved, found := v.loadPoll()
	if found {
		v.log.Recall(saved.checkpoint)
		v.noted.Set(saved)
	}
	resumed := found && saved.Closed != nil
	if resumed {
		if v.State, err = election.Resume(id.Election, *saved.Closed); err != nil {
			return nil, err
		}
	} else if found {
		v.checked = saved.checkpoint.N
	}
	v.Verifier = verifier.New(verifier.Config{
		State: v.State, Put: store.Put, Chunks: v.Swarm, Scope: verifier.ScopeChain, Pause: v.Cores.Pause,
		Store: store, Memory: validShuffles{v, store.Beside("verified")}, AskSums: AskReplicas(id.Peers(election.Board)),
	})
	if resumed {
		err = v.Verifier.Resume(saved.Inputs)
	}
	return v, err
}

// Tasks returns the work that keeps the view current. Each task runs until its
// context ends, or returns nil when it has no more to do.
func (v *View) Tasks() []func(context.Context) error {
	return []func(context.Context) error{v.Swarm.Run, v.Verifier.Run, v.follow, v.savePoll, v.prefetch}
}

// prefetch fetches the chunks that other mixers hint at, as long as shuffles are still
// to come. Later hints are for shares or plaintexts, which only the parties that count
// need.
func (v *View) prefetch(ctx context.Context) error {
	fetching := false
	_, err := v.Verifier.Wait(ctx, func(s verifier.Status) bool {
		toCome := slices.ContainsFunc(s.Stacks, func(b *verifier.StackStatus) bool { return len(b.Chain)+len(b.Pending) < len(b.Order) })
		if toCome && !fetching {
			v.Swarm.Prefetch(s.Inputs()...)
		} else if fetching && !toCome {
			v.Swarm.Prefetch()
		}
		fetching = toCome
		return s.Complete
	})
	return err
}

// StackStatus returns what the view shows of the stack that a box begins. It is empty if there is no such stack yet.
func (v *View) StackStatus(box int) (status verifier.StackStatus) {
	if stack := v.Verifier.Stack(box); stack != nil {
		status, _ = stack.Status()
	}
	return status
}

// Moved is the number of bytes of the log and of chunks that the party has fetched and served.
func (v *View) Moved() int64 { return v.log.Downloaded() + v.Swarm.Moved() }

// Await waits until done holds of the state machine's summary.
func (v *View) Await(ctx context.Context, done func(election.Summary) bool) error {
	_, err := v.Verifier.Wait(ctx, func(verifier.Status) bool { return done(v.State.Summary()) })
	return err
}

// ErrOvertaken says that other entries came first, so that one no longer fits the log.
var ErrOvertaken = errors.New("the log has moved on")

// Submit posts an entry, and returns nil as soon as the board gives a receipt. The
// board's refusal may be a lie, so Submit returns ErrOvertaken only once the party's
// own view of the log refuses the entry too.
func (v *View) Submit(ctx context.Context, entry election.Entry) error {
	const catchUp = 5 * time.Second
	for {
		err := v.send(ctx, entry)
		refusal, refused := errors.AsType[*election.Refusal](err)
		late := refused && (refusal.Reason == election.OutOfOrder || refusal.Reason == election.TooLate)
		if !late && !errors.As(err, new(*boardapi.TakenError)) {
			return err
		}
		timed, cancel := context.WithTimeout(ctx, catchUp)
		err = v.AwaitDecided(timed, entry)
		cancel()
		if err == nil {
			return ErrOvertaken
		} else if ctx.Err() != nil {
			return err
		}
	}
}

const (
	// maxSending is how many entries of one kind a party has on their way at once. With hundreds of stacks, each would
	// otherwise open a connection of its own, and cause several more between the replicas. The kinds queue
	// apart, or a mixer's first shuffle would wait behind the attempts of all stacks while its deadline runs.
	maxSending = 16
	// slowSending is how long one entry may keep others waiting.
	slowSending = 3 * time.Second
)

// send gives an entry to the board, in its turn.
func (v *View) send(ctx context.Context, entry election.Entry) error {
	stored, _ := v.sending.LoadOrStore(entry.Kind(), semaphore.NewWeighted(maxSending))
	places := stored.(*semaphore.Weighted)
	err := places.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	leave := sync.OnceFunc(func() { places.Release(1) })
	defer leave()
	defer time.AfterFunc(slowSending, leave).Stop()
	_, err = v.Board.Post(ctx, v.Sign(entry))
	return err
}

// Post returns once the view shows an entry, or shows that it was overtaken.
// Either way the caller looks again at what is left to do.
//
// It does not wait for the board's answer, since a refusal takes two replicas and a round of their agreement.
func (v *View) Post(ctx context.Context, entry election.Entry) error {
	waiting, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go func() {
		if err := v.Submit(ctx, entry); err != nil && !errors.Is(err, ErrOvertaken) {
			fail(err)
		}
	}()
	return v.AwaitDecided(waiting, entry)
}

// AwaitDecided waits until the party's view of the log holds an entry, or has moved on
// so that the entry no longer fits.
func (v *View) AwaitDecided(ctx context.Context, entry election.Entry) error {
	err := v.awaitRefused(ctx, entry)
	if err != nil {
		return err
	}
	// The state machine takes each entry a moment before the stacks do.
	now := v.State.Summary()
	_, err = v.Verifier.Wait(ctx, func(s verifier.Status) bool { return now.Phase < election.Mixing || s.Size >= now.Size })
	return err
}

// awaitRefused waits until the state machine would refuse an entry. No other stack's entries can bring that about, so they do not wake it.
func (v *View) awaitRefused(ctx context.Context, entry election.Entry) error {
	refused := func() bool { return v.State.Peek(entry).Refusal != nil }
	box, inOne := election.BoxOf(entry)
	if !inOne {
		return v.Await(ctx, func(election.Summary) bool { return refused() })
	}
	_, err := v.Verifier.Stack(box).Wait(ctx, func(verifier.StackStatus) bool { return refused() })
	return err
}
