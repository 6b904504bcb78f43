package board

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/chunk/chunktest"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// brief is how long a test waits for something that must not happen.
const brief = 1500 * time.Millisecond

func others(of ...int) []int {
	return slices.DeleteFunc([]int{0, 1, 2, 3, 4}, func(i int) bool { return slices.Contains(of, i) })
}

// wantNoAnswer fails if any of the replicas saves or refuses an entry.
func (c *cluster) wantNoAnswer(raw []byte, replicas ...int) {
	var wg sync.WaitGroup
	for _, i := range replicas {
		wg.Go(func() {
			if answers, err := c.submitTo(i, brief, raw); err == nil && reasonOf(answers[0]) != remote.Busy {
				c.t.Errorf("replica %d answered %+v", i+1, answers[0])
			}
		})
	}
	wg.Wait()
}

func TestRollbackUnderLoad(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Members: 400}, Options{})
	wait := c.vote(c.newVoters(400), 4*time.Second)
	backups := []string{c.backup(0), c.backup(1)}
	for i, backup := range backups {
		copied := StoredLog(backup, c.Election).N
		c.eventually("the replica has served entries that its backup lacks", func() bool { return c.at(i).signedSize() > copied+50 })
	}
	for i, backup := range backups {
		c.replace(i, backup)
	}
	c.start(0, 1)
	c.audit(wait()...)
}

func flipLastBut(t *testing.T, path string, distance int) {
	t.Helper()
	f := must(os.OpenFile(path, os.O_RDWR, 0))
	at, b := must(f.Stat()).Size()-int64(distance), []byte{0}
	must(f.ReadAt(b, at))
	must(f.WriteAt([]byte{b[0] ^ 4}, at))
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestFlippedBitStopsThenRepairs(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Members: 60}, Options{})
	v := c.newVoters(60)
	receipts := c.vote(v[:40], 0)()
	receipts = append(receipts, c.vote(v[40:45], 0)()...)
	c.audit(receipts...)

	dir := c.replicas[1].dir
	flipLastBut(t, filepath.Join(dir, logFile), 10_000)
	if tile, err := c.get(1, "/tile/entries/000.p/100"); err == nil {
		t.Fatalf("the replica served %d damaged bytes", len(tile))
	}
	if err := c.awaitFailure(1); !errors.Is(err, logstore.ErrDamaged) {
		t.Fatalf("the replica stopped with %v", err)
	}
	receipts = append(receipts, c.vote(v[45:], 0)()...)
	c.start(1)
	c.audit(receipts...)
	c.eventually("the damaged log is dropped", func() bool {
		_, err := os.Stat(filepath.Join(dir, damagedLogFile))
		return err != nil
	})
}

func TestFlippedBitInEveryFile(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{}, Options{})
	v := c.newVoters(20)
	receipts := c.vote(v[:10], 0)()
	c.audit(receipts...)
	c.stop(1, 2)
	// Replica 2 keeps its log, and so needs its damaged roll in order to start.
	for _, i := range []int{1, 2} {
		c.check(filepath.Walk(c.replicas[i].dir, func(path string, info os.FileInfo, err error) error {
			if err == nil && !info.IsDir() && info.Size() > 0 && (i == 2 || info.Name() != logFile) {
				flipLastBut(t, path, int(min(info.Size()/2+1, 3000)))
			}
			return err
		}))
	}
	c.start(1, 2)
	c.audit(append(receipts, c.vote(v[10:], 0)()...)...)
	for _, notice := range c.State.Notices(0) {
		for _, blob := range election.Blobs(notice.Entry) {
			c.eventually("the roll is whole again", func() bool {
				_, err := chunktest.ReadAll(c.context(), chunk.Folder(c.replicas[2].dir), blob)
				return err == nil
			})
		}
	}
}

// wantMixInput checks that the first list is the log's ballots, each once.
func (c *cluster) wantMixInput(entries [][]byte, ballots int) {
	c.t.Helper()
	var list []byte
	for _, raw := range entries {
		if ballot, ok := must(c.Parse(raw)).(*election.Ballot); ok {
			list = append(list, ballot.Ciphertext...)
		}
	}
	want := c.WriteList(list)
	if want.Rows != ballots {
		c.t.Fatalf("the log has %d ballots, not %d", want.Rows, ballots)
	}
	for i := range c.replicas {
		c.eventually("the first list is the ballots", func() bool {
			status, _ := c.at(i).counter.Verifier.Status()
			return status.Closed && status.Stacks[0].Input == want
		})
	}
}

// A crash can leave the log and the write-ahead log at different moments.
func TestLogAndWriteAheadLogOutOfStep(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Members: 60}, Options{})
	v := c.newVoters(60)
	receipts := c.vote(v[:20], 0)()
	old := []string{c.backup(0), c.backup(1)}
	receipts = append(receipts, c.vote(v[20:40], 0)()...)
	c.stop(0, 1)
	for i, name := range []string{logFile, hotstuff.VotesDir} {
		c.check(os.RemoveAll(filepath.Join(c.replicas[i].dir, name)))
		c.check(os.Rename(filepath.Join(old[i], name), filepath.Join(c.replicas[i].dir, name)))
	}
	c.start(0, 1)
	c.audit(append(receipts, c.vote(v[40:], 0)()...)...)
	for i := range 2 {
		if got := reasonOf(c.decided(i, v[30].second)[0]); got != election.Taken {
			t.Errorf("replica %d answers %q to a spent credential", i+1, got)
		}
	}
}

