package verifier

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// Scope is how much of the mix a Verifier checks.
type Scope int

// The scopes. Each includes the one before.
const (
	// ScopeChain checks the shuffles that may join the chain, as a mixer must.
	ScopeChain Scope = iota
	// ScopeCount also checks the decryptions and counts, as a replica must.
	ScopeCount
	// ScopeAll then checks the shuffles that the chain passed by, to name every cheat.
	ScopeAll
)

// ballotsPerSignal is how many ballots make a change that Status signals.
const ballotsPerSignal = 1 << 14

// Config is what a Verifier works with.
type Config struct {
	// State is the state machine to which the added entries were applied.
	State *election.State
	// Put stores the first list, which is made from the ballots as they come.
	Put chunk.Sink
	// Chunks gives the record's chunks, and those that Put stored.
	Chunks chunk.Source
	// Store, if set, is where Chunks puts what it fetches. The engine then begins to
	// decode lists as they arrive, in a scratch file as large as they are.
	Store *chunk.Store
	Scope Scope
	// Gate, if set, is called before Run reads each chunk, and holds its work back
	// by blocking.
	Gate func(context.Context) error
	// Progress, if set, hears how far the current step is, from 0 to 1.
	Progress func(step string, fraction float64)
}

// Verifier works out the valid chain and the count of a growing log. Each piece
// of work starts as soon as its inputs exist. One goroutine calls Add and one
// calls Run; the other methods are safe for concurrent use.
type Verifier struct {
	config   Config
	election *election.Election
	first    *chunk.Writer

	mu       sync.Mutex
	changed  wait.Broadcast
	mix      *Mix
	ballots  int
	prepared int // the number of ballots for which the generators are ready
	begun    []election.Hash
	closed   bool
	input    election.Blob
	logged   []item
	previews []item // at most one of each kind for each party
	verdicts verdicts
	count    *Count // perhaps from previews, so not yet to be shown
}

// New returns the engine of an empty log.
func New(config Config) *Verifier {
	e := config.State.Election()
	return &Verifier{
		config: config, election: e, first: chunk.NewWriter(config.Put, e.CiphertextSize()),
		verdicts: verdicts{},
	}
}

// update changes the engine under its lock, and wakes whoever waits on it.
func (e *Verifier) update(change func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	change()
	e.changed.Raise()
}

