package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/util/wait"
)

// Until the time of a rollback is known, its node's data is copied at intervals of the
// rollback's age divided by copiesPerAge, and no more often than minCopyInterval.
const (
	copiesPerAge    = 8
	minCopyInterval = 200 * time.Millisecond
)

type rollbackKey struct {
	fault int
	node  election.Party
}

// A rollback keeps the copies of a node's data that one fault may need.
type rollback struct {
	target Target
	dir    string
	age    time.Duration

	// keep owns the fields below until it closes kept.
	wanted  context.Context
	release context.CancelFunc
	kept    chan struct{}
	copies  []dated // oldest first
	err     error
}

type dated struct {
	*host.Snapshot
	at time.Time
}

func newRollback(target Target, fault int, age time.Duration) *rollback {
	p := &rollback{target: target, dir: filepath.Join(target.Scratch, fmt.Sprint(fault)), age: age, kept: make(chan struct{})}
	p.wanted, p.release = context.WithCancel(context.Background())
	return p
}

// keep copies the node's data until the rollback fires. Each copy pauses the
// node for a moment, so once the fault's time is known it makes only the one that is needed.
func (p *rollback) keep(ctx context.Context, d *Injector, f workload.Fault) {
	defer close(p.kept)
	defer context.AfterFunc(ctx, p.release)()
	ctx = p.wanted

	start, err := p.copyUntil(ctx, d.env.Start)
	if err != nil {
		return
	}
	due := start.Add(d.w.Offset(f))
	if anchor := f.Anchor(); !f.FromStart() {
		earliest := start.Add(d.w.Duration())
		if len(d.w.Rounds) > 0 {
			earliest = start.Add(d.w.Rounds[cmp.Or(f.Round(), len(d.w.Rounds))-1].At())
		}
		if !wait.Sleep(ctx, time.Until(earliest.Add(-p.age))) {
			return
		}
		due, err = p.copyUntil(ctx, func(ctx context.Context) (time.Time, error) {
			if anchor.IsStage() {
				<-ctx.Done()
				return time.Time{}, ctx.Err()
			}
			return d.due(ctx, f)
		})
	}
	if then := due.Add(-p.age); err == nil && time.Until(then) > 0 && wait.Sleep(ctx, time.Until(then)) {
		p.copy(then)
	}
}

// copyUntil makes copies at intervals until await returns.
func (p *rollback) copyUntil(ctx context.Context, await func(context.Context) (time.Time, error)) (at time.Time, err error) {
	known := make(chan struct{})
	go func() {
		at, err = await(ctx)
		close(known)
	}()
	for {
		p.copy(time.Now())
		select {
		case <-known:
			return at, err
		case <-time.After(max(minCopyInterval, p.age/copiesPerAge)):
		}
	}
}

func (p *rollback) copy(at time.Time) {
	var earlier *host.Snapshot
	if n := len(p.copies); n > 0 {
		earlier = p.copies[n-1].Snapshot
	}
	s, err := p.target.Node.Snapshot(filepath.Join(p.dir, fmt.Sprint(at.UnixNano())), earlier)
	if err != nil {
		p.err = errors.Join(p.err, err)
		return
	}
	p.copies = append(p.copies, dated{s, at})
	for len(p.copies) > 1 && at.Sub(p.copies[1].at) >= p.age {
		p.err = errors.Join(p.err, os.RemoveAll(p.copies[0].Dir))
		p.copies = p.copies[1:]
	}
}

// rollBack kills the node and gives it the latest copy that is old enough. If
// none is, the node did not exist that long ago, and its folder is left empty.
func (p *rollback) rollBack(now time.Time) (restart func(), err error) {
	defer p.target.Node.Kill()() // It must not run on while a copy is being finished.
	p.release()
	<-p.kept
	if p.err != nil {
		return nil, p.err
	}
	if p.age == 0 {
		return p.target.Node.Kill(), nil
	}
	from := ""
	for _, c := range p.copies {
		if now.Sub(c.at) >= p.age {
			from = c.Dir
		}
	}
	return p.target.Node.Replace(from)
}

// dropSnapshots deletes the copies that were kept for fault i.
func (d *Injector) dropSnapshots(i int) {
	for key, p := range d.rollbacks {
		if key.fault == i {
			p.release()
			<-p.kept
			_ = os.RemoveAll(p.dir) // What is left only takes space.
		}
	}
}
