package mixer_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/transport/relay"
	"hustings/internal/util/spill"
	"hustings/internal/util/wait"
)

// afterShares calls made once a mixer has lent all its shares.
type afterShares struct {
	mixer.Prover
	made func() error
}

func (p afterShares) Decrypt(ctx context.Context, t keyholder.DecryptionTask, sink chunk.Sink, work lists.Work) (election.Entry, error) {
	entry, err := p.Prover.Decrypt(ctx, t, sink, work)
	if t.ForSlices {
		err = errors.Join(err, p.made())
	}
	return entry, err
}

// spilling makes a mixer keep every share in a folder, as one with many wide ballots does with most. It
// serves no chunk from when it begins to decrypt until harm has had its way with that folder.
func spilling(t *testing.T, harm func(dir string) error) mixer.Options {
	dir, routes := t.TempDir(), &heldRoutes{released: make(chan struct{})}
	return mixer.Options{
		Routes: routes.wrap,
		Progress: func(_ int, stage mixer.Stage, _ float64) {
			if stage == mixer.Decrypt {
				routes.held.Store(true)
			}
		},
		Wrap: func(honest mixer.Prover) mixer.Prover {
			files, err := spill.Open(dir, 0)
			if err != nil {
				t.Error(err)
			}
			honest.(shuffling.Prover).Shares = files
			return afterShares{honest, func() error {
				defer close(routes.released)
				if kept, err := os.ReadDir(dir); len(kept) == 0 {
					t.Errorf("no share is in a file: %v", err)
				}
				return harm(dir)
			}}
		},
	}
}

// heldRoutes keeps requests waiting from when held is set until released is closed.
type heldRoutes struct {
	held     atomic.Bool
	released chan struct{}
}

type routesFunc func(string, func(http.ResponseWriter, *http.Request))

func (f routesFunc) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	f(pattern, handler)
}

func (h *heldRoutes) wrap(routes relay.Routes) relay.Routes {
	return routesFunc(func(pattern string, handler func(http.ResponseWriter, *http.Request)) {
		routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if !h.held.Load() || wait.For(r.Context(), h.released) {
				handler(w, r)
			}
		})
	})
}

func TestSharesAreLentFromSealedFiles(t *testing.T) {
	t.Parallel()
	unharmed := func(string) error { return nil }
	c := mixtest.New(t, mixtest.Config{Config: bySlices, Ballots: 5, Options: map[int]mixer.Options{0: spilling(t, unharmed), 1: spilling(t, unharmed)}})
	c.StopPoll()
	c.Verify()
	if full := c.Await(0, election.KindDecryption); len(full) > 0 {
		t.Error("the mixers gave up on the slices")
	}
}

// The deadline is a day away, so only the mixer whose disk damaged its shares can end the wait for them.
func TestDamagedSharesDelayNoResult(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: bySlices, Ballots: 5, Options: map[int]mixer.Options{1: spilling(t, rot)}})
	c.StopPoll()
	if report := c.Verify(); len(report.Rejected) > 0 || len(c.Await(0, election.KindDecryption)) == 0 {
		t.Errorf("no shares were published in full, or these were rejected: %v", report.Rejected)
	}
}
