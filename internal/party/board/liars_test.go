package board

import (
	"errors"
	"slices"
	"testing"

	"hustings/internal/party/board/consensus/core"
	"hustings/internal/party/board/pending"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
)

func TestLyingLeaderCannotAddAnInvalidEntry(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{}, Options{})
	v := c.newVoters(3)
	c.decided(0, v[0].claim, v[1].claim)
	size := len(c.audit())
	lone, _ := c.Assemble(&election.LastCall{Deadline: c.Closes}, nil)
	c.eventually("the leader's batches commit", func() bool {
		leader := c.at(c.leader())
		for _, batch := range [][]byte{
			{9, 9, 9},
			{pending.BatchVersion, 0, 200, 1},
			record.AppendBundle([]byte{pending.BatchVersion}, flipped(v[0].ballot), flipped(v[2].claim), lone, nil, v[0].claim, v[1].ballot, v[1].second),
		} {
			_ = leader.consensus.Propose(batch)
		}
		return leader.state.Summary().Ballots > 0
	})
	if entries := c.audit(); len(entries) != size+1 || !slices.Equal(entries[size], v[1].ballot) {
		t.Errorf("the log grew by %d entries", len(entries)-size)
	}
}

func TestInvalidEntryFromPeersStopsTheReplica(t *testing.T) {
	t.Parallel()
	for name, signed := range map[string]bool{"beyond the checkpoint": false, "under a checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := openPoll(t, electiontest.Config{}, Options{})
			v := c.newVoters(1)
			c.audit(c.post(v[0].claim))
			c.partition([]int{0, 1}) // Too few to elect a leader, whose entry would take the snapshot's index.

			liar, victim := c.at(0), c.at(1)
			tree := liar.store.Append([][]byte{flipped(v[0].ballot)})
			within := liar.checkpoint.Load()
			if signed {
				within = new(c.Checkpoint(tree))
			}
			snapshot := core.Snapshot{Position: victim.applied.Load().Position, Tree: tree, Descriptor: within.Note}
			snapshot.Index++
			// A repeated proposal may still be applied. The liar then forgets that it has
			// stored the bad entry, and the restore fails, so it is tried again.
			c.eventually("the victim takes the liar's log", func() bool {
				liar.durable.Update(func(a applied) applied { return applied{tree, a.Position} })
				err := application{victim.replica}.Restore(victim.life, snapshot, 0)
				return err == nil || victim.life.Err() != nil || errors.Is(err, errInvalidLog)
			})
			if err := c.awaitFailure(1); !errors.Is(err, errInvalidLog) {
				t.Fatalf("the replica stopped with %v", err)
			}
			if !signed && victim.notary.SignedSize(1) == tree.N {
				t.Error("the replica signed an entry that nobody had checked")
			}
		})
	}
}

func TestWrongEntriesFromPeersChangeNothing(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 3}, Options{})
	v := c.newVoters(2)
	c.audit(c.post(v[0].claim))
	victim := c.at(1)
	tree := victim.applied.Load().Tree
	tree.Hash[0] ^= 1
	if err := (application{victim.replica}).Restore(c.context(), core.Snapshot{Tree: tree}, 0); err == nil {
		t.Fatal("a snapshot with a wrong root was restored")
	}
	c.audit(c.vote(v, 0)()...)
}

func TestWipedReplicaChecksWhatItFetched(t *testing.T) {
	t.Parallel()
	const n = 1200 // so that the log spans several ranges
	c := openPoll(t, electiontest.Config{Members: n}, alwaysRestore)
	receipts := c.vote(c.newVoters(n), 0)()
	c.replace(3, "")
	c.start(3)
	c.audit(receipts...)
	c.eventually("it has checked every entry", func() bool { return c.at(3).reporter.Status().Unchecked == 0 })
	if checks := c.checks(3); checks < 2*n {
		t.Errorf("the replica checked %v of %d entries", checks, 2*n)
	}
}
