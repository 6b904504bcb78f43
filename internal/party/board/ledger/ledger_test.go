package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/ledger"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff/catchup"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/remote"
)

// lone opens a ledger on some entries. Its one peer serves the given logs, whatever is in them.
func lone(t testing.TB, p *electiontest.Poll, dir string, entries [][]byte, served ...[][]byte) *ledger.Ledger {
	if entries != nil {
		writeOldLog(t, p, dir, entries)
	}
	open := func(dir string) *logstore.Store {
		store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
		check(t, err)
		t.Cleanup(func() { check(t, store.Close()) })
		return store
	}
	logs := map[tlog.Tree]*logstore.Store{}
	for _, log := range served {
		store := open(t.TempDir())
		logs[store.Append(log)] = store
	}
	cfg := ledgerConfig(p.Election, p.Chunks, dir, open(dir))
	cfg.Peers.Replicas = []int{1}
	cfg.Peers.Get = func(_ context.Context, _ int, log tlog.Tree, index int64) ([]byte, error) {
		return catchup.Serve(logs[log], log.N, index)
	}
	l := ledger.New(cfg)
	check(t, l.Load(t.Context()))
	t.Cleanup(func() { check(t, l.Close()) })
	return l
}

func voters(entries ...[]byte) []byte { return record.AppendBundle([]byte{1}, entries...) }

// forge spoils an entry's proof, which ends it.
func forge(raw []byte) []byte {
	forged := bytes.Clone(raw)
	forged[len(forged)-20] ^= 1
	return forged
}

// Whether a replica gets batches one by one or all at once, and whether or not it suspects their author, the same are void.
func TestVoidBatches(t *testing.T) {
	p, setUp := openPoll(t, electiontest.Config{}, 3)
	e := p.Entries
	claim := func(voter int) []byte { return e[setUp+2*voter] }
	ballot := func(voter int) []byte { return e[setUp+2*voter+1] }
	roll := slices.IndexFunc(e, func(raw []byte) bool { return election.Kind(raw[0]) == election.KindRoll })
	type step struct {
		batch []byte
		adds  int
	}
	steps := []step{
		{voters(claim(0)), 0}, // The log has no key for it yet.
		{ledger.NoticeBatch(e[roll], nil), 0},
		{ledger.NoticeBatch(forge(e[roll]), certificate), 0},
	}
	for _, raw := range e[roll:setUp] {
		steps = append(steps, step{ledger.NoticeBatch(raw, certificate), 1})
	}
	steps = append(steps, []step{
		{voters(claim(0)), 1},
		{voters(claim(1), forge(claim(0))), 0}, // The forgery is a duplicate too.
		{voters(ballot(0), forge(ballot(1))), 0},
		{voters(ballot(0), e[0]), 0},
		{voters(ballot(0), nil), 0},
		{append(voters(ballot(0)), 0), 0},
		{ledger.NoticeBatch(ballot(0), nil), 0},
		{voters(slices.Repeat([][]byte{claim(1)}, ledger.MaxEntries+1)...), 0},
		{nil, 0},
		{voters(), 0},
		{voters(claim(0), ballot(0), claim(1), ballot(0), ballot(1)), 3},
		{voters(claim(2), ballot(2)), 2},
	}...)
	for _, size := range []int{1, 3, len(steps)} {
		l, want := lone(t, p, t.TempDir(), e[:roll]), roll
		for chunk := range slices.Chunk(steps, size) {
			var batches []*core.Batch
			for i, s := range chunk {
				batches = append(batches, core.NewBatch(i%5, 1, s.batch))
			}
			trees, err := l.Apply(t.Context(), batches)
			check(t, err)
			for i, s := range chunk {
				want += s.adds
				if trees[i] != treeOf(e[:want]) {
					t.Fatalf("in runs of %d, the log has %d entries, and not the first %d", size, trees[i].N, want)
				}
			}
		}
	}
}

