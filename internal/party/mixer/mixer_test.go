package mixer_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"hustings/audit"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/cheat"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/server/partykey"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/util/durable"
	"hustings/internal/util/spill"
	"hustings/internal/util/wait"
)

func wantOrder(t *testing.T, report *audit.Report, want ...string) {
	t.Helper()
	if got := mixtest.Order(report); !slices.Equal(got, want) {
		t.Errorf("the chain is %v, want %v", got, want)
	}
}

func TestMixesAnyNumberOfBallots(t *testing.T) {
	for _, ballots := range []int{0, 1, 2, 13} {
		t.Run(fmt.Sprint(ballots), func(t *testing.T) {
			t.Parallel()
			var mu sync.Mutex
			reached := map[mixer.Stage][]float64{}
			watch := mixer.Options{Progress: func(_ int, stage mixer.Stage, fraction float64) {
				mu.Lock()
				defer mu.Unlock()
				reached[stage] = append(reached[stage], fraction)
			}}
			c := mixtest.New(t, mixtest.Config{Ballots: ballots, Options: map[int]mixer.Options{1: watch}})
			c.StopPoll()
			wantOrder(t, c.Verify(), "mixer:1", "mixer:2", "mixer:3")
			if attempts := c.Await(3, election.KindAttempt); len(attempts) != 3 {
				t.Errorf("%d attempts for 3 links", len(attempts))
			}
			mu.Lock()
			defer mu.Unlock()
			for _, stage := range []mixer.Stage{mixer.Shuffle, mixer.Proof, mixer.Decrypt} {
				if f := reached[stage]; len(f) == 0 || f[0] != 0 || f[len(f)-1] != 1 || !slices.IsSorted(f) {
					t.Errorf("the progress of %s was %v", stage, f)
				}
			}
		})
	}
}

func TestOneMixerOnProductionGroups(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Suite: election.Production, Mixers: 1}, Ballots: 5})
	c.StopPoll()
	wantOrder(t, c.Verify(), "mixer:1")
}

func cheating(stage mixer.Stage, times int) mixer.Options {
	c := new(cheat.Cheat)
	for range times {
		c.Arm(stage)
	}
	return mixer.Options{Wrap: c.Wrap}
}

func TestCheatIsNamedAndRedone(t *testing.T) {
	for _, cheat := range []struct {
		stage  mixer.Stage
		config electiontest.Config
	}{{stage: mixer.Shuffle}, {stage: mixer.Proof}, {stage: mixer.Decrypt}, {mixer.Decrypt, bySlices}} {
		for _, ballots := range []int{0, 7} {
			t.Run(fmt.Sprint(cheat.stage, cheat.config.Version, ballots), func(t *testing.T) {
				t.Parallel()
				c := mixtest.New(t, mixtest.Config{Config: cheat.config, Ballots: ballots, Options: map[int]mixer.Options{0: cheating(cheat.stage, 1)}})
				c.StopPoll()
				report := c.Verify()
				wantOrder(t, report, "mixer:1", "mixer:2", "mixer:3")
				if len(report.Rejected) != 1 || report.Rejected[0].Party != "mixer:1" {
					t.Errorf("rejected: %v", report.Rejected)
				}
			})
		}
	}
}

// miscalculating is an honest prover whose first output a fault spoils.
type miscalculating struct{ mixer.Prover }

func (p miscalculating) Shuffle(ctx context.Context, t shuffling.Task, work lists.Work) (*shuffling.Output, error) {
	fault := new(cheat.Cheat)
	if t.Number == 1 {
		fault.Arm(mixer.Shuffle)
	}
	return fault.Wrap(p.Prover).Shuffle(ctx, t, work)
}

func TestAMixerThatMiscalculatesShufflesAgainAndReleasesNoWrongProof(t *testing.T) {
	for _, version := range []int{1, election.Version} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			wrap := mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover { return miscalculating{honest} }}
			c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Version: version}, Ballots: 5, Options: map[int]mixer.Options{1: wrap}})
			c.StopPoll()
			report := c.Verify()
			if number := report.Chain[1].Completion.Number; len(report.Rejected) > 0 || number != 2 {
				t.Errorf("attempt %d is in the chain, and these were rejected: %v", number, report.Rejected)
			}
		})
	}
}

