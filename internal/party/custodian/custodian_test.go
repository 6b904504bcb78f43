package custodian_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/party/custodian"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
)

func newStandIn(c *mixtest.Cluster, index, lost int) custodian.StandIn {
	p := election.Party{Role: election.Custodian, Index: index}
	c.Restore(p)
	s := custodian.StandIn{Identity: c.Identity(p), Mixers: []int{lost}, Log: c.Log(), Approve: func(custodian.Poll) error { return nil }}
	s.KeyDir, s.DataDir = c.Folders(p)
	return s
}

func standIn(ctx context.Context, c *mixtest.Cluster, index, lost int) func() error {
	s := newStandIn(c, index, lost)
	return func() error { return s.Run(ctx) }
}

func TestACustodianSignsNothingUntilThePollIsApproved(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Custodians: 1}, Ballots: 2})
	c.Stop(0)
	s, refused := newStandIn(c, 0, 0), errors.New("no")
	if err := s.Run(c.Ctx); err == nil || !strings.Contains(err.Error(), "has not closed") {
		t.Errorf("during the poll, it gave %v", err)
	}
	c.StopPoll()
	s.Approve = func(p custodian.Poll) error {
		if p.Ballots != 2 || p.Checkpoint.N == 0 {
			t.Errorf("it shows %+v", p)
		}
		return refused
	}
	if err := s.Run(c.Ctx); !errors.Is(err, refused) || len(c.Await(0, election.KindStandIn)) > 0 {
		t.Errorf("it gave %v, or it voted", err)
	}
}

// Two of seven mixers and one of three custodians is the stated limit.
func TestCountSurvivesAsManyLostKeysAsPromised(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 7, Custodians: 3}, Ballots: 7})
	c.Stop(1)
	c.Stop(4)
	c.StopPoll()
	var g errgroup.Group
	// One custodian names both at once. The other voted for one of them, stopped, and now names only the other.
	both := newStandIn(c, 0, 1)
	both.Mixers = []int{1, 4}
	g.Go(func() error { return both.Run(c.Ctx) })
	c.Await(1, election.KindClose)
	c.Submit(c.Sign(&election.StandIn{Custodian: 2, Target: 4}))
	g.Go(standIn(c.Ctx, c, 2, 1))
	c.Check(g.Wait())
	order := mixtest.Order(c.Verify())
	slices.Sort(order[5:])
	if want := []string{"mixer:1", "mixer:3", "mixer:4", "mixer:6", "mixer:7", "custodian:1", "custodian:3"}; !slices.Equal(order, want) {
		t.Errorf("the chain is %v", order)
	}
	c.Check(standIn(c.Ctx, c, 1, 1)()) // The third comes after the result.
}

func TestAStandInKeepsEachBallotInItsBox(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 12, Config: electiontest.Config{Custodians: 1, Classes: []election.ClassSpec{
		{ID: "north", Title: "North", Weight: 1, OpenVotes: true}, {ID: "south", Title: "South", Weight: 3, OpenVotes: true},
	}}})
	c.Stop(1)
	c.StopPoll()
	c.Await(1, election.KindClose)
	c.Check(standIn(c.Ctx, c, 0, 1)())
	if order := mixtest.Order(c.Verify()); len(c.Boxes) != 2 || !slices.Equal(order, []string{"mixer:1", "mixer:3", "custodian:1"}) {
		t.Errorf("%d boxes have the links %v", len(c.Boxes), order)
	}
}

func TestACustodianWhoNamesOneMixerMoreStillShuffles(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 7, Custodians: 3}, Ballots: 2})
	c.Stop(1)
	c.StopPoll()
	var g errgroup.Group
	both := newStandIn(c, 0, 1)
	both.Mixers = []int{1, 4}
	c.Await(1, election.KindClose)
	g.Go(func() error { return both.Run(c.Ctx) })
	g.Go(standIn(c.Ctx, c, 2, 1))
	c.Check(g.Wait())
	c.Verify()
}

// withholder shuffles, and never decrypts.
type withholder struct{ mixer.Prover }

func (withholder) Decrypt(ctx context.Context, _ keyholder.DecryptionTask, _ chunk.Sink, _ lists.Work) (election.Entry, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestStandInForAMixerThatWithholdsItsShares(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{
		Config: electiontest.Config{Version: 6, Suite: election.Production, Mixers: 3, Custodians: 3}, Ballots: 3,
		Options: map[int]mixer.Options{2: {Wrap: func(p mixer.Prover) mixer.Prover { return withholder{p} }}},
	})
	c.StopPoll()
	c.Await(2, election.KindSharesDigest)
	var g errgroup.Group
	g.Go(standIn(c.Ctx, c, 0, 2))
	c.Await(1, election.KindStandIn)
	if early := c.Await(0, election.KindMixerHolderDecryption); len(early) > 0 {
		t.Fatal("a holder decrypted on one custodian's word")
	}
	g.Go(standIn(c.Ctx, c, 1, 2))
	c.Check(g.Wait())
	if order := mixtest.Order(c.Verify()); !slices.Equal(order, []string{"mixer:1", "mixer:2", "mixer:3"}) {
		t.Errorf("the chain is %v", order)
	}
}

// The others can then go offline, and the record shows whom the count waits for.
func TestMixersPublishTheirSharesWhenOneLetsTheDeadlinePass(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{
		Ballots: 3, DeadlineSeconds: 1,
		Options: map[int]mixer.Options{2: {Wrap: func(p mixer.Prover) mixer.Prover { return withholder{p} }}},
	})
	c.StopPoll()
	c.Await(2, election.KindDecryption)
	c.Stop(2)
	c.Start(2, mixer.Options{})
	if rejected := c.Verify().Rejected; len(rejected) > 0 {
		t.Errorf("rejected: %v", rejected)
	}
}
