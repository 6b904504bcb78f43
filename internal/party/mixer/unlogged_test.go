package mixer_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/mixerapi"
)

// These tests are of a mixer whose attempts do not reach the log.

// deafBoard takes no request.
type deafBoard struct{}

func (deafBoard) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

// startUnheard runs a mixer that reads the log, and cannot add to it.
func startUnheard(c *mixtest.Cluster, index int, options mixer.Options) {
	c.Stop(index)
	c.StartNode(mixtest.Mixer(index), func(ctx context.Context, n *node.Node) error {
		replicas := n.Peers(election.Board)
		replicas[0].Client = &http.Client{Transport: deafBoard{}}
		n.Board = boardapi.NewClient(n.Election, replicas)
		return mixer.RunWith(ctx, n, options)
	})
}

// awaitReleases returns a mixer's releases, once it has so many.
func awaitReleases(t *testing.T, c *mixtest.Cluster, index, n int) []mixerapi.Release {
	var report mixerapi.Report
	if !eventually(c, time.Minute, func() bool {
		report, _ = mixerapi.Ask(c.Ctx, c.Officer.Peer(mixtest.Mixer(index)), time.Second) // It is asked again.
		return len(report.Released) >= n
	}) {
		t.Fatalf("mixer %d has released only %+v", index+1, report.Released)
	}
	return report.Released
}

func TestNoHopWaitsForTheLog(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 5})
	for i := range c.Mixers {
		startUnheard(c, i, mixer.Options{})
	}
	c.StopPoll()
	last := awaitReleases(t, c, 2, 2)[1]
	for i := range c.Mixers {
		c.Stop(i)
	}
	for i := range c.Mixers {
		c.Start(i, mixer.Options{})
	}
	if link := c.Verify().Chain[2].Completion; link.Output.Index != last.Output || link.Proof.Index != last.Proof {
		t.Error("the restarted mixers made other shuffles or proofs")
	}
}

// faulty proves with a generator that a fault has changed, and tells of each failure. Its own check passes such a proof.
type faulty struct {
	mixer.Prover
	failed chan<- error
}

func (p faulty) Prove(ctx context.Context, t shuffling.Task, output *shuffling.Output, work lists.Work) (*chunk.Memory, error) {
	generator := t.Shuffler.Generators(output.Blob.Rows+2).Slice(1, 2)
	t.Shuffler.Group.Add(generator, generator, generator)
	proof, err := p.Prover.Prove(ctx, t, output, work)
	p.failed <- err
	return proof, err
}

// The mixer releases a proof, restarts, and makes another of the same seed. It must withhold that one, and drop the seed for good.
func TestAFaultSpendsASeedThatNoLogHolds(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Config: electiontest.Config{Mixers: 1}, Ballots: 5})
	startUnheard(c, 0, mixer.Options{})
	c.StopPoll()
	first := awaitReleases(t, c, 0, 2)[1]
	failed := make(chan error, 1)
	keys, _ := c.Folders(mixtest.Mixer(0))
	files := func() int {
		entries, err := os.ReadDir(keys)
		c.Check(err)
		return len(slices.DeleteFunc(entries, func(e os.DirEntry) bool {
			return !strings.Contains(e.Name(), ".spent-") || !strings.HasSuffix(e.Name(), ".pin")
		}))
	}
	startUnheard(c, 0, mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover { return faulty{honest, failed} }})
	if err := <-failed; !errors.Is(err, keyholder.ErrOtherProof) {
		t.Fatalf("a second proof gave %v", err)
	}
	eventually(c, time.Minute, func() bool { return files() == 1 })
	startUnheard(c, 0, mixer.Options{})
	if next := awaitReleases(t, c, 0, 2)[1]; next.Attempt != first.Attempt || next.Output == first.Output {
		t.Errorf("after the fault it released %+v, and before it %+v", next, first)
	}
}

// The mixer before announces one input after another. A busy machine can only hide a fault.
func TestAMixerKeepsOneAttemptThatIsNotLogged(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 5})
	liar := newPuppet(c)
	startUnheard(c, 1, mixer.Options{})
	c.StopPoll()
	first := c.Close()
	rows, ballots := c.Read(first), firstList(c)
	for i := range 100 {
		rows = slices.Concat(rows[first.RowSize:], rows[:first.RowSize])
		liar.say(mixerapi.Report{Released: []mixerapi.Release{{Attempt: 1, Input: ballots, Output: liar.keep(rows, first).Index}}})
		if i == 0 {
			awaitReleases(t, c, 1, 2)
		}
		time.Sleep(5 * time.Millisecond)
	}
	if released := awaitReleases(t, c, 1, 2); len(released) > 2 {
		t.Errorf("it released %+v", released)
	}
}
