package voter_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/votertest"
	"hustings/voter"
)

// Every replica goes back to a copy from before a member's claim, and every issuer to the backup of its key.
func TestAClaimThatEveryServerHasForgottenVoidsNothing(t *testing.T) {
	bugtest.Expect(t, "journal/voting/bugs/a-federation-gives-up-a-claim.md", "can have no result")
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	c, copies := b.Cluster(), t.TempDir()
	restartBoard := func(meanwhile func(data, spare string) error) {
		for i := range c.Replicas {
			c.StopNode(election.Party{Role: election.Board, Index: i})
		}
		for i := range c.Replicas {
			_, data := c.Folders(election.Party{Role: election.Board, Index: i})
			c.Check(meanwhile(data, filepath.Join(copies, strconv.Itoa(i))))
		}
		c.StartBoard()
	}
	c.AcceptRisk = true // No mixer runs.
	restartBoard(func(data, spare string) error { return os.CopyFS(spare, os.DirFS(data)) })
	credential := must(must(b.Wallet(t.TempDir(), b.NextMember())).Claim(b.ctx))
	var starts []func()
	for i := range c.Issuers {
		starts = append(starts, b.Stop(election.Issuer, i))
		keys, _ := c.Folders(election.Party{Role: election.Issuer, Index: i})
		c.Check(os.RemoveAll(keys))
	}
	restartBoard(func(data, spare string) error {
		return errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(spare)))
	})
	for _, start := range starts {
		start()
	}
	_, err := b.Cast(b.ctx, b.Seal(credential, must(b.Encrypt(someMarks))), voter.AnyNode)
	wantRefusal(t, err, voter.Forged)
}
