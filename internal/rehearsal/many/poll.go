package many

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/standing/groupapi"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/wait"
	"hustings/web"
)

// polls is the agenda of a workload with elections.
type polls struct {
	*coordinator
	all []*poll
}

func newPolls(c *coordinator, lead time.Duration) *polls {
	a := &polls{coordinator: c}
	for i, drawn := range c.workload.DrawElections() {
		a.all = append(a.all, &poll{run: c, Election: drawn, office: officeOf(i), lead: lead})
	}
	return a
}

func (a *polls) hold(ctx context.Context) error {
	if err := a.startClock(ctx); err != nil {
		return err
	}
	var all sync.WaitGroup
	for _, p := range a.all {
		all.Go(func() {
			if err := p.hold(ctx); err != nil && ctx.Err() == nil {
				a.problem(fmt.Errorf("%s: %w", p.office, err))
			}
		})
	}
	all.Wait()
	return a.announce(ctx, eventClose, nil) // It counts if no election came to its closing time.
}

// busiest gives the largest election that is under way.
func (a *polls) busiest() (now *charter.Called, round int, later bool) {
	largest := 0
	for _, p := range a.all {
		if p.over.Load() {
			continue
		}
		later = true
		if called := p.called.Load(); called != nil && p.Members > largest {
			now, largest = called, p.Members
		}
	}
	return now, 0, later
}

func (a *polls) judge(ctx context.Context, out *report.Report) error {
	held := slices.DeleteFunc(slices.Clone(a.all), func(p *poll) bool { return p.verified.IsZero() })
	if len(held) == 0 {
		return errors.New("no election has a result")
	}
	verified, err := a.exportAndVerify(ctx, len(held))
	if err != nil {
		return err
	}
	for _, p := range held {
		called, w := p.called.Load(), p.own
		line := report.Election{
			Name: called.Name, Members: p.Members, CallToOpen: rounded(p.opened.Sub(p.calledAt)),
			CloseToVerified: rounded(p.verified.Sub(p.closed)), ClosingTimeToVerified: rounded(p.verified.Sub(p.closes)),
		}
		own, err := a.judgeVoters(ctx, tally{
			name: p.office, election: called.Election, folder: a.path(rehearsal.RecordFolder, called.Name, rehearsal.RecordFolder),
			checked: verified.Elections[called.Name], roll: w.Roll(), voters: p.Voters, since: p.arrivals,
			clock: history.Clock{InTime: history.MillisOf(w.InTime()), Closes: history.MillisOf(w.Duration()), Grace: history.MillisOf(w.Grace())},
		}, out)
		if err != nil {
			return fmt.Errorf("%s: %w", p.office, err)
		}
		line.Saved, line.Wait, line.Counted = own.Saved, own.Wait, verified.Elections[called.Name].Ballots
		out.Elections = append(out.Elections, line)
		out.CloseToVerified = max(out.CloseToVerified, line.CloseToVerified)
		out.ClosingTimeToVerified = max(out.ClosingTimeToVerified, line.ClosingTimeToVerified)
	}
	first := slices.MinFunc(held, func(p, q *poll) int { return p.opened.Compare(q.opened) })
	out.Counted, out.Setup = verified.Ballots, rounded(first.opened.Sub(a.began))
	return nil
}

// A poll is one of the elections.
type poll struct {
	run *coordinator
	workload.Election
	office string
	// lead, if not 0, is the least time that the poll has left when it opens. Its officer extends it for that, and so departs from the workload.
	lead   time.Duration
	called atomic.Pointer[charter.Called]
	// checked says that it has a verified result, and over that its rehearsal has ended in any way.
	checked, over atomic.Bool

	// own is its workload, whose first segment starts at arrivals.
	own                                                  *workload.Workload
	calledAt, opened, arrivals, closes, closed, verified time.Time
}

func (p *poll) path(name string) string { return p.run.path(pollsFolder, p.office, name) }

