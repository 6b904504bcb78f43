package board

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/identity"
	"hustings/internal/testkit/disktest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

func TestAReplicaIsHealthyOnlyOnceItHoldsEveryBlob(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{}, Options{})
	from := len(c.Entries)
	c.Vote(count.Marks{{1}, {2}, {count.For}}, count.Marks{{2}, {1}, {count.Against}})
	c.publish(from)
	input := c.closePoll()
	from = len(c.Entries)
	list := c.Shuffle(input, 0, 0)
	c.publish(from)
	c.audit()
	saved := must(c.Chunks.Get(t.Context(), list.Index))

	// No replica can supply the list for now.
	c.stop(c.all()...)
	for _, m := range c.replicas {
		c.check(os.RemoveAll(chunk.Folder(m.dir).Path(list.Index)))
	}
	c.replace(4, "")
	c.start(c.all()...)
	c.audit()
	if answer, err := c.get(4, "/healthz"); err == nil {
		t.Fatalf("a replica that lacks a list answers %q", answer)
	}
	must(c.at(0).blobs.Store.Put(saved))
	c.eventually("it is healthy", func() bool { _, err := c.get(4, "/healthz"); return err == nil })
	must(chunktest.ReadAll(t.Context(), chunk.Folder(c.replicas[4].dir), list))
}

// The mixer still answers from memory, and no voter comes. Only the idle board's empty blocks make it write.
func TestAMixerThatCannotWriteCountsAsDownWhileReceiptsNeedIt(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Mixers: 3}, Options{})
	c.audit()
	disk, stalling := disktest.New(t), c.witnesses[2]
	ordinary := stalling.dir
	stalling.dir = disk.Dir
	stalling.reload()
	defer func() {
		stalling.dir = ordinary
		stalling.reload()
	}()
	c.stop(3, 4)
	c.audit(c.vote(c.newVoters(1), 0)()...)
	resume := disk.Stall(".")
	defer resume()
	c.eventually("the status names that mixer", func() bool {
		s := c.at(0).reporter.Status()
		return !s.CanVote && slices.Contains(s.Outage, "mixers") && s.Mixers[0].Up && s.Mixers[1].Up && strings.Contains(s.Mixers[2].Problem, "write")
	})
	resume()
	c.eventually("members can vote", func() bool { return c.at(0).reporter.Status().CanVote })
}

// Five need only the mixers' heads to restart.
func TestFiveReplicasRestartThoughAMixerCannotWrite(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Mixers: 4}, Options{})
	v := c.newVoters(2)
	receipts := c.vote(v[:1], 0)()
	c.audit()
	c.stop(c.all()...)
	for _, w := range c.witnesses[2:] {
		c.eventually("the mixer's folder is gone", func() bool { return os.Rename(w.dir, w.dir+"-gone") == nil })
	}
	time.Sleep(brief + time.Second) // Their last writes no longer vouch for their disks.
	c.start(c.all()...)
	c.audit(append(receipts, c.vote(v[1:], 0)()...)...)
}

// No voter comes in this test, so nothing but the replica's own probes can show the outage.
func TestOneSignalSaysWhetherAMemberCanVote(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Mixers: 3}, Options{})
	await := func(want bool) {
		t.Helper()
		c.eventually("the signal is right", func() bool {
			_, err := c.get(0, "/can-vote")
			return (err == nil) == want && c.at(0).reporter.Status().CanVote == want
		})
	}
	c.keepWitnesses(2)
	c.eventually("the mixer is missed", func() bool { m := c.at(0).reporter.Status().Mixers; return m[1].Up && !m[2].Up })
	await(true)
	c.stop(3, 4)
	c.eventually("the status names the mixers", func() bool { return slices.Contains(c.at(0).reporter.Status().Outage, "mixers") })
	await(false)
	c.awaitWaitingFor(0, "board:4", "board:5", "mixer:3")

	c.setClocks(2*time.Hour, c.all()...)
	time.Sleep(brief)
	var text strings.Builder
	s := c.at(0).reporter.Status()
	c.check(s.WriteText(&text))
	if s.HeldFor != boardapi.HeldForOutage || !s.HeldOpen || !strings.Contains(text.String(), "NO MEMBER CAN VOTE") {
		t.Errorf("after the closing time the poll is held for %q:\n%s", s.HeldFor, &text)
	}
	reopened := time.Now().Add(2 * time.Hour).Unix()
	c.keepWitnesses(3)
	c.awaitPhase(election.Mixing, 0, 1, 2)
	await(false)

	// The times of the close outlast a restart, and a replica that missed the close gives none.
	c.eventually("the close is noted", func() bool { return c.at(0).reporter.Status().ClosedAt != 0 })
	closing := c.at(0).reporter.Status().Closing
	c.stop(0)
	c.start(0, 3, 4)
	c.audit()
	if got, absent := c.at(0).reporter.Status().Closing, c.at(4).reporter.Status().Closing; got != closing || absent != (record.Closing{}) {
		t.Errorf("the poll closed at %v, and two replicas say %v and %v", closing, got, absent)
	}
	if got := must(boardapi.AskClosing(t.Context(), c.client.Peers(election.Board))); got.LastCallAt < reopened || got.ClosedAt < got.LastCallAt {
		t.Errorf("the poll could not close before %d, and the replicas say %v", reopened, got)
	}
}

