package issuer_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/party/issuer"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/witness"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/hedge"
)

// The third issuer lies. It signs on one branch, forgets that, and signs on the other, whose issuers are cut off from the first two.
func TestAForkAndOneLyingIssuerGiveNoSecondCredential(t *testing.T) {
	bugtest.Expect(t, "journal/voting/fork-and-lying-issuer.md", "the slot has two credentials")
	b := newLyingBoard(t, electiontest.Config{})
	first, second := b.request(), b.request()
	b.follow(b.after(b.claim(1, first)), 0, 1, 2)
	b.follow(b.after(b.claim(1, second)), 3, 4)
	if made, _ := b.credential(first, b.claim(1, first)); !made {
		t.Fatal("the member got no credential")
	}
	b.StopNode(party(0))
	b.StopNode(party(1))
	b.restart(true, func() { b.show(b.after(b.claim(1, second)), 2) }, 2)
	if made, _ := b.credential(second, b.claim(1, second)); made {
		t.Error("the slot has two credentials")
	}
}

// witness starts the mixers' witnesses, each with a log as its last checkpoint.
func (b *lyingBoard) witness(logs ...[][]byte) {
	for i, entries := range logs {
		b.StartNode(election.Party{Role: election.Mixer, Index: i}, func(ctx context.Context, n *node.Node) error {
			head := b.FilesOf(entries)[record.CheckpointFile]
			if err := errors.Join(os.MkdirAll(n.DataDir, 0o700), os.WriteFile(filepath.Join(n.DataDir, witness.HeadFile), head, 0o600)); err != nil {
				return err
			}
			return runWitness(ctx, n)
		})
	}
}

// restartThird has the third issuer restart while the first two, and so many replicas, are down. Nobody lies, and no disk is old.
func restartThird(t *testing.T, replicasDown int) (b *lyingBoard, vote func()) {
	b = newLyingBoard(t, electiontest.Config{Mixers: 4})
	r := b.request()
	log := b.after(b.claim(1, r))
	b.follow(log, everyone...)
	b.witness(log, b.opened, log)
	for i := range replicasDown {
		b.StopNode(election.Party{Role: election.Board, Index: i})
	}
	for i := range 3 {
		b.StopNode(party(i))
	}
	b.start(2)
	return b, func() {
		if made, _ := b.credential(r, b.claim(1, r)); !made {
			t.Error("three issuers are running, and nobody gets a credential")
		}
	}
}

func TestAThirdIssuerRestartsByItselfWhileTwoAndAReplicaAreDown(t *testing.T) {
	b, vote := restartThird(t, 1)
	b.awaitIssuers(2)
	vote()
}

func TestAThirdIssuerRestartsByItselfWhileTwoAndTwoReplicasAreDown(t *testing.T) {
	b, vote := restartThird(t, 2)
	b.awaitIssuers(2)
	vote()
}

// The one honest replica that holds the first branch is down. Two of the four witnesses hold it too, so the rest are no quorum.
func TestARolledBackIssuerWaitsWhileWitnessesHoldAnotherBranch(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{Mixers: 4})
	first, second := b.after(b.claim(1, b.request())), b.after(b.claim(1, b.request()))
	b.follow(first, 0, 1, 2)
	b.follow(second, 3, 4)
	b.witness(first, first, second, b.opened)
	b.StopNode(election.Party{Role: election.Board})
	for i := range 3 {
		b.StopNode(party(i))
	}
	b.Check(os.Remove(b.headFile(2)))
	b.show(second, 2)
	b.start(2)
	for try := 0; ; try++ {
		err := b.Officer.AskHealth(b.Ctx, party(2))
		if err == nil {
			t.Fatal("the issuer signs on the second branch")
		} else if strings.Contains(err.Error(), "2 are shown to hold the replicas' log, and 3 must") {
			return
		}
		b.Check(hedge.Pause(b.Ctx, try))
	}
}

// The replicas and witnesses are real here, so the witnesses' heads are whatever the agreement leaves them.
func TestOnlyTheStrictQuorumLetsAThirdIssuerRestartBesideThreeReplicas(t *testing.T) {
	for _, quorum := range []string{"", election.PlainQuorum} {
		t.Run(cmp.Or(quorum, "strict"), func(t *testing.T) {
			t.Parallel()
			c := clustertest.New(t, electiontest.Config{Issuers: 5, Mixers: 4, Edit: func(m *election.Manifest) { m.BoardQuorum = quorum }})
			await := func(index int, wanted func(health error) bool) {
				for try := 0; !wanted(c.Officer.AskHealth(c.Ctx, party(index))); try++ {
					c.Check(hedge.Pause(c.Ctx, try))
				}
			}
			c.StartBoard()
			for i := range c.Mixers {
				c.StartNode(election.Party{Role: election.Mixer, Index: i}, runWitness)
			}
			for i := range c.Issuers {
				c.StartNode(party(i), issuer.Run)
			}
			c.Submit(c.Sign(&election.Start{}))
			c.Await(len(c.Issuers), election.KindConfirm)
			for i := range 2 {
				c.StopNode(election.Party{Role: election.Board, Index: i})
				c.StopNode(party(i))
			}
			c.StopNode(party(2))
			c.StartNode(party(2), issuer.Run)
			if c.StrictQuorum() {
				await(2, func(health error) bool { return health == nil })
			} else {
				await(2, func(health error) bool {
					return strings.Contains(fmt.Sprint(health), "or else every replica: start those")
				})
			}
		})
	}
}

func runWitness(ctx context.Context, n *node.Node) error {
	vote, err := witness.Mount(n, nil)
	if err != nil {
		return err
	}
	return n.Serve(ctx, vote.Run)
}
