package board

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"hustings/internal/party/board/consensus/core"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/record/boardapi"
	"hustings/internal/testkit/electiontest"
)

// Each damage leaves one sign that the log was longer, and no way to get the rest.
func TestLoneReplicaThatLostSavedBallotsStops(t *testing.T) {
	t.Parallel()
	cut := func(c *cluster, path string, bytes int64) {
		c.check(os.Truncate(path, must(os.Stat(path)).Size()-bytes))
	}
	cutBoth := func(bytes int64) func(*cluster, string, string) {
		return func(c *cluster, dir, _ string) {
			cut(c, filepath.Join(dir, logFile), bytes)
			cut(c, slices.Max(must(filepath.Glob(filepath.Join(dir, consensusDir, "*.wal")))), 1500)
			c.check(os.Remove(filepath.Join(dir, record.CheckpointFile)))
		}
	}
	restore := func(names ...string) func(*cluster, string, string) {
		return func(c *cluster, dir, backup string) {
			for _, name := range names {
				c.check(os.RemoveAll(filepath.Join(dir, name)))
				c.check(os.Rename(filepath.Join(backup, name), filepath.Join(dir, name)))
			}
		}
	}
	for name, damage := range map[string]struct {
		version int
		do      func(c *cluster, dir, backup string)
	}{
		"the log's last commit":   {1, cutBoth(1)},
		"both of its commits":     {1, cutBoth(1500)},
		"the saved checkpoint":    {1, restore(logFile, consensusDir)},
		"the same, in version 2":  {2, restore(logFile, consensusDir)},
		"only the mixer's memory": {2, restore(logFile, consensusDir, record.CheckpointFile)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := openPoll(t, electiontest.Config{Version: damage.version, Replicas: 1, Mixers: 1}, Options{})
			v := c.newVoters(10)
			c.stop(0)
			dir, backup := c.replicas[0].dir, c.backup(0)
			c.start(0)
			for i := range v {
				c.vote(v[i:i+1], 0)()
			}
			c.eventually("the witness has the last checkpoint", func() bool {
				head, err := boardapi.AskHead(c.context(), c.Election, c.client.Peers("mixer")[0])
				return damage.version == 1 || err == nil && head != nil && head.N == c.at(0).signedSize()
			})
			c.stop(0)
			damage.do(c, dir, backup)
			for range 2 { // The first start must not destroy the evidence.
				c.start(0)
				if err := c.awaitFailure(0); !errors.Is(err, core.ErrLost) {
					t.Fatalf("the replica stopped with %v", err)
				}
			}
		})
	}
}
