package rehearsal

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/mixer"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/event"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
)

const (
	// startDelay lets the start event reach every machine before its moment.
	startDelay       = 300 * time.Millisecond
	progressInterval = 10 * time.Second
	// lostAfter is how long a machine with voters or the checker may be silent.
	lostAfter = 40 * time.Second
)

// coordinator leads a rehearsal from the set-up to the report.
type coordinator struct {
	*runner
	evidence
	server                           *event.Server
	began, started, closed, verified time.Time
	setUp                            time.Duration
	checker                          verdict
	// closes is the closing time of a poll that closes by the clock.
	closes int64
	// closingTime is that moment, or else that of the officer's stop.
	closingTime time.Time
}

// coordinate runs the machine's own parts, as every machine does, and meanwhile leads the rehearsal.
func (p *runner) coordinate(ctx context.Context) (*report.Report, error) {
	inbox := filepath.Join(p.Dir, inboxFolder)
	if _, err := os.Stat(filepath.Join(p.Dir, historyFile)); err == nil {
		return nil, fmt.Errorf("%s holds the history of an earlier run: name a new folder", p.Dir)
	}
	if err := os.MkdirAll(inbox, 0o700); err != nil {
		return nil, err
	}
	defer os.RemoveAll(inbox)
	server, err := event.Serve(node.ListenAddress(p.Coordinator), p.Token, inbox)
	if err != nil {
		return nil, err
	}
	defer server.Close(ctx)
	c := &coordinator{runner: p, server: server, began: cmp.Or(p.began, time.Now())}

	finished := make(chan error, 1)
	go func() { finished <- p.runParts(ctx) }()
	failure := c.holdElection(ctx)
	unread := c.readRecord(ctx, failure != nil)
	if err := errors.Join(p.announce(ctx, eventEnd, nil), <-finished); ctx.Err() != nil {
		return nil, errors.New("the rehearsal was interrupted, and its nodes are stopped")
	} else if err != nil {
		return nil, err
	}
	return c.judge(ctx, failure, unread), nil
}

// errMachineFailed is left out of the report, because the machine that failed reports the cause.
var errMachineFailed = errors.New("a machine failed")

// holdElection takes the election from its first entry to the checker's verdict.
func (c *coordinator) holdElection(ctx context.Context) (err error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
	}()
	go func() {
		if _, err := c.events.Await(ctx, eventFailed); err == nil {
			abort(errMachineFailed)
		}
	}()
	for _, host := range c.Machines.with(func(m Machine) bool { return m.Voters || m.Checker }) {
		go func() { abort(c.awaitLoss(ctx, host)) }()
	}
	if c.Guests.Pause == nil { // Guests may take as long as they like.
		go func() { abort(c.watchProgress(ctx)) }()
	}

	if err := c.open(ctx); err != nil {
		return fmt.Errorf("set-up: %w", err)
	}
	if err := c.poll(ctx); err != nil {
		return err
	}
	if !c.Save {
		if err := c.mix(ctx); err != nil {
			return err
		}
	}
	return c.awaitAll(ctx, eventSettled)
}

// awaitLoss returns when a machine has fallen silent before handing in its part, or ctx ends.
func (c *coordinator) awaitLoss(ctx context.Context, host string) error {
	for host == c.Host || c.server.Silence(host) < lostAfter || c.server.Announced(eventPart+host) {
		if !wait.Sleep(ctx, time.Second) {
			return context.Cause(ctx)
		}
	}
	return fmt.Errorf("the machine %s is lost: it has been silent for %v", host, lostAfter)
}

func (c *coordinator) awaitAll(ctx context.Context, name string) error {
	for _, m := range c.Machines {
		if _, err := c.events.Await(ctx, name+m.Host); err != nil {
			return err
		}
	}
	return nil
}

// open does what the officer, the registrars and the mixers' owners do before a poll.
func (c *coordinator) open(ctx context.Context) error {
	e := c.election
	c.Logf("starting %d replicas, %d issuers, %d intake nodes and %d mixers", len(e.Replicas), len(e.Issuers), len(e.Intakes), len(e.Mixers))
	if c.From == "" {
		if err := c.postAsOfficer(ctx, new(election.Start)); err != nil {
			return err
		}
		if err := c.postPictures(ctx); err != nil {
			return err
		}
		c.Logf("making the joint keys, and a roll of %d members", c.workload.Members)
		if err := c.postRollAndBackups(ctx); err != nil {
			return err
		}
		if err := c.pause(ctx, BeforeOpen); err != nil {
			return err
		}
		if _, err := c.closeAfter(ctx, time.Now().Add(readySlack+c.workload.LeadIn())); err != nil {
			return err
		}
		if err := c.approve(ctx); err != nil {
			return err
		}
	}
	// Every replica must have joined, or the first faults would meet a weaker cluster than planned.
	joined := map[int]bool{}
	err := c.board.watch(ctx, statusInterval, func(i int, s *boardapi.Status) bool {
		if s.Joined && s.Phase >= election.Voting {
			joined[i] = true
		}
		return len(joined) == len(e.Replicas)
	})
	if err != nil {
		return err
	}
	c.setUp = time.Since(c.began)
	return c.announce(ctx, eventOpen, nil)
}

