package board

import (
	"context"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/risk"
	"hustings/internal/testkit/electiontest"
)

func TestAReplicaEndorsesNoResultBeforeItsRisksAreLogged(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 1}, Options{})
	c.post(c.Sign(&election.Stop{}))
	c.awaitPhase(election.Mixing, 0)
	r := c.at(0).replica
	c.stop(0) // Its endorser would otherwise be running.
	r.risksLogged.Store(false)
	r.node.KeyDir = t.TempDir()
	c.check(risk.In(r.node.KeyDir, c.Election).Note(r.store.Committed().Tree, r.node.Self, election.RiskUnvouched))

	noBoard, cancel := context.WithTimeout(t.Context(), brief)
	defer cancel()
	if r.logRisks(noBoard) == nil || r.endorser.DueResult(new(election.Result)) != nil {
		t.Error("a result is due while the risk is not logged")
	}
	c.start(0)
	c.check(r.logRisks(c.context()))
	if r.endorser.DueResult(new(election.Result)) == nil {
		t.Error("no result is due once the risk is logged")
	}
}
