package board

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"

	"hustings/internal/party/board/blobs"
	"hustings/internal/party/board/ledger"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/relay"
)

// Every node keeps every code key in memory, and a chunk that is named again costs its author nothing.
func TestARollCannotRepeatAChunk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, electiontest.Config{Replicas: 1}, Options{})
	c.post(c.Sign(&election.Start{}))
	perChunk := election.ChunkSize / c.RollRowSize()
	for _, step := range []struct {
		name               string
		key, first, chunks int
		accepted           bool
	}{{"twice in one entry", 0, 0, 2, false}, {"once", 1, 0, 1, true}, {"again in the next entry", 1, perChunk, 1, false}} {
		row := c.RollRows(c.Codes(step.key)[:1])
		roll := &election.Roll{First: step.first, Keys: c.Write(len(row), bytes.Repeat(row, step.chunks*perChunk))}
		c.check(relay.Upload(c.context(), c.client.Peer(election.Party{Role: election.Board}), c.Chunks, roll.Keys))
		if answer := must(c.submitTo(0, patience, c.Sign(roll)))[0]; (answer.Refusal == nil) != step.accepted {
			t.Fatalf("a chunk %s: got %+v", step.name, answer.Refusal)
		}
	}
}

// publishedRoll returns a board whose log has one roll, and an entry that names the same keys for further slots.
func publishedRoll(t *testing.T) (_ *cluster, repeat []byte) {
	c := newCluster(t, electiontest.Config{}, Options{})
	c.post(c.Sign(&election.Start{}))
	row := c.RollRows(c.Codes(0)[:1])
	keys := c.Write(len(row), row)
	c.check(relay.Upload(c.context(), c.client.Peer(election.Party{Role: election.Board}), c.Chunks, keys))
	c.post(c.Sign(&election.Roll{Keys: keys}))
	c.awaitSize(2)
	for i := range 3 {
		c.stop(i)
		c.start(i)
		c.awaitPhase(election.Setup, i)
	}
	return c, c.Sign(&election.Roll{First: 1, Keys: keys})
}

func (c *cluster) awaitSize(size int64) {
	c.t.Helper()
	for i := range c.replicas {
		c.eventually(fmt.Sprintf("replica %d serves %d entries", i+1, size), func() bool { return c.at(i).signedSize() == size })
	}
}

func TestRestartedReplicasStillRefuseARepeatedChunk(t *testing.T) {
	t.Parallel()
	c, repeat := publishedRoll(t)
	for i := range c.replicas {
		_, err := c.at(i).blobs.Hold(c.context(), repeat, must(c.Parse(repeat)))
		if !errors.As(err, new(*election.Refusal)) {
			t.Errorf("replica %d answers %v", i+1, err)
		}
	}
}

// Replicas of release 5.0.0 could certify such a roll. What it then does must not depend on what a replica has seen since its start.
func TestReplicasAgreeOnACertifiedRollThatRepeatsAChunk(t *testing.T) {
	t.Parallel()
	c, repeat := publishedRoll(t)
	certificate := []byte{0}
	for i := range c.ReceiptQuorum {
		certificate = append(certificate, byte(i))
		certificate = append(certificate, ed25519.Sign(c.Key(election.Board, i).Signing(), blobs.Statement(c.Election, repeat))...)
	}
	c.eventually("the batch is taken", func() bool {
		_, taken := c.at(0).member.Submit(ledger.NoticeBatch(repeat, certificate))
		return taken
	})
	c.awaitSize(3)
	c.replace(4, "")
	c.start(4)
	c.awaitSize(3)
	c.eventually("the empty replica has checked what it fetched", func() bool { return c.at(4).uncheckedSize() == 0 })
}
