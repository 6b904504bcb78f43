// Package mixer runs one server of the mix.
//
// A mixer posts its key, follows the poll with its own checker, and prepares its
// re-encryptions while the poll is open. After the close it shuffles its
// predecessor's list as soon as that exists, without waiting for the proof, hands
// its own list on, and then proves it. If anything upstream turns out wrong, it
// abandons the attempt and starts another. Package trustee guards its decryption.
//
// Whatever happens to its data folder, and whatever the board tells it:
//  1. A seed is drawn in memory, and is stored only sealed to one statement, in
//     an Attempt entry.
//  2. No output leaves before the board has given a receipt for that entry.
//  3. A seed serves one statement. Output and proof are functions of the two, so
//     an attempt that is resumed gives the same bytes.
//  4. It ends an attempt on the record before it starts another.
//
// The mixer keeps no state of its own but the sealing key: what to do next is a
// function of the log and of what the other mixers have announced.
package mixer

import (
	"context"
	"os"
	"time"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/node"
	"hustings/internal/server/witness"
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

// Prover makes what a mixer publishes. A *trustee.View is the honest one.
type Prover interface {
	Shuffle(context.Context, keyholder.Task, shuffle.Work) (output *chunk.Memory, err error)
	Prove(_ context.Context, _ keyholder.Task, output *chunk.Memory, _ shuffle.Work) (proof *chunk.Memory, err error)
	Decrypt(context.Context, keyholder.Duty, chunk.Sink, shuffle.Work) (election.Entry, error)
}

// Options let another program watch a mixer, or stand between it and its prover.
type Options struct {
	// Progress hears how far each stage is, from 0 to 1, both always included.
	// The work waits while it runs.
	Progress func(stage Stage, fraction float64)
	// Wrap returns the Prover to use in place of the given one.
	Wrap func(Prover) Prover
}

type mixer struct {
	*keyholder.View
	node    *node.Node
	options Options
	prover  Prover
	sealer  sealer
	chunks  *chunk.Server
	report  *report
	rumours rumours
}

// Run serves as a mixer until ctx ends.
func Run(ctx context.Context, n *node.Node) error { return RunWith(ctx, n, Options{}) }

// RunWith is Run with options.
func RunWith(ctx context.Context, n *node.Node, options Options) error {
	if err := witness.Mount(n); err != nil {
		return err
	}
	sealer, err := openSealer(n.KeyDir, n.Election.ID)
	if err != nil {
		return err
	}
	view, err := keyholder.Open(n.Identity, n.KeyDir, n.DataDir)
	if err != nil {
		return err
	}
	m := &mixer{
		View: view, node: n, options: options, prover: view, sealer: sealer,
		chunks: chunk.NewServer(view.Store), report: newReport(n, view.Swarm),
	}
	if options.Wrap != nil {
		m.prover = options.Wrap(view)
	}
	m.chunks.ShareLink(view.Swarm)
	n.WatchSwarm(view.Swarm)
	n.WatchState(view.State.Summary)
	m.chunks.Public(n.Public)
	m.chunks.Peer(n.Private)
	n.HandleFunc("GET /status", m.report.serve)
	return n.Serve(ctx, append(view.Tasks(), m.setUp, m.listen, m.shuffles, m.moves, m.decryptions, m.narrate)...)
}

// work returns the hooks of one stage, whose steps are kept under name.
func (m *mixer) work(stage Stage, name string) shuffle.Work {
	return shuffle.Work{Store: newSteps(m.node.DataDir, name), Progress: func(fraction float64) {
		m.report.progress(stage, fraction)
		if m.options.Progress != nil {
			m.options.Progress(stage, fraction)
		}
	}}
}

// publish posts an entry that names blobs, and shows it to those who would check it early.
func (m *mixer) publish(ctx context.Context, entry election.Entry) error {
	m.report.progress(waiting, 0)
	m.report.sending(m.Sign(entry))
	return m.Post(ctx, entry)
}

// narrate logs the election's milestones, and clears up after the last.
func (m *mixer) narrate(ctx context.Context) error {
	var links, rejected int
	_, err := m.await(ctx, func(s sight) bool {
		if s.Closed && m.report.closed() {
			m.report.note("poll closed and verified", time.Time{}, "ballots", s.Ballots)
		}
		for ; links < len(s.Chain); links++ {
			m.report.note("link verified", time.Time{}, "position", links, "party", s.Chain[links].Party)
		}
		if len(s.Rejected) > rejected {
			rejected = len(s.Rejected)
			m.node.Log.Warn("entries rejected", "findings", s.Rejected)
		}
		return s.final()
	})
	if err != nil {
		return err
	}
	m.report.progress(done, 1)
	m.report.note("the result is final: the secrets can now be erased", time.Time{})
	if err := os.RemoveAll(stepsRoot(m.node.DataDir)); err != nil {
		m.node.Log.Warn("stored steps could not be deleted", "error", err)
	}
	return nil
}
