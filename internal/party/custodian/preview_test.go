package custodian_test

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/mixer"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
)

func TestStandInForAMixerThatAnnouncesADecryptionAndNeverServesIt(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{
		Config: electiontest.Config{Version: 6, Mixers: 3, Custodians: 3}, Ballots: 3,
		Options: map[int]mixer.Options{2: {Wrap: func(p mixer.Prover) mixer.Prover { return withholder{p} }}},
	})
	c.StopPoll()
	last := c.Await(2, election.KindSharesDigest)[0].(*election.SharesDigest).List
	c.Stop(2)
	announced := c.NewDecryption(2, c.WriteList(c.Ballots), nil)
	announced.List = last
	announced.Shares.Index = election.Hash{1}
	ctx, cancel := context.WithTimeout(c.Ctx, time.Second)
	defer cancel()
	if _, err := c.Officer.Board.Post(ctx, c.Sign(announced)); err == nil {
		t.Fatal("the board logged a decryption whose shares nobody holds")
	}
	var g errgroup.Group
	g.Go(standIn(c.Ctx, c, 0, 2))
	g.Go(standIn(c.Ctx, c, 1, 2))
	c.Check(g.Wait())
	c.Verify()
}
