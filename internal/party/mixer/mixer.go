// Package mixer runs one server of the mix.
//
// A mixer posts its key, and checks the poll for itself as it goes.
// After the close, the mixers shuffle in a fixed
// order. Each starts as soon as the previous mixer's output exists, without waiting for
// its proof. It hands its own output to the next mixer, and only then proves it. So the
// slow proofs overlap. So do the hops, since a list travels by halves. If an earlier shuffle turns
// out wrong, the mixer abandons its attempt and starts another.
//
// When the chain is complete the mixer decrypts, under the rules of package keyholder.
// It does all this for every stack at once. It also serves as a witness of the
// board's log: see package witness.
//
// Whatever happens to its data folder, and whatever the board tells it:
//  1. The secret seed of a shuffle is stored nowhere. It derives from the sealing key, and the Attempt entry only names it.
//  2. It derives from the attempt's whole statement too. So a seed meets one input, even if the mixer is
//     resumed from a snapshot of its memory and shown a forked log, and no shuffle waits for the log.
//  3. The output and the proof depend on nothing but the seed and the statement,
//     so an attempt that is resumed gives the same bytes.
//  4. It ends an attempt on the record before it starts another.
//  5. After a fault of its machine, it never uses that seed again.
//
// The only state that the mix adds to the party's key is the sealing key, the names of spent
// seeds, and the pins of package keyholder. The mixer works out what to do next from the log,
// and from what the other mixers have announced.
package mixer

