package mixer_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/server/node"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// watcher stands between a mixer and its prover through all its restarts. It
// notes what the mixer releases, and holds it still at chosen moments.
type watcher struct {
	mixer.Prover
	t       *testing.T
	reached chan struct{}

	mu      sync.Mutex
	stopAt  string
	outputs map[int]map[election.Hash]bool // by attempt
	proofs  map[int]map[election.Hash]bool
}

func (w *watcher) options(stopAt string) mixer.Options {
	w.stopAt = stopAt
	return mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover {
		w.Prover = honest
		return w
	}}
}

// pass blocks at the chosen moment until the mixer is stopped.
func (w *watcher) pass(ctx context.Context, moment string) error {
	if moment == w.stopAt {
		w.reached <- struct{}{}
		<-ctx.Done()
	}
	return ctx.Err()
}

// midway makes work pass a moment once it is half done.
func (w *watcher) midway(ctx context.Context, moment string, work lists.Work) lists.Work {
	work.Progress = func(fraction float64) {
		if fraction >= 0.5 && ctx.Err() == nil {
			_ = w.pass(ctx, moment) // The work finds that ctx has ended.
		}
	}
	return work
}

func (w *watcher) note(seen map[int]map[election.Hash]bool, attempt int, b election.Blob) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if seen[attempt] == nil {
		seen[attempt] = map[election.Hash]bool{}
	}
	seen[attempt][b.Index] = true
}

func (w *watcher) Shuffle(ctx context.Context, t shuffling.Task, work lists.Work) (*shuffling.Output, error) {
	output, err := w.Prover.Shuffle(ctx, t, w.midway(ctx, "shuffling", work))
	return output, errors.Join(err, ctx.Err())
}

// Prove is called just after the output is released, and its proof is released next.
func (w *watcher) Prove(ctx context.Context, t shuffling.Task, output *shuffling.Output, work lists.Work) (*chunk.Memory, error) {
	w.note(w.outputs, t.Number, output.Blob)
	if err := w.pass(ctx, "released"); err != nil {
		return nil, err
	}
	proof, err := w.Prover.Prove(ctx, t, output, w.midway(ctx, "proving", work))
	if err != nil {
		return nil, err
	}
	w.note(w.proofs, t.Number, proof.Blob)
	return proof, w.pass(ctx, "proved")
}

func (w *watcher) Decrypt(ctx context.Context, t keyholder.DecryptionTask, sink chunk.Sink, work lists.Work) (election.Entry, error) {
	entry, err := w.Prover.Decrypt(ctx, t, sink, w.midway(ctx, "decrypting", work))
	return entry, errors.Join(err, ctx.Err())
}

const watched = 1

func watchedCluster(t *testing.T, stopAt string) (*mixtest.Cluster, *watcher) {
	w := &watcher{t: t, reached: make(chan struct{}, 1), outputs: map[int]map[election.Hash]bool{}, proofs: map[int]map[election.Hash]bool{}}
	c := mixtest.New(t, mixtest.Config{Ballots: 11, Options: map[int]mixer.Options{watched: w.options(stopAt)}})
	return c, w
}

func (w *watcher) stopMixer(c *mixtest.Cluster) {
	select {
	case <-w.reached:
	case <-c.Ctx.Done():
		w.t.Fatalf("the mixer never came to %q", w.stopAt)
	}
	c.Stop(watched)
}