// hold calls the election at its time, and returns once a checker has accepted its result.
func (p *poll) hold(ctx context.Context) error {
	defer p.over.Store(true)
	r := p.run
	p.closes = r.start.Add(p.Closes)
	p.own = p.Workload(p.Closes - p.Opens)
	m, err := rehearsal.Describe(p.own, p.path(""))
	if err = errors.Join(err, os.MkdirAll(p.path(""), 0o700)); err != nil {
		return err
	}
	m.Version, m.Title, m.Language, m.TimeZone, m.Page = election.Version, "Rehearsal "+p.office, "en", "UTC", web.Hash()
	m.Opens, m.Closes, m.GraceSeconds = r.start.Add(-time.Hour).Unix(), p.closes.Unix(), int64(p.own.Grace()/time.Second)
	m.MixerDeadlineSeconds = r.mixerDeadline(p.Voters)
	if !wait.Sleep(ctx, time.Until(r.start.Add(p.Opens))) {
		return context.Cause(ctx)
	}
	limit := p.closes
	if p.lead > 0 {
		limit = limit.Add(r.patience())
	}
	calling, cancel := context.WithDeadlineCause(ctx, limit, errors.New("its closing time has come"))
	defer cancel()
	if err := p.call(calling, m); err != nil {
		return fmt.Errorf("it did not open: %w", err)
	}
	r.Logf("%s is open after %.1f s, with %d members", p.office, p.opened.Sub(p.calledAt).Seconds(), p.Members)

	closes := p.closes
	ctx, cancel = context.WithDeadlineCause(ctx, closes.Add(r.patience()), errors.New("it has no verified result, long after its closing time"))
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return p.check(ctx) })
	tasks.Go(func() (err error) {
		wait.Sleep(ctx, time.Until(closes))
		if err = r.announce(ctx, eventClose, nil); err == nil {
			p.closed, err = p.awaitPhase(ctx, election.Mixing)
		}
		return err
	})
	tasks.Go(func() error {
		if err := r.awaitEach(ctx, eventReady+p.office+"/", r.Machines.Generators()); err != nil {
			return err
		}
		p.arrivals = time.Now()
		p.own = p.Workload(closes.Sub(p.arrivals))
		if err := r.events.Announce(ctx, eventOpen+p.office, p.arrivals, closes.Sub(p.arrivals)); err != nil {
			return err
		}
		return r.awaitEach(ctx, eventVoted+p.office+"/", r.Machines.Generators())
	})
	if err := tasks.Wait(); err != nil {
		p.verified = time.Time{}
		return err
	}
	r.Logf("%s is verified, %.1f s after its closing time", p.office, p.verified.Sub(closes).Seconds())
	return nil
}

// call returns once the poll is open, and the machines with voters have been told of it.
func (p *poll) call(ctx context.Context, m election.Manifest) (err error) {
	r := p.run
	o := r.officer(p.office)
	p.calledAt = time.Now()
	called, err := o.Sign(ctx, m, p.calledAt)
	if err != nil {
		return err
	}
	p.called.Store(called)
	id, err := o.Gather(ctx, called)
	if err != nil {
		return err
	}
	var extending errgroup.Group
	opening, opened := context.WithCancel(ctx)
	defer func() {
		opened()
		err = errors.Join(err, extending.Wait())
	}()
	members, err := o.Approve(ctx, called, id, func(started context.Context) error {
		err := p.keepLead(started, id)
		extending.Go(func() (err error) {
			for err == nil && wait.Sleep(opening, 250*time.Millisecond) {
				err = p.keepLead(ctx, id)
			}
			return err
		})
		return errors.Join(err, officer.PostImages(started, id, p.path(record.ManifestFile)))
	})
	if err != nil {
		return err
	} else if members != p.Members {
		return fmt.Errorf("its roll has %d members, and its electorate %d", members, p.Members)
	}
	if p.opened, err = p.awaitPhase(ctx, election.Voting); err != nil {
		return err
	}
	return r.announce(ctx, eventCall+p.office, announcement{Call: called.Call, Network: id.Network.Bytes()})
}

// keepLead extends the poll until more than its lead is left.
func (p *poll) keepLead(ctx context.Context, id *node.Identity) (err error) {
	for lead := p.lead; err == nil && lead > 0 && time.Until(p.closes) < lead; {
		p.closes = time.Now().Add(2 * lead).Truncate(time.Second)
		_, err = id.Board.Submit(ctx, id.Sign(&election.Extend{Deadline: p.closes.Unix()}))
	}
	return err
}

// awaitPhase returns the latest moment at which the poll can have opened, or the earliest at which it can have closed, so that no figure comes out too short.
func (p *poll) awaitPhase(ctx context.Context, phase election.Phase) (time.Time, error) {
	replicas, before := groupapi.Replicas(p.called.Load()), time.Now()
	for i := 0; ctx.Err() == nil && !p.checked.Load(); wait.Sleep(ctx, 100*time.Millisecond) {
		asked := time.Now()
		switch status, err := boardapi.AskStatus(ctx, replicas[i%len(replicas)], time.Second); {
		case err == nil && status.Phase >= phase && phase == election.Voting:
			return time.Now(), nil
		case err == nil && status.Phase >= phase:
			return before, nil
		case err == nil && status.Joined && status.Leader > 0:
			before = asked
		default:
			i++
		}
	}
	return before, context.Cause(ctx)
}

// check runs a checker that follows the poll.
func (p *poll) check(ctx context.Context) error {
	called := p.called.Load()
	args := p.run.verifyArguments(called.Election.ID, "--follow")
	for _, replica := range groupapi.Replicas(called) {
		args = append(args, replica.URL)
	}
	var said bytes.Buffer
	cmd := exec.Command(p.run.Program, args...) //nolint:noctx // The process is stopped below.
	cmd.Stderr = &said
	checker, err := host.Start(cmd, "")
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, checker.Stop)()
	if _, err := checker.Wait(); err != nil {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("the checker did not accept the record: %.500s", said.Bytes()[max(0, said.Len()-500):]))
	}
	p.verified = time.Now()
	p.checked.Store(true)
	return nil
}