import (
	"context"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/hotstuff/upgrade"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/server/node"
	"hustings/internal/server/witness"
	"hustings/internal/transport/relay"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

// Stage is a part of a mixer's work.
type Stage string

// The stages. Only the first three have progress.
const (
	Shuffle Stage = "shuffle"
	Proof   Stage = "proof"
	Decrypt Stage = "decrypt"
	waiting Stage = "waiting"
	done    Stage = "done"
)

// Prover makes what a mixer publishes. A shuffling.Prover is the honest one.
type Prover interface {
	Shuffle(context.Context, shuffling.Task, lists.Work) (output *shuffling.Output, err error)
	Prove(_ context.Context, _ shuffling.Task, output *shuffling.Output, _ lists.Work) (proof *chunk.Memory, err error)
	Decrypt(context.Context, keyholder.DecryptionTask, chunk.Sink, lists.Work) (election.Entry, error)
}

// Options let another program watch a mixer, or stand between it and its prover.
type Options struct {
	// Progress hears how far each stage of a stack is, from 0 to 1, both always included.
	// The work waits while it runs.
	Progress func(box int, stage Stage, fraction float64)
	// Wrap returns the Prover to use in place of the given one.
	Wrap func(Prover) Prover
	// Routes returns where to add the routes that serve chunks, in place of a listener's.
	Routes func(relay.Routes) relay.Routes
	// WrapStream stands between the mixer and its streams to the replicas.
	WrapStream func(upgrade.Stream) net.Conn
}

type mixer struct {
	shuffling.Prover
	node    *node.Node
	options Options
	prover  Prover
	sealer  sealer
	chunks  *relay.Server
	report  *report
	// heardOf holds, by box, what each other mixer has announced. That may come before this one has seen the close.
	heardOf []wait.Value[announcements]
	headway headway
	// uptime is the clock of every deadline.
	uptime func() time.Duration
}

// stack is the mixer's work on one stack.
type stack struct {
	*mixer
	// index is that of its first box.
	index  int
	checks *verifier.Stack
	// tables is nil unless they have been prepared.
	tables atomic.Pointer[shuffler.Tables]
	// sorted lets all the stack's tasks share one sorting of its entries into attempts.
	sorted atomic.Pointer[sortedAttempts]
	heard  *wait.Value[announcements]
	// shares holds the chunks of the mixer's shares so far, and last their index.
	shares wait.Value[[]lentChunk]
}

// Run serves as a mixer until ctx ends.
func Run(ctx context.Context, n *node.Node) error { return RunWith(ctx, n, Options{}) }

// RunWith is Run with options.
func RunWith(ctx context.Context, n *node.Node, options Options) error {
	witnessing, err := witness.Mount(n, options.WrapStream)
	if err != nil {
		return err
	}
	sealer, err := openSealer(n.KeyDir, n.Election.ID)
	if err != nil {
		return err
	}
	view, err := keyholder.Open(n.Identity, n.KeyDir, n.DataDir, n.Log)
	if err != nil {
		return err
	}
	parallel.StayResponsive()
	honest := shuffling.Prover{View: view}
	m := &mixer{
		Prover: honest, node: n, options: options, prover: honest, sealer: sealer,
		chunks: relay.NewServer(view.Swarm), report: newReport(n, view), uptime: witnessing.Uptime,
	}
	m.headway.shuffled = make([]wait.Value[time.Duration], len(n.Election.Mixers))
	if options.Wrap != nil {
		m.prover = options.Wrap(honest)
	}
	m.heardOf = make([]wait.Value[announcements], len(n.Election.Boxes))
	tasks := append(view.Tasks(), m.setUp, m.listen, m.warmUp, m.mix, m.finish)
	n.WatchSwarm(view.Swarm, view.State.Summary)
	n.WatchState(view.State.Summary)
	var public, private relay.Routes = n.Public, n.Private
	if options.Routes != nil {
		public, private = options.Routes(public), options.Routes(private)
	}
	m.chunks.Public(public)
	m.chunks.Peer(private)
	n.HandleFunc("GET /status", n.Answer(m.report.serve))
	n.HandleFunc(keyholder.CheckpointPattern, n.Answer(view.ServeCheckpoint))
	return n.Serve(ctx, append(tasks, witnessing.Run)...)
}

// mix prepares for the close, and then works on all the stacks at once.
func (m *mixer) mix(ctx context.Context) error {
	status, tables, err := m.growTables(ctx)
	if err != nil {
		return err
	}
	m.report.closed()
	m.report.note("poll closed and verified", time.Time{}, "ballots", m.State.Summary().Ballots, "digest", keyholder.BallotsDigest(status))
	g, ctx := errgroup.WithContext(ctx)
	for _, checks := range m.Verifier.Stacks() {
		b := &stack{mixer: m, index: checks.Index, checks: checks, heard: &m.heardOf[checks.Index]}
		b.tables.Store(tables[b.index].Tables)
		for _, task := range []func(context.Context) error{b.shuffles, b.keepTables, b.takeHalf, b.moves, b.decryptions, b.logMilestones, b.noteHeadway} {
			g.Go(func() error { return task(ctx) })
		}
	}
	clear(tables)
	if err := g.Wait(); !m.State.Summary().Void { // A void ends the mix wherever it is, and the board still needs its witness.
		return err
	}
	return nil
}

// alone reports whether the poll has only this stack.
func (b *stack) alone() bool { return len(b.checks.Parts) == len(b.Election.Boxes) }

// work returns the hooks of one stage, whose steps are kept under name.
func (b *stack) work(stage Stage, name string) lists.Work {
	return lists.Work{Store: b.steps(name), Progress: func(fraction float64) {
		b.progress(stage, fraction)
		if b.options.Progress != nil {
			b.options.Progress(b.index, stage, fraction)
		}
	}}
}

func (b *stack) steps(name string) steps {
	return newSteps(b.node.DataDir, fmt.Sprintf("box-%d-%s", b.index+1, name))
}

func (b *stack) progress(stage Stage, fraction float64) {
	b.report.progress(b.checks.Ballots, stage, fraction)
}

func (b *stack) note(message string, began time.Time, attributes ...any) {
	b.report.note(message, began, append([]any{"box", b.index + 1}, attributes...)...)
}

// preview shows an entry that names blobs to those who would check it early.
func (b *stack) preview(entry election.Entry) {
	b.progress(waiting, 0)
	signed := b.Sign(entry)
	b.report.sending(signed)
	b.Verifier.Preview(signed)
}

// publish previews an entry, and posts it.
func (b *stack) publish(ctx context.Context, entry election.Entry) error {
	b.preview(entry)
	return b.Post(ctx, entry)
}

// logMilestones logs the stack's milestones.
func (b *stack) logMilestones(ctx context.Context) error {
	var links, rejected int
	_, err := b.await(ctx, func(s snapshot) bool {
		for ; links < len(s.Chain); links++ {
			b.note("link verified", time.Time{}, "position", links, "party", s.Chain[links].Party)
		}
		if len(s.Rejected) > rejected {
			rejected = len(s.Rejected)
			b.node.Log.Warn("entries rejected", "findings", s.Rejected)
		}
		return s.final()
	})
	return err
}

// finish clears up once the result is final.
func (m *mixer) finish(ctx context.Context) error {
	if err := m.Await(ctx, func(s election.Summary) bool { return s.Phase == election.Final }); err != nil {
		return err
	}
	m.report.progress(math.MaxInt, done, 1)
	m.report.note("the result is final: the secrets can now be erased", time.Time{})
	if err := clearSteps(m.node.DataDir); err != nil {
		m.node.Log.Warn("stored steps could not be deleted", "error", err)
	}
	return nil
}
