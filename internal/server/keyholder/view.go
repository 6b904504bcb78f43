// Package keyholder is what mixers and custodians share: their own verified view
// of the record, the proving of a shuffle, and the one gate to decryption.
//
// For every holder of a share of the ballot key:
//  1. It decrypts only the last list of a complete chain that it has verified
//     itself, from the first entry of the log on.
//  2. A mixer decrypts only if that chain holds its own shuffle.
//  3. It pins the list in its key folder first, and never decrypts another.
//  4. No shuffle's proof leaves its memory before it has checked it.
package keyholder

import (
	"context"
	"errors"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/node"
)

// View is a party's own check of the record. Its Tasks must be running.
type View struct {
	*node.Identity
	State    *election.State
	Verifier *verifier.Verifier
	Store    *chunk.Store
	Swarm    *chunk.Swarm

	keyDir string
	log    *record.Log
	brake  brake
}

// Open starts a view with the party's key folder, and a data folder that may be
// empty or old. If the party has verified the closed poll before, it goes on from there.
func Open(id *node.Identity, keyDir, dataDir string) (*View, error) {
	store, err := chunk.OpenStore(dataDir)
	if err != nil {
		return nil, err
	}
	v := &View{
		Identity: id, State: election.NewState(id.Election), keyDir: keyDir,
		Store: store, Swarm: chunk.NewSwarm(store, id.Holders()),
		log: record.NewLog(id.Election, id.Peers(election.Board)),
	}
	saved, resumed := v.loadPoll()
	if resumed {
		if v.State, err = election.Resume(id.Election, saved.Poll); err != nil {
			return nil, err
		}
		v.log.Recall(saved.checkpoint)
	}
	v.Verifier = verifier.New(verifier.Config{
		State: v.State, Put: store.Put, Chunks: v.Swarm, Store: store, Scope: verifier.ScopeChain, Gate: v.brake.pass,
	})
	if resumed {
		err = v.Verifier.Resume(saved.Input)
	}
	return v, err
}

// Tasks returns the work that keeps the view current. Each task runs until its
// context ends, or returns nil when it has no more to do.
func (v *View) Tasks() []func(context.Context) error {
	reader := &verifier.Reader{Log: v.log, Verifier: v.Verifier}
	return []func(context.Context) error{v.Swarm.Run, v.Verifier.Run, reader.Follow, v.savePoll, v.prefetch}
}

// prefetch follows hints while lists are still to come. The hints after that
// are of shares, which only those who count need.
func (v *View) prefetch(ctx context.Context) error {
	_, err := v.Verifier.Wait(ctx, func(s verifier.Status) bool {
		if s.Closed && len(s.Chain)+len(s.Pending) < len(s.Order) {
			v.Swarm.Prefetch(s.Input)
		} else {
			v.Swarm.PausePrefetch()
		}
		return s.Complete
	})
	return err
}

// Await waits until done holds of the state machine's summary.
func (v *View) Await(ctx context.Context, done func(election.Summary) bool) error {
	_, err := v.Verifier.Wait(ctx, func(verifier.Status) bool { return done(v.State.Summary()) })
	return err
}

// ErrOvertaken says that other entries came first, so that one no longer fits the log.
var ErrOvertaken = errors.New("the log has moved on")

// Submit returns nil as soon as the board gives a receipt for an entry. It gives
// ErrOvertaken only once the view shows the reason, since a refusal may be a lie.
func (v *View) Submit(ctx context.Context, entry election.Entry) error {
	const catchUp = 5 * time.Second
	for {
		_, err := v.Board.Post(ctx, v.Sign(entry))
		refusal, refused := errors.AsType[*election.Refusal](err)
		late := refused && (refusal.Reason == election.OutOfOrder || refusal.Reason == election.TooLate)
		if !late && !errors.As(err, new(*record.TakenError)) {
			return err
		}
		timed, cancel := context.WithTimeout(ctx, catchUp)
		err = v.AwaitRefusal(timed, entry)
		cancel()
		if err == nil {
			return ErrOvertaken
		} else if ctx.Err() != nil {
			return err
		}
	}
}

// Post returns once the view shows an entry, or shows that it was overtaken.
// Either way the caller looks again at what is left to do.
func (v *View) Post(ctx context.Context, entry election.Entry) error {
	if err := v.Submit(ctx, entry); err != nil && !errors.Is(err, ErrOvertaken) {
		return err
	}
	return v.AwaitRefusal(ctx, entry)
}

// AwaitRefusal waits until the view's log would refuse an entry, as it does one that it holds.
func (v *View) AwaitRefusal(ctx context.Context, entry election.Entry) error {
	return v.Await(ctx, func(election.Summary) bool { return v.State.Peek(entry).Refusal != nil })
}
