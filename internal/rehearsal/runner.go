package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/rehearsal/event"
	"hustings/internal/rehearsal/fault"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/report"
)

// The events. The package comment gives their order.
const (
	eventOpen     = "open"
	eventReady    = "ready/"
	eventStart    = "start"
	eventVoted    = "voted/"
	eventPolled   = "polled"
	eventClose    = "close"
	eventVerified = "verified"
	eventSettled  = "settled/"
	eventEnd      = "end"
	eventPart     = "part/"
	eventFailed   = "failed"
	// eventNever does not happen. Every machine awaits it, which shows the coordinator that it is alive.
	eventNever = "never"
	// eventLeader, with a fault's number, names the replica that the fault hits.
	eventLeader = "leader/"
	// eventOutcome, with a number, says whether a leader carried out an order to misbehave.
	eventOutcome = "outcome/"
)

// leastPatience is how long a machine waits for a coordinator that it cannot reach.
const leastPatience = 15 * time.Minute

// runner runs the parts of one machine.
type runner struct {
	*Plan
	Options
	Machine
	events   *event.Client
	board    *observer
	injector *fault.Injector
	nodes    map[string]*host.Node
	// start waits for the start event. It asks once, so that all here use one moment.
	start func(context.Context) (time.Time, error)

	// faultNumbers gives the place in the plan of each fault that this run fires.
	faultNumbers []int
	flooding     sync.WaitGroup
	workers      workers
	downloaded   atomic.Int64

	mu   sync.Mutex
	part part
}

// part is what a machine tells the coordinator at the end.
type part struct {
	Nodes      map[string]host.Usage
	Generator  host.Usage
	Spending   report.Spending
	Firings    []fault.Firing
	Problems   []string
	Downloaded int64
}

// Play plays the parts that a plan gives to one host, and returns when the
// rehearsal is over. Only the coordinator has a report to return. It returns one
// whenever the rehearsal got under way, however it went.
func Play(ctx context.Context, plan *Plan, hostName string, o Options) (*report.Report, error) {
	machine, ok := plan.Machines.Find(hostName)
	if !ok {
		return nil, fmt.Errorf("the plan has no host %q", hostName)
	}
	if err := errors.Join(o.checkFrom(), os.MkdirAll(o.Dir, 0o700)); err != nil {
		return nil, err
	}
	if o.Save && plan.workload.ByClock() {
		return nil, errors.New("a poll with grace_seconds closes by itself, so it cannot be saved")
	}
	p := &runner{
		Plan: plan, Options: o, Machine: machine,
		events: event.NewClient(plan.Coordinator, plan.Token, hostName, max(plan.Patience, leastPatience)), board: newObserver(plan),
		nodes: map[string]*host.Node{}, part: part{Nodes: map[string]host.Usage{}},
	}
	p.selectFaults()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.start = p.events.Once(ctx, eventStart)
	p.events.Once(ctx, eventNever)
	if p.coordinates() {
		return p.coordinate(ctx)
	}
	return nil, p.runParts(ctx)
}

func (p *runner) coordinates() bool { return p.Host == p.Machines.Generators()[0] }

// runParts works until the end event, then stops the machine's processes and hands in its part.
func (p *runner) runParts(ctx context.Context) error {
	working, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() {
		_, err := p.events.Await(ctx, eventEnd)
		stop()
		ended <- err
	}()
	var ports reservations
	defer ports.release()
	// An error that comes only from the end of the rehearsal is not a failure.
	if err := p.work(working, ports.next); err != nil && working.Err() == nil {
		p.fail(working, err)
	}
	err := <-ended
	p.flooding.Wait()
	p.stopNodes()
	if err != nil {
		return err
	}
	return p.sendPart(ctx)
}

func (p *runner) work(ctx context.Context, nextPort func() (int, error)) error {
	p.injector = fault.NewInjector(p.workload, fault.Environment{
		Start: p.start, Close: p.events.Once(ctx, eventClose), Replica: p.agreeOnReplica, Stray: p.strayEntry, Share: p.shareOutcome, Published: p.board.published,
		Cluster: p.Machines.Counts(), Floods: p.floods, Flood: p.startFlood,
		Logf: p.Logf, Failed: func(err error) { p.fail(ctx, err) },
	})
	for _, who := range p.processes() {
		if err := p.startNode(ctx, who, nextPort); err != nil {
			return fmt.Errorf("%s: %w", who, err)
		}
	}
	// The tasks that go on until the end must be over before their files are handed in.
	var lasting sync.WaitGroup
	defer lasting.Wait()
	background := func(task func(context.Context) error) {
		lasting.Go(func() {
			if err := task(ctx); err != nil && ctx.Err() == nil {
				p.fail(ctx, err)
			}
		})
	}
	background(func(ctx context.Context) error {
		if p.injector.Run(ctx) != nil {
			return nil // The injector has already reported the error.
		}
		return p.announce(ctx, eventSettled+p.Host, nil)
	})
	if p.Checker {
		background(p.read)
	}
	background(p.download)
	background(p.takePart)
	return nil
}

// takePart runs the checker and the voters.
func (p *runner) takePart(ctx context.Context) error {
	if _, err := p.events.Await(ctx, eventOpen); err != nil {
		return err
	}
	if err := p.awaitFronts(ctx); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	if p.Nginx {
		nginx, err := p.startNginx(ctx)
		if err != nil {
			return err
		}
		tasks.Go(func() error { return p.awaitNginx(ctx, nginx) })
	}
	var checker *checker
	if p.Checker {
		var err error
		if checker, err = p.startChecker(); err != nil {
			return err
		}
		tasks.Go(func() error { return p.awaitChecker(ctx, checker) })
	}
	if p.From == "" {
		tasks.Go(func() error { return p.meterPoll(ctx, checker) })
	}
	tasks.Go(func() error {
		p.meterAfterClose(ctx, checker)
		return nil
	})
	tasks.Go(func() error {
		var err error
		switch {
		case p.From != "":
			err = p.awaitIdle(ctx, checker)
		case p.Voters:
			err = p.vote(ctx)
		default:
			err = p.announce(ctx, eventReady+p.Host, nil)
		}
		if err != nil {
			return err
		}
		return p.announce(ctx, eventVoted+p.Host, nil)
	})
	return tasks.Wait()
}

func (p *runner) announce(ctx context.Context, name string, note any) error {
	return p.events.Announce(ctx, name, time.Now(), note)
}

// problem notes something that fails the run, though the run can go on.
func (p *runner) problem(err error) {
	p.Logf("problem: %v", err)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.part.Problems = append(p.part.Problems, err.Error())
}

// fail ends the run.
func (p *runner) fail(ctx context.Context, err error) {
	p.problem(err)
	_ = p.announce(ctx, eventFailed, nil) // It fails only if the run is over anyway.
}

func (p *runner) noteUsage(name string, usage host.Usage) {
	p.mu.Lock()
	defer p.mu.Unlock()
	usage.AfterClose = p.part.Nodes[name].AfterClose
	p.part.Nodes[name] = usage
}

// sendPart gives the coordinator the machine's history and its part of the report.
func (p *runner) sendPart(ctx context.Context) error {
	for _, name := range []string{historyFile, observationsFile} {
		path := filepath.Join(p.Dir, name)
		if _, err := os.Stat(path); p.coordinates() || errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err := p.events.Send(ctx, p.Host+"."+name, path); err != nil {
			return err
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.part.Generator = p.workers.usage()
	p.part.Firings = p.injector.Firings()
	p.part.Downloaded = p.downloaded.Load()
	return p.announce(ctx, eventPart+p.Host, p.part)
}
