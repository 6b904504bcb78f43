package issuer

import (
	"context"
	"testing"
	"time"

	"hustings/internal/crypto/dkg"
	"hustings/internal/protocol/election"
	"hustings/internal/server/admission"
	"hustings/internal/server/front"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
)

// The board is well, but this issuer is still reading the roll, or later catches up after a pause. Its fronts must not call members until it can sign.
func TestFrontsHearWhenReady(t *testing.T) {
	c := clustertest.New(t, electiontest.Config{})
	n := node.New(c.Identity(election.Party{Role: election.Issuer}), c.Log())
	is := &issuer{Node: n, halted: t.Context(), follower: new(follower), shares: admission.NewAwaited[[]dkg.Scalar]("reading")}
	is.channels = make([]identity.Channel, len(c.Issuers))
	for other := range is.channels {
		is.reached[other].Store(true)
	}
	b := newBackend(is)
	b.watch.News.Set(boardapi.News{CanCast: true, Count: 1})
	go func() { _ = b.publish(t.Context()) }() // It never fails.
	snapshot, _ := b.snapshot.Until(t.Context(), func(s *front.Snapshot) bool { return s.PollCount == 1 })
	if !snapshot.Unready || !snapshot.CanCast {
		t.Fatalf("the fronts must hear that only the issuer is unready, and hear %+v", snapshot)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	expect := func(unready bool, when string) { // No news from a replica is needed.
		_, heard := b.snapshot.Until(ctx, func(s *front.Snapshot) bool { return s.Unready == unready })
		if !heard {
			t.Fatal("the fronts hear nothing when", when)
		}
	}
	is.shares.Set(nil)
	expect(false, "the issuer has its keys")
	is.follower.readStarted.Set(time.Now().Add(-time.Minute))
	expect(true, "it falls behind")
	is.follower.readStarted.Set(time.Time{})
	expect(false, "it has caught up")
	for other := range is.channels {
		is.reached[other].Store(false)
	}
	expect(true, "it reaches no other issuer")
}