func TestWipedReplicaMakesNoQuorum(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{}, Options{})
	v := c.newVoters(6)
	c.partition([]int{3, 4})
	receipts := c.vote(v[:5], 0)()

	c.partition([]int{0, 1})
	c.replace(2, "")
	c.start(2)
	before := c.at(3).appliedSize()
	c.wantNoAnswer(v[5].claim, 2, 3, 4)
	if c.at(2).joined.Load() || c.at(3).appliedSize() != before || c.at(2).signedSize() != 0 {
		t.Fatal("replicas 3 to 5 went on by themselves")
	}
	c.awaitWaitingFor(2, "board:1", "board:2")
	c.partition()
	c.audit(append(receipts, c.vote(v[5:], 0)()...)...)
}

func TestCutOffReplicaGivesNoAnswer(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{}, Options{})
	v := c.newVoters(2)
	c.post(v[0].claim)
	c.audit()
	const alone = 2
	c.partition([]int{alone})
	var wg sync.WaitGroup
	wg.Go(func() { c.wantNoAnswer(v[0].second, alone) })
	rest := others(alone)
	if got := reasonOf(c.decided(rest[0], v[0].ballot)[0]); got != "" {
		t.Fatalf("the majority answered %q", got)
	}
	wg.Wait()

	// Its own state would refuse the second of these reissues, and the others' would not.
	c.decided(rest[0], c.Sign(&election.Reissue{Slot: 1, Version: 1, Key: c.CodeKeys(c.Codes(2))[0]}))
	c.wantNoAnswer(c.Sign(&election.Reissue{Slot: 1, Version: 2, Key: c.CodeKeys(c.Codes(3))[0]}), alone)

	c.partition()
	if a := c.decided(alone, v[0].second)[0]; !slices.Equal(a.Earlier, v[0].ballot) {
		t.Errorf("after healing, the second ballot got %+v", a)
	}
	c.audit()
}

func TestEveryReceiptAcrossTheCloseIsCounted(t *testing.T) {
	t.Parallel()
	const n = 200
	c := openPoll(t, electiontest.Config{Members: n, Edit: func(m *election.Manifest) {
		m.ClosesByHand = false
		m.GraceSeconds = 1
	}}, Options{})
	v := c.newVoters(n)
	var claims [][]byte
	for i := range v {
		claims = append(claims, v[i].claim)
	}
	c.decided(0, claims...)

	c.replicas[0].skew.Store(int64(2 * time.Hour))
	c.replicas[1].skew.Store(int64(100 * time.Hour))
	c.replicas[2].skew.Store(int64(-time.Hour))
	c.decided(0, c.Sign(&election.End{Deadline: c.Closes})) // A clock that jumps would otherwise count as a long outage.
	time.Sleep(brief)
	if phase := c.at(0).state.Summary().Phase; phase != election.Voting {
		t.Fatalf("two fast clocks brought the phase %s", phase)
	}
	c.replicas[3].skew.Store(int64(time.Hour))

	var receipts []*record.Receipt
	var mu sync.Mutex
	var wg sync.WaitGroup
	ctx := c.context()
	for i := range v {
		time.Sleep(15 * time.Millisecond)
		if i == n-1 {
			c.awaitPhase(election.Mixing, 0)
		}
		wg.Go(func() {
			receipt, err := c.client.Board.Submit(ctx, v[i].ballot)
			mu.Lock()
			defer mu.Unlock()
			if refusal, _ := errors.AsType[*election.Refusal](err); err == nil {
				receipts = append(receipts, receipt)
			} else if refusal == nil || refusal.Reason != election.TooLate {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	if len(receipts) == 0 || len(receipts) == n {
		t.Fatalf("%d of %d ballots were saved", len(receipts), n)
	}
	c.wantMixInput(c.audit(receipts...), len(receipts))
}

func TestOneClaimPerSlotAcrossAPartition(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{}, Options{})
	tokens := c.NewVoters(5)
	claims := make([][][]byte, 5) // Each replica gets another token for each of three slots.
	for replica := range claims {
		for slot := range 3 {
			claims[replica] = append(claims[replica], c.Encode(must(c.NewClaim(c.Codes(slot), tokens[(replica+slot)%5].Claim.Blinded))))
		}
	}
	c.partition([]int{0, 1})
	saved := make([][]boardapi.Answer, 5)
	var wg sync.WaitGroup
	for replica := range claims {
		wg.Go(func() { saved[replica], _ = c.submitTo(replica, brief, claims[replica]...) })
	}
	wg.Wait()
	c.partition()
	for slot := range 3 {
		winners := 0
		for replica := range claims {
			won := reasonOf(c.decided(replica, claims[replica][slot])[0]) == ""
			if won {
				winners++
			} else if saved[replica] != nil && reasonOf(saved[replica][slot]) == "" {
				t.Errorf("slot %d: a claim with a receipt was lost", slot)
			}
		}
		if winners != 1 {
			t.Errorf("slot %d has %d claims", slot, winners)
		}
	}
	c.audit()
}

func TestFourOfFive(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Edit: func(m *election.Manifest) { m.ReceiptQuorum = 4 }}, Options{})
	v := c.newVoters(4)
	c.stop(4)
	receipts := c.vote(v[:3], 0)()
	c.stop(3)
	c.wantNoAnswer(v[3].claim, 0, 1, 2)
	c.awaitWaitingFor(0, "board:4", "board:5")
	c.start(4)
	c.audit(append(receipts, c.vote(v[3:], 0)()...)...)
}

func TestGoingOnWithoutALostReplicaInVersion1(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{Version: 1}, Options{})
	v := c.newVoters(4)
	receipts := c.vote(v[:3], 0)()
	c.stop(c.all()...)
	c.start(others(4)...)
	c.awaitWaitingFor(0, "board:5")
	c.wantNoAnswer(v[3].claim, 0)
	c.stop(c.all()...)
	c.options.Without = []int{4}
	c.start(others(4)...)
	c.audit(append(receipts, c.vote(v[3:], 0)()...)...)
}
