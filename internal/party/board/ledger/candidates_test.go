package ledger_test

import (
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
	"hustings/internal/server/hotstuff"
	"hustings/internal/server/hotstuff/catchup"
	"hustings/internal/testkit/electiontest"
)

func TestTheDownloadOfALogThatIsNotYetAdoptedOutlastsAStop(t *testing.T) {
	t.Parallel()
	p, setUp := openPoll(t, electiontest.Config{}, 400)
	forged := slices.Clone(p.Entries)
	forged[300] = forge(forged[300])
	for name, c := range map[string]struct {
		log         [][]byte
		cause       error
		kept, valid bool
	}{
		"stopped":                   {p.Entries, nil, true, true},
		"stopped before a forgery":  {forged, nil, true, false},
		"no longer named by anyone": {p.Entries, hotstuff.ErrWithdrawn, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir, want := t.TempDir(), treeOf(c.log)
			writeOldLog(t, p, dir, p.Entries[:setUp])
			store, err := logstore.Open(filepath.Join(dir, logstore.FileName), p.ID)
			check(t, err)
			source, err := logstore.Open(filepath.Join(t.TempDir(), logstore.FileName), p.ID)
			check(t, err)
			defer func() { check(t, store.Close(), source.Close()) }()
			source.Append(c.log)
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()

			// The first start gets two ranges of 256 entries, and ends before it has judged the second.
			first, stop := context.WithCancelCause(ctx)
			defer stop(nil)
			cfg := ledgerConfig(p.Election, p.Chunks, dir, store)
			cfg.Peers.Replicas = []int{1}
			cfg.Peers.Get = func(_ context.Context, _ int, log tlog.Tree, index int64) ([]byte, error) {
				if index > 1 {
					return nil, catchup.ErrNoRange
				}
				return catchup.Serve(source, log.N, index)
			}
			cfg.Check = func(state *election.State, manner election.Manner, raws [][]byte) []election.Checked {
				raws = slices.Clone(raws)
				if i := slices.IndexFunc(raws, func(raw []byte) bool { return slices.Equal(raw, c.log[300]) }); i >= 0 {
					raws[i] = p.Entries[300]
					stop(c.cause)
				}
				return state.CheckIn(manner, raws)
			}
			if err := ledger.New(cfg).Hold(first, want); !errors.Is(err, context.Canceled) && !errors.Is(err, hotstuff.ErrWithdrawn) {
				t.Fatalf("the first start ended with %v", err)
			}

			cfg = ledgerConfig(p.Election, p.Chunks, dir, store)
			cfg.Peers.Replicas = []int{1}
			cfg.Peers.Get = func(_ context.Context, _ int, log tlog.Tree, index int64) ([]byte, error) {
				if index == 1 && c.kept {
					t.Error("it fetches the same entries again")
				}
				return catchup.Serve(source, log.N, index)
			}
			l := ledger.New(cfg)
			defer func() { check(t, l.Close()) }()
			check(t, l.Load(ctx))
			files, err := os.ReadDir(filepath.Join(dir, "candidates"))
			check(t, err, l.Hold(ctx, want))
			if (len(files) > 0) != c.kept || l.Extends(want, want) != c.valid {
				t.Errorf("it kept %d files, and holds the log: %v", len(files), l.Extends(want, want))
			}
		})
	}
}
