package ledger_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/count"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/testkit/disktest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/util/durable"
)

// openPoll returns a poll in which some members have voted, and how many of its entries come before theirs.
func openPoll(t testing.TB, c electiontest.Config, voters int) (p *electiontest.Poll, setUp int) {
	c.Members = voters + 10
	p = electiontest.New(t, c)
	p.Open()
	setUp = len(p.Entries)
	p.Vote(slices.Repeat([]count.Marks{{{1, 2}, {1}, {1}}}, voters)...)
	return p, setUp
}

// A whole election, in which replicas stop, return wiped, and at last fetch the finished log without the mixers.
func TestElection(t *testing.T) {
	t.Parallel()
	p, setUp := openPoll(t, electiontest.Config{Mixers: 4}, 300)
	voted := len(p.Entries)
	p.Close()
	p.Finish()
	c := newCluster(t, p)
	start(c.replicas()...)
	c.nodes[0].post(p.Entries[:setUp]...) // The mixers have not started yet.
	start(c.nodes[5:8]...)
	stop(c.nodes[1], c.nodes[3])
	c.nodes[2].holds(p.Entries[:setUp])
	c.nodes[2].post(p.Entries[setUp : voted-20]...)

	c.nodes[1].wipe()
	start(c.nodes[1], c.nodes[3])
	c.nodes[1].holds(p.Entries[:voted-20])
	c.nodes[1].post(p.Entries[voted-20:]...)
	for _, n := range c.replicas() {
		n.holds(p.Entries)
	}

	stop(c.nodes[1:]...)
	c.nodes[4].wipe()
	start(c.nodes[0], c.nodes[4])
	c.nodes[4].holds(p.Entries)
	unchecked := c.nodes[4].serving().ledger.Unchecked()
	if unchecked.From != 0 || unchecked.To < int64(voted) {
		t.Errorf("the replica has fetched the log, and takes only %v for unchecked", unchecked)
	}
}

func TestBoardSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	p, setUp := openPoll(t, electiontest.Config{Replicas: 3, Mixers: 1}, 6)
	c, disk := newCluster(t, p), disktest.New(t)
	place := func() {
		for i, n := range c.nodes {
			n.dir = filepath.Join(disk.Dir, string(rune('a'+i)))
		}
	}
	place()
	for _, n := range c.nodes {
		check(t, durable.MkdirAll(n.dir, 0o700))
	}
	for _, n := range c.replicas() {
		writeOldLog(t, p, n.dir, p.Entries[:setUp])
	}
	start(c.nodes...)
	defer stop(c.nodes...) // Before the last disk is taken away.
	for size := setUp + 4; size <= len(p.Entries); size += 4 {
		c.nodes[size%3].post(p.Entries[size-4 : size]...)
		stop(c.nodes...)
		disk = disk.Reboot()
		place()
		start(c.nodes...)
		_, s := c.nodes[0].mustReach("serve", func(s core.State) bool { return s.Serving })
		if s.Standing.Tree() != treeOf(p.Entries[:size]) || s.Epoch != 1 {
			t.Fatalf("%d entries had receipts, and %d stand in epoch %d", size, s.Standing.Tree().N, s.Epoch)
		}
	}
}

// The replicas of an earlier release were stopped with logs of different lengths. One is on a branch that has lost, and one is empty.
func TestUpgrade(t *testing.T) {
	t.Parallel()
	for version := 2; version <= 4; version++ {
		p, setUp := openPoll(t, electiontest.Config{Version: version, Mixers: 4}, 150)
		old := p.Entries[:len(p.Entries)-10]
		c := newCluster(t, p)
		lost := slices.Concat(p.Entries[:setUp], p.Entries[setUp+2:setUp+6])
		for i, log := range [][][]byte{old[:setUp+3], lost, old, nil, old[:len(old)-2]} {
			writeOldLog(t, p, c.nodes[i].dir, log)
		}
		for _, n := range c.nodes[5:] {
			n.head = treeOf(old[:len(old)-2])
		}
		start(c.nodes...)
		for _, n := range c.replicas() {
			n.holds(old)
			if !n.bound() {
				t.Errorf("replica %d has not marked its folder", n.id)
			}
		}
		c.nodes[1].post(p.Entries[len(old):]...)
	}
}

