package blobs_test

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/party/board/blobs"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
)

// With one false signature in its certificate, every replica would drop the entry.
func TestAFalseAnswerSpoilsNoCertificate(t *testing.T) {
	const liar = 1
	c := clustertest.New(t, electiontest.Config{Replicas: 3})
	c.Open()
	roll := c.NewRoll(0, c.State.Summary().Members, 1)
	raw := c.Sign(roll)
	var lies atomic.Int64
	for i := 1; i < 3; i++ {
		c.StartNode(election.Party{Role: election.Board, Index: i}, func(ctx context.Context, n *node.Node) error {
			n.Private.HandleFunc("POST "+blobs.HoldPath, func(w http.ResponseWriter, _ *http.Request) {
				if i == liar {
					lies.Add(1)
					_, _ = w.Write(make([]byte, ed25519.SignatureSize))
				} else if lies.Load() > 1 { // The liar has been heard first.
					_, _ = w.Write(ed25519.Sign(n.Key.Signing(), blobs.Statement(c.Election, raw)))
				}
			})
			return n.Serve(ctx)
		})
	}
	n := node.New(c.Identity(election.Party{Role: election.Board}), c.Log())
	n.DataDir = t.TempDir()
	keeper, err := blobs.Open(n, c.State)
	c.Check(err)
	held := []election.Blob{roll.Keys}
	for _, notice := range c.State.Notices(0) { // A replica holds the rolls that its log has.
		held = append(held, election.Blobs(notice.Entry)...)
	}
	for _, blob := range held {
		_, err = chunktest.Write(keeper.Store.Put, blob.RowSize, c.Read(blob))
		c.Check(err)
	}
	certificate, err := keeper.Certify(c.Ctx, raw, roll)
	c.Check(err)
	if !blobs.Certifies(c.Election, certificate, raw) {
		t.Error("the certificate is bad")
	}
}

// Before version 7 the ledger logs any shuffle that has a certificate, so only this keeps a dishonest replica from proposing one early.
func TestInVersion6AReplicaSignsForAShuffleOnlyAfterItsInput(t *testing.T) {
	c := clustertest.New(t, electiontest.Config{Version: 6, Replicas: 1, Mixers: 2})
	c.Open()
	first := c.NewShuffle(0, 0, c.Close(), nil)
	second := c.NewShuffle(1, 1, first.Output, nil)
	n := node.New(c.Identity(election.Party{Role: election.Board}), c.Log())
	n.DataDir = t.TempDir()
	keeper, err := blobs.Open(n, c.State)
	c.Check(err)
	hashes, err := chunk.Named(c.Ctx, c.Chunks, election.Blobs(second))
	c.Check(err)
	for _, hash := range hashes {
		data, err := c.Chunks.Get(c.Ctx, hash)
		c.Check(err)
		_, err = keeper.Store.Put(data)
		c.Check(err)
	}
	brief, cancel := context.WithTimeout(c.Ctx, 300*time.Millisecond) // A busy machine can only hide a fault.
	defer cancel()
	if _, err := keeper.Hold(brief, c.Sign(second), second); err == nil {
		t.Error("it signed for a shuffle of a list that is not on the record")
	}
	c.PostShuffle(first)
	_, err = keeper.Hold(c.Ctx, c.Sign(second), second)
	c.Check(err)
}