// A dishonest replica proposes a run of completions without the third, whose list is withheld.
func TestAGapInARunKeepsOutAllLaterCompletions(t *testing.T) {
	p, _ := openPoll(t, electiontest.Config{Mixers: 5}, 3)
	list, completions := p.Close(), []election.Entry{}
	for mixer := range 5 {
		c := p.NewShuffle(mixer, mixer, list, nil)
		p.Post(&election.Attempt{Mixer: mixer, Number: 1, Shuffling: c.Shuffling})
		list, completions = c.Output, append(completions, c)
	}
	l, begun := lone(t, p, t.TempDir(), p.Entries), len(p.Entries)
	p.Post(completions...)
	propose := func(logged int, mixers ...int) {
		t.Helper()
		var batches []*core.Batch
		for _, mixer := range mixers {
			batches = append(batches, core.NewBatch(0, 1, ledger.NoticeBatch(p.Entries[begun+mixer], certificate)))
		}
		trees, err := l.Apply(t.Context(), batches)
		check(t, err)
		if last := trees[len(trees)-1]; last != treeOf(p.Entries[:begun+logged]) {
			t.Fatalf("the log has %d completions, and not the first %d", last.N-int64(begun), logged)
		}
	}
	propose(2, 0, 1, 3, 4)
	propose(5, 2, 3, 4)
}

// An author leaves out what is forged, and what it has no key for, so one voter cannot make the others' entries void.
func TestPrepare(t *testing.T) {
	p, setUp := openPoll(t, electiontest.Config{}, 2)
	e := p.Entries[setUp:]
	batch, refusals := lone(t, p, t.TempDir(), p.Entries[:setUp]).Prepare([][]byte{e[0], forge(e[1]), p.Entries[0], {}, e[1]})
	if !bytes.Equal(batch, voters(e[0], e[1])) || refusals[1].Reason != election.Forged || refusals[2] == nil || refusals[3] == nil {
		t.Errorf("refusals: %v", refusals)
	}
	batch, refusals = lone(t, p, t.TempDir(), p.Entries[:1]).Prepare(e)
	if !bytes.Equal(batch, voters()) || refusals[0].Reason != remote.Busy {
		t.Errorf("before the keys: %v", refusals)
	}
	batch, refusals = lone(t, p, t.TempDir(), p.Entries[:1]).Prepare(slices.Repeat([][]byte{make([]byte, 60_000)}, 100))
	if len(refusals) != 17 || len(batch) != 1 {
		t.Errorf("it takes %d entries of 60 kB", len(refusals))
	}
}

func TestAReportDoesNotMakeVotersEntriesBeCheckedAgain(t *testing.T) {
	p, setUp := openPoll(t, electiontest.Config{}, 2)
	dir := t.TempDir()
	writeOldLog(t, p, dir, p.Entries[:setUp])
	store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
	check(t, err)
	defer store.Close()
	cfg := ledgerConfig(p.Election, p.Chunks, dir, store)
	checks, checkOnce := 0, cfg.Check
	cfg.Check = func(state *election.State, manner election.Manner, raws [][]byte) []election.Checked {
		checks += len(raws)
		return checkOnce(state, manner, raws)
	}
	l := ledger.New(cfg)
	check(t, l.Load(t.Context()))
	defer l.Close()
	checks = 0
	own, _ := l.Prepare(p.Entries[setUp:])
	report := ledger.NoticeBatch(p.Sign(&election.Report{At: p.Closes * 1000, Works: true}), nil)
	for _, batch := range [][]byte{report, own} {
		_, err := l.Apply(t.Context(), []*core.Batch{core.NewBatch(0, 1, batch)})
		check(t, err)
	}
	if added := int(store.Size()) - setUp; added != 5 || checks != added {
		t.Errorf("%d entries took %d checks", added, checks)
	}
}