// approve waits for the keys and the roll, and approves them.
func (c *coordinator) approve(ctx context.Context) error {
	id, err := c.identity(election.Party{Role: election.Officer})
	if err == nil {
		_, err = officer.Open(ctx, id, 0)
	}
	return err
}

func (c *coordinator) postAsOfficer(ctx context.Context, entry election.Entry) error {
	officer, err := c.identity(election.Party{Role: election.Officer})
	if err == nil {
		_, err = officer.Board.Post(ctx, officer.Sign(entry))
	}
	return err
}

func (c *coordinator) postPictures(ctx context.Context) error {
	id, err := c.identity(election.Party{Role: election.Officer})
	if err != nil {
		return err
	}
	return officer.PostImages(ctx, id, c.path(record.ManifestFile))
}

func (c *coordinator) postRollAndBackups(ctx context.Context) error {
	parties, ctx := errgroup.WithContext(ctx)
	for _, who := range (workload.Counts{election.Registrar: c.Registrars, election.Mixer: len(c.election.Mixers)}).Nodes() {
		parties.Go(func() error {
			id, err := c.identity(who)
			switch {
			case err != nil:
				return err
			case who.Role == election.Registrar:
				_, err := registrar.Publish(ctx, id, 0, c.workload.Members+c.Guests.Members, c.workload.Roll().Class)
				return err
			}
			return mixer.ShowBackup(ctx, id)
		})
	}
	return parties.Wait()
}

// poll starts the voters, and returns when all have finished.
func (c *coordinator) poll(ctx context.Context) error {
	if c.From != "" {
		// The voters are known already, so they are checked while the nodes catch up.
		if err := errors.Join(c.readLog(ctx), c.readVoters()); err != nil {
			return err
		}
		c.Logf("the saved voters are checked; waiting until the nodes have caught up")
	}
	if err := c.awaitAll(ctx, eventReady); err != nil {
		return err
	}
	start, err := c.closeAfter(ctx, time.Now().Add(startDelay+c.workload.LeadIn()))
	if err != nil {
		return err
	}
	if c.From != "" {
		start = time.Now().Add(startDelay - c.workload.FirstFault())
	} else {
		c.Logf("the poll is open after %.1f s: %d voters arrive over %v", c.setUp.Seconds(), c.workload.Voters(), c.workload.Duration())
	}
	if err = c.events.Announce(ctx, eventStart, start, nil); err == nil {
		c.started, err = c.start(ctx)
	}
	if err != nil {
		return err
	}
	wait.Sleep(ctx, time.Until(c.started.Add(c.workload.Duration())))
	if err := c.awaitAll(ctx, eventVoted); err != nil {
		return err
	}
	return c.announce(ctx, eventPolled, nil)
}

// mix closes the poll, and returns when the checker has accepted the result.
func (c *coordinator) mix(ctx context.Context) error {
	if err := c.pause(ctx, BeforeClose); err != nil {
		return err
	}
	c.closingTime = c.started.Add(c.workload.Duration())
	if !c.workload.ByClock() {
		c.Logf("closing the poll")
		c.closingTime = time.Now()
		if err := c.stop(ctx); err != nil {
			return err
		}
	}
	if err := c.board.awaitPhase(ctx, election.Mixing); err != nil {
		return err
	}
	c.closed = time.Now()
	if err := c.events.Announce(ctx, eventClose, c.closed, nil); err != nil {
		return err
	}
	c.Logf("the poll is closed: mixing and decrypting, while the checker follows")
	if err := c.countPapers(ctx); err != nil {
		return err
	}
	verified, err := c.events.Await(ctx, eventVerified)
	if err != nil {
		return err
	}
	c.verified = verified.At
	c.Logf("the checker has accepted the result")
	if err := json.Unmarshal(verified.Note, &c.checker); err != nil {
		return err
	}
	return c.pause(ctx, AfterResult)
}

// watchProgress says now and then how things stand. It returns when the log has
// stood still for longer than the workload can explain.
func (c *coordinator) watchProgress(ctx context.Context) error {
	patience := c.Patience + c.workload.LongestLull()
	stalled, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(patience, cancel)
	defer timer.Stop()
	latest, told := new(boardapi.Status), time.Now()
	_ = c.board.watch(stalled, time.Second, func(_ int, s *boardapi.Status) bool { // It ends only with its context.
		if s.Size > latest.Size {
			timer.Reset(patience)
		}
		if s.Size >= latest.Size {
			latest = s
		}
		if time.Since(told) >= progressInterval {
			told = time.Now()
			c.Logf("%s", describe(latest))
		}
		return false
	})
	return fmt.Errorf("the log stood still for %v: %s", patience.Round(time.Second), describe(latest))
}

func describe(s *boardapi.Status) string {
	text := fmt.Sprintf("phase %s, %d claims, %d ballots", s.Phase, s.Claims, s.Ballots)
	if len(s.WaitingFor) > 0 {
		text += fmt.Sprint(", waiting for ", s.WaitingFor)
	}
	return text
}
