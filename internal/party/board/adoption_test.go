package board

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff"
	"hustings/internal/server/node"
	"hustings/internal/server/witness"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/util/wal"
)

// supervise starts again each of some replicas that asks for it, until all of them have joined. It returns those that asked.
func (c *cluster) supervise(replicas []int) (restarted []int) {
	c.eventually("the replicas join", func() bool {
		for _, i := range replicas {
			if c.at(i).life.Err() == nil {
				continue
			}
			err := c.awaitFailure(i)
			if !errors.Is(err, node.ErrRestart) {
				c.t.Fatalf("replica %d stopped with %v", i+1, err)
			}
			c.start(i)
			restarted = append(restarted, i)
		}
		return !slices.ContainsFunc(replicas, func(i int) bool { return c.at(i).checkpoint.Load() == nil })
	})
	return slices.Compact(slices.Sorted(slices.Values(restarted)))
}

// leaveSplit stops the board, and leaves it as a lying leader of an earlier release could: each replica's log ends with its own entries, if any.
func (c *cluster) leaveSplit(ends ...[][]byte) (logs []tlog.Tree) {
	shared := c.audit()
	c.stop(c.all()...)
	for i, m := range c.replicas {
		c.check(errors.Join(os.RemoveAll(filepath.Join(m.dir, hotstuff.VotesDir)), os.RemoveAll(filepath.Join(m.dir, "raft")), os.Remove(filepath.Join(m.dir, logFile))))
		store := must(logstore.Open(filepath.Join(m.dir, logFile), c.ID))
		logs = append(logs, store.Append(slices.Concat(shared, ends[i])))
		c.check(errors.Join(store.Commit(logstore.Commit{Tree: logs[i], Mark: logstore.Mark{Index: 77, Term: 3}}), store.Close()))
	}
	for _, w := range c.witnesses {
		w.wipe()
	}
	return logs
}

// An earlier release left two pairs on two branches, and mixers that cosigned each. Either may have receipts, so the board takes neither.
func TestSplitLogsAreNotAdopted(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Version: 3, Mixers: 7}, Options{})
	v := c.newVoters(3)
	first, second := [][]byte{v[0].claim}, [][]byte{v[1].claim}
	logs := c.leaveSplit(first, first, second, second, nil)
	for i, w := range c.witnesses {
		branch := must(record.ParseNote(c.Election, c.Checkpoint(logs[i/4*2]).Note))
		branch.Signatures[0] = nil
		c.check(os.WriteFile(filepath.Join(w.dir, witness.HeadFile), branch.Note(c.Election), 0o600))
		w.reload()
	}
	c.start(others(4)...)
	c.eventually("the pairs see that they differ", func() bool { return slices.Contains(c.at(0).member.Awaited().Differing, 2) })
	c.wantNoAnswer(v[2].claim, others(4)...)
	c.stop(c.all()...)
	for i, m := range c.replicas {
		if StoredLog(m.dir, c.Election) != logs[i] {
			t.Errorf("the log of replica %d has changed", i+1)
		}
	}

	// The operators choose the first branch, as docs/older-versions.md says.
	for _, m := range c.replicas[2:4] {
		c.check(os.RemoveAll(m.dir))
	}
	for _, w := range c.witnesses[4:] {
		w.wipe()
	}
	c.start(c.all()...)
	c.supervise(c.all())
	entries := c.audit(c.post(v[2].claim))
	if !slices.Equal(entries[len(entries)-2], v[0].claim) {
		t.Error("the board has not gone on from the chosen branch")
	}
}

func TestUpgradeOfNineReplicas(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Version: 4, Replicas: 9}, Options{})
	v := c.newVoters(1)[0]
	c.leaveSplit(append(slices.Repeat([][][]byte{{v.claim}}, 6), nil, nil, nil)...)
	c.start(c.all()...)
	c.audit()
	c.stop(0, 2, 4, 6)
	c.post(v.ballot)
	c.start(0, 2, 4, 6)
	entries := c.audit()
	if !slices.EqualFunc(entries[len(entries)-2:], [][]byte{v.claim, v.ballot}, slices.Equal) {
		t.Error("the log lacks the claim or its ballot")
	}
}

// A first try at an upgrade lacks mixers, and leaves the folders to the earlier release, which saves another claim. The second try keeps that.
func TestSecondTryAtAnUpgrade(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Version: 4, Mixers: 7}, Options{})
	v := c.newVoters(1)[0]
	c.leaveSplit(nil, nil, nil, nil, nil)
	c.keepWitnesses(4)
	c.start(c.all()...)
	c.eventually("the views go round", func() bool {
		state, _ := c.at(0).member.State()
		return state.View > 15
	})
	c.stop(c.all()...)
	for _, m := range c.replicas[1:] {
		log, _, err := wal.Open(filepath.Join(m.dir, "raft"))
		c.check(err)
		store := must(logstore.Open(filepath.Join(m.dir, logFile), c.ID))
		c.check(errors.Join(store.Commit(logstore.Commit{Tree: store.Append([][]byte{v.claim})}), store.Close(), log.Close()))
	}
	c.keepWitnesses(7)
	c.start(c.all()...)
	entries := c.audit()
	if !slices.Equal(entries[len(entries)-1], v.claim) {
		t.Error("the claim is lost")
	}
}

// A member who has a credential casts after the upgrade.
func TestUpgradeInTheGracePeriod(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Version: 4, Edit: func(m *election.Manifest) { m.GraceSeconds = 3600 }}, Options{})
	v, last := c.newVoters(1)[0], &election.LastCall{Deadline: c.Closes}
	var endorsements []election.Endorsement
	for i := range 3 {
		endorsements = append(endorsements, c.Endorse(last, i, c.Key(election.Board, i).Signing()))
	}
	lastCall, _ := c.Assemble(last, endorsements)
	end := [][]byte{v.claim, lastCall}
	c.leaveSplit(end[:1], end, end, end, end)
	c.start(c.all()...)
	c.awaitPhase(election.Closing, c.all()...)
	c.audit(c.post(v.ballot))
}

// Three replicas order a claim with the mixers, and lose it with their disks before anyone has a receipt. The mixers' locks then stop the board.
func TestNewEpochEndsAHalt(t *testing.T) {
	t.Parallel()
	c, disks := newClusterOnDisks(t, sevenWitnesses)
	c.Open()
	c.publish(0)
	c.awaitPhase(election.Voting, c.all()...)
	v := c.newVoters(2)
	receipts := c.vote(v[:1], 0)()
	c.audit()
	c.stop(3, 4)
	var resumes []func()
	for _, disk := range disks[:3] {
		resumes = append(resumes, disk.Stall(logFile))
	}
	c.eventually("the claim is ordered, and the mixers are locked on it", func() bool {
		c.wantNoAnswer(v[1].claim, 0)
		return c.at(0).state.Summary().Claims == 2
	})
	c.partition([]int{0}, []int{1}, []int{2})
	c.keepWitnesses(0)
	for i, resume := range resumes {
		resume()
		c.replace(i, "")
	}
	c.partition()
	c.keepWitnesses(7)
	c.start(c.all()...)
	c.eventually("the status says what to do", func() bool { return strings.Contains(c.at(3).reporter.Status().Waiting, "--new-epoch") })

	c.stop(c.all()...)
	c.options.NewEpoch = true
	c.start(c.all()...)
	c.options.NewEpoch = false
	c.supervise(c.all())
	c.audit(append(receipts, c.vote(v[1:], 0)()...)...)
}