// listPublicURLs restarts the replicas with a public URL for each node of a role, for which Options.AskCondition answers.
func (c *cluster) listPublicURLs(role election.Role) {
	c.stop(c.all()...)
	empty := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		boardapi.WriteProblem(w, remote.Problemf(remote.NotFound, "this node has not read the log"))
	}))
	c.t.Cleanup(empty.Close)
	for _, m := range c.replicas {
		for i := range c.Cards(role) {
			p := election.Party{Role: role, Index: i}
			m.network.Nodes[p] = addressbook.Address{Public: empty.URL, Peer: m.network.Nodes[p].Peer}
		}
	}
	c.start(c.all()...)
	c.audit()
}

// unreachable returns an Options.AskCondition for which one node is down.
func unreachable(down election.Party) func(context.Context, election.Party) (identity.Condition, error) {
	return func(_ context.Context, p election.Party) (identity.Condition, error) {
		if p == down {
			return identity.Condition{}, errors.New("no route")
		}
		return identity.Condition{}, nil
	}
}

func TestNobodyIsToldThatMembersCanVoteInAPollOfVersion5(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Version: 5, Replicas: 1}, Options{})
	c.eventually("the status says why", func() bool { return strings.Contains(c.at(0).reporter.Status().Waiting, "takes no votes") })
	if _, err := c.get(0, "/can-vote"); err == nil || c.at(0).reporter.Status().CanVote {
		t.Error("the replica says that members can vote")
	}
}

// An intake node that is overloaded says that it is unwell, and goes on saving ballots.
func TestDevicesMayClaimWhileBallotsAreSaved(t *testing.T) {
	t.Parallel()
	const members = 50
	c := openPoll(t, electiontest.Config{Replicas: 1, Intakes: 1, Members: members}, Options{AskCondition: unreachable(election.Party{Role: election.Intake})})
	canCast := func() bool { return c.at(0).health.ServeCanCast(httptest.NewRecorder(), nil) == nil }
	c.eventually("devices may claim", canCast)
	c.listPublicURLs(election.Intake)
	c.eventually("devices wait for an intake node", func() bool { return !canCast() })
	for _, v := range c.newVoters(members) {
		c.decided(0, v.claim, v.ballot)
		time.Sleep(100 * time.Millisecond)
		if canCast() {
			return
		}
	}
	t.Error("devices wait although ballots are being saved")
}

func TestNobodyIsToldThatNoMemberCanVoteWhileBallotsAreSaved(t *testing.T) {
	t.Parallel()
	const members = 50
	c := openPoll(t, electiontest.Config{Replicas: 1, Intakes: 1, Members: members}, Options{AskCondition: unreachable(election.Party{Role: election.Intake})})
	c.listPublicURLs(election.Intake)
	// The status has the words in two lines, and /can-vote in one.
	say := func(words string) bool {
		var text strings.Builder
		s := c.at(0).reporter.Status()
		c.check(s.WriteText(&text))
		return strings.Count(strings.ToLower(fmt.Sprint(&text, c.at(0).health.CannotVote())), words) == 3
	}
	c.eventually("the outage shows", func() bool { return say("no member can vote now") })
	voters := c.newVoters(members)
	c.eventually("it says that some members are served", func() bool {
		if len(voters) > 0 {
			c.decided(0, voters[0].claim)
			c.decided(0, voters[0].ballot)
			voters = voters[1:]
		}
		return say("some members cannot vote now")
	})
	c.eventually("the outage is whole again", func() bool { return say("no member can vote now") })
}

// Faults are aimed at the leader that the status names, and the board's page passes over a replica that names none.
func TestStatusNamesEachLeader(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Replicas: 3}, Options{})
	await := func(leader int) {
		c.eventually(fmt.Sprint("the leader is ", leader), func() bool { return c.at(0).reporter.Status().Leader == leader })
	}
	await(2)
	await(3)
	c.stop(1, 2)
	await(0)
}

func TestAReplicaWhoseDiskHangsIsShownAsDown(t *testing.T) {
	t.Parallel()
	disk := disktest.New(t)
	c := openPoll(t, electiontest.Config{}, Options{})
	c.replace(4, filepath.Join(disk.Dir, "data"))
	c.start(4)
	shown := func(up bool) func() bool {
		return func() bool {
			_, err := c.get(4, "/healthz")
			return (err == nil) == up && c.at(0).reporter.Status().Replicas[4].Up == up
		}
	}
	c.eventually("it is well", shown(true))
	resume := disk.Stall(".")
	defer resume()
	c.eventually("it is down, by its own word and another's", shown(false))
	c.vote(c.newVoters(1), 0)()
	resume()
	c.eventually("it is well again", shown(true))
}

// A replica says that entries are lost once it has come no further for some seconds, and a roll can take longer than that.
func TestFetchingARollCountsAsComingFurther(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Members: 200}, Options{})
	c.replace(4, "")
	c.start(4)
	c.awaitPhase(election.Voting, 4)
	if got := c.at(4).health.Fetched(); got < int64(200*c.RollRowSize()) {
		t.Errorf("the replica has fetched the roll, and counts only %d steps", got)
	}
}