// Add takes the log's entries in order, each after the State has applied it.
// Claims may be left out. It keeps no reference to entry.
func (e *Verifier) Add(index int64, entry election.Entry) error {
	switch entry := entry.(type) {
	case *election.Ballot:
		if _, err := e.first.Write(entry.Ciphertext); err != nil {
			return fmt.Errorf("store the list of ballots: %w", err)
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.ballots++; e.ballots%ballotsPerSignal == 0 {
			e.begun = e.first.Hashes()
			e.changed.Raise()
		}
	case *election.Confirm, *election.MixerKey:
		if e.config.State.Keys() != nil && e.mix == nil {
			mix, err := NewMix(e.config.State)
			e.update(func() { e.mix = mix })
			return err
		}
	case *election.Close:
		input, err := e.first.Finish()
		if err != nil {
			return fmt.Errorf("store the list of ballots: %w", err)
		}
		e.update(func() { e.closed, e.input = true, input })
	case *election.Completion, *election.Move, *election.Decryption,
		*election.StandIn, *election.StandInShuffle, *election.HolderDecryption:
		it := newItem(e.election, e.config.State.Notices(index)[0])
		e.update(func() { e.logged = append(e.logged, it) })
	case *election.Claim:
	default:
		e.update(func() {})
	}
	return nil
}

// Resume takes the place of the entries up to the close, for a State that
// election.Resume made. The caller must have made input from those entries before.
func (e *Verifier) Resume(input election.Blob) error {
	mix, err := NewMix(e.config.State)
	e.update(func() { e.mix, e.ballots, e.closed, e.input = mix, input.Rows, true, input })
	return err
}

// Preview takes a signed completion or decryption that is on its way to the log,
// so that checking can start while its chunks still travel. A preview never adds
// to what Status shows. Anything else, and anything forged, is ignored.
func (e *Verifier) Preview(raw []byte) {
	if len(raw) == 0 || election.Kind(raw[0]) != election.KindCompletion && election.Kind(raw[0]) != election.KindDecryption {
		return
	}
	entry, err := e.election.Authenticate(slices.Clone(raw))
	if err != nil || e.config.State.Peek(entry).Refusal != nil {
		return
	}
	it := newItem(e.election, election.Notice{Index: previewed, Entry: entry})
	e.update(func() {
		e.previews = append(slices.DeleteFunc(e.previews, func(old item) bool {
			return old.author == it.author && old.Entry.Kind() == entry.Kind()
		}), it)
	})
}

// Link is one shuffle in the chain.
type Link struct {
	Entry      int64                `json:"entry"`
	Party      election.Party       `json:"party"`
	Completion *election.Completion `json:"-"`
}

// Status is what a Verifier knows at one moment.
type Status struct {
	// Mix is nil until the keys are complete.
	Mix     *Mix
	Ballots int
	// Begun names chunks that are stored, and that Input will start with.
	Begun []election.Hash
	// Closed says that Input, the list of the ballots' ciphertexts, is stored.
	Closed bool
	Input  election.Blob
	// Chain holds the links that are verified, and Pending those that follow if
	// their proofs hold. Order is the order of mixers on the same assumption.
	Chain, Pending []Link
	Order          []election.Party
	// Last is the output of Chain, or Input. Once Complete, it is the list to decrypt.
	Last     election.Blob
	Complete bool
	// Decrypted lists who has a valid decryption in the log, and Undecrypted whose
	// decryption a complete chain still needs: a mixer's, or a lost one's holders'.
	Decrypted, Undecrypted []election.Party
	// Rejected holds, in log order, the entries that were found wrong.
	Rejected []*Finding
	// Count is nil until the whole mix is verified.
	Count *Count
	// Settled says that nothing in the entries so far is left to check.
	Settled bool
}

// Status returns a snapshot, and a channel that is closed when it is out of
// date, or when any entry but a claim or ballot is added.
func (e *Verifier) Status() (Status, <-chan struct{}) {
	e.mu.Lock()
	defer e.mu.Unlock()
	r := e.replay(e.logged)
	s := Status{
		Mix: e.mix, Ballots: e.ballots, Begun: e.begun, Closed: e.closed, Input: e.input, Last: e.input,
		Order: r.order, Complete: r.complete(), Settled: e.plan(e.logged) == nil,
	}
	for i, it := range r.links {
		link := Link{it.Index, it.author, it.shuffle}
		if i < r.standing() {
			s.Chain, s.Last = append(s.Chain, link), link.Completion.Output
		} else {
			s.Pending = append(s.Pending, link)
		}
	}
	if s.Complete {
		chosen, missing := r.decryptions(e.logged, e.verdicts.stands)
		for _, it := range chosen {
			s.Decrypted = append(s.Decrypted, it.author)
		}
		if s.Undecrypted = missing; missing == nil {
			s.Count = e.count
		}
	}
	for _, it := range e.logged {
		if verdict := e.verdicts[it.key]; verdict != nil {
			s.Rejected = append(s.Rejected, Failf(verdict.Check, it.author.String(), "its %s is wrong: %s", noun(it), verdict.Reason).At(it.Index))
		} else if d := it.decryption; d != nil && s.Complete && d.List != s.Last.Index {
			s.Rejected = append(s.Rejected, Failf(CheckLastList, it.author.String(), "it decrypted a list that is not the chain's last").At(it.Index))
		}
	}
	return s, e.changed.Next()
}

func noun(it item) string {
	if it.shuffle != nil {
		return "shuffle"
	}
	return "decryption"
}

func (e *Verifier) replay(items []item) *replay {
	return newReplay(e.election, e.input, items, e.verdicts)
}

// Wait returns the first status of which done holds, or fails when ctx ends.
func (e *Verifier) Wait(ctx context.Context, done func(Status) bool) (Status, error) {
	for {
		s, changed := e.Status()
		if done(s) {
			return s, nil
		}
		if !wait.For(ctx, changed) {
			return s, context.Cause(ctx)
		}
	}
}

// Check verifies a completion or a decryption now, whether or not it is in the
// log, reading src and not asking Gate. The keys must be complete. A
// *shuffle.CheckError says that the entry is wrong. The verdict is kept, so a mixer
// that checks its own work before releasing it does not check it again.
func (e *Verifier) Check(ctx context.Context, entry election.Entry, src chunk.Source) error {
	it := newItem(e.election, election.Notice{Index: previewed, Entry: entry})
	e.mu.Lock()
	known, mix := e.verdicts.known(it), e.mix
	e.mu.Unlock()
	if !known {
		if err := e.judge(ctx, &job{mix: mix, items: []item{it}}, src); err != nil {
			return err
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if verdict := e.verdicts[it.key]; verdict != nil {
		return &shuffle.CheckError{Check: verdict.Check, Reason: verdict.Reason}
	}
	return nil
}