// One mixer is stopped at every stage of one attempt, and its disk is harmed each time.
func TestOneAttemptGivesOneShuffleAndProof(t *testing.T) {
	moments := []string{"shuffling", "released", "proving", "proved", "proving", "proved", "decrypting", "never"}
	for _, harm := range []string{"kill", "wipe", "rollback", "rot"} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			c, w := watchedCluster(t, moments[0])
			_, data := c.Folders(mixtest.Mixer(watched))
			c.StopPoll()
			copies := t.TempDir()
			for i, next := range moments[1:] {
				w.stopMixer(c)
				c.Check(os.CopyFS(filepath.Join(copies, fmt.Sprint(i)), os.DirFS(data)))
				switch harm {
				case "wipe":
					c.Check(os.RemoveAll(data))
				case "rollback":
					c.Check(errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(filepath.Join(copies, fmt.Sprint(i/2))))))
				case "rot":
					c.Check(rot(data))
				}
				c.Start(watched, w.options(next))
			}
			report := c.VerifyEveryLink()
			link := report.Chain[watched].Completion
			if len(report.Rejected) > 0 || link.Number != 1 {
				t.Errorf("attempt %d is in the chain, and these were rejected: %v", link.Number, report.Rejected)
			}
			c.Stop(watched)
			if len(w.outputs) != 1 || len(w.outputs[1]) != 1 || len(w.proofs[1]) != 1 || !w.outputs[1][link.Output.Index] || !w.proofs[1][link.Proof.Index] {
				t.Errorf("it released the outputs %v and the proofs %v", w.outputs, w.proofs)
			}
		})
	}
}

// rot flips a bit in every file of a folder.
func rot(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		data[len(data)/2] ^= 1
		return os.WriteFile(path, data, 0o600)
	})
}

func TestLostSealingKeyMeansAFreshSeed(t *testing.T) {
	t.Parallel()
	c, w := watchedCluster(t, "proving")
	c.StopPoll()
	c.Await(watched+2, election.KindAttempt)
	w.stopMixer(c)
	keys, _ := c.Folders(mixtest.Mixer(watched))
	c.Check(os.RemoveAll(keys))
	c.Start(watched, w.options("never"))
	link := c.Verify().Chain[watched].Completion
	c.Stop(watched)
	if link.Number != 2 || w.outputs[1][link.Output.Index] || len(w.outputs[1]) != 1 {
		t.Errorf("attempt %d is in the chain, after the outputs %v", link.Number, w.outputs)
	}
}

func TestAMixerKilledInItsProofDoesNotShuffleAgain(t *testing.T) {
	t.Parallel()
	c, w := watchedCluster(t, "proving")
	c.StopPoll()
	w.stopMixer(c)
	c.Start(watched, mixer.Options{Progress: func(_ int, stage mixer.Stage, _ float64) {
		if stage == mixer.Shuffle {
			t.Error("it shuffles again")
		}
	}})
	c.VerifyEveryLink()
}

// lateBoard is a link to the board that carries nothing before a time.
type lateBoard struct {
	http.RoundTripper
	from time.Time
}

func (l lateBoard) RoundTrip(r *http.Request) (*http.Response, error) {
	wait.Sleep(r.Context(), time.Until(l.from))
	return l.RoundTripper.RoundTrip(r)
}

// The restarted mixer has read its attempt, and gets the rest of the log only a second later.
func TestAMixerThatRestartsDoesNotRepeatAFinishedShuffle(t *testing.T) {
	t.Parallel()
	held, release := context.WithCancel(t.Context())
	defer release()
	c := mixtest.New(t, mixtest.Config{Ballots: 3, Options: map[int]mixer.Options{0: holdingProofs(held)}})
	c.Stop(1)
	c.StopPoll()
	c.Await(1, election.KindAttempt)
	log := remote.NewLog(c.Election, c.Officer.Peers(election.Board))
	begun, err := log.Latest(c.Ctx)
	c.Check(err)
	release()
	c.Await(1, election.KindCompletion)
	c.Stop(0)
	_, data := c.Folders(mixtest.Mixer(0))
	c.Check(os.RemoveAll(filepath.Join(data, "steps"))) // It does so itself a moment after the completion.
	readPartly := func(honest mixer.Prover) mixer.Prover {
		reader := verifier.Reader{Log: log.Log, Verifier: honest.(shuffling.Prover).Verifier}
		if err := reader.Read(c.Ctx, begun); err != nil {
			t.Error(err)
		}
		return honest
	}
	c.StartNode(mixtest.Mixer(0), func(ctx context.Context, n *node.Node) error {
		client := n.Peer(election.Party{Role: election.Board}).Client
		client.Transport = lateBoard{client.Transport, time.Now().Add(time.Second)}
		return mixer.RunWith(ctx, n, mixer.Options{Wrap: readPartly, Progress: func(_ int, stage mixer.Stage, _ float64) {
			if stage == mixer.Shuffle {
				t.Error("it shuffles again")
			}
		}})
	})
	c.Start(1, mixer.Options{})
	c.Verify()
}

