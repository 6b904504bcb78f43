package board

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"testing"

	"hustings/internal/party/board/blobs"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestARegistrarCannotFillAReplicasDisk(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 1}, Options{})
	peer := c.client.Peer(replicaParty(0))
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
