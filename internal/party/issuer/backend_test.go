package issuer

import (
	"testing"

	"hustings/internal/crypto/dkg"
	"hustings/internal/protocol/election"
	"hustings/internal/server/admission"
	"hustings/internal/server/front"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
)

// The board is well, but this issuer is still reading the roll. Its fronts must not call members until it can sign.
func TestFrontsHearWhenReady(t *testing.T) {
	c := clustertest.New(t, electiontest.Config{})
	n := node.New(c.Identity(election.Party{Role: election.Issuer}), c.Log())
	is := &issuer{Node: n, halted: t.Context(), shares: admission.NewAwaited[[]dkg.Scalar]("reading")}
	b := newBackend(is)
	b.watch.News.Set(boardapi.News{CanCast: true, Count: 1})
	go func() { _ = b.publish(t.Context()) }() // It never fails.
	snapshot, _ := b.snapshot.Until(t.Context(), func(s *front.Snapshot) bool { return s.PollCount == 1 })
	if !snapshot.Unready || !snapshot.CanCast {
		t.Fatalf("the fronts must hear that only the issuer is unready, and hear %+v", snapshot)
	}
	is.shares.Set(nil)
	b.snapshot.Until(t.Context(), func(s *front.Snapshot) bool { return !s.Unready }) // No news is needed for that.
}
