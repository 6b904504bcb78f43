package verifier

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// Scope is how much of the mix a Verifier checks.
type Scope int

// The scopes. Each includes the one before.
const (
	// ScopeChain checks the shuffles that may join a chain, and until the result whether
	// the slices hold, as a mixer must.
	ScopeChain Scope = iota
	// ScopeCount also checks full decryptions and counts, as a replica must.
	ScopeCount
	// ScopeAll then checks the entries that the result does not rest on, to name every cheat.
	ScopeAll
)

// maxJobs is how many stacks are worked on at once. Each job uses every core, so
// more would only take memory, and fewer would leave cores idle on small stacks.
const maxJobs = 4

// Config is what a Verifier works with.
type Config struct {
	// State is the state machine to which the added entries were applied.
	State *election.State
	// Put stores the first lists, which are made from the ballots as they come.
	Put chunk.Sink
	// Chunks gives the record's chunks, and those that Put stored.
	Chunks chunk.Source
	// Store, if set, is where Chunks puts what it fetches. The verifier then begins to
	// decode lists as they arrive, in scratch files beside it.
	Store *chunk.Store
	Scope Scope
	// Memory, if set, lets the verifier skip the shuffles that it verified before a restart.
	Memory Memory
	// KeepsSums makes each stack keep the window sums of its lists, and AskSums, if set, asks for another's. See sums.go.
	KeepsSums bool
	AskSums   AskSums
	// Pause, if set, is called before Run reads each chunk, and holds its work back
	// by blocking.
	Pause func(context.Context) error
	// Progress, if set, hears how far the current step is, from 0 to 1.
	Progress func(step string, fraction float64)
}

// Memory remembers, by name, the checks of shuffles that have passed. Nobody else
// must be able to add to it.
type Memory interface {
	Knows(check string) bool
	Remember(check string)
}

// Verifier works out the valid chains and the count of a growing log. Each piece
// of work starts as soon as its inputs exist. One goroutine calls Add and one
// calls Run; the other methods are safe for concurrent use.
type Verifier struct {
	config   Config
	election *election.Election
	jobs     chan struct{}
	roots    *rootCache

	// Only Add and its like use these fields.
	params []*shuffle.Params // nil until the keys are complete
	firsts *chunk.FirstLists
	// ballots counts those of each class, and papers their ciphertexts since filling was set.
	ballots []int
	papers  int

	// mu guards the fields below, and those of every Stack.
	mu      sync.Mutex
	changed wait.Broadcast
	status  *Status // nil while it is out of date
	size    int64
	filling []Filling
	// stacks is set once, at the close.
	stacks []*Stack
	count  *Count // perhaps from previews, so not yet to be shown
}

// New returns the verifier of an empty log.
func New(config Config) *Verifier {
	v := &Verifier{config: config, election: config.State.Election(), jobs: make(chan struct{}, maxJobs)}
	if config.Store != nil {
		v.roots = newRootCache(v.election.Group, config.Store)
	}
	v.firsts = chunk.NewFirstLists(config.Put, v.election)
	v.ballots = make([]int, len(v.election.Classes))
	return v
}

// Stacks returns what follows each stack, in order, or nil before the close.
func (v *Verifier) Stacks() []*Stack {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.stacks
}

// Stack returns what follows the stack that a box begins, or nil if there is none yet.
func (v *Verifier) Stack(box int) *Stack {
	stacks := v.Stacks()
	if at, found := slices.BinarySearchFunc(stacks, box, func(b *Stack, box int) int { return b.Index - box }); found {
		return stacks[at]
	}
	return nil
}

// update changes the verifier under its lock, and wakes whoever waits on it or on
// one of the given stacks.
func (v *Verifier) update(change func(), stacks ...*Stack) {
	v.mu.Lock()
	defer v.mu.Unlock()
	change()
	v.status = nil
	v.changed.Raise()
	for _, b := range stacks {
		b.status = nil
		b.outlook = nil
		b.changed.Raise()
	}
}

