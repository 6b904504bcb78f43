package board

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/party/board/ledger"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
)

// silenceIssuers gives the stopped replicas issuers that are down, until they are given a head to show.
func (c *cluster) silenceIssuers() (show func(*record.Checkpoint)) {
	var head atomic.Pointer[record.Checkpoint]
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if head.Load() == nil || req.URL.Path != "/checkpoint" {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write(head.Load().Note)
	}))
	c.t.Cleanup(issuer.Close)
	for i := range c.Issuers {
		for _, m := range c.replicas {
			m.network.Nodes[election.Party{Role: election.Issuer, Index: i}] = addressbook.Address{Public: issuer.URL}
		}
	}
	return head.Store
}

// The replica goes back to before a claim, and goes on without the issuer that signed for it.
func TestABoardThatGivesUpAClaimTakesNoBallot(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 1, Mixers: 1, Issuers: 1}, Options{})
	v := c.newVoters(1)[0]
	c.stop(0)
	backup := c.backup(0)
	c.start(0)
	c.decided(0, v.claim)
	head := c.at(0).checkpoint.Load()
	c.stop(0)
	c.replace(0, backup)
	c.keepWitnesses(0)
	show := c.silenceIssuers()
	c.options.AcceptRisk = true
	c.start(0)
	c.decided(0, c.Sign(&election.Risk{Party: election.Party{Role: election.Board}, Cause: election.RiskUnvouched}))
	c.wantNoAnswer(v.ballot, 0)
	c.wantNoAnswer(v.claim, 0)
	show(head)
	if err := c.awaitFailure(0); !errors.Is(err, ledger.ErrFork) {
		t.Errorf("the replica stopped with %v", err)
	}
}

// Nothing is lost. Three operators accept the risk, and that must not let the other two replicas take ballots either.
func TestMembersWaitForTheIssuersWhoeverAcceptsTheRisk(t *testing.T) {
	t.Parallel()
	c := openPoll(t, sevenWitnesses, Options{})
	v := c.newVoters(2)
	saved := c.vote(v[:1], 0)()
	c.stop(c.all()...)
	show := c.silenceIssuers()
	c.start(3, 4)
	c.options.AcceptRisk = true
	c.start(0, 1, 2)
	c.decided(0, c.Sign(&election.Risk{Party: election.Party{Role: election.Board}, Cause: election.RiskUnvouched}))
	c.awaitWaitingFor(3, "issuer:1", "issuer:2", "issuer:3")
	c.wantNoAnswer(v[1].claim, c.all()...)
	show(&saved[1].Checkpoint)
	c.audit(append(saved, c.vote(v[1:], 0)()...)...)
}

// Members can claim from the approval on, so a copy from before the opening may lack a claim too.
func TestAnApprovedBoardWaitsForTheIssuers(t *testing.T) {
	t.Parallel()
	later := func(m *election.Manifest) { m.Opens, m.Closes = time.Now().Unix()+3600, time.Now().Unix()+36000 }
	c := newCluster(t, electiontest.Config{Replicas: 1, Mixers: 1, Issuers: 1, Edit: later}, Options{})
	c.Open()
	c.publish(0)
	v, head := c.newVoters(1), c.at(0).checkpoint.Load()
	c.stop(0)
	show := c.silenceIssuers()
	c.replicas[0].skew.Store(int64(2 * time.Hour))
	c.start(0)
	c.awaitPhase(election.Voting, 0)
	c.wantNoAnswer(v[0].ballot, 0)
	show(head)
	c.audit(c.vote(v, 0)()...)
}
