package ledger_test

import (
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"hustings/internal/party/board/ledger"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/testkit/electiontest"
)

// A check searches for each forgery that it is given, at the cost of a pairing. A liar's first batches once held up the board for 18 s.
// So they are checked together, and its later ones in samples.
func TestForgeriesAreNotSearched(t *testing.T) {
	const forgeries = 300
	p, setUp := openPoll(t, electiontest.Config{}, forgeries)
	var batches []*core.Batch
	for entries := range slices.Chunk(p.Entries[setUp:], 100) {
		var forged [][]byte
		for pair := range slices.Chunk(entries, 2) {
			forged = append(forged, forge(pair[1]))
		}
		batches = append(batches, core.NewBatch(1, 1, voters(forged...)))
	}
	dir := t.TempDir()
	writeOldLog(t, p, dir, p.Entries[:setUp])
	store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
	check(t, err)
	defer store.Close()
	var searched, checked atomic.Int64
	cfg := ledgerConfig(p.Election, p.Chunks, dir, store)
	cfg.Check = counted(cfg.Check, &searched)
	cfg.CheckTogether = counted(cfg.CheckTogether, &checked)
	l := ledger.New(cfg)
	check(t, l.Load(t.Context()))
	defer l.Close()
	for _, most := range []int{forgeries + len(batches), len(batches)} {
		checked.Store(0)
		trees, err := l.Apply(t.Context(), batches)
		check(t, err)
		added := trees[len(trees)-1].N - int64(setUp)
		if added != 0 || searched.Load() > 0 || checked.Load() > int64(most) {
			t.Errorf("of %d forgeries it has searched %d, checked %d and added %d", forgeries, searched.Load(), checked.Load(), added)
		}
	}
}

type checker = func(*election.State, [][]byte) []election.Checked

func counted(check checker, count *atomic.Int64) checker {
	return func(s *election.State, raws [][]byte) []election.Checked {
		count.Add(int64(len(raws)))
		return check(s, raws)
	}
}

// What was checked during the votes is not checked again after the commit, and a forgery that was foreseen is still void.
func TestForesee(t *testing.T) {
	p, setUp := openPoll(t, electiontest.Config{}, 2)
	dir := t.TempDir()
	writeOldLog(t, p, dir, p.Entries[:setUp])
	store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
	check(t, err)
	defer store.Close()
	var checked atomic.Int64
	cfg := ledgerConfig(p.Election, p.Chunks, dir, store)
	cfg.CheckTogether = counted(cfg.CheckTogether, &checked)
	l := ledger.New(cfg)
	check(t, l.Load(t.Context()))
	defer l.Close()
	e := p.Entries[setUp:]
	good := []*core.Batch{core.NewBatch(1, 1, voters(e[0], e[1]))}
	bad := []*core.Batch{core.NewBatch(2, 1, voters(e[2], forge(e[3])))}
	l.Foresee(good)
	l.Foresee(bad)
	checked.Store(0)
	_, err = l.Apply(t.Context(), good)
	check(t, err)
	if checked.Load() > 0 {
		t.Errorf("%d entries were checked again", checked.Load())
	}
	trees, err := l.Apply(t.Context(), bad)
	check(t, err)
	if trees[0].N != int64(setUp+2) {
		t.Errorf("the log has grown from %d to %d entries", setUp, trees[0].N)
	}
}
