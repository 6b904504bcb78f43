package board

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"testing"

	"hustings/internal/party/board/blobs"
	"hustings/internal/party/board/health"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/relay"
	"hustings/internal/transport/remote"
)

func TestARegistrarCannotFillAReplicasDisk(t *testing.T) {
	t.Parallel()
	t.Run("in the poll", func(t *testing.T) { wantUploadsBounded(t, openPoll(t, electiontest.Config{Replicas: 1}, Options{})) })
	t.Run("in the set-up", func(t *testing.T) {
		wantUploadsBounded(t, newCluster(t, electiontest.Config{Replicas: 1, Edit: func(m *election.Manifest) { m.MemberLimit = 100 }}, Options{}))
	})
}

func wantUploadsBounded(t *testing.T, c *cluster) {
	peer := c.client.Peer(health.Replica(0))
	// A body of unknown length costs as much as the largest chunk, which keeps this test small.
	put := func(n int) int {
		data := fmt.Append(nil, n)
		url := fmt.Sprintf("%s/chunk/%x", peer.URL, sha256.Sum256(data))
		resp, err := peer.Client.Do(must(http.NewRequestWithContext(c.context(), http.MethodPut, url, io.MultiReader(bytes.NewReader(data)))))
		c.check(err)
		defer resp.Body.Close()
		return resp.StatusCode
	}
	const allowed = blobs.BaseAllowance / election.MaxIndexSize
	for n := range allowed {
		if status := put(n); status != http.StatusOK {
			t.Fatalf("upload %d got the status %d", n, status)
		}
	}
	if more, again := put(allowed), put(0); more != http.StatusRequestEntityTooLarge || again != http.StatusOK {
		t.Errorf("beyond the allowance, a new chunk got the status %d and a stored one %d", more, again)
	}
}

func TestARegistrarCannotFillTheNodesMemory(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 1}, Options{})
	members := c.State.Summary().Members
	huge := election.Blob{Rows: election.MaxMembers - members, RowSize: c.RollRowSize()}
	answers := must(c.submitTo(0, patience, c.Sign(&election.Roll{First: members, Keys: huge})))
	if refusal := answers[0].Refusal; refusal == nil || refusal.Reason != election.TooLarge {
		t.Fatalf("a roll of %d rows got %+v", huge.Rows, answers[0])
	}
	for rows, want := range map[int]bool{members + 100_000: true, members + 100_001: false} {
		outcome := c.at(0).state.Peek(&election.Roll{First: members, Keys: election.Blob{Rows: rows, RowSize: huge.RowSize}})
		if (outcome.Refusal == nil) != want {
			t.Errorf("%d more rows for a roll of %d: %v", rows, members, outcome.Refusal)
		}
	}
}

// The registrar's group runs a replica, which serves the chunks, asks for them to be held, and proposes nothing.
func TestEntriesThatNeverReachTheLogCannotFillAReplicasDisk(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 3}, Options{})
	members, honest := c.State.Summary().Members, c.at(0).node.Peer(health.Replica(1))
	hold := func(rows int) (*election.Roll, error) {
		roll := c.NewRoll(0, members, rows)
		c.check(c.at(0).blobs.Store.Keep(must(chunk.Cut(c.Read(roll.Keys), roll.Keys.RowSize))))
		_, err := remote.Call(c.context(), honest.Client, honest.URL+blobs.HoldPath, c.Sign(roll), ed25519.SignatureSize, patience)
		return roll, err
	}
	for rows := 1; rows <= blobs.MaxTries; rows++ {
		must(hold(rows))
	}
	if roll, err := hold(blobs.MaxTries + 1); err == nil || c.at(1).blobs.Store.Has(roll.Keys.Index) {
		t.Errorf("one try too many gave %v", err)
	}
	// An entry that was tried can still be logged, and that frees the series.
	if answer := must(c.submitTo(1, patience, c.Sign(must(hold(1)))))[0]; answer.Refusal != nil {
		t.Fatal(answer.Refusal)
	}
	members++
	c.eventually("the next roll is held", func() bool {
		_, err := hold(1)
		return err == nil
	})
}

func TestABlobIsPublishedPastAReplicaThatIsCutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, electiontest.Config{}, Options{})
	c.post(c.Sign(&election.Start{}))
	c.partition([]int{0})
	row := c.RollRows(c.Codes(0)[:1])
	roll := &election.Roll{Keys: c.Write(len(row), row)}
	ctx := c.context()
	post := func() (*record.Receipt, error) { return c.client.Board.Post(ctx, c.Sign(roll)) }
	_, err := relay.Publish(ctx, c.client.Peers(election.Board), 0, c.Chunks, roll.Keys, post)
	c.check(err)
}