// A restart forgets that the first mixer's first shuffle was wrong, and so that shuffle seems to give this mixer's input.
func TestAMixerThatRestartsAfterACheatKeepsItsAttempt(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 11, Options: map[int]mixer.Options{0: cheating(mixer.Proof, 1)}})
	c.Stop(watched)
	c.StopPoll()
	good := c.Await(2, election.KindCompletion)[1].(*election.Completion).Output.Index
	attempts := make(chan int, 1)
	proving := mixer.Options{Wrap: func(honest mixer.Prover) mixer.Prover { return provingFor{honest, good, attempts} }}
	first := 0
	for range 5 {
		c.Start(watched, proving)
		select {
		case number := <-attempts:
			first = cmp.Or(first, number)
			if number != first {
				t.Errorf("it gave up attempt %d, and made attempt %d", first, number)
			}
		case <-c.Ctx.Done():
			t.Fatal("it never shuffled the good list")
		}
		c.Stop(watched)
	}
	c.Start(watched, mixer.Options{})
	c.VerifyEveryLink()
}

// provingFor never finishes a proof, and gives the number of each attempt on one input that gets so far.
type provingFor struct {
	mixer.Prover
	input    election.Hash
	attempts chan<- int
}

func (p provingFor) Prove(ctx context.Context, t shuffling.Task, _ *shuffling.Output, _ lists.Work) (*chunk.Memory, error) {
	if t.Input == p.input {
		p.attempts <- t.Number
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAMixerRestartedInThePollDoesNotDownloadItAgain(t *testing.T) {
	t.Parallel()
	c := mixtest.New(t, mixtest.Config{Ballots: 3 * record.TileWidth})
	keys, data := c.Folders(mixtest.Mixer(0))
	latest, err := remote.NewLog(c.Election, c.Officer.Peers(election.Board)).Latest(c.Ctx)
	c.Check(err)
	// A mixer seals what it reads first after a start, so this one saves the whole poll.
	c.Stop(0)
	c.Check(errors.Join(os.RemoveAll(keys), os.RemoveAll(data)))
	c.Start(0, mixer.Options{})
	for noted := []byte(nil); len(noted) == 0 && wait.Sleep(c.Ctx, 10*time.Millisecond); {
		noted, _ = os.ReadFile(filepath.Join(keys, c.ID.String()+".poll")) // It is missing at first.
	}
	c.Stop(0)
	// The first mixer begins to shuffle as soon as it has read the close.
	moved := make(chan float64, 1)
	c.StartNode(mixtest.Mixer(0), func(ctx context.Context, n *node.Node) error {
		return mixer.RunWith(ctx, n, mixer.Options{Progress: func(_ int, stage mixer.Stage, fraction float64) {
			if stage == mixer.Shuffle && fraction == 0 && len(moved) == 0 {
				moved <- movedBytes(t, n)
			}
		}})
	})
	c.StopPoll()
	c.Verify()
	// No claim or ballot has under 150 bytes, and the last bundle is fetched whole.
	if bytes := <-moved; bytes == 0 || bytes > float64(latest.N*150/2) {
		t.Errorf("it fetched %.0f bytes of a log of %d entries", bytes, latest.N)
	}
}

func movedBytes(t *testing.T, n *node.Node) float64 {
	families, err := n.Metrics.Gather()
	if err != nil {
		t.Error(err)
	}
	for _, family := range families {
		if family.GetName() == "hustings_mixer_moved_bytes_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return 0
}
