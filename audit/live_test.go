package audit_test

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"hustings/audit"
	"hustings/internal/chunk"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/election"
	"hustings/internal/electiontest"
	"hustings/internal/record"
)

// mirror is a web server whose copy of the record grows.
type mirror struct {
	mu    sync.Mutex
	files files
}

func (m *mirror) publish(f files) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.Copy(m.files, f)
}

func (m *mirror) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.files.ServeHTTP(w, r)
}

func serve(t *testing.T, h http.Handler) *httptest.Server {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server
}

// follower runs Verify with Follow, and tells when it finishes each step.
type follower struct {
	steps  chan string
	report chan *audit.Report
}

func follow(t *testing.T, url string) follower {
	f := follower{make(chan string, 1000), make(chan *audit.Report, 1)}
	go func() {
		f.report <- verifyAt(t, url, audit.Options{Follow: true, Progress: func(step string, fraction float64) {
			if fraction == 1 {
				f.steps <- step
			}
		}})
	}()
	return f
}

func (f follower) await(t *testing.T, want string) {
	t.Helper()
	for {
		select {
		case step := <-f.steps:
			if step == want {
				return
			}
		case r := <-f.report:
			t.Fatalf("the checker ended before it had checked %s: %s", want, r.Error)
		}
	}
}

func TestFollowingChecksEachStepAsItLandsAndOutlivesItsServer(t *testing.T) {
	p := openPoll(t, electiontest.Config{Mixers: 2}, 4)
	m := &mirror{files: p.Files()}
	first, second := serve(t, m), serve(t, m)
	book := record.Network{Version: record.NetworkVersion, Nodes: map[election.Party]record.Address{
		{Role: election.Board, Index: 0}: {Public: first.URL},
		{Role: election.Board, Index: 1}: {Public: second.URL},
	}}
	m.publish(files{"network": book.Bytes()})
	f := follow(t, first.URL)
	f.await(t, "the log (voting, 4 ballots)")
	first.Close()

	p.Vote(markings[:3]...)
	list := p.Shuffle(p.Close(), 0, 0)
	m.publish(p.Files())
	f.await(t, "the shuffle of mixer:1")
	list = p.Shuffle(list, 1, 1)
	p.Decrypt(list, 1)
	m.publish(p.Files())
	f.await(t, "the decryption of mixer:2")
	p.Decrypt(list, 0)
	m.publish(p.Files())
	f.await(t, "the decryption of mixer:1, mixer:2")
	p.PostResult(list)
	m.publish(p.Files())
	wantResult(t, <-f.report, p)
}

func TestB1AFollowerKeepsProofOfAFork(t *testing.T) {
	p := openPoll(t, electiontest.Config{}, 2)
	other := p.Branch(t)
	p.Vote(markings[0])
	other.Vote(markings[1:3]...)
	m := &mirror{files: p.Files()}
	f := follow(t, serve(t, m).URL)
	f.await(t, "the log (voting, 3 ballots)")
	m.publish(other.Files())
	r := <-f.report
	if wantFailure(t, r, "A17", "board:1, board:2, board:3"); r.Fork == nil {
		t.Error("the report has no proof")
	}
}

func TestAMirrorIsCheckedWithoutFollowing(t *testing.T) {
	p := openPoll(t, electiontest.Config{}, 4)
	wantFailure(t, verifyAt(t, serve(t, p.Files()).URL, audit.Options{}), "A14", "board")
	p.Close()
	p.Finish()
	wantResult(t, verifyAt(t, serve(t, p.Files()).URL+"/", audit.Options{}), p)
	wantFailure(t, verifyAt(t, serve(t, files{}).URL, audit.Options{}), "A1", "publisher")
}

// slowSource makes a reader wait for a chunk that is missing, as a swarm does.
type slowSource struct {
	*electiontest.Chunks
	reads atomic.Int64
}

func (s *slowSource) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	s.reads.Add(1)
	data, err := s.Chunks.Get(ctx, h)
	if errors.Is(err, chunk.ErrMissing) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return data, err
}

// rig feeds a poll's log to a running engine, as a replica does.
type rig struct {
	*audit.Engine
	t      *testing.T
	p      *poll
	source *slowSource
	state  *election.State
}