func TestAVersion1PollIsOpenedByFullDecryptions(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Version: 1}, Ballots: 5, Options: map[int]mixer.Options{2: cheating(mixer.Decrypt, 1)}})
	c.StopPoll()
	if report := c.Verify(); len(report.Rejected) != 1 || report.Rejected[0].Check != "D5" || len(c.Await(0, election.KindDecryption)) != 4 {
		t.Errorf("rejected: %v", report.Rejected)
	}
}

// A ballot of 36 elements puts 910 plaintexts in a chunk, so these make two slices.
func TestHonestMixersPublishSlicesAndNoShares(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Contests: wideContests}, Ballots: 920})
	c.StopPoll()
	c.Verify()
	filled := 0
	for _, entry := range c.Await(3, election.KindSlice) {
		filled += min(entry.(*election.Slice).Plaintexts.Rows, 1)
	}
	if shares := c.Await(0, election.KindDecryption); filled != 2 || len(shares) > 0 {
		t.Errorf("%d slices have rows at width %d, beside %d lists of shares", filled, c.Width(), len(shares))
	}
}

var wideContests = []count.Contest{
	{ID: "board", Rule: count.ScottishSTV, Seats: 2, Candidates: 1000},
	{ID: "audit", Rule: count.Approval, Seats: 2, Candidates: 3},
	{ID: "merger", Rule: count.Motion},
}

// bySlices makes mixers try the slices on a short list too.
var bySlices = electiontest.Config{Version: 6}

func TestAShortListIsDecryptedInFullAtOnce(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 5})
	c.StopPoll()
	c.Verify()
	if digests := c.Await(0, election.KindSharesDigest); len(digests) > 0 {
		t.Errorf("%d mixers began the slices", len(digests))
	}
}

// twoFaced gives the other mixers other shares than its digest names.
type twoFaced struct{ mixer.Prover }

func (p twoFaced) Decrypt(ctx context.Context, t keyholder.DecryptionTask, sink chunk.Sink, work lists.Work) (election.Entry, error) {
	lied := !t.ForSlices
	return p.Prover.Decrypt(ctx, t, func(data []byte) (election.Hash, error) {
		if lied {
			return sink(data)
		}
		lied = true
		_, err := sink(make([]byte, len(data)))
		return sha256.Sum256(data), err
	}, work)
}

func TestWrongSharesUnderARightDigestGetNoHonestMixerBlamed(t *testing.T) {
	t.Parallel()
	wrap := mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover { return twoFaced{honest} }}
	c := mixtest.New(t, mixtest.Config{Config: bySlices, Ballots: 5, Options: map[int]mixer.Options{2: wrap}})
	c.StopPoll()
	if report := c.Verify(); len(report.Rejected) > 0 || len(c.Await(0, election.KindDecryption)) != 3 {
		t.Errorf("rejected: %v", report.Rejected)
	}
}

// delayed starts to decrypt only once its channel is closed.
type delayed struct {
	mixer.Prover
	start chan struct{}
}

func (p delayed) Decrypt(ctx context.Context, t keyholder.DecryptionTask, sink chunk.Sink, work lists.Work) (election.Entry, error) {
	wait.For(ctx, p.start)
	return p.Prover.Decrypt(ctx, t, sink, work)
}

func TestAMixerRestartsBetweenTheLastDigestAndItsSlice(t *testing.T) {
	t.Parallel()
	start := make(chan struct{})
	wrap := mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover { return delayed{honest, start} }}
	c := mixtest.New(t, mixtest.Config{Config: bySlices, Ballots: 5, Options: map[int]mixer.Options{2: wrap}})
	c.StopPoll()
	c.Await(2, election.KindSharesDigest)
	c.Stop(1)
	close(start)
	c.Await(3, election.KindSharesDigest)
	c.Start(1, mixer.Options{})
	c.Verify()
}

