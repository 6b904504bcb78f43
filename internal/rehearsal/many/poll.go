package many

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/audit"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/loadgen"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/server/site"
	"hustings/internal/standing/caller"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
	"hustings/voter"
	"hustings/web"
)

// A poll is one of the elections.
type poll struct {
	run *run
	workload.Election
	office string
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
	m.MixerDeadlineSeconds = int64(cmp.Or(r.MixerDeadline, time.Minute+time.Duration(p.Voters)*10*time.Millisecond) / time.Second)
	if !wait.Sleep(ctx, time.Until(r.start.Add(p.Opens))) {
		return context.Cause(ctx)
	}
	limit := p.closes
	if r.lead > 0 {
		limit = limit.Add(r.patience())
	}
	calling, cancel := context.WithDeadlineCause(ctx, limit, errors.New("its closing time has come"))
	defer cancel()
	generator, err := p.call(calling, m)
	if err != nil {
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
		p.closed, err = p.awaitPhase(ctx, election.Mixing)
		return err
	})
	tasks.Go(func() (err error) {
		if generator.History, err = history.Append[history.Voter](p.path(historyFile)); err != nil {
			return err
		}
		p.arrivals = time.Now()
		p.own = p.Workload(closes.Sub(p.arrivals))
		generator.Workload = p.own
		return errors.Join(generator.Run(ctx, loadgen.Share{Workload: p.own, Shards: 1}, p.arrivals), generator.History.Close())
	})
	if err := tasks.Wait(); err != nil {
		p.verified = time.Time{}
		return err
	}
	r.Logf("%s is verified, %.1f s after its closing time", p.office, p.verified.Sub(closes).Seconds())
	return nil
}

// call returns, once the poll is open, a generator that is ready for its voters.
func (p *poll) call(ctx context.Context, m election.Manifest) (_ *loadgen.Generator, err error) {
	r := p.run
	o := &caller.Officer{Charter: r.charter, Office: p.office, Key: r.secretary, Appointment: r.charter.Appoint(p.office, r.secretary.Card(), r.secretary.Signing())}
	p.calledAt = time.Now()
	called, err := o.Sign(ctx, m, p.calledAt)
	if err != nil {
		return nil, err
	}
	p.called.Store(called)
	id, err := o.Gather(ctx, called)
	if err != nil {
		return nil, err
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
		return nil, err
	} else if members != p.Members {
		return nil, fmt.Errorf("its roll has %d members, and its electorate %d", members, p.Members)
	}
	if p.opened, err = p.awaitPhase(ctx, election.Voting); err != nil {
		return nil, err
	}
	return p.generator(ctx, id)
}

// keepLead extends the poll until more than the run's lead is left.
func (p *poll) keepLead(ctx context.Context, id *node.Identity) (err error) {
	for lead := p.run.lead; err == nil && lead > 0 && time.Until(p.closes) < lead; {
		p.closes = time.Now().Add(2 * lead).Truncate(time.Second)
		_, err = id.Board.Submit(ctx, id.Sign(&election.Extend{Deadline: p.closes.Unix()}))
	}
	return err
}

// generator derives the members' codes from the registrars' keys, so that no voter waits for the mail.
func (p *poll) generator(ctx context.Context, id *node.Identity) (*loadgen.Generator, error) {
	e, network := id.Election, id.Network
	g := &loadgen.Generator{
		Election: e, NewDevices: p.run.NewDevices, PageElsewhere: p.run.PageElsewhere, Hosts: site.NewHosts(e, network), Verifier: record.NewVerifier(e),
		Replicas: network.URLs(e, election.Board), Issuers: network.URLs(e, election.Issuer),
	}
	for _, card := range e.Registrars {
		codes, err := registrar.NewCodes(e, ledger.RoleKey(p.run.keys[card.Name], election.Registrar))
		if err != nil {
			return nil, err
		}
		g.Registrars = append(g.Registrars, codes)
	}
	loaded, err := voter.LoadElection(e.Bytes, true)
	if err != nil {
		return nil, err
	}
	config := voter.Config{Election: loaded, Network: network, HTTP: loadgen.NewHTTPClient(nil, nil), Voters: p.Voters}
	client, err := hedge.Retry(ctx, func() (*voter.Client, error) { return voter.Connect(ctx, config) })
	g.ClientOf = func(int) (*voter.Client, error) { return client, nil }
	return g, err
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

// judge checks the history against the exported record, of which checked is the checker's report. It gives each voter to use, with times from the run's start.
func (p *poll) judge(ctx context.Context, checked *audit.Report, use func(*history.Voter)) (line report.Election, verdict history.Verdict, err error) {
	called, w := p.called.Load(), p.own
	if checked == nil {
		return line, verdict, errors.New("the archive lacks it")
	}
	log := record.OpenFolder(called.Election, filepath.Join(p.run.path(rehearsal.RecordFolder), called.Name, rehearsal.RecordFolder))
	checkpoint, err := log.Latest(ctx)
	if err != nil {
		return line, verdict, err
	}
	check := history.NewCheck(called.Election, w.Roll(), checkpoint.N)
	check.LimitStalls(history.MillisOf(p.run.workload.LongestStall()))
	check.CloseBy(history.Clock{InTime: history.MillisOf(w.InTime()), Closes: history.MillisOf(w.Duration()), Grace: history.MillisOf(w.Grace())})
	err = log.Read(ctx, checkpoint, 0, func(_ int64, entries [][]byte) error {
		for _, entry := range entries {
			check.AddEntry(entry)
		}
		return nil
	})
	if err != nil {
		return line, verdict, err
	}
	var waits report.Waits
	err = history.Read(p.path(historyFile), func(v *history.Voter) {
		check.AddVoter(v)
		waits.Add(v)
		shifted := *v
		shifted.At += history.MillisOf(p.arrivals.Sub(p.run.start))
		use(&shifted)
	})
	verdict = check.Verdict(&history.Outcome{Accepted: true, Ballots: checked.Result.Ballots, Count: checked.Result.Digest(), Seed: checked.Seed})
	if verdict.Voters != p.Voters {
		verdict.Violations = append(verdict.Violations, fmt.Sprintf("the history has %d of the %d voters", verdict.Voters, p.Voters))
	}
	for _, finding := range checked.Rejected {
		verdict.Violations = append(verdict.Violations, fmt.Sprintf("the checker blames a mixer that did not cheat: %v", finding))
	}
	var own report.Report
	waits.Fill(&own, nil)
	return report.Election{
		Name: called.Name, Members: p.Members, Saved: verdict.Saved, Counted: checked.Ballots, Wait: own.Wait, CallToOpen: rounded(p.opened.Sub(p.calledAt)),
		CloseToVerified: rounded(p.verified.Sub(p.closed)), ClosingTimeToVerified: rounded(p.verified.Sub(p.closes)),
	}, verdict, err
}
