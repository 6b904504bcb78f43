// Package fault fires a workload's faults at the nodes of one machine.
//
// Each machine has an Injector, which reads the whole list and acts on the faults
// that fall to its own nodes. A fault with a time fires at that time, and one
// with a stage fires when the mixer says that it has come that far.
package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/util/wait"
)

// Target is a node that faults can hit.
type Target struct {
	Node *host.Node
	// Proxy carries all the node's traffic with other servers, if a fault may cut or narrow it.
	Proxy *host.Proxy
	// Scratch is a folder for old copies of the node's data.
	Scratch string
	// Withhold is the folder in which a file makes a mixer serve no chunk.
	Withhold string
}

// Environment is what an Injector needs to know of the rehearsal. Each function waits
// until it has an answer.
type Environment struct {
	// Cluster counts the processes of all the machines.
	Cluster workload.Counts
	// Start gives the start of the first segment, and Close the time of the close entry.
	Start, Close func(context.Context) (time.Time, error)
	// Round gives the time at which a workload's round first opened, or first closed.
	Round func(ctx context.Context, number int, closed bool) (time.Time, error)
	// Replica gives the leader or follower that a try at a fault hits. Every machine gets the
	// same answer for one try, even one that asks when another leads.
	Replica func(ctx context.Context, try int, which string) (election.Party, error)
	// Stray gives a well-signed entry whose blob nobody holds.
	Stray func() ([]byte, error)
	// Share tells every machine how one try at a fault ended. The machine that made
	// the try passes its outcome, and the others pass nil.
	Share func(ctx context.Context, try int, outcome *bool) (bool, error)
	// Floods reports whether this machine sends a fault's flood, and Flood starts it.
	Floods func(fault int) bool
	Flood  func(ctx context.Context, fault int, node election.Party) error
	// Published says whether a mixer's finished work is on the record, or was abandoned.
	Published func(context.Context, Work) (bool, error)
	// MoreWork, if not nil, says at once whether a round or an election has yet to close. A mixer's work then never waits for the time of a cheat.
	MoreWork func() bool
	Logf     func(format string, args ...any)
	// Failed is told of a fault that could not be carried out.
	Failed func(error)
}

// Injector fires faults.
type Injector struct {
	w         *workload.Workload
	env       Environment
	created   time.Time
	dishonest map[election.Party]*dishonest
	// dueCheats has the number of each cheat whose time has come, if there is a MoreWork.
	dueCheats sync.Map

	mu        sync.Mutex
	targets   map[election.Party]Target
	rollbacks map[rollbackKey]*rollback
	fired     []Firing
}

// NewInjector returns an injector without nodes. Faults that fell due before
// this call never fire, so a machine that lost power does not repeat them.
func NewInjector(w *workload.Workload, env Environment) *Injector {
	return &Injector{
		w: w, env: env, created: time.Now(), dishonest: map[election.Party]*dishonest{},
		targets: map[election.Party]Target{}, rollbacks: map[rollbackKey]*rollback{},
	}
}