// In the set-up no mixer may have started, so the five replicas are enough.
func TestUpgradeInTheSetUp(t *testing.T) {
	t.Parallel()
	p, setUp := openPoll(t, electiontest.Config{Version: 4}, 1)
	c := newCluster(t, p)
	for i, n := range c.replicas() {
		writeOldLog(t, p, n.dir, p.Entries[:i])
	}
	start(c.replicas()...)
	c.nodes[0].holds(p.Entries[:4])
	c.nodes[0].post(p.Entries[4:setUp]...)
}

// Version 1 has no witnesses, so all five logs are needed.
func TestUpgradeWithoutWitnesses(t *testing.T) {
	t.Parallel()
	p, _ := openPoll(t, electiontest.Config{Version: 1}, 4)
	c := newCluster(t, p)
	for i, n := range c.nodes {
		writeOldLog(t, p, n.dir, p.Entries[:len(p.Entries)-2-i])
	}
	start(c.nodes...)
	c.nodes[4].holds(p.Entries[:len(p.Entries)-2])
	c.nodes[4].post(p.Entries[len(p.Entries)-2:]...)
}

// An issuer shows a checkpoint that no replica's log reaches. Nobody votes, so the earlier release can still be started, until the true log returns.
func TestUpgradeOfShortLogs(t *testing.T) {
	t.Parallel()
	p, setUp := openPoll(t, electiontest.Config{Replicas: 3, Mixers: 1}, 4)
	c := newCluster(t, p)
	for _, n := range c.replicas() {
		writeOldLog(t, p, n.dir, p.Entries[:setUp])
	}
	for _, n := range c.replicas() {
		start(n)
		started, _ := n.mustReach("start", func(core.State) bool { return true })
		check(t, started.Show(p.Checkpoint(treeOf(p.Entries)).Note))
	}
	c.nodes[1].mustReach("wait for the mixer alone", func(core.State) bool {
		return slices.Equal(c.nodes[1].running.Load().Awaited().Members, []int{3})
	})
	start(c.nodes[3])
	_, s := c.nodes[1].mustReach("join", func(s core.State) bool { return s.Joined })
	c.nodes[1].mustReach("a later round", func(now core.State) bool { return now.View > s.View+6 && now.Lost })
	if slices.ContainsFunc(c.nodes, (*node).bound) {
		t.Fatal("a replica has voted")
	}
	stop(c.nodes[2])
	c.nodes[2].wipe()
	writeOldLog(t, p, c.nodes[2].dir, p.Entries)
	start(c.nodes[2])
	c.nodes[0].holds(p.Entries)
}

// A club's replica keeps its log and loses its votes and batches. It begins a new epoch by itself.
func TestClubLosesItsVotes(t *testing.T) {
	t.Parallel()
	p, _ := openPoll(t, electiontest.Config{Replicas: 1, Mixers: 1, Issuers: 1}, 4)
	c := newCluster(t, p)
	club, before := c.nodes[0], p.Entries[:len(p.Entries)-2]
	writeOldLog(t, p, club.dir, before[:len(before)-2])
	start(c.nodes...)
	club.post(before[len(before)-2:]...)
	stop(c.nodes...)
	check(t, os.RemoveAll(filepath.Join(club.dir, "votes")))
	start(c.nodes...)
	club.holds(before)
	club.post(p.Entries[len(before):]...)
}

// A replica that cannot mark its folder stops at its first vote, and not only once it has a log to install.
func TestNoVoteBeforeTheMark(t *testing.T) {
	c := newCluster(t, electiontest.New(t, electiontest.Config{Replicas: 1, Mixers: 1}))
	check(t, os.WriteFile(filepath.Join(c.nodes[0].dir, "raft"), nil, 0o600))
	err := c.nodes[0].run(c.ctx)
	if err == nil || !strings.Contains(err.Error(), "store the votes") {
		t.Fatal(err)
	}
}