// Add takes the log's entries in order, each after the State has applied it.
// Claims may be left out. It keeps no reference to entry.
func (v *Verifier) Add(index int64, entry election.Entry) error {
	stacks := v.Stacks()
	change := func(*Stack) {}
	switch entry := entry.(type) {
	case *election.Claim:
		return nil
	case *election.Ballot:
		return v.AddBallot(v.election.Classes[entry.Class], entry.Ciphertext)
	case *election.Close:
		inputs, err := v.finishFirstLists()
		if err != nil {
			return err
		}
		return v.close(inputs, index+1)
	case *election.Result:
		change = func(b *Stack) { b.resultLogged = true }
	default:
		box, inOne := election.BoxOf(entry)
		if inOne {
			stacks = []*Stack{v.Stack(box)}
		}
		if inOne || entry.Kind() == election.KindMove || entry.Kind() == election.KindStandIn {
			notice := v.config.State.Notices(index)[0]
			change = func(b *Stack) { b.log(b.newItem(notice)) }
		}
	}
	v.update(func() {
		for _, b := range stacks {
			change(b)
		}
		v.size = index + 1
	}, stacks...)
	return nil
}

// Resume takes the place of the entries up to the close, for a State that
// election.Resume made. The caller must have made each stack's first list from those
// entries before.
func (v *Verifier) Resume(inputs []election.Blob) error {
	return v.close(inputs, v.config.State.Summary().Size)
}

// close begins to follow each stack, from its first list and a log of some size.
func (v *Verifier) close(inputs []election.Blob, size int64) error {
	if err := v.makeParams(); err != nil {
		return err
	}
	var stacks []*Stack
	for i, stack := range v.config.State.Stacks() {
		mix := NewMix(v.config.State, stack, v.params)
		mix.roots = v.roots
		stacks = append(stacks, newStack(v, mix, inputs[i]))
	}
	v.update(func() {
		v.stacks = stacks
		v.filling = nil
		v.size = size
	})
	return nil
}

// maxPreviews bounds one party's previews in a stack. Each may bring a whole list, and none need
// ever reach the log. An honest mixer has two or three.
const maxPreviews = 8

// Preview takes a mixer's signed entry with blobs that is on its way to the log, so
// that checking can start while its chunks still travel. A preview never adds to
// what a status shows. Anything else, and anything forged, is ignored.
func (v *Verifier) Preview(raw []byte) {
	if len(raw) == 0 || !slices.Contains([]election.Kind{election.KindCompletion, election.KindDecryption, election.KindSlice}, election.Kind(raw[0])) {
		return
	}
	entry, err := v.election.Authenticate(slices.Clone(raw))
	if err != nil || !v.config.State.Expects(entry) {
		return
	}
	box, _ := election.BoxOf(entry)
	b := v.Stack(box)
	if b == nil {
		return
	}
	it := b.newItem(election.Notice{Index: previewed, Entry: entry})
	v.update(func() {
		if slices.ContainsFunc(b.previews, func(old item) bool { return old.key == it.key }) || b.previewed[it.author] == maxPreviews {
			return
		}
		b.previewed[it.author]++
		b.previews = append(slices.DeleteFunc(b.previews, func(old item) bool {
			return old.author == it.author && old.Entry.Kind() == entry.Kind()
		}), it)
	}, b)
}

// Run does the checking, until ctx ends or a chunk cannot be read. It returns
// nil in the first case.
func (v *Verifier) Run(ctx context.Context) error {
	g, running := errgroup.WithContext(ctx)
	src := v.config.Chunks
	if v.config.Pause != nil {
		src = pausedSource{src, v.config.Pause}
	}
	if v.roots != nil {
		g.Go(func() error { return v.decodeAhead(running, src) })
	}
	if v.config.Scope >= ScopeCount {
		g.Go(func() error { return v.countVotes(running) })
	}
	g.Go(func() error { return v.prepare(running, src) })
	g.Go(func() error {
		_, err := v.Wait(running, func(s Status) bool { return s.Closed })
		for _, b := range v.Stacks() {
			g.Go(func() error { return b.run(running, src) })
		}
		return err
	})
	if err := g.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}
