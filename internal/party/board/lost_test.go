package board

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
)

// Each damage leaves one sign that the log was longer, and no way to get the rest.
func TestLoneReplicaThatLostSavedBallotsStops(t *testing.T) {
	t.Parallel()
	cut := func(c *cluster, path string, bytes int64) {
		c.check(os.Truncate(path, must(os.Stat(path)).Size()-bytes))
	}
	type damager func(c *cluster, dir, backup string, lastBallot []byte)
	cutBoth := func(length int64) damager {
		return func(c *cluster, dir, _ string, lastBallot []byte) {
			cut(c, filepath.Join(dir, logFile), length)
			cut(c, filepath.Join(dir, SpareLogFile), length)
			// The votes would give that ballot back, and any number of records may follow it there.
			votes := slices.Max(must(filepath.Glob(filepath.Join(dir, hotstuff.VotesDir, "*.wal"))))
			c.check(os.Truncate(votes, int64(bytes.Index(must(os.ReadFile(votes)), lastBallot))))
			c.check(os.Remove(filepath.Join(dir, record.CheckpointFile)))
		}
	}
	restore := func(names ...string) damager {
		return func(c *cluster, dir, backup string, _ []byte) {
			for _, name := range names {
				c.check(os.RemoveAll(filepath.Join(dir, name)))
				c.check(os.Rename(filepath.Join(backup, name), filepath.Join(dir, name)))
			}
		}
	}
	for name, damage := range map[string]struct {
		version int
		do      damager
	}{
		"the log's last commit":   {1, cutBoth(1)},
		"both of its commits":     {1, cutBoth(1500)},
		"the saved checkpoint":    {1, restore(logFile, SpareLogFile, hotstuff.VotesDir)},
		"the same, in version 2":  {2, restore(logFile, SpareLogFile, hotstuff.VotesDir)},
		"only the mixer's memory": {2, restore(logFile, SpareLogFile, hotstuff.VotesDir, record.CheckpointFile)},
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
				witnessed, err := boardapi.AskWitness(c.context(), c.client.Peers("mixer")[0])
				return damage.version == 1 || err == nil && witnessed.Head.N == c.at(0).signedSize()
			})
			c.stop(0)
			damage.do(c, dir, backup, v[len(v)-1].ballot)
			for range 2 { // The first start must not destroy the evidence.
				err := c.tryStart(0)
				if err == nil {
					err = c.awaitFailure(0)
				}
				if !errors.Is(err, ErrLost) {
					t.Fatalf("the replica stopped with %v", err)
				}
			}
		})
	}
}

// Whichever one of its files is lost or cut, a lone replica goes on with every receipt.
func TestLoneReplicaMendsItself(t *testing.T) {
	t.Parallel()
	for _, version := range []int{1, election.Version} {
		c := openPoll(t, electiontest.Config{Version: version, Replicas: 1, Mixers: 1}, Options{})
		cut := func(path string) error { return os.Truncate(path, must(os.Stat(path)).Size()-1500) }
		var receipts []*record.Receipt
		for _, damage := range []struct {
			file string
			do   func(string) error
		}{{SpareLogFile, cut}, {logFile, cut}, {SpareLogFile, os.Remove}, {logFile, os.Remove}, {hotstuff.VotesDir, os.RemoveAll}} {
			receipts = append(receipts, c.vote(c.newVoters(1), 0)()...)
			c.stop(0)
			c.check(damage.do(filepath.Join(c.replicas[0].dir, damage.file)))
			c.start(0)
			c.supervise(c.all())
			c.audit(receipts...)
		}
	}
}

// wantOutgrown waits until some replicas say that the log was once longer, and demands that they take no entry.
func (c *cluster) wantOutgrown(entry []byte, replicas ...int) {
	c.t.Helper()
	for _, i := range replicas {
		c.eventually("the status says why the board waits", func() bool {
			return strings.Contains(c.at(i).reporter.Status().Waiting, "The log was once longer")
		})
	}
	c.wantNoAnswer(entry, replicas...)
}

