package mixer_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"hustings/audit"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/party/board/export"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/util/wait"
)

// pairedLinks says of each link whether it joined as half of a pair.
func pairedLinks(report *audit.Report) (paired []bool) {
	for _, link := range report.Chain {
		paired = append(paired, link.Paired)
	}
	return paired
}

func middleLists(c *mixtest.Cluster) []election.Blob {
	var notices []election.Notice
	for _, entry := range c.Await(0, election.KindCompletion) {
		notices = append(notices, election.Notice{Entry: entry})
	}
	return election.MiddleLists(notices)
}

func stores(c *mixtest.Cluster, party election.Party, list election.Blob) bool {
	_, data := c.Folders(party)
	_, err := chunk.Folder(data).Get(c.Ctx, list.Index)
	return err == nil
}

func TestOnlyPartnersHoldAMiddleListBeforeTheResult(t *testing.T) {
	t.Parallel()
	start := make(chan struct{})
	wrap := mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover { return delayed{honest, start} }}
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 5}, Ballots: 9, Options: map[int]mixer.Options{0: wrap}})
	c.StopPoll()
	c.Await(4, election.KindSharesDigest)
	for _, entry := range c.Await(5, election.KindCompletion) {
		first := entry.(*election.Completion)
		if first.Role != shuffle.First {
			continue
		}
		for i := range c.Mixers {
			if partner := i == first.Mixer || i == first.Mixer+1; stores(c, mixtest.Mixer(i), first.Output) != partner {
				t.Errorf("mixer %d holds the output of mixer %d: %v", i+1, first.Mixer+1, !partner)
			}
		}
		if stores(c, election.Party{Role: election.Board}, first.Output) {
			t.Error("the replica holds a middle list before the result")
		}
	}
	close(start)
	if paired := pairedLinks(c.VerifyEveryLink()); !slices.Equal(paired, []bool{false, true, true, true, true}) {
		t.Errorf("paired: %v", paired)
	}

	// The export waits for the replica's copies.
	dir := t.TempDir()
	_, err := export.Write(c.Ctx, c.Election, export.Source{Servers: c.Officer.Peers(election.Board)}, dir)
	c.Check(err)
	report, err := audit.Verify(c.Ctx, dir, audit.Options{AllowInsecure: true, EveryLink: true})
	if c.Check(err); *report.LinksChecked != 5 {
		t.Errorf("%d links of the export pass alone", *report.LinksChecked)
	}
}

func TestACheatingPartnerIsNamedAndRedoneAlone(t *testing.T) {
	for _, stage := range []mixer.Stage{mixer.Shuffle, mixer.Proof} {
		for _, cheat := range []int{1, 2} {
			t.Run(fmt.Sprint(stage, cheat), func(t *testing.T) {
				t.Parallel()
				c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 5}, Ballots: 7, Options: map[int]mixer.Options{cheat: cheating(stage, 1)}})
				c.StopPoll()
				report := c.VerifyEveryLink()
				wantOrder(t, report, "mixer:1", "mixer:2", "mixer:3", "mixer:4", "mixer:5")
				if len(report.Rejected) != 1 || report.Rejected[0].Party != mixtest.Mixer(cheat).String() || report.Chain[cheat].Completion.Role != shuffle.Alone {
					t.Errorf("rejected: %v", report.Rejected)
				}
			})
		}
	}
}

// stalled never finishes a proof. It closes begun, if that is set, when it starts one.
type stalled struct {
	mixer.Prover
	begun chan struct{}
}

func (p stalled) Prove(ctx context.Context, _ shuffling.Task, _ *chunk.Memory, _ lists.Work) (*chunk.Memory, error) {
	if p.begun != nil {
		close(p.begun)
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

var stalling = mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover { return stalled{Prover: honest} }}

// The second partner gives its digest and no more, so the first's completion waits for it.
func TestASilentSecondPartnerIsMovedAndTheFirstIsNot(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 4}, Ballots: 5, DeadlineSeconds: 8, Options: map[int]mixer.Options{1: stalling}})
	c.StopPoll()
	for _, entry := range c.Await(3, election.KindMove) {
		if move := entry.(*election.Move); move.Target != 1 {
			t.Errorf("a vote to move mixer %d", move.Target+1)
		}
	}
	c.Stop(1)
	c.Start(1, mixer.Options{})
	report := c.VerifyEveryLink()
	wantOrder(t, report, "mixer:1", "mixer:3", "mixer:4", "mixer:2")
	if first := report.Chain[0]; first.Completion.Role != shuffle.First || first.Paired || len(report.Rejected) > 0 {
		t.Errorf("the first link is %+v, and these were rejected: %v", first, report.Rejected)
	}
}

