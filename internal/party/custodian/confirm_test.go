package custodian_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"hustings/internal/party/custodian"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
)

func TestOneReplicaCannotKeepACustodianFromConfirming(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, electiontest.Config{Replicas: 3, Custodians: 1})
	c.Open()
	ctx, stop := context.WithCancel(c.Ctx)
	defer stop()
	var submitted atomic.Bool
	c.StartListing(1, func(w http.ResponseWriter, r *http.Request) {
		submitted.Store(true)
		stop()
	})
	if err := custodian.Confirm(ctx, c.Identity(election.Party{Role: election.Custodian})); !submitted.Load() {
		t.Errorf("it sent no confirmation: %v", err)
	}
}