func TestEachBoxHasItsOwnChainThroughACheatAndARestart(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 11, Options: map[int]mixer.Options{0: cheating(mixer.Proof, 1), 1: cheating(mixer.Decrypt, 1)}, Config: electiontest.Config{
		Version:        6,
		Classes:        []election.ClassSpec{{ID: "north", Title: "North", Weight: 1, OpenVotes: true}, {ID: "south", Title: "South", Weight: 3, OpenVotes: true}},
		ContestClasses: map[string][]string{"audit": {"north"}},
	}})
	c.StopPoll()
	c.Await(2, election.KindCompletion)
	c.Stop(2)
	c.Start(2, mixer.Options{})
	report := c.Verify()
	named := map[string]bool{}
	for _, finding := range report.Rejected {
		named[finding.Party] = true
	}
	if len(c.Boxes) < 2 || len(report.Chain) != 3*len(c.Boxes) || len(named) != 2 || !named["mixer:1"] || !named["mixer:2"] {
		t.Errorf("%d boxes have %d links, and these were rejected: %v", len(c.Boxes), len(report.Chain), report.Rejected)
	}
}

func TestSilentMixerIsMovedToTheEnd(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 5, DeadlineSeconds: 1})
	c.Stop(0)
	c.StopPoll()
	c.Await(2, election.KindCompletion)
	if len(c.Await(0, election.KindDecryption))+len(c.Await(0, election.KindSharesDigest)) > 0 {
		t.Fatal("a mixer decrypted a chain that lacks a link")
	}
	c.Start(0, mixer.Options{})
	if order := mixtest.Order(c.Verify()); order[0] == "mixer:1" {
		t.Errorf("the chain is %v", order)
	}
}

func TestThriceFailedMixerIsMovedToTheEnd(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 5, Options: map[int]mixer.Options{0: cheating(mixer.Shuffle, election.MaxAttempts)}})
	c.StopPoll()
	c.Await(2, election.KindMove)
	c.Stop(0)
	c.Start(0, mixer.Options{})
	wantOrder(t, c.Verify(), "mixer:2", "mixer:3", "mixer:1")
}

func TestEveryMixerRestoresFromItsBackup(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 5})
	for i := range c.Mixers {
		c.Stop(i)
		keys, data := c.Folders(mixtest.Mixer(i))
		c.Check(errors.Join(os.RemoveAll(keys), os.RemoveAll(data)))
		c.Start(i, mixer.Options{})
	}
	c.StopPoll()
	c.Verify()
}

func TestEraseWaitsForTheResult(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 2})
	id := c.Identity(mixtest.Mixer(0))
	keys, data := c.Folders(id.Self)
	if err := mixer.Erase(c.Ctx, id, nil, keys, data); !errors.Is(err, mixer.ErrNotFinal) {
		t.Fatalf("erasing during the poll gave %v", err)
	}
	if _, err := partykey.Load(keys); err != nil {
		t.Fatal(err)
	}
	c.StopPoll()
	c.Verify()
	c.Stop(0)
	running, err := durable.Lock(data)
	c.Check(err)
	if err := mixer.Erase(c.Ctx, id, nil, keys, data); !errors.Is(err, durable.ErrLocked) {
		t.Fatalf("erasing under a running mixer gave %v", err)
	}
	c.Check(running.Close())
	other := filepath.Join(keys, election.Hash{1}.String()+".sealing")
	c.Check(os.WriteFile(other, nil, 0o600))
	if err := mixer.Erase(c.Ctx, id, nil, keys, data); !errors.Is(err, mixer.ErrKeyInUse) {
		t.Fatalf("erasing a key that serves another election gave %v", err)
	}
	sharesFolder := filepath.Join(data, keyholder.SharesFolder)
	shares, err := spill.Open(sharesFolder, 0)
	c.Check(err)
	_, err = shares.Put([]byte("as a crash leaves them"))
	c.Check(err)
	_, err = partykey.Load(keys)
	saved := filepath.Join(data, keyholder.SavedLogFile) // as a mixer leaves it that was down at the close
	c.Check(errors.Join(err, os.Remove(other), os.WriteFile(saved, nil, 0o600), mixer.Erase(c.Ctx, id, nil, keys, data)))
	if _, err := os.Stat(saved); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the saved log is left: %v", err)
	}
	spilled, err := filepath.Glob(filepath.Join(sharesFolder, "*"))
	if err != nil || len(spilled) > 0 {
		t.Errorf("these shares are left: %v (%v)", spilled, err)
	}
	left, err := filepath.Glob(filepath.Join(keys, "*"))
	c.Check(err)
	for _, path := range left {
		if ext := filepath.Ext(path); ext != ".pin" && ext != ".poll" {
			t.Errorf("%s is left", path)
		}
	}
}
