package ledger_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"hustings/internal/party/board/ledger"
	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/replay"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/testkit/electiontest"
)

// A replica that took a good batch for void, because it could not read the roll, would sign another log than the others.
// A checker would blame the board for the entry.
func TestUnreadableRollIsNoVerdict(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Members: 2048, Registrars: 1})
	p.Open()
	claim := p.Sign(p.NewVoters(1)[0].Claim)
	dir := t.TempDir()
	writeOldLog(t, p, dir, p.Entries)
	store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
	check(t, err)
	defer store.Close()
	chunks, err := chunk.OpenStore(dir)
	check(t, err)
	for _, rows := range p.Rolls() {
		_, err = chunktest.Write(chunks.Put, p.RollRowSize(), rows)
		check(t, err)
	}
	cfg := ledgerConfig(p.Election, chunks, dir, store)
	l := ledger.New(cfg)
	check(t, l.Load(t.Context()))
	defer l.Close()

	files, err := filepath.Glob(filepath.Join(dir, "chunk", "*"))
	for _, file := range files {
		check(t, err, os.Truncate(file, 0))
	}
	trees, err := l.Apply(t.Context(), []*core.Batch{core.NewBatch(1, 1, voters(claim))})
	if !errors.Is(err, chunk.ErrMissing) {
		t.Errorf("the batch gave %v, %v", trees, err)
	}
	applier := replay.Applier{State: cfg.State}
	outcome, err := applier.Apply(t.Context(), cfg.State.Check([][]byte{claim})[0])
	if outcome.Refusal != nil || !errors.Is(err, chunk.ErrMissing) {
		t.Errorf("the claim alone gave %v, %v", outcome.Refusal, err)
	}
}