// A valid log is held apart, also after a restart, and one with a forged entry is not.
func TestHold(t *testing.T) {
	p, setUp := openPoll(t, electiontest.Config{}, 3)
	own, dir := p.Entries[:setUp+2], t.TempDir()
	rival := slices.Concat(p.Entries[:setUp], p.Entries[setUp+2:])
	forged := slices.Concat(own, [][]byte{forge(p.Entries[setUp+2])})
	l := lone(t, p, dir, own, p.Entries, rival, forged)
	for _, log := range [][][]byte{p.Entries, rival, forged} {
		check(t, l.Hold(t.Context(), treeOf(log)))
	}
	check(t, l.Close())
	l = lone(t, p, dir, nil)
	for i, c := range []struct {
		long, short [][]byte
		want        bool
	}{
		{p.Entries, own, true}, {rival, rival, true}, {own, nil, true},
		{rival, own, false}, {own, p.Entries, false}, {forged, own, false}, {p.Entries[:setUp+3], own, false},
	} {
		if l.Extends(treeOf(c.long), treeOf(c.short)) != c.want {
			t.Errorf("case %d is not %v", i+1, c.want)
		}
	}
	adopted := core.Point{Epoch: 1, Tree: treeOf(p.Entries)}
	check(t, l.Install(t.Context(), adopted, treeOf(own)), l.Sync(adopted), l.Err())
	_, err := os.Stat(filepath.Join(dir, "candidates"))
	if l.Stored() != adopted || l.Extends(treeOf(rival), treeOf(rival)) || err == nil {
		t.Errorf("after the adoption it has %v, and still holds the other logs", l.Stored())
	}
}

// A replica never gives up entries that it must keep.
func TestInstallOfAFork(t *testing.T) {
	p, setUp := openPoll(t, electiontest.Config{}, 3)
	own, rival := p.Entries[:setUp+2], slices.Concat(p.Entries[:setUp], p.Entries[setUp+2:])
	for keep, want := range map[int]error{setUp + 2: ledger.ErrFork, setUp + 1: ledger.ErrFork, setUp: ledger.ErrReplaced} {
		dir := t.TempDir()
		l := lone(t, p, dir, own, rival)
		err := l.Install(t.Context(), core.Point{Epoch: 1, Tree: treeOf(rival)}, treeOf(own[:keep]))
		_, missing := os.Stat(filepath.Join(dir, ledger.NextFile))
		if !errors.Is(err, want) || (missing == nil) != errors.Is(want, ledger.ErrReplaced) || !l.Extends(treeOf(own), treeOf(own)) {
			t.Errorf("keeping %d entries: %v", keep, err)
		}
	}
}

// No bytes that a lying replica has had committed stop another, or add an entry that the poll does not have.
func FuzzBatch(f *testing.F) {
	p, setUp := openPoll(f, electiontest.Config{}, 2)
	l := lone(f, p, f.TempDir(), p.Entries)
	f.Add(voters(p.Entries[setUp:]...))
	f.Add(ledger.NoticeBatch(p.Entries[1], certificate))
	f.Fuzz(func(t *testing.T, data []byte) {
		trees, err := l.Apply(t.Context(), []*core.Batch{core.NewBatch(0, 1, data)})
		if err != nil || trees[0].N != int64(len(p.Entries)) {
			t.Fatal(trees, err)
		}
	})
}

// A replica that is stopped in a long download keeps most of it, as a log that no epoch has adopted, and later fetches the rest.
func TestInstallResumes(t *testing.T) {
	t.Parallel()
	p, _ := openPoll(t, electiontest.Config{}, 17_000)
	dir, want := t.TempDir(), core.Point{Epoch: 1, Count: 9, Tree: treeOf(p.Entries)}
	source := lone(t, p, t.TempDir(), p.Entries)
	store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
	check(t, err)
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	cfg := ledgerConfig(p.Election, p.Chunks, dir, store)
	cfg.Peers.Replicas = []int{1}
	cfg.Peers.Get = func(_ context.Context, _ int, log tlog.Tree, index int64) ([]byte, error) {
		if index < log.N/256 {
			return source.Serve(log, index)
		}
		if store.Committed().N > 0 {
			stop()
		}
		return nil, catchup.ErrNoRange
	}
	err = ledger.New(cfg).Install(ctx, want, tlog.Tree{})
	if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	check(t, store.Close())

	l := lone(t, p, dir, nil, p.Entries)
	kept := l.Stored()
	if kept.Epoch != 0 || kept.Tree != treeOf(p.Entries[:kept.Tree.N]) || l.Unchecked().Size() != kept.Tree.N {
		t.Fatalf("it has kept %v, of which %v are unchecked", kept, l.Unchecked())
	}
	check(t, l.Install(t.Context(), want, tlog.Tree{}), l.Sync(want))
	if !l.Extends(want.Tree, kept.Tree) || l.Unchecked().Size() != want.Tree.N {
		t.Errorf("it has %v, of which %v are unchecked", l.Stored(), l.Unchecked())
	}
}