// The mixers start later than the replicas. The ballots are lost with the three disks until one of those is found.
func TestFiveReplicasDoNotGoOnFromALogThatTheWitnessesHaveOutgrown(t *testing.T) {
	t.Parallel()
	c := openPoll(t, sevenWitnesses, Options{})
	v := c.newVoters(2)
	c.audit()
	found, backups := c.replicas[0].dir, []string{c.backup(0), c.backup(1), c.backup(2)}
	c.partition([]int{3, 4})
	saved := c.vote(v[:1], 0)()
	c.stop(c.all()...)
	for i, backup := range backups {
		c.replace(i, backup)
	}
	c.partition()
	c.keepWitnesses(0)
	c.start(c.all()...)
	c.awaitWaitingFor(3, "mixer:1", "mixer:2", "mixer:3", "mixer:4", "mixer:5", "mixer:6", "mixer:7")
	c.wantNoAnswer(v[0].claim, c.all()...)
	c.keepWitnesses(7)
	c.wantOutgrown(v[0].claim, c.all()...)

	c.replace(0, found)
	c.start(0)
	c.audit(append(saved, c.vote(v[1:], 0)()...)...)
	if second := c.decided(3, v[0].second)[0]; reasonOf(second) != election.Taken {
		t.Errorf("a credential's second ballot got %+v", second)
	}
}

// Four replicas sign while the mixers are down. Three of them are rolled back, and the fourth is switched off.
func TestFourReplicasDoNotGoOnFromALogThatTheIssuersHaveOutgrown(t *testing.T) {
	t.Parallel()
	c := openPoll(t, plainQuorum, Options{})
	v := c.newVoters(2)
	c.audit()
	backups := []string{c.backup(0), c.backup(1), c.backup(2)}
	c.keepWitnesses(0)
	c.stop(4)
	saved := c.vote(v[:1], 0)()
	c.stop(c.all()...)
	for i, backup := range backups {
		c.replace(i, backup)
	}
	c.keepWitnesses(7)

	var up atomic.Bool
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if !up.Load() || req.URL.Path != "/checkpoint" {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write(saved[1].Checkpoint.Note)
	}))
	defer issuer.Close()
	var issuers []string
	for i := range c.Issuers {
		party := election.Party{Role: election.Issuer, Index: i}
		issuers = append(issuers, party.String())
		for _, m := range c.replicas {
			m.network.Nodes[party] = addressbook.Address{Public: issuer.URL}
		}
	}
	c.start(others(3)...)
	c.awaitWaitingFor(0, append([]string{"board:4"}, issuers...)...)
	up.Store(true)
	c.wantOutgrown(v[0].claim, others(3)...)
	c.start(3)
	c.audit(append(saved, c.vote(v[1:], 0)()...)...)
}

// The replica and its mixer go back together, so only an issuer knows of the ballot.
func TestALoneReplicaAsksTheIssuers(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 1, Mixers: 1, Issuers: 1}, Options{})
	c.stop(0)
	backup := c.backup(0)
	c.start(0)
	saved := c.vote(c.newVoters(1), 0)()
	c.stop(0)
	c.replace(0, backup)
	c.keepWitnesses(0)
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(saved[1].Checkpoint.Note) }))
	defer issuer.Close()
	c.replicas[0].network.Nodes[election.Party{Role: election.Issuer}] = addressbook.Address{Public: issuer.URL}
	c.options.AcceptRisk = true // It need not wait for the mixer, and must still heed the issuer.
	c.start(0)
	if err := c.awaitFailure(0); !errors.Is(err, ErrLost) {
		t.Fatalf("the replica stopped with %v", err)
	}
}

func TestReplicasRestartWithoutWitnessesIfTheirOperatorsAcceptTheRisk(t *testing.T) {
	t.Parallel()
	c := openPoll(t, sevenWitnesses, Options{})
	c.stop(c.all()...)
	c.keepWitnesses(0)
	c.options.AcceptRisk = true
	c.start(c.all()...)
	c.audit(c.vote(c.newVoters(1), 0)()...)
}