func newRig(t *testing.T, p *poll, config audit.EngineConfig) *rig {
	r := &rig{t: t, p: p, source: &slowSource{Chunks: p.Chunks}, state: election.NewState(p.Election)}
	config.State, config.Put, config.Chunks = r.state, p.Chunks.Put, r.source
	r.Engine = audit.NewEngine(config)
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

func (r *rig) settle(size int) audit.Status {
	r.feed(size)
	return must(r.Wait(r.t.Context(), func(s audit.Status) bool { return s.Settled }))
}

func linksOf(s audit.Status) (entries []int64) {
	for _, link := range s.Chain {
		entries = append(entries, link.Entry)
	}
	return entries
}

func TestTheChainDoesNotDependOnTiming(t *testing.T) {
	base := openPoll(t, electiontest.Config{}, len(markings))
	base.Close()
	for _, c := range goodRecords {
		p := base.Branch(t)
		c.build(p)
		want := newRig(t, p, audit.EngineConfig{Scope: audit.ScopeAll}).settle(len(p.Entries))

		stepwise := newRig(t, p, audit.EngineConfig{Scope: audit.ScopeAll})
		var got audit.Status
		for size := len(base.Entries); size <= len(p.Entries); size++ {
			stepwise.Preview(p.Entries[size-1])
			got = stepwise.settle(size)
			if !slices.Equal(linksOf(got), linksOf(want)[:len(got.Chain)]) {
				t.Errorf("%s: the chain was %v on its way to %v", c.name, linksOf(got), linksOf(want))
			}
		}
		if got.Count.Result.Digest() != want.Count.Result.Digest() || !slices.Equal(rejections(got.Rejected), c.rejected) {
			t.Errorf("%s: entry by entry gives %+v", c.name, got)
		}
		if s := newRig(t, p, audit.EngineConfig{}).settle(len(p.Entries)); !s.Complete || s.Last != want.Last || s.Count != nil {
			t.Errorf("%s: a mixer's engine gives %+v", c.name, s)
		}
	}
}

func TestPreviewsDoTheWorkEarlyAndShowNothing(t *testing.T) {
	p := openPoll(t, electiontest.Config{Mixers: 2}, 4)
	list := p.Shuffle(p.Close(), 0, 0, 1)
	counted := make(chan bool, 10)
	r := newRig(t, p, audit.EngineConfig{Scope: audit.ScopeCount, Progress: func(step string, fraction float64) {
		if strings.HasPrefix(step, "the decryption") && fraction == 1 {
			counted <- true
		}
	}})
	r.settle(len(p.Entries))
	honest := []election.Entry{p.NewDecryption(0, list, nil), p.NewDecryption(1, list, nil)}
	r.Preview(p.Sign(honest[0]))
	r.Preview(p.Sign(honest[1]))
	<-counted
	if s, _ := r.Status(); s.Count != nil || len(s.Decrypted) > 0 {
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
	r := newRig(t, p, audit.EngineConfig{Scope: audit.ScopeCount})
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

func TestAMixerChecksItsOwnWorkOnce(t *testing.T) {
	p := openPoll(t, electiontest.Config{Mixers: 1}, 4)
	first := p.Close()
	r := newRig(t, p, audit.EngineConfig{Gate: func(context.Context) error { return errors.New("the work was repeated") }})
	r.settle(len(p.Entries))
	wrong, right := p.NewShuffle(0, 0, first, duplicateRow(first.RowSize)), p.NewShuffle(0, 0, first, nil)
	if _, verdict := errors.AsType[*shuffle.CheckError](r.Check(t.Context(), wrong, p.Chunks)); !verdict {
		t.Error("a wrong shuffle passes")
	}
	if err := r.Check(t.Context(), right, new(electiontest.Chunks)); !errors.Is(err, chunk.ErrMissing) {
		t.Errorf("a missing chunk gives %v", err)
	}
	if err := r.Check(t.Context(), right, p.Chunks); err != nil {
		t.Error(err)
	}
	p.PostShuffle(right)
	if s := r.settle(len(p.Entries)); !s.Complete {
		t.Errorf("got %+v", s)
	}
}
