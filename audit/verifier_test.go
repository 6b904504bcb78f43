package audit_test

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/testkit/electiontest"
)

// These tests drive package verifier directly, on the records that test Verify.

// slowSource makes a reader wait for a chunk that is missing, as a swarm does.
type slowSource struct {
	*electiontest.Chunks
	reads atomic.Int64
	asked sync.Map
}

func (s *slowSource) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	s.reads.Add(1)
	s.asked.Store(h, true)
	data, err := s.Chunks.Get(ctx, h)
	if errors.Is(err, chunk.ErrMissing) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return data, err
}

// rig feeds a poll's log to a running verifier, as a replica does.
type rig struct {
	*verifier.Verifier
	t      *testing.T
	p      *poll
	source *slowSource
	state  *election.State
}

func newRig(t *testing.T, p *poll, config verifier.Config) *rig {
	r := &rig{t: t, p: p, source: &slowSource{Chunks: p.Chunks}, state: election.NewState(p.Election)}
	config.State = r.state
	config.Put = p.Chunks.Put
	config.Chunks = r.source
	r.Verifier = verifier.New(config)
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	wg.Go(func() {
		if err := r.Run(t.Context()); err != nil {
			t.Error(err)
		}
	})
	return r
}

// feed adds the log's entries up to size.
func (r *rig) feed(size int) {
	for _, raw := range r.p.Entries[r.state.Summary().Size:size] {
		c := r.p.Vouch(raw)
		index := r.state.Apply(c).Index
		if roll, ok := c.Entry.(*election.Roll); ok {
			r.state.LoadRoll(r.p.Read(roll.Keys))
		}
		if err := r.Add(index, c.Entry); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *rig) settle(size int) verifier.Status {
	r.feed(size)
	return must(r.Wait(r.t.Context(), func(s verifier.Status) bool { return s.Settled }))
}

func linksOf(s verifier.Status) (entries []int64) {
	for _, link := range s.Stacks[0].Chain {
		entries = append(entries, link.Entry)
	}
	return entries
}

func TestTheChainDoesNotDependOnTiming(t *testing.T) {
	base := openPoll(t, electiontest.Config{}, len(markings))
	base.Close()
	for _, c := range slices.Concat(goodRecords, slicedRecords) {
		p := base.Branch(t)
		c.build(p)
		wantSameChainEntryByEntry(t, c.name, p, c.rejectedIn(p.Version))
	}
}

func wantSameChainEntryByEntry(t *testing.T, name string, p *poll, rejected []string) {
	want := newRig(t, p, verifier.Config{Scope: verifier.ScopeAll}).settle(len(p.Entries))
	stepwise := newRig(t, p, verifier.Config{Scope: verifier.ScopeAll})
	var got verifier.Status
	for size := lastOf(p.Entries, election.KindClose) + 1; size <= len(p.Entries); size++ {
		stepwise.Preview(p.Entries[size-1])
		got = stepwise.settle(size)
		if !slices.Equal(linksOf(got), linksOf(want)[:len(linksOf(got))]) {
			t.Errorf("%s: the chain was %v on its way to %v", name, linksOf(got), linksOf(want))
		}
	}
	if got.Count.Result.Digest() != want.Count.Result.Digest() || !slices.Equal(rejections(got.Rejected), rejected) {
		t.Errorf("%s: entry by entry gives %+v", name, got)
	}
	if s := newRig(t, p, verifier.Config{}).settle(len(p.Entries)); !s.Complete || s.ChainEnds() != want.ChainEnds() || s.Count != nil {
		t.Errorf("%s: a mixer's verifier gives %+v", name, s)
	}
}

func TestPreviewsDoTheWorkEarlyAndShowNothing(t *testing.T) {
	p := openPoll(t, electiontest.Config{Mixers: 2}, 4)
	list := p.Shuffle(p.Close(), 0, 0, 1)
	counted := make(chan bool, 10)
	r := newRig(t, p, verifier.Config{Scope: verifier.ScopeCount, Progress: func(step string, fraction float64) {
		if strings.HasPrefix(step, "the decryption") && fraction == 1 {
			counted <- true
		}
	}})
	r.settle(len(p.Entries))
	honest := []election.Entry{p.NewDecryption(0, list, nil), p.NewDecryption(1, list, nil)}
	r.Preview(p.Sign(honest[0]))
	r.Preview(p.Sign(honest[1]))
	<-counted
	if s, _ := r.Status(); s.Count != nil || s.Stacks[0].Opened || len(s.Stacks[0].Undecrypted) != 2 {
		t.Errorf("previews alone give %+v", s)
	}

	// The log then gets a wrong decryption in place of the previewed one.
	p.Post(honest[0], p.NewDecryption(1, list, duplicateRow(group.ElementSize)))
	if s := r.settle(len(p.Entries)); s.Count != nil || !slices.Equal(rejections(s.Rejected), []string{"mixer:2 D5"}) {
		t.Errorf("got %+v", s)
	}
	p.Decrypt(list, 1)
	if s := r.settle(len(p.Entries)); s.Count == nil || s.Count.Result.Digest() != p.Expected().Digest() {
		t.Errorf("got %+v", s)
	}
}

func TestAPreviewWhoseChunksNeverComeHoldsNothingUp(t *testing.T) {
	p := openPoll(t, electiontest.Config{Mixers: 1}, 4)
	c := p.NewShuffle(0, 0, p.Close(), nil)
	p.Post(&election.Attempt{Number: 1, Shuffling: c.Shuffling})
	r := newRig(t, p, verifier.Config{Scope: verifier.ScopeCount})
	r.settle(len(p.Entries))

	phantom := *c
	phantom.Proof.Index = election.Hash{1}
	r.Preview(p.Sign(&phantom))
	for r.source.reads.Load() == 0 {
		runtime.Gosched()
	}
	p.Post(c)
	if s := r.settle(len(p.Entries)); !s.Complete || len(s.Rejected) > 0 {
		t.Errorf("got %+v", s)
	}
}

// A preview brings its lists, and need never reach the log.
func TestAMixersPreviewsAreBounded(t *testing.T) {
	p := openPoll(t, electiontest.Config{Mixers: 1}, 4)
	c := p.NewShuffle(0, 0, p.Close(), nil)
	p.Post(&election.Attempt{Number: 1, Shuffling: c.Shuffling})
	r := newRig(t, p, verifier.Config{})
	r.settle(len(p.Entries))
	for i := range 8 {
		phantom := *c
		phantom.Output.Index = election.Hash{byte(i)}
		r.Preview(p.Sign(&phantom))
	}
	r.Preview(p.Sign(c))
	for began := time.Now(); time.Since(began) < 300*time.Millisecond; time.Sleep(time.Millisecond) {
		if _, read := r.source.asked.Load(c.Output.Index); read {
			t.Fatal("a ninth preview's list was fetched")
		}
	}
	p.Post(c)
	if s := r.settle(len(p.Entries)); !s.Complete {
		t.Errorf("got %+v", s)
	}
}

// memory is a verifier.Memory that lasts for one test.
type memory struct{ sync.Map }

func (m *memory) Remember(entry string) { m.Store(entry, true) }

func (m *memory) Knows(entry string) bool {
	_, known := m.Load(entry)
	return known
}

func TestARestartChecksNoValidShuffleAgain(t *testing.T) {
	p, kept := openPoll(t, electiontest.Config{Mixers: 2}, 4), new(memory)
	first := p.Shuffle(p.Close(), 0, 0)
	p.PostShuffle(p.NewShuffle(1, 1, first, duplicateRow(first.RowSize)))
	if s := newRig(t, p, verifier.Config{Memory: kept}).settle(len(p.Entries)); s.Complete || len(s.Rejected) != 1 {
		t.Fatalf("got %+v", s)
	}
	p.Shuffle(first, 1, 1)
	var steps sync.Map
	s := newRig(t, p, verifier.Config{Memory: kept, Progress: func(step string, _ float64) { steps.Store(step, true) }}).settle(len(p.Entries))
	if _, again := steps.Load("the shuffle of mixer:1"); again || !s.Complete || len(s.Rejected) != 1 {
		t.Errorf("got %+v, and the first link was checked again: %v", s, again)
	}
}

// passes is a verifier.Memory that only tells of each check that passes.
type passes chan string

func (passes) Knows(string) bool       { return false }
func (p passes) Remember(check string) { p <- check }

// The first mixer is slow to prove, and no attempt is in the log yet.
func TestNoProofWaitsBehindAMissingOne(t *testing.T) {
	p := openPoll(t, electiontest.Config{}, 5)
	list := p.Close()
	passed := make(passes, len(p.Mixers))
	r := newRig(t, p, verifier.Config{Scope: verifier.ScopeCount, Memory: passed})
	r.settle(len(p.Entries))
	for mixer := range p.Mixers {
		c := p.NewShuffle(mixer, mixer, list, nil)
		if mixer > 0 {
			r.Preview(p.Sign(c))
			<-passed
		}
		list = p.PostShuffle(c)
	}
	if s, _ := r.Status(); len(s.Stacks[0].Chain)+len(s.Stacks[0].Pending) > 0 {
		t.Error("a preview shows as a link")
	}
	if s := r.settle(len(p.Entries)); !s.Complete || len(passed) != 1 {
		t.Errorf("the chain is complete: %v, after %d more checks", s.Complete, len(passed))
	}
}
