package ledger_test

import (
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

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
	l, checks := counting(t, p, setUp)
	checked := &checks[election.Together]
	for _, most := range []int{forgeries + len(batches), len(batches)} {
		checked.Store(0)
		trees, err := l.Apply(t.Context(), batches)
		check(t, err)
		searched := checks[election.Thrifty].Load() + checks[election.Prompt].Load()
		added := trees[len(trees)-1].N - int64(setUp)
		if added != 0 || searched > 0 || checked.Load() > int64(most) {
			t.Errorf("of %d forgeries it has searched %d, checked %d and added %d", forgeries, searched, checked.Load(), added)
		}
	}
}

// counting returns a ledger of a poll's first entries, and its counts of checks by their manner.
func counting(t *testing.T, p *electiontest.Poll, entries int) (*ledger.Ledger, []atomic.Int64) {
	dir := t.TempDir()
	writeOldLog(t, p, dir, p.Entries[:entries])
	store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
	check(t, err)
	checks := make([]atomic.Int64, election.Together+1)
	cfg := ledgerConfig(p.Election, p.Chunks, dir, store)
	cfg.Check = func(s *election.State, manner election.Manner, raws [][]byte) []election.Checked {
		checks[manner].Add(int64(len(raws)))
		return s.CheckIn(manner, raws)
	}
	l := ledger.New(cfg)
	check(t, l.Load(t.Context()))
	t.Cleanup(func() { check(t, l.Close(), store.Close()) })
	return l, checks
}

// What was checked during the votes is not checked again after the commit, and a forgery that was foreseen is still void.
func TestForesee(t *testing.T) {
	p, setUp := openPoll(t, electiontest.Config{}, 2)
	l, checks := counting(t, p, setUp)
	checked := &checks[election.Together]
	e := p.Entries[setUp:]
	good := []*core.Batch{core.NewBatch(1, 1, voters(e[0], e[1]))}
	bad := []*core.Batch{core.NewBatch(2, 1, voters(e[2], forge(e[3])))}
	l.Foresee(good)
	for checked.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	_, err := l.Apply(t.Context(), good)
	check(t, err)
	if checked.Load() != 2 {
		t.Errorf("two entries had %d checks", checked.Load())
	}
	l.Foresee(bad)
	trees, err := l.Apply(t.Context(), bad)
	check(t, err)
	if trees[0].N != int64(setUp+2) {
		t.Errorf("the log has grown from %d to %d entries", setUp, trees[0].N)
	}
}
