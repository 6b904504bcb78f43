package club

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"time"

	"hustings/internal/party/board/logjournal"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// Some networks do not let a machine reach its own public URL. The officer can then show that
// members reach it, by opening visitPath from outside.
const (
	visitPath = "/reach"
	visitWait = 45 * time.Second
)

// reach says why members cannot reach the club, as far as this machine can tell.
func (c *club) reach(ctx context.Context) error {
	if err := c.twin.Load(); err != nil {
		return err
	}
	if c.wasVisited() {
		return c.front.CheckCertificate(ctx)
	}
	asker, replica := c.ids[election.Officer], election.Party{Role: election.Board}
	if _, err := asker.AskCondition(ctx, replica); err != nil { // Only this makes new connections, as members do.
		return err
	}
	return asker.AskHealth(ctx, replica)
}

func (c *club) wasVisited() bool {
	visited, err := readVisit(c.Dir)
	return err == nil && visited == c.Public
}

// visit brings a test vote to a node. If this machine cannot reach its own public URL, the test begins behind that.
func (c *club) visit(ctx context.Context, to election.Party, use func(remote.Peer) error) error {
	if !c.wasVisited() && c.twin.Load() == nil {
		return c.front.Visit(ctx, to, use)
	}
	if err := c.reach(ctx); err != nil {
		return err
	}
	return use(remote.Peer{URL: c.Public, Client: &http.Client{Transport: inProcess{c.front.Public}}})
}

// inProcess hands each request to a handler.
type inProcess struct{ http.Handler }

func (p inProcess) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	p.ServeHTTP(w, r)
	return w.Result(), nil
}

// askCondition returns a node's condition. Every node runs in this process, behind the replica's public listener.
func (c *club) askCondition(ctx context.Context, of election.Party) (identity.Condition, error) {
	if c.paused && of.Role != election.Board {
		return identity.Condition{}, errPaused
	}
	return c.nodes[of.Role].ConditionBehind(c.front), c.reach(ctx)
}

// awaitReach returns nil once the public URL is known to lead here.
func (c *club) awaitReach(ctx context.Context) error {
	if err := c.front.CheckCertificate(ctx); err != nil {
		return err
	}
	c.expectsVisit.Store(true)
	defer c.expectsVisit.Store(false)
	for tries, began := 0, time.Now(); ; tries++ {
		err := c.reach(ctx)
		if err == nil || time.Since(began) > visitWait || !wait.Sleep(ctx, time.Second) {
			return err
		}
		if tries == 1 {
			c.Say("%s does not answer from this machine: %v\nIf only this machine cannot reach it, open %s now on a phone that is off this network.", c.Public, err, c.Public+visitPath)
		}
	}
}

func (c *club) serveVisit(w http.ResponseWriter, r *http.Request) {
	if !c.expectsVisit.Load() && !c.hasVoidVisit() {
		http.NotFound(w, r)
	} else if err := c.noteVisit(r.Context()); err != nil {
		c.front.Refuse(w, r, err)
	} else {
		fmt.Fprintln(w, "Members can reach the club at this address.")
	}
}

func (c *club) noteVisit(ctx context.Context) error {
	machine, err := c.machineVisit()
	if err != nil {
		return err
	}
	if err := writeVisit(machine, c.run); err != nil {
		return err
	}
	if err := c.amend(ctx, func(s *logjournal.State) { s.NeedsVisit = true }); err != nil {
		return err
	}
	return writeVisit(c.Dir, c.Public)
}

// watchReach tells the officer whenever the public URL stops or starts answering. The replica holds the poll open meanwhile.
func (c *club) watchReach(ctx context.Context) {
	const every = 5 * time.Second
	for lost := false; wait.Sleep(ctx, every); {
		if err := c.reach(ctx); err != nil && !lost && ctx.Err() == nil {
			lost = true
			c.Say("warning: members cannot reach %s, and the poll will not close until they have had time to vote: %v", c.Public, err)
		} else if err == nil && lost {
			lost = false
			c.Say("Members can reach %s again.", c.Public)
		}
	}
}