// Add gives the injector a node. It must not be called after Run.
func (d *Injector) Add(node election.Party, target Target) {
	// A power cut ends the faults that were under way, but leaves their files.
	if err := os.RemoveAll(target.Withhold); err != nil {
		d.env.Failed(err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.targets[node] = target
	for i, f := range d.w.Faults {
		if f.Do == workload.Rollback && f.MayHit(node) {
			d.rollbacks[rollbackKey{i, node}] = newRollback(target, i, f.Age())
		}
	}
}

// Run fires the faults that have a time, and returns when the last has fired.
// Faults go on ending, and those with a stage firing, after that.
func (d *Injector) Run(ctx context.Context) error {
	for key, p := range d.rollbacks {
		go p.keep(ctx, d, d.w.Faults[key.fault])
	}
	var timed errgroup.Group
	for i, f := range d.w.Faults {
		here := len(d.victimsHere(f)) > 0
		if f.Do == workload.Flood {
			here = d.env.Floods(i)
		}
		if here && !f.Anchor().IsStage() && (f.Do != workload.Cheat || d.env.MoreWork != nil) {
			timed.Go(func() error {
				err := d.runTimed(ctx, i, f)
				if err != nil && ctx.Err() == nil {
					d.env.Failed(err) // The other faults may be far off.
				}
				return err
			})
		}
	}
	return timed.Wait()
}

// due returns the moment of a fault that has a time, once that is known.
func (d *Injector) due(ctx context.Context, f workload.Fault) (at time.Time, err error) {
	switch f.Anchor() {
	case workload.AfterClose:
		at, err = d.env.Close(ctx)
	case workload.InRound, workload.AfterRound:
		at, err = d.env.Round(ctx, f.Round(), f.Anchor() == workload.AfterRound)
	default:
		at, err = d.env.Start(ctx)
	}
	return at.Add(d.w.Offset(f)), err
}

func (d *Injector) runTimed(ctx context.Context, i int, f workload.Fault) error {
	defer d.dropSnapshots(i)
	due, err := d.due(ctx, f)
	if err != nil || due.Before(d.created) {
		return err
	}
	if !wait.Sleep(ctx, time.Until(due)) {
		return context.Cause(ctx)
	}
	if f.Do == workload.Cheat {
		d.dueCheats.Store(i, true)
		return nil
	}
	if f.Do.Dishonest() {
		return d.misbehave(ctx, i)
	}
	if f.HitsGroup() {
		var together errgroup.Group
		for _, node := range d.victimsHere(f) {
			together.Go(func() error { return d.fire(ctx, i, node) })
		}
		return together.Wait()
	}
	node, err := d.victim(ctx, f, i)
	if _, here := d.targets[node]; err != nil || !here && f.Do != workload.Flood {
		return err
	}
	return d.fire(ctx, i, node)
}

// victimsHere lists this machine's nodes that a fault may hit.
func (d *Injector) victimsHere(f workload.Fault) []election.Party {
	return slices.DeleteFunc(d.env.Cluster.Victims(f), func(node election.Party) bool {
		_, here := d.targets[node]
		return !here
	})
}

// victim returns the node that a try at a fault hits.
func (d *Injector) victim(ctx context.Context, f workload.Fault, try int) (election.Party, error) {
	if f.Named() {
		return workload.ParseNode(f.Node)
	}
	return d.env.Replica(ctx, try, f.Node)
}

// fire does fault i to node, and undoes it when its time is up.
func (d *Injector) fire(ctx context.Context, i int, node election.Party) (err error) {
	undo := func() {}
	f, now := d.w.Faults[i], time.Now()
	d.mu.Lock()
	target, snapshots := d.targets[node], d.rollbacks[rollbackKey{i, node}]
	d.mu.Unlock()
	switch f.Do {
	case workload.Kill:
		undo = target.Node.Kill()
	case workload.Pause:
		undo, err = target.Node.Pause()
	case workload.Isolate:
		undo = target.Proxy.Cut()
	case workload.Narrow:
		undo = target.Proxy.Narrow(*f.MbitPerSecond)
	case workload.Slow:
		undo = d.slow(ctx, target.Node, *f.Share)
	case workload.Withhold:
		undo, err = d.withhold(ctx, filepath.Join(target.Withhold, strconv.Itoa(i)))
	case workload.Wipe:
		undo, err = target.Node.Replace("")
	case workload.Rollback:
		undo, err = snapshots.rollBack(now)
	case workload.Destroy:
		err = d.destroy(ctx, node, target.Node)
	case workload.Flood:
		err = d.env.Flood(ctx, i, node)
	}
	if err != nil {
		return fmt.Errorf("%s %s at %s: %w", f.Do, node, f.At, err)
	}
	time.AfterFunc(f.Length(), undo)
	return d.note(ctx, Firing{Fault: i, Node: node}, now)
}

// destroy ends a node and deletes its data. No result can do without a mixer's key, so a mixer returns at the close.
func (d *Injector) destroy(ctx context.Context, who election.Party, node *host.Node) error {
	restart, err := node.Replace("")
	if who.Role == election.Mixer {
		go func() {
			if _, ended := d.env.Close(ctx); ended == nil {
				restart()
			}
		}()
	}
	return err
}

// slow slows a node until undo is called or ctx ends.
func (d *Injector) slow(ctx context.Context, node *host.Node, share float64) (undo func()) {
	ctx, undo = context.WithCancel(ctx)
	go func() {
		if err := node.Slow(ctx, share); err != nil {
			d.env.Failed(err)
		}
	}()
	return undo
}

// withhold leaves a file at path, until undo is called or ctx ends.
func (d *Injector) withhold(ctx context.Context, path string) (undo func(), err error) {
	ctx, undo = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() {
		if err := os.RemoveAll(path); err != nil {
			d.env.Failed(err)
		}
	})
	return undo, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600))
}

func (d *Injector) note(ctx context.Context, firing Firing, at time.Time) error {
	f := d.w.Faults[firing.Fault]
	d.env.Logf("fault at %s: %s %s", f.At, f.Do, firing.Node)
	return d.keep(ctx, firing, at)
}

func (d *Injector) keep(ctx context.Context, firing Firing, at time.Time) error {
	start, err := d.env.Start(ctx)
	if err != nil {
		return err
	}
	firing.After = at.Sub(start)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fired = append(d.fired, firing)
	return nil
}

// Firings returns the faults that have fired.
func (d *Injector) Firings() []Firing {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.fired)
}
