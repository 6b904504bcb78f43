package board

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/node/savedlog"
	"hustings/internal/testkit/electiontest"
)

// One replica restarts with its saved log as it left it, with one of another branch, with one that is ahead of its
// log, and above a damaged log. Each time it must come to the others' state, and know the ballot that it has seen.
func TestRestartsFromTheSavedLog(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Members: 40}, Options{})
	v := c.newVoters(20)
	log, saved := filepath.Join(c.replicas[1].dir, logFile), filepath.Join(c.replicas[1].dir, savedlog.FileName)
	oldLog := must(os.ReadFile(log))
	receipts := c.vote(v, 0)()
	size := int64(len(c.audit(receipts...)))
	restart := func(meanwhile func(stopped *replica)) {
		stopped := c.at(1).replica
		c.stop(1)
		meanwhile(stopped)
		c.start(1)
	}
	saveAll := func(stopped *replica) {
		r := &replica{node: stopped.node, e: c.Election, log: stopped.log}
		c.check(r.openLog())
		c.check(r.save(c.context(), r.saved.Checkpoint.N, size))
		r.saved.Seal(*stopped.checkpoint.Load())
		c.check(r.store.Commit(r.store.Committed())) // A start reads all that came after the last commit but one.
		c.check(r.closeStores())
	}
	expect := func(what string, usedAll bool) {
		c.audit(receipts...)
		c.eventually("the log is scrubbed", func() bool { return c.at(1).lacksScrub() == nil })
		used, second := c.at(1).saved.Checkpoint.N, reasonOf(c.decided(1, v[0].second)[0])
		if used == size != usedAll || second != election.Taken {
			t.Errorf("%s: it took %d of %d entries from the saved log, and a second ballot gives %q", what, used, size, second)
		}
	}

	restart(saveAll)
	expect("as it was", true)

	restart(func(stopped *replica) {
		branch := c.Branch(t)
		for range v {
			branch.Vote(count.Marks{{1}, {2}, {count.For}})
		}
		other := savedlog.Open(saved, stopped.node.Identity, 0, c.check)
		for _, raw := range branch.Entries {
			other.Add(c.Vouch(raw))
		}
		other.Seal(must(record.OpenCheckpoint(c.Election, branch.Files()[record.CheckpointFile])))
		other.Close()
	})
	expect("of another branch", false)

	restart(func(stopped *replica) {
		saveAll(stopped)
		c.check(os.WriteFile(log, oldLog, 0o600))
	})
	expect("ahead of the log", false)

	restart(func(stopped *replica) {
		saveAll(stopped)
		file := must(os.ReadFile(log))
		file[bytes.Index(file, c.Entries[0])+1] ^= 1
		c.check(os.WriteFile(log, file, 0o600))
	})
	if err := c.awaitFailure(1); !errors.Is(err, node.ErrRestart) {
		t.Fatalf("above a damaged log, the replica stopped with %v", err)
	}
	c.start(1)
	expect("above a damaged log", false)
}
