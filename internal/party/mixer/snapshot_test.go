package mixer_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/transport/mixerapi"
)

func column(rows []byte, rowSize, c int) (elements []byte) {
	for row := range slices.Chunk(rows, rowSize) {
		elements = append(elements, row[c*group.ElementSize:][:group.ElementSize]...)
	}
	return elements
}

func TestASnapshotOfAMixersMemoryGivesNoSecondOutputOfItsSeed(t *testing.T) { resumeTwice(t, false) }

func TestASnapshotAndAForkedBoardGiveNoSecondOutputOfASeed(t *testing.T) { resumeTwice(t, true) }

// saveFolders copies stopped parties' folders, and returns the function that puts the copies back.
func saveFolders(t *testing.T, c *mixtest.Cluster, parties ...election.Party) (restore func()) {
	copies := map[string]string{}
	for _, party := range parties {
		keys, data := c.Folders(party)
		for _, folder := range []string{keys, data} {
			copies[folder] = t.TempDir()
			c.Check(os.CopyFS(copies[folder], os.DirFS(folder)))
		}
	}
	return func() {
		for folder, saved := range copies {
			c.Check(errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(saved))))
		}
	}
}

// resumeTwice has a mixer shuffle two inputs that differ in one element, from one snapshot. It keeps no secret in memory that its folders do not give. With fork, the board
// hides the first run from the second. If the outputs have the same first column, they too differ in
// one element, which shows where that row went. Other differences would show every row.
func resumeTwice(t *testing.T, fork bool) {
	t.Parallel()
	const victim, ballots = 1, 9
	c := mixtest.New(t, mixtest.Config{Ballots: ballots})
	c.Stop(victim)
	c.Stop(2)
	liar := newPuppet(c)
	c.StopPoll()
	first := c.Close()
	rows, size := c.Read(first), c.CiphertextSize()
	_, data := c.Folders(mixtest.Mixer(victim))
	c.Submit(c.Sign(&election.Attempt{Number: 1, Shuffling: election.Shuffling{Input: firstList(c), Rows: 4}}))
	var firsts [][]byte
	replica, rollBack := election.Party{Role: election.Board}, func() {}
	if fork {
		c.AcceptRisk = true // The other mixers would keep the board from forking.
		c.StopNode(replica)
		restore := saveFolders(t, c, replica, mixtest.Mixer(victim))
		c.StartBoard()
		rollBack = func() {
			c.StopNode(replica)
			restore()
			c.StartBoard()
		}
	}
	for range 2 {
		liar.say(mixerapi.Report{Released: []mixerapi.Release{{Attempt: 1, Output: liar.keep(rows, first).Index}}})
		c.Start(victim, mixer.Options{})
		released := eventually(c, time.Minute, func() bool {
			report, _ := mixerapi.Ask(c.Ctx, c.Identity(mixtest.Mixer(0)).Peer(mixtest.Mixer(victim)), time.Second)
			at := slices.IndexFunc(report.Released, func(r mixerapi.Release) bool { return fork || r.Attempt > len(firsts) })
			if at >= 0 {
				var output []byte
				list := c.List(c.Boxes[0], ballots, report.Released[at].Output)
				c.Check(chunk.Stream(c.Ctx, chunk.Folder(data), list, func(more []byte) { output = append(output, more...) }))
				firsts = append(firsts, column(output, size, 0))
			}
			return at >= 0
		})
		c.Stop(victim)
		if !released {
			t.Fatalf("the mixer released %d outputs", len(firsts))
		}
		rollBack()
		rows = slices.Concat(rows[:size-group.ElementSize], rows[2*size-group.ElementSize:2*size], rows[size:])
	}
	if bytes.Equal(firsts[0], firsts[1]) {
		t.Error("one seed gave out shuffles of two inputs")
	}
}