func TestAReplicaOnAnotherBranchKeepsItsDownloadThroughAStop(t *testing.T) {
	t.Parallel()
	p, setUp := openPoll(t, electiontest.Config{}, 2)
	// Nothing is applied before the replica starts again, so the adopted log may repeat one entry.
	own, adopted := p.Entries[:setUp+1], slices.Concat(p.Entries[:setUp], slices.Repeat(p.Entries[setUp+2:][:1], 34_000))
	dir, want := t.TempDir(), core.Point{Epoch: 1, Tree: treeOf(adopted)}
	next := filepath.Join(dir, ledger.NextFile)
	writeOldLog(t, p, dir, own)
	store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
	check(t, err)
	source, err := logstore.Open(filepath.Join(t.TempDir(), logstore.FileName), p.ID)
	check(t, err)
	defer func() { check(t, store.Close(), source.Close()) }()
	source.Append(adopted)
	install := func(serves func(index int64, stop func()) bool) error {
		ctx, stop := context.WithTimeout(t.Context(), patience)
		defer stop()
		cfg := ledgerConfig(p.Election, p.Chunks, dir, store)
		cfg.Peers.Replicas = []int{1}
		cfg.Peers.Get = func(_ context.Context, _ int, log tlog.Tree, index int64) ([]byte, error) {
			if !serves(index, stop) {
				return nil, catchup.ErrNoRange
			}
			return catchup.Serve(source, log.N, index)
		}
		return ledger.New(cfg).Install(ctx, want, tlog.Tree{})
	}

	check(t, os.WriteFile(next, []byte("damaged"), 0o600))
	err = install(func(index int64, stop func()) bool {
		if logstore.LastCommit(next, p.ID).N > 0 {
			stop()
		}
		return index < want.Tree.N/256
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("it synced nothing: %v", err)
	}
	err = install(func(index int64, _ func()) bool {
		if index == 1 {
			t.Error("it fetches the log from its start")
		}
		return true
	})
	if !errors.Is(err, ledger.ErrReplaced) || logstore.LastCommit(next, p.ID).Tree != want.Tree {
		t.Errorf("the second start gave %v", err)
	}

	want.Tree = treeOf(adopted[:setUp+2])
	err = install(func(int64, func()) bool { return true })
	if !errors.Is(err, ledger.ErrReplaced) || logstore.LastCommit(next, p.ID).Tree != want.Tree {
		t.Errorf("a log that does not extend the download gave %v", err)
	}
}

// A replica can order any shuffles whose blobs are held. Without the third, no later one may enter the log.
func TestAShuffleThatComesBeforeItsInputIsVoid(t *testing.T) {
	p, _ := openPoll(t, electiontest.Config{Mixers: 5}, 2)
	list := p.Close()
	var run []*core.Batch
	for mixer := range p.Mixers {
		c := p.NewShuffle(mixer, mixer, list, nil)
		p.Post(&election.Attempt{Mixer: mixer, Number: 1, Shuffling: c.Shuffling})
		run, list = append(run, core.NewBatch(0, uint64(mixer), ledger.NoticeBatch(p.Sign(c), certificate))), c.Output
	}
	l := lone(t, p, t.TempDir(), p.Entries)
	for _, step := range []struct {
		batches []*core.Batch
		logged  int
	}{{slices.Concat(run[:2], run[3:]), 2}, {run[2:], 5}} {
		trees, err := l.Apply(t.Context(), step.batches)
		check(t, err)
		if got := int(trees[len(trees)-1].N) - len(p.Entries); got != step.logged {
			t.Errorf("the log has %d completions, and not %d", got, step.logged)
		}
	}
}