func TestAPartnerWithoutASaltProvesAlone(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 2}, Ballots: 5, DeadlineSeconds: 4})
	c.Stop(1)
	c.StopPoll()
	if first := c.Await(1, election.KindCompletion)[0].(*election.Completion); first.Role != shuffle.Alone {
		t.Errorf("the first mixer proved as the %s partner", first.Role)
	}
	c.Start(1, mixer.Options{})
	wantOrder(t, c.VerifyEveryLink(), "mixer:1", "mixer:2")
}

// waitingFirst returns a cluster whose first mixer has logged its half of a pair, and whose
// second, which is stopped, has not.
func waitingFirst(t *testing.T, mixers int, deadline int64) *mixtest.Cluster {
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: mixers}, Ballots: 5, DeadlineSeconds: deadline, Options: map[int]mixer.Options{1: stalling}})
	c.StopPoll()
	for n := 1; !slices.ContainsFunc(c.Await(n, election.KindCompletion), func(e election.Entry) bool { return e.(*election.Completion).Mixer == 0 }); n++ {
		continue
	}
	c.Stop(1)
	return c
}

// A completion that waits for its list must not keep the others from moving its author.
func TestAFirstPartnerWhoseListNobodyPublishesIsMoved(t *testing.T) {
	t.Parallel()
	c := waitingFirst(t, 6, 12)
	c.Stop(0)
	if move := c.Await(4, election.KindMove)[0].(*election.Move); move.Target != 0 {
		t.Errorf("the first vote is to move mixer %d", move.Target+1)
	}
	c.Start(0, mixer.Options{})
	c.Start(1, mixer.Options{})
	if report := c.Verify(); report.Chain[0].Party == mixtest.Mixer(0) || len(report.Rejected) > 0 {
		t.Errorf("the chain is %v, and these were rejected: %v", mixtest.Order(report), report.Rejected)
	}
}

func TestASecondPartnerFindsItsSaltInTheLog(t *testing.T) {
	t.Parallel()
	c := waitingFirst(t, 2, 0)
	c.Stop(0)
	keys, _ := c.Folders(mixtest.Mixer(1))
	pins, err := filepath.Glob(filepath.Join(keys, "*.salt-*"))
	c.Check(err)
	for _, pin := range pins { // as if it had been stopped a moment sooner
		c.Check(os.Remove(pin))
	}
	c.Start(0, mixer.Options{})
	c.Start(1, mixer.Options{})
	if paired := pairedLinks(c.VerifyEveryLink()); !paired[0] {
		t.Errorf("paired: %v", paired)
	}
}

func TestEraseWaitsUntilTheMiddleListIsCopied(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 2}, Ballots: 2})
	c.StopPoll()
	c.Verify()
	middle, replica := middleLists(c)[0], election.Party{Role: election.Board}
	c.Stop(0)
	c.Stop(1)
	c.StopNode(replica)
	_, held := c.Folders(replica)
	c.Check(os.RemoveAll(chunk.Folder(held).Path(middle.Index)))
	c.StartBoard()
	c.Await(1, election.KindResult)

	id := c.Identity(mixtest.Mixer(0))
	keys, data := c.Folders(id.Self)
	brief, cancel := context.WithTimeout(c.Ctx, 2*time.Second)
	defer cancel()
	if err := mixer.Erase(brief, id, nil, keys, data); !errors.Is(err, mixer.ErrNotCopied) && !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("erasing before the list was copied gave %v", err)
	}
	c.Start(1, mixer.Options{})
	c.Check(mixer.Erase(c.Ctx, id, nil, keys, data))
}

// The partner's digest comes only after the mixer has chosen to prove alone.
func TestARestartedPartnerKeepsItsChoiceOfSalt(t *testing.T) {
	t.Parallel()
	proving := make(chan struct{})
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 2}, Ballots: 5, DeadlineSeconds: 4, Options: map[int]mixer.Options{
		0: {Wrap: func(honest mixer.Prover) mixer.Prover { return stalled{honest, proving} }},
	}})
	c.Stop(1)
	c.StopPoll()
	wait.For(c.Ctx, proving)
	c.Start(1, mixer.Options{})
	c.Await(1, election.KindCompletion)
	c.Stop(0)
	c.Start(0, mixer.Options{})
	if first := c.VerifyEveryLink().Chain[0].Completion; first.Role != shuffle.Alone || first.Number != 1 {
		t.Errorf("attempt %d is proved as the %s partner", first.Number, first.Role)
	}
}
